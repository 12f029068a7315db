// Package bench runs a workload against a cluster, records every answer, and has the record judged.
//
// The load is open-loop: an operation is sent when it falls due, whatever is outstanding, and
// its wait runs from then, so neither a slow cluster nor a slow generator can hide. All of
// it, setup included, goes through the public API. Run does all this on one machine.
// RunMachine is one machine's part of a run on many, each of which runs its own nodes, hosts and generator.
package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// Run runs a workload with one generator. A violation is an error.
func Run(ctx context.Context, o Options) error {
	g, err := newGenerator(o, wholeRun)
	if err != nil {
		return err
	}
	g.outline = new(workload.Outline)
	if err := g.rehearse(); err != nil {
		return err
	}
	if err := g.runOnCluster(ctx); err != nil {
		return err
	}
	g.recordEvacuations()
	return g.conclude(g.facts, g.history)
}

func newGenerator(o Options, slice Slice) (*generator, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	full, err := workload.Load(o.File)
	if err != nil {
		return nil, err
	}
	w, err := full.Scaled(o.Scale)
	if err != nil {
		return nil, err
	}
	if err := checkThrottles(w); err != nil {
		return nil, fmt.Errorf("%s: %w", o.File, err)
	}
	o.Fresh.Datacenters = w.DCs()
	slice.Origins = slices.DeleteFunc(slices.Clone(slice.Origins), func(dc workload.DC) bool { return int(dc) >= w.DCs() })
	// A restore would find nothing to do if the actors had come back from their copies.
	if o.Fresh.Standby == nil && slices.ContainsFunc(w.Faults, func(f workload.Fault) bool { return f.Restore }) {
		o.Fresh.Standby = new(false)
	}
	// A create takes up to 150 ms, so 512 from each origin make at most 17,000 a second, whatever the cluster could do.
	o.Concurrency = cmp.Or(o.Concurrency, min(max(w.Population/2000, 512), 8192/slice.Share.Of))
	return &generator{Options: o, Slice: slice, name: newRunName(), w: w}, nil
}

// runOnCluster has stopped a fresh cluster by the time it returns, which leaves the machine to the check.
func (g *generator) runOnCluster(ctx context.Context) (err error) {
	path := g.Cluster
	if path == "" {
		g.say("Starting a fresh cluster.")
		fresh, err := startFresh(ctx, g.Fresh, g.Progress)
		if err != nil {
			return err
		}
		defer func() {
			g.say("Stopping the cluster.")
			if err := fresh.stop(); err != nil {
				g.note("stopping the cluster: %v", err)
			}
		}()
		path = fresh.manifest()
	}
	if g.cluster, err = readTarget(path); err != nil {
		return err
	}
	if len(g.cluster.nodes[g.w.DCs()-1]) == 0 {
		return fmt.Errorf("%s has weights for %d datacenters, and %s has no node", g.File, g.w.DCs(), workload.DC(g.w.DCs()-1))
	}
	return g.run(ctx)
}

// checkFolder spares the user from learning of a mistyped folder at the end of a long run.
func (o Output) checkFolder() error {
	if _, err := os.Stat(filepath.Dir(o.JSON)); err != nil {
		return fmt.Errorf("--json: %w", err)
	}
	return nil
}

func (o Output) say(format string, args ...any) {
	_, _ = fmt.Fprintf(o.Progress, format+"\n", args...) // the run does not depend on anyone listening
}

// The check takes a few microseconds for each operation, and at most a minute for a key that is hard to decide.
const checkTimeout, checkTimeoutPerOp = 10 * time.Minute, 50 * time.Microsecond

// conclude reports on a whole run.
func (g *generator) conclude(facts report.Facts, history *check.History) error {
	o := g.Output
	o.say("Checking the record.")
	facts.Schedule = g.outline.All()
	var r *report.Report
	began := time.Now()
	var err error
	limit := checkTimeout + time.Duration(facts.Plan.Ops)*checkTimeoutPerOp
	if late := o.within(limit, "the check", func() { r, err = report.New(facts, history) }); late != nil {
		return late
	}
	if err != nil {
		return err
	}
	r.AddStep("The check", time.Since(began))
	_, err = fmt.Fprint(o.Report, r)
	if o.JSON != "" {
		err = errors.Join(err, writeJSON(o.JSON, r))
	}
	return errors.Join(err, r.Err())
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
