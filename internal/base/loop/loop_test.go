package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// atEachPace runs a test on an idle loop, and on a busy one if this system has such a thing.
func atEachPace(t *testing.T, test func(t *testing.T)) {
	t.Run("idle", test)
	if runtime.GOOS != "linux" {
		return
	}
	t.Run("busy", func(t *testing.T) {
		var over atomic.Bool
		var traffic sync.WaitGroup
		defer traffic.Wait()
		defer over.Store(true)
		busy := make(chan struct{})
		traffic.Go(func() {
			announce, arrival := sync.OnceFunc(func() { close(busy) }), Task{Do: func() { Arrived(busyFrames) }}
			for l := process(); !over.Load(); time.Sleep(time.Millisecond) {
				arrival.Wake()
				l.mu.Lock()
				if l.pace != onEvents {
					announce()
				}
				l.mu.Unlock()
			}
		})
		<-busy
		test(t)
	})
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

func TestEarlierStagesGoFirst(t *testing.T) {
	l, tasks := &loop{helpAt: 1 << 62, passEnd: 1 << 62}, []*Task{{Stage: Sync}, {Stage: Send}, {Stage: Work}, {Stage: Handle}, {Stage: Work}}
	l.free = len(tasks) // so that nobody is hired
	for _, task := range tasks {
		l.enqueue(task)
	}
	for _, want := range []int{2, 4, 3, 1, 0} {
		if got, _ := l.next(); got != tasks[want] {
			t.Fatalf("got a task of stage %d in place of task %d", got.Stage, want)
		}
	}
}

func TestHandlersDoNotHoldUpSendsBeyondAPass(t *testing.T) {
	l, send := &loop{helpAt: 1 << 62, free: 2}, &Task{Stage: Send} // its pass ended long ago
	l.enqueue(&Task{Stage: Handle})
	l.enqueue(send)
	if got, _ := l.next(); got != send {
		t.Fatalf("got a task of stage %d", got.Stage)
	}
}
