// Command rivals measures Berth beside what it must be compared with, in one run and on the same cores.
//
// Every server is a process of its own, and every system is driven by the same loop, whose own
// CPU is shown as the caller's. A wrong answer ends the run. It reads CPU from /proc, so it needs Linux.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// setup is what all measurements share.
type setup struct {
	Binary  string        `type:"existingfile" required:"" help:"The berth command."`
	Dir     string        `type:"existingdir" help:"Where to make the data folder; use a real disk. Default: the temporary folder."`
	Port    int           `default:"27000" help:"The first of at most 500 loopback ports."`
	WarmUp  time.Duration `default:"2s" help:"Load before each measurement."`
	Measure time.Duration `default:"8s" help:"The length of each measurement."`
	JSON    string        `name:"json" type:"path" help:"Also write the results to this file."`

	scratch string
	rows    []row
}

// shape is the size of a datacenter, for Berth and its rivals alike.
type shape struct {
	Nodes int `name:"nodes-per-dc" default:"3" help:"Berth's nodes, and the chain's relays."`
	Hosts int `name:"hosts-per-dc" default:"2" help:"Berth's hosts, and the rivals' workers."`
}

func main() {
	var commands struct {
		Calls   callsCmd   `cmd:"" help:"Read-only calls at saturation: a bare chain, Proto.Actor and Berth."`
		Hot     hotCmd     `cmd:"" help:"One hot actor, every call a durable write, and its neighbours."`
		Creates createsCmd `cmd:"" help:"New keys from all datacenters, with one node in each: Berth and etcd."`

		Relay       relayCmd       `cmd:"" hidden:""`
		Worker      workerCmd      `cmd:"" hidden:""`
		ProtoActor  protoActorCmd  `cmd:"" hidden:""`
		EtcdCluster etcdClusterCmd `cmd:"" hidden:""`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}

// run gives a series of measurements a data folder, and reports as many as were made.
func (s *setup) run(measure func() error) (err error) {
	debug.SetGCPercent(400) // scanning thousands of callers' stacks would add to every system alike, and blur the ratios
	if s.scratch, err = os.MkdirTemp(s.Dir, "berth-rivals-"); err != nil {
		return err
	}
	err = measure()
	return errors.Join(err, s.report(), os.RemoveAll(s.scratch))
}
