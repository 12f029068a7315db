package bench

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/ops/bench/workload"
)

// resize adds a node to each datacenter or removes one, and fails unless that is over by the fault's end.
// The checkers are told nothing, so it excuses nothing.
func (s *saboteur) resize(ctx context.Context, f workload.Fault, index int) error {
	names, do := workload.Names(f.In), s.control.AddNode
	if f.Do == workload.Remove {
		processes, err := s.cluster.processes(ctx)
		if err != nil {
			return err
		}
		victims := s.machines.draw(processes, f, s.w.Seed, index) // and never released
		if len(victims) < len(f.In) {
			return errors.New("no such machine is up")
		}
		for i, p := range victims {
			names[i] = p.Name
		}
		do = s.control.RemoveNode
		s.meter.sample(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, f.End()-s.now())
	defer cancel()
	var steps errgroup.Group
	for _, name := range names {
		steps.Go(func() error {
			s.announce(f.Do + " " + name)
			err := do(ctx, name)
			if err == nil {
				s.announce("end of " + f.Do + " " + name)
			}
			return err
		})
	}
	return steps.Wait()
}
