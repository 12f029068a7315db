package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// mostParallel leaves cores for the other tasks, several of which may be doing the same.
const mostParallel = 4

// Parallel calls do for each of 0 to n-1, on a few threads of which the caller's is one. A panic on any of them becomes the caller's.
func Parallel(n int, do func(i int)) {
	var (
		next    atomic.Int64
		failure atomic.Pointer[any]
		helpers sync.WaitGroup
	)
	work := func() {
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(&cause)
			}
		}()
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	for range min(mostParallel, runtime.GOMAXPROCS(0)) - 1 {
		helpers.Go(work)
	}
	work()
	if helpers.Wait(); failure.Load() != nil {
		panic(*failure.Load())
	}
}
