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

// refusalTimeout is for how long the sweep repeats a read that is refused for overload.
const refusalTimeout = time.Minute

// stuckTimeout is how long, on average, each of one origin's readers may spend on reads that fail before the sweep gives up.
// Those of a shard or a datacenter that is stuck would otherwise each take their deadline, for an hour in all.
const stuckTimeout = 2 * refusalTimeout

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

// run repeats a refusal for overload, each time with a new deadline. The sweep sends as fast as it is answered, so all
// its reads gather at the slowest shard, which is right to refuse most. Any other failure counts. So does a refusal once no
// read at all has been answered for the usual deadline, or a shard that goes on refusing when it is idle would pass.
func (f *flight) run() {
	began := f.g.now()
	for {
		f.record.Sent, f.deadline = f.g.now(), f.g.now()+report.MaxWait
		result, err := call(f, f.g.callers[f.record.Origin], f.g.keyName(workload.Key(f.record.Key)), f.pin, f.request)
		progressed := max(began, time.Duration(f.g.sweptAt.Load()))
		giveUp := min(began+refusalTimeout, progressed+report.MaxWait)
		if !errors.Is(err, client.ErrOverloaded) || f.g.now() >= giveUp {
			f.land(result, err)
			if !f.record.Failed() {
				f.g.sweptAt.Store(int64(f.record.Answered))
			} else if took := int64(f.record.Answered - began); f.g.sweptInVain.Add(took) == took {
				f.g.say("The sweep's first failure, for %s in %s: %v", f.g.keyName(workload.Key(f.record.Key)), workload.DC(f.record.Origin), err)
			}
			return
		}
		pause(f.Context, rand.N(time.Second))
	}
}
