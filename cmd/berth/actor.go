package main

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/alecthomas/kong"

	"berth.dev/berth/internal/ops/cli"
	"berth.dev/berth/internal/wire"
)

// sessionFlags say which node to ask, and how to print.
type sessionFlags struct {
	URL  string `xor:"url-dir,url-dc" placeholder:"URL" help:"A node's HTTP interface. Default: $$BERTH_URL, or else the 'berth dev' that runs here."`
	Dir  string `xor:"url-dir" placeholder:"DIR" predictor:"dir" help:"The folder of 'berth init', or of a running 'berth dev'. Default: ${dir}."`
	DC   string `xor:"url-dc" name:"dc" placeholder:"DC" predictor:"dc" help:"Which of its datacenters to ask. Default: the first that can be reached."`
	JSON bool   `help:"Print JSON, for an error too."`
}

func (f *sessionFlags) session() *cli.Session {
	return &cli.Session{Target: cli.Target{URL: f.URL, Dir: f.Dir, DC: f.DC}, JSON: f.JSON, Out: os.Stdout, Notes: os.Stderr}
}

type statusCmd struct {
	sessionFlags
	Nodes  bool `help:"List every node."`
	Shards bool `help:"List every shard."`
	Hosts  bool `help:"List every host."`
}

func (*statusCmd) Help() string { return cli.ExitCodes }

func (c *statusCmd) Run(ctx context.Context) error {
	s := c.session()
	return s.End(s.Status(ctx, cli.Detail{Nodes: c.Nodes, Shards: c.Shards, Hosts: c.Hosts}))
}

type actorCmd struct {
	sessionFlags
	Namespace string `short:"n" default:"default" env:"BERTH_NAMESPACE" help:"The actors' namespace."`

	Get        getArgs     `cmd:"" help:"Show where an actor runs, and its state, without waking it."`
	Call       callArgs    `cmd:"" help:"Call an actor, creating or waking it if needed, and print its reply."`
	List       listArgs    `cmd:"" help:"List actors, in the order of their keys."`
	Top        topArgs     `cmd:"" help:"Count calls for a moment, and show the busiest actors of every datacenter."`
	Move       moveArgs    `cmd:"" help:"Rehome an actor, with its ID and state."`
	Reschedule actionArgs  `cmd:"" help:"Restart an actor on another host of its home."`
	Destroy    actionArgs  `cmd:"" help:"End an actor and delete its state, for good."`
	History    historyArgs `cmd:"" help:"List the states that an archive has of an actor, the oldest first."`
	Export     exportArgs  `cmd:"" help:"Write an actor's state, as of one moment, to the standard output."`
	Import     importArgs  `cmd:"" help:"Make a new actor from an export, or from a backup, on the standard input."`
}

type keyArgs struct {
	Name string `arg:"" predictor:"name" help:"The actor name, such as counter."`
	Key  string `arg:"" predictor:"key" help:"The actor's key."`
}

type pagingFlags struct {
	Limit  int    `default:"100" help:"The most to print."`
	All    bool   `help:"Print all, however many there are."`
	Cursor string `placeholder:"CURSOR" help:"Go on where an earlier command ended."`
}

type getArgs struct {
	keyArgs
	pagingFlags
}

type listArgs struct {
	Name   string `arg:"" optional:"" predictor:"name" help:"Only the actors of this name."`
	Prefix string `placeholder:"TEXT" help:"Only the keys that start with this. It needs a name."`
	pagingFlags
}

type topArgs struct {
	By      string `enum:"time,calls" default:"time" help:"Rank by the time that handlers take, or by calls."`
	Limit   int    `default:"20" help:"The most to print, up to 100."`
	Seconds int    `default:"2" help:"How long to count, up to 5."`
}

type actionArgs struct {
	keyArgs
	ID             *string `name:"id" help:"Act only on this actor, and never on the key's next."`
	IdempotencyKey string  `placeholder:"KEY" help:"A repeat under the same key gets the first answer, and does nothing."`
}

// Validate refuses what is most likely an unset variable, and must not pass for no pin.
func (a *actionArgs) Validate() error {
	if a.ID != nil && !wire.ValidID(*a.ID) {
		return errors.New("--id is not an actor's ID")
	}
	return nil
}

type callArgs struct {
	actionArgs
	Method   string `arg:"" help:"The method, such as add."`
	Body     string `arg:"" optional:"" help:"The call's body, or - to read it from standard input."`
	Home     string `predictor:"dc" placeholder:"DC" help:"Where to create the actor. Default: the datacenter that is asked."`
	NoCreate bool   `help:"Fail if the key has no actor."`

	// Durability is local by default, because replicated adds a round trip and fails in a cut. Ask for that if the answer must outlive
	// its datacenter (journal/replicated-calls.md).
	Durability string `enum:"local,replicated" default:"local" help:"With replicated, answer only once the actor's state is in a second datacenter too."`
}

type moveArgs struct {
	actionArgs
	Home string `arg:"" predictor:"dc" help:"The datacenter to move to."`
}

func (*actorCmd) Help() string { return cli.ExitCodes }

func (c *actorCmd) Run(ctx context.Context, command *kong.Context) error {
	s := c.session()
	return s.End(c.run(ctx, s, command.Selected().Name))
}

func (c *actorCmd) run(ctx context.Context, s *cli.Session, verb string) error {
	switch verb {
	case "get":
		return s.Get(ctx, c.actor(c.Get.keyArgs), cli.Paging(c.Get.pagingFlags))
	case "list":
		return s.List(ctx, c.actor(keyArgs{c.List.Name, c.List.Prefix}), cli.Paging(c.List.pagingFlags))
	case "top":
		return s.Busiest(ctx, c.Namespace, cli.Ranking(c.Top))
	case "call":
		body, err := c.Call.body()
		if err != nil {
			return err
		}
		action := c.action(c.Call.actionArgs)
		action.Durability = c.Call.Durability
		return s.Call(ctx, action, cli.Call{Method: c.Call.Method, Body: body, Home: c.Call.Home, NoCreate: c.Call.NoCreate})
	case "move":
		return s.Move(ctx, c.action(c.Move.actionArgs), c.Move.Home)
	case "reschedule":
		return s.Reschedule(ctx, c.action(c.Reschedule))
	case "destroy":
		return s.Destroy(ctx, c.action(c.Destroy))
	case "history":
		return c.History.run(ctx, s, c.actor(c.History.keyArgs))
	case "export":
		return c.Export.run(ctx, s, c.actor(c.Export.keyArgs))
	case "import":
		return c.Import.run(ctx, s, c.actor(c.Import.keyArgs))
	default:
		return errors.New("say what to do: `berth actor --help` lists the commands")
	}
}

func (c *actorCmd) actor(k keyArgs) cli.Actor {
	return cli.Actor{Namespace: c.Namespace, Name: k.Name, Key: k.Key}
}

func (c *actorCmd) action(a actionArgs) cli.Action {
	action := cli.Action{Actor: c.actor(a.keyArgs), IdempotencyKey: a.IdempotencyKey}
	if a.ID != nil {
		action.ID = *a.ID
	}
	return action
}

func (a *callArgs) body() ([]byte, error) {
	if a.Body == "-" {
		return io.ReadAll(io.LimitReader(os.Stdin, wire.MaxBody+1)) // enough for the node to refuse
	}
	return []byte(a.Body), nil
}
