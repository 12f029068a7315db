package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
)

// Group supervises the nodes and hosts that one machine runs of a cluster on many machines.
// They suffer the same faults as the processes of a Cluster, and none outlives this process.
type Group struct {
	Binary string   // the berth command
	Env    []string // added to the environment of each process
	// Ended hears of each process that ends without being told to.
	Ended func(name string, why error)

	members []*member
}

// Run runs a command of the Binary to its end, and adds its output to a process's Log.
func (g *Group) Run(ctx context.Context, p Process, args ...string) error {
	return g.command(p, args).run(ctx)
}

// Start starts a process. It must not be called once the Control is in use.
func (g *Group) Start(p Process, args ...string) error {
	m := &member{Process: p, command: g.command(p, args)}
	m.changed = func(run *child) {
		if why := run.surprise(); why != nil {
			g.Ended(p.Name, fmt.Errorf("%w\n%s", why, m.command.lastWords()))
		}
	}
	g.members = append(g.members, m)
	return m.start()
}

func (g *Group) command(p Process, args []string) command {
	env := append(os.Environ(), fmt.Sprintf("%s=%d", supervisorVariable, os.Getpid()))
	return command{binary: g.Binary, args: args, env: append(env, g.Env...), log: p.Log}
}

// Control returns a Control that works only in this process, and only for faults of processes and disks.
// Its Manifest lists the group's processes, and nothing else.
func (g *Group) Control() *Control { return &Control{group: g} }

func (g *Group) obey(o order) (manifest Manifest, err error) {
	fault, i := processFault(o), slices.IndexFunc(g.members, func(m *member) bool { return m.Name == o.Name })
	switch {
	case o.Do == doNothing:
	case o.Do == doLose:
		err = loseAll(g.members, o.Name)
	case fault == nil:
		err = errors.ErrUnsupported
	case i < 0:
		err = fmt.Errorf("%s does not run on this machine", o.Name)
	default:
		err = g.members[i].suffer(fault)
	}
	for _, m := range g.members {
		manifest.Processes = append(manifest.Processes, m.describe())
	}
	return manifest, err
}

// Kill ends every process at once, for good.
func (g *Group) Kill() {
	var killing sync.WaitGroup
	for _, m := range g.members {
		killing.Go(func() { m.retire(0) })
	}
	killing.Wait()
}
