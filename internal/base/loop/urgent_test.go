package loop

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

func TestHurriedTasksGoFirstAndRunOnce(t *testing.T) {
	l, tasks := &loop{helpAt: 1 << 62, passEnd: 1 << 62}, []*Task{{}, {}, {}, {}, {Stage: Send}, {Stage: Send}, {Stage: Sync}}
	l.free = len(tasks) // so that nobody is hired
	for _, task := range tasks[:6] {
		l.enqueue(task)
	}
	l.queues[Work].take(&l.queues[Send])
	for _, i := range []int{5, 2, 0, 2, 6} { // the last, one in the middle, the first, one again, and one that is not queued yet
		l.hurry(tasks[i])
	}
	l.enqueue(tasks[6])
	for _, want := range []int{5, 2, 0, 6, 1, 3, 4} {
		if got, _ := l.next(noStage); got != tasks[want] {
			t.Fatalf("task %d is not next", want)
		}
	}
	l.enqueue(tasks[1])
	l.enqueue(tasks[0])
	if got, _ := l.next(noStage); got != tasks[1] || l.queued != 1 {
		t.Error("a task stayed hurried, or stayed queued")
	}
}

func TestNoWakeIsLostAmongHurries(t *testing.T) {
	atEachPace(t, func(*testing.T) {
		const wakes = 2000
		var done sync.WaitGroup
		for i := range 4 * stages {
			var given atomic.Int64
			seen := int64(0) // the race detector watches it
			task := &Task{Stage: i % stages, First: i < stages, Do: func() {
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

func TestASecondWorkerJoinsOnlyAnOldBacklogWhileCoresAreShort(t *testing.T) {
	l := &loop{hasSpare: true, free: 2}
	if l.oneWorkerWillDo(0) {
		t.Error("it stays out with cores to spare")
	}
	l.pacer.current.Store(int64(longestInterval))
	if !l.oneWorkerWillDo(timeout) || l.oneWorkerWillDo(batchingTimeout) {
		t.Error("it joins too soon, or too late")
	}
	if l.asleep = 1; l.oneWorkerWillDo(0) {
		t.Error("the only worker that is awake stays out")
	}
}
