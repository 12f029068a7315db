package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"berth.dev/berth/internal/bench/report"
	"berth.dev/berth/internal/bench/workload"
	"berth.dev/berth/internal/check"
)

// generator is one process's share of a run.
type generator struct {
	Options
	w       *workload.Workload
	plan    workload.Plan
	uses    []use // by the plan's index
	cluster *target
	callers [workload.DCs]caller // of its own origins

	zero    time.Time
	seen    *sightings
	history *check.History
	gauges  gauges

	mu    sync.Mutex
	facts report.Facts
}

// use is the set of things that a run does to a key.
type use uint8

const (
	pinnedHere use = 1 << iota // this generator needs its ID
	written
	rebound // created, destroyed or moved
)

// rehearse walks the schedule without sending it, to learn what setup and the sweep must do.
func (g *generator) rehearse() (err error) {
	var ofPopulation, ofNewKeys []use
	g.plan, err = g.w.Plan(func(op workload.Op) {
		var u use
		if op.Verb.ByID() && g.Slice.has(op.Origin, op.Key) {
			u |= pinnedHere
		}
		if op.Write {
			u |= written
		}
		if op.Verb == workload.Destroy || op.Verb == workload.Move {
			u |= rebound
		}
		if i := int(op.Key); i < g.w.Population {
			ofPopulation = mark(ofPopulation, i, u)
		} else {
			ofNewKeys = mark(ofNewKeys, i-g.w.Population, u|rebound)
		}
	})
	if err != nil {
		return err
	}
	g.uses = make([]use, g.plan.Keys())
	copy(g.uses, ofPopulation)
	copy(g.uses[g.plan.Touched:], ofNewKeys)
	return nil
}

func mark(uses []use, i int, u use) []use {
	for len(uses) <= i {
		uses = append(uses, 0)
	}
	uses[i] |= u
	return uses
}

func (g *generator) run(ctx context.Context) error {
	g.begin()
	for _, origin := range g.Slice.Origins {
		c, err := g.dial(ctx, origin)
		if err != nil {
			return fmt.Errorf("connecting to %s: %w", origin, err)
		}
		defer c.close()
		g.callers[origin] = c
	}
	if err := g.setUp(ctx); err != nil {
		return fmt.Errorf("setup: %w", err)
	}
	if err := g.fixZero(); err != nil {
		return err
	}

	m := newMeter(g.cluster, g.Slice.leads())
	var running, tuning sync.WaitGroup
	loading, loaded := context.WithCancel(ctx)
	tuning.Go(func() { g.tuneRuntime(loading) })
	running.Go(func() { g.showProgress(ctx) })
	running.Go(func() { g.measure(ctx, m) })
	if g.Slice.leads() {
		running.Go(func() { g.applyFaults(ctx, m) })
		running.Go(func() { g.sampleProcesses(ctx) })
	}
	g.sendLoad(ctx)
	running.Wait()
	g.gauges.underWay.Wait()
	loaded()
	tuning.Wait()
	if ctx.Err() != nil {
		return errors.New("interrupted: there is no report")
	}
	if err := g.sweep(ctx); err != nil {
		return fmt.Errorf("sweep: %w", err)
	}
	return nil
}

func (g *generator) begin() {
	run := check.Run{NodesPerDC: len(g.cluster.nodes[0])}
	for dc := range workload.DC(workload.DCs) {
		run.Datacenters = append(run.Datacenters, dc.String())
	}
	g.history, g.seen = check.NewHistory(run), newSightings(g.plan.Keys())
	g.facts = report.Facts{
		Run: g.Name, File: filepath.Base(g.File), Scale: g.Scale, Protocol: "the Go client", Generators: 1,
		Nodes: len(g.cluster.Processes) - len(g.cluster.hosts), Hosts: len(g.cluster.hosts),
		RoundTrips: g.cluster.roundTrips, Workload: g.w, Plan: g.plan,
	}
	if g.HTTP {
		g.facts.Protocol = "HTTP"
	}
}

// fixZero reads the wall clock for the last time. From here on the run is timed on the monotonic one.
func (g *generator) fixZero() error {
	const leadIn = 2 * time.Second // for the last cold actors to fall asleep, and the last bindings to spread
	now := time.Now()
	if g.StartAt.IsZero() {
		g.StartAt = now.Add(leadIn).Round(0)
	}
	left := g.StartAt.Sub(now)
	if left < leadIn {
		return fmt.Errorf("setup ended too late for --start-at: allow at least %v more", (leadIn - left).Round(time.Second))
	}
	g.zero, g.facts.Started = now.Add(left), g.StartAt
	g.say("Time 0 is in %v. The run has %d operations in %v.", left.Round(time.Second), g.plan.Ops, g.w.End())
	return nil
}

func (g *generator) now() time.Duration { return time.Since(g.zero) }

// await returns at time t of the run, or false if ctx ends first.
func (g *generator) await(ctx context.Context, t time.Duration) bool { return pause(ctx, t-g.now()) }

func pause(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (g *generator) keyName(key workload.Key) string {
	var name [80]byte
	return string(key.AppendName(append(append(name[:0], g.Name...), '.')))
}

// note tells of something that bears on the figures, both now and in the report.
func (g *generator) note(format string, args ...any) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.say("Note: "+format, args...)
	g.facts.Notes = append(g.facts.Notes, fmt.Sprintf(format, args...))
}
