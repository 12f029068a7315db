package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"berth.dev/berth/examples/whiteboard"
	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/ops/punctual"
)

type devCmd struct {
	Dir          string        `default:"${dir}" help:"The cluster's folder. The same folder resumes the same cluster."`
	Port         int           `default:"${port}" help:"The first of at most 500 ports."`
	Datacenters  *int          `placeholder:"5" help:"1 to 9, of which the five most central vote. A resumed cluster keeps its number."`
	NodesPerDC   *int          `name:"nodes-per-dc" placeholder:"${nodes}" help:"1, or 3 to 16. A resumed cluster keeps its number."`
	Shards       int           `placeholder:"N" help:"The default is four for each node of a datacenter. A resumed cluster keeps its number."`
	HostsPerDC   int           `name:"hosts-per-dc" default:"${hosts}" help:"Host processes in each datacenter."`
	LocalTrip    time.Duration `placeholder:"6ms" help:"A round trip to add inside each datacenter, between clients, nodes and hosts. HTTP gets none. The default is none."`
	RebuildAfter time.Duration `placeholder:"15s" help:"How long a node may be silent before its replicas are rebuilt on others."`
	NodeMemory   memory.Size   `placeholder:"4GiB" help:"Each node's memory budget. By default the nodes share half of the machine's memory."`
	HostMemory   memory.Size   `placeholder:"2GiB" help:"Each host's memory budget. By default the hosts share a quarter of the machine's memory."`

	Standby *string `enum:"on,off" placeholder:"on|off" help:"Whether a new cluster copies its state to a second datacenter. 'berth namespace set' changes that later."`

	Guest devRunCmd `cmd:"" name:"run" help:"Run your own host in the cluster that is up."`
}

func (c *devCmd) Validate() error {
	if c.Port < 1 || c.HostsPerDC < 1 || c.NodesPerDC != nil && *c.NodesPerDC < 1 || c.Datacenters != nil && *c.Datacenters < 1 {
		return errors.New("--port, --datacenters, --nodes-per-dc and --hosts-per-dc must be at least 1")
	}
	return nil
}

func (c *devCmd) Run(ctx context.Context) error {
	if len(c.Guest.Command) > 0 {
		return c.Guest.run(ctx, c.Dir)
	}
	options := dev.Options{Dir: c.Dir, Port: c.Port, Shards: c.Shards, HostsPerDC: c.HostsPerDC, RebuildAfter: c.RebuildAfter, Log: slog.Default()}
	options.NodeMemory, options.HostMemory = c.NodeMemory, c.HostMemory
	options.Examples = map[string]fs.FS{"whiteboard": whiteboard.Page()}
	options.Standby, options.LocalTrip = isOn(c.Standby), c.LocalTrip
	if c.Datacenters != nil {
		options.Datacenters = *c.Datacenters
	}
	if c.NodesPerDC != nil {
		options.NodesPerDC = *c.NodesPerDC
	}
	began := time.Now()
	cluster, err := dev.Start(ctx, options)
	switch {
	case errors.Is(err, context.Canceled):
		return nil
	case err != nil:
		return err
	}
	// From here on this process is the delay proxy. It would waste more cores on looking for work,
	// but needs some for a large cluster even when that is idle, since every node pings every other.
	if os.Getenv("GOMAXPROCS") == "" {
		cores := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(max(2, cores/8, min(cores, cluster.NodesPerDC()*2/3)))
	}
	punctual.TakeShortTurns()
	punctual.CollectEvery(64 << 20)
	c.greet(os.Stdout, cluster.Manifest(), cluster.Lost(), time.Since(began))
	<-ctx.Done()
	return cluster.Stop()
}

func (c *devCmd) greet(w io.Writer, m dev.Manifest, lost []string, took time.Duration) {
	if len(lost) == 0 {
		fmt.Fprintf(w, "Berth is serving, after %.1f s.\n", took.Seconds())
	} else {
		fmt.Fprintf(w, "Berth has started without %s, after %.1f s.\n", strings.Join(lost, " and "), took.Seconds())
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	var dc string
	var gateways []dev.Process // the first node of each datacenter
	for _, p := range m.Processes {
		if p.Role != provision.RoleNode || p.PID == 0 {
			continue
		}
		if p.DC != dc {
			dc, gateways = p.DC, append(gateways, p)
			fmt.Fprintf(table, "\n  %s", dc)
		}
		fmt.Fprintf(table, "\t%s", p.URL)
	}
	_ = table.Flush()
	fmt.Fprintf(w, "\n\n  console     %s\n  whiteboard  %[1]s/examples/whiteboard/\n  logs        %s\n", m.Console, filepath.Join(c.Dir, "logs"))
	if len(lost) > 0 {
		c.adviseOnLoss(w, lost)
	}
	if len(gateways) == 1 {
		fmt.Fprintf(w, "\nCall an actor:\n\n  curl -X POST %s/v1/namespaces/default/actors/counter/hello/call/add\n", gateways[0].URL)
	} else if len(gateways) > 1 {
		near, far := gateways[0], gateways[len(gateways)-1]
		fmt.Fprintf(w, "\nCall one actor from %s, then from %s:\n\n", near.DC, far.DC)
		for _, p := range []dev.Process{near, far} {
			fmt.Fprintf(w, "  curl -X POST %s/v1/namespaces/default/actors/counter/hello/call/add\n", p.URL)
		}
	}
	fmt.Fprintln(w, "\nCtrl-C stops every process.")
}

func (c *devCmd) adviseOnLoss(w io.Writer, lost []string) {
	fmt.Fprint(w, "\nAfter a restart, shards wait to hear from every datacenter, so calls fail until each loss is declared.\nUnless you have done so, run:\n\n")
	var dir string
	if c.Dir != dev.DefaultDir {
		dir = fmt.Sprintf(" --dir %q", c.Dir)
	}
	for _, dc := range lost {
		fmt.Fprintf(w, "  berth dc declare-lost %s%s\n", dc, dir)
	}
}

type devRunCmd struct {
	DC      []string `name:"dc" placeholder:"DC" help:"Only in these datacenters. Default: one copy in each, so that an actor can be homed in any."`
	Name    string   `help:"The hosts are named DC-NAME. Default: that of the first file or folder in the command."`
	Command []string `arg:"" passthrough:"partial" help:"Your host, such as: -- node host.js"`
}

func (c *devRunCmd) run(ctx context.Context, dir string) error {
	command := c.Command
	if command[0] == "--" {
		command = slices.Delete(command, 0, 1)
	}
	if len(command) == 0 {
		return errors.New("name the program to run, such as: berth dev run -- node host.js")
	}
	manifest, err := dev.Find(ctx, dir)
	if err != nil {
		return err
	}
	return dev.Guest{Command: command, Name: c.Name, Datacenters: c.DC, Output: os.Stdout}.Run(ctx, manifest)
}

// isOn reads a flag that is "on", "off" or left out.
func isOn(flag *string) *bool {
	if flag == nil {
		return nil
	}
	return new(*flag == "on")
}
