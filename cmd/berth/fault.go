package main

import (
	"context"
	"errors"
	"time"

	"github.com/alecthomas/kong"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

type faultCmd struct {
	Dir string `default:"${dir}" help:"The folder of the running cluster."`

	Cut     cutArgs     `cmd:"" group:"Links" help:"Silently cut wide-area links."`
	Uncut   cutArgs     `cmd:"" group:"Links" help:"Undo one cut."`
	Latency latencyArgs `cmd:"" group:"Links" help:"Multiply the usual delay of wide-area links."`
	Heal    struct{}    `cmd:"" group:"Links" help:"Undo every cut and latency."`

	Kill    processArgs `cmd:"" group:"Processes" help:"Crash a process."`
	Stop    processArgs `cmd:"" group:"Processes" help:"Stop a process cleanly."`
	Start   processArgs `cmd:"" group:"Processes" help:"Start a process that is down."`
	Restart processArgs `cmd:"" group:"Processes" help:"Stop a process cleanly, and start it."`
	Pause   processArgs `cmd:"" group:"Processes" help:"Freeze a process."`
	Slow    slowArgs    `cmd:"" group:"Processes" help:"Freeze and thaw a process in turn until it is resumed, so that it runs half of the time."`
	Resume  processArgs `cmd:"" group:"Processes" help:"Undo a pause or a slow."`
	Roll    dcsArgs     `cmd:"" group:"Processes" help:"Restart every node, each once the last is ready."`
	Deploy  deployArgs  `cmd:"" group:"Processes" help:"Restart every host at a new version, each once the last is ready."`

	Throttle   throttleArgs `cmd:"" group:"Machines" help:"Give a process a bad machine: few cores, random freezes, or both. That outlasts its restarts."`
	Unthrottle processArgs  `cmd:"" group:"Machines" help:"Undo a throttle."`

	Wipe     processArgs `cmd:"" group:"Disks" help:"Crash a node and empty its disk. It stays down until started."`
	Snapshot processArgs `cmd:"" group:"Disks" help:"Keep a copy of a node's disk."`
	Rollback processArgs `cmd:"" group:"Disks" help:"Crash a node and put back that copy. It stays down until started."`
	Lose     dcArgs      `cmd:"" group:"Disks" help:"Destroy a datacenter's processes and disks, and silence its links until it is replaced."`
	Replace  dcArgs      `cmd:"" group:"Disks" help:"Give a lost datacenter open links and empty disks. Its processes stay down until started."`

	Add    dcArgs      `cmd:"" group:"Nodes" help:"Add a node to a datacenter, start it, and wait until it has its share."`
	Remove processArgs `cmd:"" group:"Nodes" help:"Remove a node, and wait until the others have its share."`
}

type dcArgs struct {
	DC string `arg:"" name:"dc" help:"A datacenter, such as us-east."`
}

type dcsArgs struct {
	In []string `placeholder:"DC" help:"Default: every datacenter, side by side."`
}

type deployArgs struct {
	Version uint64 `arg:"" help:"Higher than the last deploy's."`
	dcsArgs
}

type linkArgs struct {
	DC []string `arg:"" name:"dc" help:"One or more datacenters, such as us-east."`
	To []string `placeholder:"DC" help:"The links' other end. Default: all other datacenters."`
}

type cutArgs struct {
	linkArgs
	OneWay bool `help:"Only what the datacenters send, not what they receive."`
}

type latencyArgs struct {
	linkArgs
	Factor float64 `required:"" help:"2 doubles the usual delay, and 1 restores it."`
}

type processArgs struct {
	Name string `arg:"" help:"A process, such as us-east-node-1 or us-east-host-2."`
}

type slowArgs struct {
	processArgs
	Freeze time.Duration `default:"200ms" help:"The length of each freeze."`
}

type throttleArgs struct {
	processArgs
	Cores       float64       `placeholder:"0.2" help:"It is stopped whenever it has used this much CPU. Only on Linux."`
	Freeze      time.Duration `placeholder:"40ms" help:"The mean length of freezes that come at random."`
	FrozenShare float64       `placeholder:"0.5" help:"How much of the time those take. The default is half."`
}

func (a throttleArgs) apply(ctx context.Context, control *dev.Control) error {
	t := dev.Throttle{Cores: a.Cores, Freeze: a.Freeze, FrozenShare: a.FrozenShare}
	if err := t.Validate(); err != nil { // the zero one would undo a throttle
		return err
	}
	return control.Throttle(ctx, a.Name, t)
}

func (c *faultCmd) Run(ctx context.Context, command *kong.Context) error {
	manifest, err := dev.Find(ctx, c.Dir)
	if err != nil {
		return err
	}
	return c.act(ctx, dev.NewControl(manifest.Control), command.Selected().Name)
}

func (c *faultCmd) act(ctx context.Context, control *dev.Control, verb string) error {
	switch verb {
	case "cut":
		return control.Cut(ctx, c.Cut.DC, c.Cut.To, c.Cut.OneWay)
	case "uncut":
		return control.Uncut(ctx, c.Uncut.DC, c.Uncut.To, c.Uncut.OneWay)
	case "latency":
		return control.Latency(ctx, c.Latency.DC, c.Latency.To, c.Latency.Factor)
	case "heal":
		return control.Heal(ctx)
	case "kill":
		return control.Kill(ctx, c.Kill.Name)
	case "stop":
		return control.Stop(ctx, c.Stop.Name)
	case "start":
		return control.Start(ctx, c.Start.Name)
	case "restart":
		if err := control.Stop(ctx, c.Restart.Name); err != nil {
			return err
		}
		return control.Start(ctx, c.Restart.Name)
	case "roll":
		return control.RollAll(ctx, provision.RoleNode, c.Roll.In, 0)
	case "deploy":
		return control.RollAll(ctx, provision.RoleHost, c.Deploy.In, c.Deploy.Version)
	case "pause":
		return control.Pause(ctx, c.Pause.Name)
	case "slow":
		return control.Slow(ctx, c.Slow.Name, c.Slow.Freeze)
	case "throttle":
		return c.Throttle.apply(ctx, control)
	case "unthrottle":
		return control.Throttle(ctx, c.Unthrottle.Name, dev.Throttle{})
	case "resume":
		return control.Resume(ctx, c.Resume.Name)
	case "wipe":
		return control.Wipe(ctx, c.Wipe.Name)
	case "snapshot":
		return control.Snapshot(ctx, c.Snapshot.Name)
	case "rollback":
		return control.Rollback(ctx, c.Rollback.Name)
	case "lose":
		return control.Lose(ctx, c.Lose.DC)
	case "add":
		return control.AddNode(ctx, c.Add.DC)
	case "remove":
		return control.RemoveNode(ctx, c.Remove.Name)
	case "replace":
		return control.Replace(ctx, c.Replace.DC)
	default:
		return errors.New("name a fault: `berth fault --help` lists them")
	}
}
