package bench

import (
	"context"
	"errors"
	"fmt"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
)

// throttle makes some machines worse than the others for a while. Other faults may hit the same ones meanwhile.
// It excuses no failure, so the checkers are not told of it.
func (s *saboteur) throttle(ctx context.Context, f workload.Fault, index int) error {
	victims := plannedVictims(s.cluster.Processes, s.w)[index]
	if len(victims) == 0 {
		return errors.New("no such machine is left without a throttle")
	}
	own, err := s.local(ctx, victims)
	if err != nil {
		return err
	}
	set := func(what string, t dev.Throttle) error {
		return s.stepEach(ctx, what, own, func(ctx context.Context, name string) error { return s.control.Throttle(ctx, name, t) })
	}
	err = set("throttle", throttleOf(f))
	s.await(ctx, f.End())
	return errors.Join(err, set("unthrottle", dev.Throttle{}))
}

func throttleOf(f workload.Fault) dev.Throttle {
	return dev.Throttle{Cores: f.Cores, Freeze: f.FreezeS.Duration(), FrozenShare: f.FrozenShare}
}

// checkThrottles spares the user from learning of a bad one after setup.
func checkThrottles(w *workload.Workload) error {
	for i, f := range w.Faults {
		if f.Do != workload.Throttle {
			continue
		}
		if err := throttleOf(f).Validate(); err != nil {
			return fmt.Errorf("faults[%d]: %w", i, err)
		}
	}
	return nil
}
