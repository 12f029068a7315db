package main

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/wire"
)

type hotCmd struct {
	Setup      setup   `embed:""`
	Shape      shape   `embed:""`
	Callers    []int   `default:"64,512,4096" help:"Writes under way at once; one measurement for each."`
	Neighbours int     `default:"1000" help:"Other awake actors of the datacenter. Some share the hot one's host and shard."`
	Rate       float64 `default:"1000" help:"Calls a second to the neighbours, half of them writes."`
	Apart      bool    `help:"Report the neighbours apart, by whether they share the hot one's host, and the node that leads its shard."`
}

// shards is how many `berth dev` makes.
const shards = 16

var neighbourMethods = []string{testactor.Read, testactor.Write}

func (c *hotCmd) Run(ctx context.Context) error {
	return c.Setup.run(func() error {
		children := new(family)
		defer children.stop()
		berth, err := c.Setup.startCluster(children, c.Shape)
		if err != nil {
			return err
		}
		// Two clients, so that the neighbours' calls meet the hot actor's only inside Berth.
		loud, err := berth.connect(ctx)
		if err != nil {
			return err
		}
		defer loud.hangUp()
		quiet, err := berth.connect(ctx)
		if err != nil {
			return err
		}
		defer quiet.hangUp()
		return c.measure(ctx, loud, quiet)
	})
}

// A group is some of the neighbours.
type group struct {
	name    string
	members []*subject
}

func (c *hotCmd) groups(hot *subject, neighbours []*subject) []group {
	if !c.Apart {
		return []group{{"neighbours'", neighbours}}
	}
	node := func(s *subject) int {
		return int(wire.ShardOf(testactor.Namespace+"/"+testactor.Name+"/"+s.key, shards)) % c.Shape.Nodes
	}
	groups := []group{{name: "neither:"}, {name: "its host:"}, {name: "its node:"}, {name: "both:"}}
	for _, s := range neighbours {
		i := 0
		if s.host == hot.host {
			i++
		}
		if node(s) == node(hot) {
			i += 2
		}
		groups[i].members = append(groups[i].members, s)
	}
	return slices.DeleteFunc(groups, func(g group) bool { return g.members == nil })
}

func (c *hotCmd) measure(ctx context.Context, loud, quiet system) error {
	s, subjects := &c.Setup, newSubjects("board-", 1+c.Neighbours)
	hot, neighbours := subjects[0], subjects[1:]
	if err := wake(ctx, quiet.call, subjects); err != nil {
		return err
	}
	groups, methods := c.groups(hot, neighbours), len(neighbourMethods)
	visit := func(ctx context.Context) (rows []row, err error) {
		w, err := s.measure(ctx, nil, openLoop(c.Rate), len(groups)*methods, func(ctx context.Context, class int) error {
			return anyOf(groups[class/methods].members).call(ctx, quiet.call, neighbourMethods[class%methods])
		})
		for class, t := range w.classes {
			rows = append(rows, w.waits("  "+groups[class/methods].name+" "+neighbourMethods[class%methods]+"s", t, 0))
		}
		return rows, err
	}

	for _, callers := range append([]int{0}, c.Callers...) {
		var writes window
		var beside []row
		both, ctx := errgroup.WithContext(ctx)
		both.Go(func() (err error) { beside, err = visit(ctx); return err })
		both.Go(func() (err error) {
			writes, err = s.measure(ctx, loud.processes, s.closedLoop(callers), 1, func(ctx context.Context, _ int) error {
				return hot.call(ctx, loud.call, testactor.Write)
			})
			return err
		})
		if err := both.Wait(); err != nil {
			return err
		}
		s.record(append([]row{writes.row(fmt.Sprintf("hot, %d callers", callers))}, beside...)...)
	}
	return forEach(ctx, subjects, func(ctx context.Context, s *subject) error { return s.call(ctx, quiet.call, testactor.Audit) })
}
