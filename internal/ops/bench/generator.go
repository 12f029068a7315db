package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// generator is one process's share of a run.
type generator struct {
	Options
	Slice   Slice
	name    string   // starts every key, so it must be new to the cluster
	machine *machine // nil unless the run is on separate machines
	w       *workload.Workload
	plan    workload.Plan
	uses    []use             // by the plan's index
	own     []workload.Op     // see generator.schedule
	outline *workload.Outline // of the whole schedule; nil unless this generator writes the report
	cluster *target
	callers [workload.MaxDCs]caller // of its own origins

	zero    time.Time
	offset  atomic.Int64 // added to this machine's clock, to get the coordinator's
	sweptAt atomic.Int64 // when a read of the sweep was last answered
	// sweptInVain adds up the time that the sweep's failed reads took.
	sweptInVain atomic.Int64
	seen        *sightings
	history     *check.History
	gauges      gauges
	sampler     *sampler

	spareFlights sync.Pool

	mu       sync.Mutex
	facts    report.Facts
	readings report.Readings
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
	if g.Slice.empty() {
		return nil
	}
	g.say("Drawing the schedule.")
	var ofPopulation, ofNewKeys []use
	g.plan, err = g.w.Plan(func(op workload.Op) {
		if g.outline != nil {
			g.outline.Add(op)
		}
		var u use
		own := g.Slice.has(g.w.DCs(), op.Origin, op.Key)
		if own && g.machine != nil {
			g.own = append(g.own, op)
		}
		if own && op.Verb.ByID() {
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
		return fmt.Errorf("%s: %w", g.File, err)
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

// overrunTimeout is how long after the last phase the load may still be sent, or a fault of several steps be undone.
const overrunTimeout = 10 * stepTimeout

func (g *generator) run(ctx context.Context) error {
	g.begin()
	for _, origin := range g.Slice.Origins {
		c, err := g.dial(ctx, origin)
		if err != nil {
			return fmt.Errorf("connecting to %s: %w", origin, err)
		}
		defer g.hangUp(origin, c)
		g.callers[origin] = c
	}
	began := time.Now()
	if err := g.setUp(ctx); err != nil {
		return fmt.Errorf("setup: %w", err)
	}
	if !g.Slice.empty() {
		g.timeStep("Setup, in all", began)
	}
	if g.machine == nil {
		g.history.Reserve(int(g.plan.Ops))
	}
	if err := g.fixZero(ctx); err != nil {
		return err
	}

	m := newMeter(g.cluster, !g.Slice.empty())
	var running, tuning sync.WaitGroup
	loading, loaded := context.WithCancel(ctx)
	defer loaded()
	running.Go(func() { g.measure(ctx, m) })
	running.Go(func() { g.applyFaults(ctx, m) })
	running.Go(func() { g.sampleProcesses(ctx) })
	running.Go(func() { g.countPhases(ctx) })
	running.Go(func() { g.timeRoundTrips(ctx) })
	if !g.Slice.empty() {
		tuning.Go(func() { g.tuneRuntime(loading) })
		running.Go(func() { g.showProgress(ctx) })
		running.Go(func() { g.sendLoad(ctx) })
	}
	g.await(ctx, g.w.End())
	if err := g.within(overrunTimeout, "the load, the faults and the meters to end", running.Wait); err != nil {
		return err
	}
	if err := g.within(clientTimeout, "the last operations to be answered or given up", g.gauges.underWay.Wait); err != nil {
		return err
	}
	loaded()
	tuning.Wait()
	g.read(g.sampler.handIn)
	if ctx.Err() != nil {
		return errors.New("interrupted: there is no report")
	}
	g.noteLaterFailovers(ctx)
	if err := g.sweep(ctx); err != nil {
		return fmt.Errorf("sweep: %w", err)
	}
	g.facts.Readings = []report.Readings{g.readings}
	return nil
}

func (g *generator) begin() {
	run := check.Run{NodesPerDC: len(g.cluster.nodes[0])}
	for dc := range workload.DC(g.w.DCs()) {
		run.Datacenters = append(run.Datacenters, dc.String())
	}
	run.Voters = check.Always((1<<g.w.DCs() - 1) &^ setOf(g.cluster.nonVoters))
	g.history, g.seen = check.NewHistory(run), newSightings(g.plan.Keys())
	g.facts = report.Facts{
		Run: g.name, File: filepath.Base(g.File), Scale: g.Scale, Protocol: "the Go client",
		Nodes: len(slices.Concat(g.cluster.nodes[:]...)), Hosts: len(g.cluster.hosts),
		RoundTrips: g.cluster.roundTrips, NonVoters: g.cluster.nonVoters, Workload: g.w, Plan: g.plan, TimeoutsByNode: map[string]int{},
	}
	g.sampler, g.readings = newSampler(g.cluster, g.plan.Ops), g.newReadings()
	if !g.Slice.empty() {
		g.facts.Generators = 1
	}
	if g.machine != nil {
		g.facts.Machines = []report.Machine{{Address: g.machine.Self}}
	}
	if g.HTTP {
		g.facts.Protocol = "HTTP"
	}
}

// leadIn is the time from the end of setup to time 0, for the last cold actors to fall asleep and the last bindings to spread.
const leadIn = 2 * time.Second

// fixZero sets time 0. From here on the run is timed on the monotonic clock.
func (g *generator) fixZero(ctx context.Context) (err error) {
	g.zero = time.Now().Add(leadIn)
	g.facts.Started = g.zero.Round(0)
	if g.machine != nil {
		g.zero, g.facts.Started, err = g.machine.agreeOnZero(ctx)
		if err != nil {
			return err
		}
		g.machine.loaded.Store(true)
	}
	if g.Watcher != nil {
		g.Watcher.Starting(g.zero)
	}
	g.say("Time 0 is at %s. The run lasts %v.", g.facts.Started.Format("15:04:05.000 MST"), g.w.End())
	return nil
}

func (g *generator) now() time.Duration { return g.runTime(time.Now()) }

// runTime converts a reading of this machine's clock to the time of the run.
func (g *generator) runTime(t time.Time) time.Duration {
	return t.Sub(g.zero) + time.Duration(g.offset.Load())
}

// localTime undoes runTime.
func (g *generator) localTime(t time.Duration) time.Time {
	return g.zero.Add(t - time.Duration(g.offset.Load()))
}

// meet returns once every machine of the run has come as far.
func (g *generator) meet(ctx context.Context, barrier string) error {
	_, err := g.anyMachine(ctx, barrier, false)
	return err
}

// anyMachine meets the other machines, and reports whether any of them said yes.
func (g *generator) anyMachine(ctx context.Context, barrier string, yes bool) (bool, error) {
	if g.machine == nil {
		return yes, nil
	}
	r, err := g.machine.link.meet(ctx, barrier, arrival{Yes: yes})
	return r.AnyYes, err
}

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
	text := key.AppendName(append(append(name[:0], g.name...), '.'))
	if g.w.FailsOver(key) {
		text = append(text, testactor.FailoverSuffix...)
	}
	return string(text)
}

// note tells of something that bears on the figures, both now and in the report.
func (g *generator) note(format string, args ...any) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.say("Note: "+format, args...)
	g.facts.Notes = append(g.facts.Notes, fmt.Sprintf(format, args...))
}
