package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/cli"
)

// An operator can vouch for what no node can know. Each of these commands does harm if they are wrong.

type dcCmd struct {
	Add         dcAddCmd       `cmd:"" help:"Add a datacenter to a cluster that is serving."`
	Voters      dcVotersCmd    `cmd:"" help:"Change which datacenters vote."`
	Evacuate    dcEvacuateCmd  `cmd:"" help:"Move every actor and copy out of a datacenter, while it serves."`
	Retire      dcRetireCmd    `cmd:"" help:"Take a datacenter out of the cluster for good."`
	DeclareLost declareLostCmd `cmd:"" help:"Vouch that a datacenter is off for good, so that others take over its actors."`
	Vouch       vouchCmd       `cmd:"" help:"Vouch that some nodes are off, or that no disk is an old copy, so that shards which wait can serve."`
}

// vouchFlags say which node to tell, and whether to ask first.
type vouchFlags struct {
	URL string `placeholder:"URL" help:"A node's HTTP interface. Default: $$BERTH_URL, or else the 'berth dev' that runs here."`
	Dir string `placeholder:"DIR" predictor:"dir" help:"The folder of 'berth init', or of a running 'berth dev'. Default: ${dir}."`
	Yes bool   `help:"Do not ask for confirmation."`
}

type declareLostCmd struct {
	DC   string `arg:"" name:"dc" help:"The datacenter that is lost."`
	JSON bool   `help:"Print JSON, for an error too."`
	vouchFlags
}

func (c *declareLostCmd) Run(ctx context.Context) error {
	const risk = `This cannot be undone. The other datacenters will ignore %[1]s, and will run its actors
under the same IDs, each from its newest copy. If any machine of %[1]s is in fact still running, or is
started again on its old disk, its actors will exist twice.

An actor that has no copy is held, until you restore a backup or run "berth restore release %[1]s --afresh".`
	session := c.session()
	session.JSON = c.JSON
	if !c.Yes {
		dc, err := session.Outlook(ctx, c.DC)
		if err != nil {
			return err
		}
		if dc.State == status.Unreachable || dc.State == status.Lost {
			fmt.Printf("%s does not answer. %s\n\n", c.DC, dc.Outlook())
		}
	}
	if err := c.confirm(c.DC, risk); err != nil {
		return err
	}
	return session.End(session.DeclareLost(ctx, c.DC))
}

type vouchCmd struct {
	DC     string   `arg:"" name:"dc" help:"The datacenter whose shards wait."`
	Off    []string `placeholder:"NODE" help:"These nodes are off: go on without them."`
	CutOff bool     `help:"No disk is an old copy: serve although the datacenter is cut off."`
	vouchFlags
}

func (*vouchCmd) Help() string {
	return `A disk cannot tell whether it is an old copy, and a node cannot tell whether a silent one is off. So after a power cut
a shard waits for each of its voters, and for the other datacenters. "berth status" says what it waits for, and prints the
command that gives your word instead. This asks a node of that datacenter, which tells the others there, so it works while
the datacenter is cut off. It returns once every shard serves, or says what still blocks one.`
}

func (c *vouchCmd) Run(ctx context.Context) error {
	const offRisk = `You promise that the nodes named with --off are off, and are not running out of reach.
The shards of %[1]s then go on from the disks that are there, and lose nothing that those have.
If one of those disks is old or empty, the last writes may be only on the nodes that are off, and
the actors will go on without them. If you can start those nodes, do that instead.`
	const cutOffRisk = `You promise that no disk of %[1]s is an old copy, such as a snapshot or a backup that was put back.
If that is false, %[1]s may serve the past: destroyed actors may answer, an actor may run in two
places, and acknowledged writes may be lost. That can be found out only after the links are restored.
If you can restore them, do that instead.`
	var risks []string
	if len(c.Off) > 0 {
		risks = append(risks, offRisk)
	}
	if c.CutOff {
		risks = append(risks, cutOffRisk)
	}
	if risks == nil {
		return errors.New("say what you vouch for, with --off or --cut-off: `berth status` prints the command that is needed")
	}
	if err := c.confirm(c.DC, strings.Join(risks, "\n\n")); err != nil {
		return err
	}
	return c.session().Vouch(ctx, httpapi.Vouch{Name: c.DC, Off: c.Off, CutOff: c.CutOff})
}

// confirm says what the risk is, and has the operator type the name that it is about.
func (f *vouchFlags) confirm(name, risk string) error {
	if f.Yes {
		return nil
	}
	fmt.Printf(risk+"\n\nType %[1]s to go on: ", name)
	if typed, _ := bufio.NewReader(os.Stdin).ReadString('\n'); strings.TrimSpace(typed) != name {
		return errors.New("not confirmed, so nothing was done")
	}
	return nil
}

func (f *vouchFlags) session() *cli.Session { return (&sessionFlags{URL: f.URL, Dir: f.Dir}).session() }
