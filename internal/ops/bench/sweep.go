package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// settle is how long after the last phase the sweep begins, unless the cluster is known to be quiet.
const settle = 30 * time.Second

// repeatFor is for how long the sweep repeats a read that is refused, is unavailable or times out.
const repeatFor = time.Minute

// stuckTimeout is how long, on average, each of one origin's readers may spend on reads that fail before the sweep gives up.
// Those of a shard or a datacenter that is stuck would otherwise each take their deadline, for an hour in all.
const stuckTimeout = 2 * repeatFor

// sweep reads back everything that the run changed, so that what was lost and never asked for again is missed too.
func (g *generator) sweep(ctx context.Context) error {
	// With no fault and no failure, nothing is still under way. Of other generators, that cannot be known.
	if quiet := g.machine == nil && len(g.w.Faults) == 0 && g.gauges.failed.Load() == 0; !quiet {
		g.say("Waiting until %v after the last phase.", settle)
		g.await(ctx, g.w.End()+settle)
	}
	var survivors []workload.DC
	for dc := range workload.DC(g.w.DCs()) {
		if !g.w.Lost(dc, g.w.End()) && dc.String() != g.Retiring {
			survivors = append(survivors, dc)
		}
	}
	choose := func(index int) (workload.DC, workload.Key, bool) {
		// Dividing first keeps the origin independent of the key's home.
		key, origin := g.plan.Key(index), survivors[index/g.w.DCs()%len(survivors)]
		return origin, key, g.uses[index]&(written|rebound) != 0 && g.Slice.has(g.w.DCs(), origin, key)
	}
	return g.forEach(ctx, "Sweep", 0, g.plan.Keys(), choose, g.readBack)
}

// sweepIsStuck reports whether to leave out a key, and counts it if so.
func (g *generator) sweepIsStuck() bool {
	if time.Duration(g.sweptInVain.Load()) < stuckTimeout*time.Duration(g.Concurrency) {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.facts.Unswept++
	return true
}

func (g *generator) readBack(ctx context.Context, origin workload.DC, key workload.Key) error {
	if g.sweepIsStuck() {
		return nil
	}
	index := g.plan.Index(key)
	number := g.plan.Ops + 1 + 2*uint64(index)
	if g.uses[index]&rebound != 0 {
		g.sweepFlight(ctx, workload.Op{Number: number, Verb: workload.LookupAuth, Origin: origin, Key: key}).run()
	}
	if g.uses[index]&written != 0 {
		f := g.sweepFlight(ctx, workload.Op{Number: number + 1, Verb: workload.Call, Origin: origin, Key: key})
		f.request.Method, f.request.NoCreate = testactor.Audit, true
		f.record.Flags |= check.NoCreate
		f.run()
	}
	return ctx.Err()
}

func (g *generator) sweepFlight(ctx context.Context, op workload.Op) *flight {
	f := g.newFlight(ctx, op, "", g.now()+report.MaxWait)
	f.record.Flags |= check.Sweep
	return f
}

// run repeats a read that may succeed later, each time with a new deadline, so that a slow recovery is told from a loss.
//
// The sweep sends as fast as it is answered, so all its reads gather at the slowest shard, which is right to refuse most. Those that
// it repeats for any other reason are counted. A failure stands once no read at all has been answered for the usual deadline,
// or a shard that goes on failing when it is idle would pass.
func (f *flight) run() {
	g, began, late, mayHaveRun := f.g, f.g.now(), false, false
	for {
		if f.deadline = g.now() + report.MaxWait; !mayHaveRun {
			f.record.Sent = g.now()
		}
		result, err := call(f, g.callers[f.record.Origin], g.keyName(workload.Key(f.record.Key)), f.pin, f.request)
		refused, slow := errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrTimeout)
		progressed := max(began, time.Duration(g.sweptAt.Load()))
		if !refused && !slow || g.now() >= min(began+repeatFor, progressed+report.MaxWait) {
			f.land(result, err)
			f.countSwept(began, late, err)
			return
		}
		_, flags := classify(err)
		late, mayHaveRun = late || slow, mayHaveRun || flags&check.Maybe != 0
		pause(f.Context, rand.N(time.Second))
	}
}

func (f *flight) countSwept(began time.Duration, late bool, err error) {
	g := f.g
	if f.record.Failed() {
		if took := int64(f.record.Answered - began); g.sweptInVain.Add(took) == took {
			g.say("The sweep's first failure, for %s in %s: %v", g.keyName(workload.Key(f.record.Key)), workload.DC(f.record.Origin), err)
		}
		return
	}
	if g.sweptAt.Store(int64(f.record.Answered)); late {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.facts.SweptLate++
	}
}
