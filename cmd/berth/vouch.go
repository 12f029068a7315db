package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"berth.dev/berth/internal/cli"
)

// An operator can vouch for what no node can know. Each of these commands does harm if they are wrong.

type dcCmd struct {
	DeclareLost declareLostCmd `cmd:"" help:"Vouch that a datacenter is off for good, so that others take over its actors."`
	Vouch       vouchCmd       `cmd:"" help:"Vouch for a datacenter's disks, so that it serves when nothing else can vouch for them."`
}

// vouchFlags say which node to tell, and whether to ask first.
type vouchFlags struct {
	URL string `placeholder:"URL" help:"A node's HTTP interface. Default: $$BERTH_URL, or else the 'berth dev' that runs here."`
	Dir string `placeholder:"DIR" predictor:"dir" help:"The folder of 'berth init', or of a running 'berth dev'. Default: ${dir}."`
	Yes bool   `help:"Do not ask for confirmation."`
}

type declareLostCmd struct {
	DC string `arg:"" name:"dc" help:"The datacenter that is lost."`
	vouchFlags
}

func (c *declareLostCmd) Run(ctx context.Context) error {
	const risk = `This cannot be undone. The other datacenters will ignore %[1]s, and will run its actors
under the same IDs, without their state. If any machine of %[1]s is in fact still running, or is
started again on its old disk, its actors will exist twice.

Its actors are then held, until you restore a backup or run "berth restore release".`
	if err := c.confirm(c.DC, risk); err != nil {
		return err
	}
	return c.session().DeclareLost(ctx, c.DC)
}

type vouchCmd struct {
	DC string `arg:"" name:"dc" help:"The datacenter whose shards wait."`
	vouchFlags
}

func (*vouchCmd) Help() string {
	return `A disk cannot tell whether it is an old copy. After a restart, a node that kept running or the other datacenters
vouch for it. If neither can, as after a power cut during a partition, the shards wait, and "berth status" says so.
This command gives your word instead. It asks a node of that datacenter, which tells the others there, so it works
while the datacenter is cut off. It returns once every shard serves, or says what still blocks one.`
}

func (c *vouchCmd) Run(ctx context.Context) error {
	const risk = `You promise two things that Berth cannot check:

  1. No disk of %[1]s is an old copy, such as a snapshot or a backup that was put back.
  2. Every node of %[1]s that does not answer is off, and is not running out of reach.

If either is false, %[1]s may serve the past: destroyed actors may answer, an actor may run in two
places, and acknowledged writes may be lost. That can be found out only after the links are restored
or the missing nodes return.

Even if both are true, writes that only the missing nodes have are lost for good. If the other disks
are empty, that is all the state. If you can restore the links or start those nodes, do that instead.`
	if err := c.confirm(c.DC, risk); err != nil {
		return err
	}
	return c.session().Vouch(ctx, c.DC)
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
