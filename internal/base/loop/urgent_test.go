package loop

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

func TestNoWakeIsLostAmongHurries(t *testing.T) {
	atEachPace(t, func(*testing.T) {
		const wakes = 2000
		var done sync.WaitGroup
		for i := range 4 * stages {
			var given atomic.Int64
			seen := int64(0) // the race detector watches it
			task := &Task{Stage: i % stages, Do: func() {
				if now := given.Load(); now > seen {
					if seen = now; seen == wakes {
						done.Done()
					}
				}
			}}
			done.Add(1)
			done.Go(func() {
				for range wakes {
					given.Add(1)
					[]func(){task.Wake, task.Hurry}[rand.N(2)]()
				}
			})
		}
		done.Wait()
	})
}
