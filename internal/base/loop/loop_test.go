package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// atEachPace runs a test on an idle loop and, if this system has such things, on a busy one with cores to spare and without.
func atEachPace(t *testing.T, test func(t *testing.T)) {
	t.Run("idle", test)
	if runtime.GOOS != "linux" {
		return
	}
	for name, share := range map[string]float64{"busy": 0, "nearly short of cores": 0.76, "short of cores": 1} {
		t.Run(name, func(t *testing.T) {
			keepBusy(t, share)
			test(t)
		})
	}
}

// keepBusy gives the loop traffic until the test ends, and has it believe that so much of its cores is in use.
func keepBusy(t *testing.T, share float64) {
	l := process()
	l.pacer.load.sampling.Lock()
	t.Cleanup(l.pacer.load.sampling.Unlock)
	l.pacer.load.taken.set(share)
	l.pacer.load.computing.set(share)

	var traffic sync.WaitGroup
	t.Cleanup(traffic.Wait)
	busy := make(chan struct{})
	traffic.Go(func() {
		announce, arrival := sync.OnceFunc(func() { close(busy) }), Task{Do: func() { Arrived(busyFrames) }}
		for ; t.Context().Err() == nil; time.Sleep(200 * time.Microsecond) {
			arrival.Wake()
			l.mu.Lock()
			l.pacer.passes += passesForSpare
			if (l.hasSpare || l.cores < coresForSpare) && l.pacer.interval() == intervalFor(share) {
				announce()
			}
			l.mu.Unlock()
		}
	})
	<-busy
}

func TestATaskMissesNoWakeAndNeverRunsBesideItself(t *testing.T) {
	atEachPace(t, func(t *testing.T) {
		const wakers, wakes = 8, 2000
		var given atomic.Int64
		seen, done := int64(0), make(chan struct{}) // the race detector watches seen
		task := Task{Do: func() {
			if now := given.Load(); now > seen {
				if seen = now; seen == wakers*wakes {
					close(done)
				}
			}
		}}
		for range wakers {
			go func() {
				for range wakes {
					given.Add(1)
					task.Wake()
				}
			}()
		}
		<-done
	})
}

func TestHandlersThatBlockHoldUpNothing(t *testing.T) {
	atEachPace(t, func(t *testing.T) {
		const handlers = 500
		var started, ended sync.WaitGroup
		started.Add(handlers)
		ended.Add(handlers)
		release := make(chan struct{})
		for range handlers {
			(&Task{Stage: Handle, Do: func() {
				started.Done()
				<-release
				ended.Done()
			}}).Wake()
		}
		started.Wait()
		(&Task{Stage: Sync, Do: func() { close(release) }}).Wake()
		ended.Wait()
	})
}

func TestHandlersMayEndTheirGoroutines(t *testing.T) {
	atEachPace(t, func(t *testing.T) {
		for range 100 {
			done := make(chan struct{})
			(&Task{Stage: Handle, Do: func() {
				defer close(done)
				runtime.Goexit()
			}}).Wake()
			<-done
		}
	})
}

func TestWorkThatIsStuckGetsHelp(t *testing.T) {
	atEachPace(t, func(t *testing.T) {
		stuck, release := make(chan struct{}), make(chan struct{})
		(&Task{Do: func() {
			close(stuck)
			<-release
		}}).Wake()
		<-stuck
		free := sync.OnceFunc(func() { close(release) })
		for ticks := time.Tick(time.Millisecond); ; { // help is called for when a task is woken, as a node's ticks see to
			(&Task{Do: free}).Wake()
			select {
			case <-release:
				return
			case <-ticks:
			}
		}
	})
}

// Leaders read the disk, and a node has more of them than cores.
func TestWorkThatIsStuckOnEveryCoreHoldsUpNothing(t *testing.T) {
	atEachPace(t, func(t *testing.T) {
		release := make(chan struct{})
		for range max(2, process().cores) + 2 {
			(&Task{Do: func() { <-release }}).Wake()
		}
		(&Task{Stage: Send, Do: func() { close(release) }}).Wake()
		for ticks := time.Tick(time.Millisecond); ; Supervise() {
			select {
			case <-release:
				return
			case <-ticks:
			}
		}
	})
}

func TestASecondWorkerJoinsOnlyAnOldBacklogWhileCoresAreCrowded(t *testing.T) {
	for crowded, want := range map[bool]time.Duration{false: timeout, true: longTimeout} {
		l := &loop{cores: 2, free: 1, parked: 1, unpark: make(chan struct{}, 1), helpAt: 1 << 62}
		l.pacer.crowded = crowded
		if l.callHelp(); l.free != 1 {
			t.Errorf("crowded is %t, and it joins a fresh backlog", crowded)
		}
		before := uptime()
		l.helpAt = before
		if l.callHelp(); l.free != 2 {
			t.Errorf("crowded is %t, and it stays out of an old backlog", crowded)
		}
		if l.helpAt < before+want || l.helpAt > uptime()+want {
			t.Errorf("crowded is %t, and the next is called after %v", crowded, l.helpAt-before)
		}
	}
}

func TestGainingASpareCallsAWorker(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coresForSpare))
	l := &loop{poller: newPoller(), unpark: make(chan struct{}, mostParked), free: 1, parked: 1}
	l.pacer.usualPasses = passesForSpare
	if l.chooseSpare(); !l.hasSpare || len(l.unpark) != 1 {
		t.Errorf("it has a spare: %v; it called %d workers", l.hasSpare, len(l.unpark))
	}
}

func TestABacklogOfQuickHandlersTakesFewWorkers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that a worker which is hired runs only when another yields
	var ran sync.WaitGroup
	var most atomic.Int64
	handlers, before := make([]Task, 5000), runtime.NumGoroutine()
	ran.Add(len(handlers))
	reader := Task{Do: func() {
		for i := range handlers {
			handlers[i].Stage, handlers[i].Do = Handle, func() {
				for began := uptime(); uptime()-began < 10*time.Microsecond; {
				}
				most.Store(max(most.Load(), int64(runtime.NumGoroutine()-before)))
				ran.Done()
			}
			handlers[i].Wake()
		}
	}}
	reader.Wake()
	if ran.Wait(); most.Load() > int64(len(handlers)/20) {
		t.Errorf("%d handlers that never wait had %d goroutines at once", len(handlers), most.Load())
	}
}
