package loop

import (
	"slices"
	"testing"
	"time"
)

// scheduled is a schedule whose tasks are known by their numbers.
type scheduled struct {
	schedule
	t     *testing.T
	tasks []*Task
	now   time.Duration
}

func (s *scheduled) wake(stages ...Stage) {
	for _, stage := range stages {
		s.tasks = append(s.tasks, &Task{Stage: stage})
		s.again(len(s.tasks) - 1)
	}
}

func (s *scheduled) again(task int) {
	s.add(s.tasks[task], s.tasks[task].Stage, func() time.Duration { return s.now })
}

func (s *scheduled) starts(task int) {
	s.t.Helper()
	if got := slices.Index(s.tasks, s.take(s.now)); got != task {
		s.t.Fatalf("at %v task %d is next, and not %d", s.now, got, task)
	}
}

func (s *scheduled) runs(tasks ...int) {
	s.t.Helper()
	for _, task := range tasks {
		s.starts(task)
		s.finish(s.tasks[task].Stage)
	}
}

func TestOutputWaitsForWhatMayAddToIt(t *testing.T) {
	s := scheduled{t: t}
	s.wake(Sync, Send, Gather, Work, Handle, Work, Link)
	s.runs(6, 3, 5, 4, 2, 1, 0)
}

func TestOverdueOutputPassesABacklog(t *testing.T) {
	s := scheduled{t: t}
	s.wake(Work, Handle, Send, Sync, Gather)
	s.now = time.Second // however long the last turn took
	s.runs(4, 2, 3, 0)
	s.wake(Send)
	s.runs(1, 5)
}

func TestWhatIsGatheredInAFlushLeavesWithIt(t *testing.T) {
	s := scheduled{t: t}
	s.wake(Gather, Work, Work)
	s.now = patience
	s.starts(0)
	s.runs(1) // on another worker
	s.wake(Send)
	s.finish(Gather)
	s.runs(3, 2)
}

func TestAnEndlessFlushLeavesTimeForTheLogAndForWork(t *testing.T) {
	s := scheduled{t: t}
	s.wake(Send, Work, Work, Sync)
	for s.now = patience; s.now < patience+longestFlush; s.now += Turn {
		s.runs(0)
		s.again(0)
	}
	s.runs(3, 1)
	s.now += patience
	s.runs(0, 2)
}

func TestHurriedTasksFollowOnlyLinksAndRunOnce(t *testing.T) {
	s := scheduled{t: t}
	s.wake(Work, Work, Work, Work, Send, Send, Link)
	s.tasks = append(s.tasks, &Task{Stage: Sync})
	for _, i := range []int{5, 2, 0, 2, 7} { // the last, one in the middle, the first, one again, and one that is not queued yet
		s.hurry(s.tasks[i])
	}
	s.again(7)
	s.runs(6, 5, 2, 0, 7, 1, 3, 4)
	s.again(1)
	s.again(0)
	if s.runs(1); s.queued != 1 {
		t.Errorf("%d tasks are queued", s.queued)
	}
}
