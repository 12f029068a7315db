package bench

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
)

// roll restarts each datacenter's machines in turn. They are spread over the fault's time, but none goes before the last is ready.
func (s *saboteur) roll(ctx context.Context, f workload.Fault, victims []dev.Process) error {
	errs := make([]error, len(f.In))
	var rolls sync.WaitGroup
	for i, dc := range f.In {
		own := slices.DeleteFunc(slices.Clone(victims), func(p dev.Process) bool { return p.DC != dc.String() })
		rolls.Go(func() {
			for turn, p := range own {
				if errs[i] != nil || !s.await(ctx, f.Start()+f.ForS.Duration()*time.Duration(turn)/time.Duration(len(own))) {
					return
				}
				s.meter.sample(ctx)
				start := s.now()
				errs[i] = s.step(ctx, "roll "+p.Name, func(ctx context.Context) error { return s.control.Roll(ctx, p.Name, uint64(f.Amount)) })
				s.record(workload.Fault{Do: workload.Restart, In: []workload.DC{dc}}, start, s.now(), []dev.Process{p})
			}
		})
	}
	rolls.Wait()
	return errors.Join(errs...)
}
