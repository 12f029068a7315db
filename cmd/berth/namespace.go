package main

import (
	"context"

	"github.com/alecthomas/kong"

	"berth.dev/berth/internal/ops/cli"
)

type namespaceCmd struct {
	sessionFlags

	Create namespaceArgs `cmd:"" help:"Make a namespace in every datacenter. It needs a majority of them."`
	Set    namespaceArgs `cmd:"" help:"Change a namespace's limits, origins, standby or datacenters."`
	Get    struct {
		Name string `arg:"" help:"The namespace."`
	} `cmd:"" aliases:"show" help:"Show one namespace, and how much of its quotas it has used."`
	List   struct{} `cmd:"" help:"List the namespaces."`
	Delete struct {
		nameArg
		Yes bool `help:"Do not ask for confirmation."`
	} `cmd:"" help:"Erase a namespace and all its actors, for good. It waits for every node, and is safe to stop and repeat."`

	Top       struct{}     `cmd:"" help:"Show the busiest namespaces and subjects of the last few seconds."`
	Suspend   nameArg      `cmd:"" help:"Refuse all of a namespace's requests, and disconnect its hosts. Nothing is deleted."`
	Resume    nameArg      `cmd:"" help:"End a namespace's suspension."`
	Revoke    subjectsArgs `cmd:"" help:"Refuse a namespace's tokens that have a given subject, and close what they have opened."`
	Reinstate subjectsArgs `cmd:"" help:"Accept a revoked subject's tokens again."`
}

type nameArg struct {
	Name string `arg:"" help:"The namespace."`
}

type subjectsArgs struct {
	nameArg
	Subjects []string `arg:"" name:"subject" sep:"none" help:"The 'sub' of the tokens."`
}

type namespaceArgs struct {
	Name   string            `arg:"" help:"The namespace."`
	Limit  map[string]uint64 `placeholder:"NAME=N" help:"A limit at each node, such as requests_per_second=1000, or a quota: actors, keys, state_bytes or actor_bytes. 0 is the default."`
	Origin []string          `placeholder:"ORIGIN" help:"The web pages that may use it, such as https://app.example.com. These replace the last; 'none' leaves none."`

	Standby *string `enum:"on,off" placeholder:"on|off" help:"Whether its actors' state is copied to a second datacenter. Off erases each copy once its home has that state."`

	// Datacenters keeps state inside a border. There is no list by default because callers elsewhere then get no nearby home, and fewer
	// datacenters can take over after a loss. Give one, best at the create, if a law or contract asks for it (journal/residency.md).
	Datacenters *string `placeholder:"A,B" help:"The only datacenters that may hold its actors' state, or 'any'. The command waits until all of it has moved there."`
}

func (*namespaceCmd) Help() string { return cli.ExitCodes }

func (c *namespaceCmd) Run(ctx context.Context, command *kong.Context) error {
	s := c.session()
	switch command.Selected().Name {
	case "create":
		return s.End(s.CreateNamespace(ctx, cli.NamespaceChange(c.Create)))
	case "set":
		return s.End(s.SetNamespace(ctx, cli.NamespaceChange(c.Set)))
	case "delete":
		const risk = "This erases every actor of %[1]s, with its state, and runs no hook. It cannot be undone, and the name can never be used again."
		if err := (&vouchFlags{Yes: c.Delete.Yes}).confirm(c.Delete.Name, risk); err != nil {
			return err
		}
		return s.End(s.DeleteNamespace(ctx, c.Delete.Name))
	case "top":
		return s.End(s.Top(ctx))
	case "suspend":
		return s.End(s.Suspend(ctx, c.Suspend.Name, true))
	case "resume":
		return s.End(s.Suspend(ctx, c.Resume.Name, false))
	case "revoke":
		return s.End(s.Revoke(ctx, c.Revoke.Name, c.Revoke.Subjects))
	case "reinstate":
		return s.End(s.Reinstate(ctx, c.Reinstate.Name, c.Reinstate.Subjects))
	case "get":
		return s.End(s.GetNamespace(ctx, c.Get.Name))
	default:
		return s.End(s.ListNamespaces(ctx))
	}
}
