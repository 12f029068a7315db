package lead

import (
	"strings"
	"testing"
	"time"
)

// endless starts a job that always has more to do, and returns its count of steps.
func (s *stage) endless(step func()) *int {
	steps, job := new(int), new(Job)
	job.Step = func() {
		*steps++
		step()
		s.Background(job, 0)
	}
	s.Background(job, 0)
	return steps
}

// pass takes a turn every 100 µs.
func (s *stage) pass(d time.Duration, eachTurn func()) {
	for end := s.Now + d; s.Now < end; {
		s.Now += 100 * time.Microsecond
		eachTurn()
		s.RunTimers()
		s.ReportCallWait()
		s.Flush()
	}
}

func (s *stage) commitAll() {
	for len(s.proposed) > 0 {
		s.commit()
	}
}

func TestAJobYieldsToCallsAndNeverStops(t *testing.T) {
	s := begin(t)
	steps := s.endless(func() {})
	perSecond := func(eachTurn func()) int {
		s.pass(time.Second, eachTurn)
		before := *steps
		s.pass(time.Second, eachTurn)
		return *steps - before
	}
	alone := perSecond(s.commitAll)
	besideLateCalls := perSecond(func() {
		s.commitAll()
		s.Queueing = 80 * time.Millisecond
		s.CallWaited(s.Queueing)
	})
	if besideLateCalls == 0 || besideLateCalls > alone/5 {
		t.Errorf("a job took %d steps a second beside late calls, and %d alone", besideLateCalls, alone)
	}
}

func TestAJobTakesOneStepInATurnThoughItCostsNothing(t *testing.T) {
	s := begin(t)
	s.Stopwatch = func() time.Duration { return 0 }
	steps := s.endless(func() {})
	if s.RunTimers(); *steps != 1 {
		t.Errorf("a job took %d steps in one turn", *steps)
	}
}

func TestAJobWaitsForItsWritesToCommit(t *testing.T) {
	const stepBytes = 64 << 10
	s := begin(t)
	steps := s.endless(func() { s.PutValue(Placements, "k", []byte(strings.Repeat("x", stepBytes))) })
	s.pass(time.Second, func() {})
	if *steps != maxUncommittedByJob/stepBytes {
		t.Fatalf("a job wrote %d bytes with no commit, want %d", *steps*stepBytes, maxUncommittedByJob)
	}
	if s.pass(time.Second, s.commitAll); *steps < 100 {
		t.Errorf("a job took only %d steps once its writes committed", *steps)
	}
}

func TestWorkThatCouldNotWaitDelaysTheNextStep(t *testing.T) {
	s := begin(t)
	var clock, steppedAt time.Duration
	s.Stopwatch = func() time.Duration { return clock }
	job, began := &Job{Step: func() { steppedAt = s.Now }}, s.Now
	s.Charge(job, func() { clock += 10 * time.Millisecond })
	s.Background(job, 0)
	if s.pass(time.Second, s.commitAll); steppedAt < began+20*time.Millisecond {
		t.Errorf("the step came %v after 10 ms of work", steppedAt-began)
	}
}

func TestACancelledJobTakesNoStep(t *testing.T) {
	s := begin(t)
	job := &Job{Step: func() { t.Error("the step was taken") }}
	s.Background(job, time.Millisecond)
	s.Cancel(job)
	s.pass(time.Second, s.commitAll)
}
