package main

import (
	"context"
	"fmt"

	"berth.dev/berth/internal/ops/bench/testactor"
)

type callsCmd struct {
	Setup   setup    `embed:""`
	Shape   shape    `embed:""`
	Systems []string `default:"chain,protoactor,berth" enum:"chain,protoactor,berth" help:"What to measure, in order. Repeat names to alternate."`
	Actors  int      `default:"10000" help:"How many awake actors are called, evenly."`
	Callers int      `default:"2048" help:"Calls under way at once."`
	HTTP    int      `name:"http-callers" default:"512" help:"The same over HTTP/1.1, where each needs a connection."`
	Procs   int      `default:"4" help:"The GOMAXPROCS of every server process, Berth's and the rivals' alike."`
}

// A system is running, and can be called.
type system struct {
	processes pids
	call      caller
	urls      []string // if it speaks HTTP
	hangUp    func()
}

func (c *callsCmd) Run(ctx context.Context) error {
	return c.Setup.run(func() error {
		if err := identity(c.Setup.scratch).issue(); err != nil {
			return err
		}
		for _, name := range c.Systems {
			if err := c.measure(ctx, name); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return nil
	})
}

func (c *callsCmd) measure(ctx context.Context, name string) error {
	start := map[string]func(context.Context, *family, []*subject) (system, error){
		"chain": c.startChain, "protoactor": c.startProtoActor, "berth": c.startBerth,
	}[name]
	children, subjects := &family{procs: c.Procs}, newSubjects("board-", c.Actors)
	defer children.stop()
	sys, err := start(ctx, children, subjects)
	if err != nil {
		return err
	}
	defer sys.hangUp()
	if err := wake(ctx, sys.call, subjects); err != nil {
		return err
	}
	saturate := func(name string, call caller, callers int) error {
		w, err := c.Setup.measure(ctx, sys.processes, c.Setup.closedLoop(callers), 1, func(ctx context.Context, _ int) error {
			return anyOf(subjects).call(ctx, call, testactor.Read)
		})
		if err == nil {
			c.Setup.record(w.row(name))
		}
		return err
	}
	if err := saturate(name, sys.call, c.Callers); err != nil || sys.urls == nil {
		return err
	}
	call, hangUp := overHTTP(sys.urls, c.HTTP)
	defer hangUp()
	return saturate(name+", HTTP", call, c.HTTP)
}
