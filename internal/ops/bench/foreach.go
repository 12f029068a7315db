package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/ops/bench/workload"
)

// keyTimeout is more than any one key should take, with all its repeats.
const keyTimeout = 10 * time.Minute

// forEach does something to each key that choose picks from a range, with Concurrency of them under way from each origin.
func (g *generator) forEach(ctx context.Context, what string, from, to int,
	choose func(index int) (workload.DC, workload.Key, bool), do func(context.Context, workload.DC, workload.Key) error,
) error {
	workers, ctx := errgroup.WithContext(ctx)
	var queues [workload.MaxDCs]chan workload.Key
	for _, origin := range g.Slice.Origins {
		queues[origin] = make(chan workload.Key, g.Concurrency)
		for range g.Concurrency {
			workers.Go(func() error {
				for key := range queues[origin] {
					if err := do(ctx, origin, key); err != nil {
						return fmt.Errorf("%s in %s: %w", g.keyName(key), origin, err)
					}
				}
				return nil
			})
		}
	}
	began, progress, count := time.Now(), time.NewTicker(progressEvery), 0
	defer progress.Stop()
	movedAt, movedTo := began, 0
	for i := from; i < to && ctx.Err() == nil; i++ {
		for origin, key, waiting := choose(i); waiting; {
			select {
			case queues[origin] <- key:
				count, waiting = count+1, false
			case <-ctx.Done():
				waiting = false
			case now := <-progress.C:
				if count > movedTo {
					movedAt, movedTo = now, count
				} else if now.Sub(movedAt) > keyTimeout {
					return g.giveUp(keyTimeout, "any key in "+origin.String())
				}
				g.say("%s: %d%%, %.0f a second", what, 100*(i-from)/(to-from), float64(count)/time.Since(began).Seconds())
			}
		}
	}
	stopped := ctx.Err()
	for _, origin := range g.Slice.Origins {
		close(queues[origin])
	}
	var failure error
	if err := g.within(keyTimeout, "the last keys of: "+what, func() { failure = workers.Wait() }); err != nil {
		return err
	}
	if err := cmp.Or(failure, stopped); err != nil || count == 0 {
		return err
	}
	g.timeStep(what, began)
	g.say("%s: %d in %.1f s", what, count, time.Since(began).Seconds())
	return nil
}
