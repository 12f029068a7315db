package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os/signal"
	"path/filepath"
	"syscall"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/node"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/telemetry"
	"berth.dev/berth/internal/ops/provision"
)

type nodeCmd struct {
	Serve  nodeRunCmd    `cmd:"" name:"run" default:"withargs" help:"Run one node. This is the default."`
	Add    nodeAddCmd    `cmd:"" help:"Add a node to a datacenter that is serving, and write its folder."`
	Remove nodeRemoveCmd `cmd:"" help:"Move a node's replicas to the others, and then forget it. It may be running or dead."`
	List   nodeListCmd   `cmd:"" help:"List every node, and its share of the shards."`
}

type nodeRunCmd struct {
	Config string      `required:"" placeholder:"FILE" help:"The node's file, from 'berth init'."`
	Data   string      `placeholder:"DIR" help:"Its disk folder, in place of the one that the file names."`
	Memory memory.Size `env:"BERTH_NODE_MEMORY" placeholder:"4GiB" help:"Its memory budget, in place of the one that the file names. The default is three quarters of its cgroup's or machine's memory."`
	Create bool        `help:"Format the disk of a founding node, and exit. Never for a node that replaces one."`
}

func (c *nodeRunCmd) Run(ctx context.Context) error {
	config, err := cluster.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	config.Data = cmp.Or(c.Data, config.Data)
	config.Memory = cmp.Or(c.Memory, config.Memory)
	if c.Create {
		return node.Create(config)
	}
	// Either would end the node with no drain, and systemd would take that for a clean exit and leave it stopped.
	// One comes when the reader of its log restarts, and the other from a terminal that closes or a tool that rotates logs.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	self, _ := config.Cluster.Find(config.Name) // LoadConfig has checked it
	clock.Shift(node.Phase(self.DC()))
	slog.SetDefault(slog.With("node", config.Name))
	stop, err := telemetry.Export(ctx, "berth-node", config.Name)
	if err != nil {
		return err
	}
	defer stop()
	return node.Run(ctx, config, slog.Default())
}

type nodeAddCmd struct {
	sessionFlags
	Name        string            `arg:"" help:"A name that begins with the datacenter's, and that no node has ever had."`
	Address     string            `required:"" placeholder:"HOST:PORT" help:"Where nodes, hosts and the Go client will reach it."`
	HTTP        string            `required:"" name:"http" placeholder:"HOST:PORT" help:"Where its HTTP interface will be."`
	AddressFrom map[string]string `placeholder:"DC=HOST:PORT" help:"Another address, for the nodes of one datacenter."`
}

func (c *nodeAddCmd) Run(ctx context.Context) error {
	if c.Dir == "" || c.DC == "" {
		return fmt.Errorf("name the folder that `berth init` wrote with --dir, and the datacenter of %s with --dc", c.Name)
	}
	node := provision.Addition{Name: c.Name, DC: c.DC, PlannedNode: provision.PlannedNode{Address: c.Address, HTTP: c.HTTP}}
	if err := node.Check(c.Dir); err != nil {
		return err
	}
	s := c.session()
	cluster, err := s.AddNode(ctx, httpapi.NewNode{Name: c.Name, Address: c.Address, AddressFrom: c.AddressFrom, URL: node.URL()})
	if err == nil {
		err = node.Write(c.Dir, cluster)
	}
	if err == nil {
		fmt.Fprintf(s.Notes, "%[1]s is added. Run `berth cert issue %[1]s --dir %[2]s`, copy %[3]s to its machine, and start it there without --create.\n",
			c.Name, c.Dir, filepath.Join(c.Dir, c.Name))
	}
	return s.End(err)
}

type nodeRemoveCmd struct {
	sessionFlags
	Name string `arg:"" help:"The node."`
}

func (c *nodeRemoveCmd) Run(ctx context.Context) error {
	s := c.session()
	err := s.RemoveNode(ctx, c.Name)
	if err == nil && c.Dir != "" {
		err = provision.Unlist(c.Dir, c.Name)
	}
	return s.End(err)
}

type nodeListCmd struct{ sessionFlags }

func (c *nodeListCmd) Run(ctx context.Context) error {
	s := c.session()
	return s.End(s.ListNodes(ctx))
}
