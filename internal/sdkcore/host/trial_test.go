package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// suspectStory has a suspect, "readme", and another of the same shard, "other".
func suspectStory(t *testing.T) *story {
	s := leasedStory(t)
	s.shard.cfg.Trials = &TrialSlot{Freed: func() {}}
	own, other := s.state(), s.state()
	own.Crashes, other.Crashes, other.Key, other.Id = 1, 1, "default/doc/other", "other"
	s.hear(s.leader, own)
	s.hear(s.leader, other)
	return s
}

func (s *story) callOther(name string) {
	m := s.request(name)
	m.Key, m.Id = "default/doc/other", "other"
	s.hear(nodeA, m)
}

func TestSuspectsRunOneAtATimeOnceTheHomeKnows(t *testing.T) {
	s := suspectStory(t)
	s.call("a")
	s.callOther("b")
	s.want("trial of id begins")
	s.hear(s.leader, s.trial)
	s.want("run a")
	s.finish("A")
	s.want("#1 A", "trial of id ends")
	s.hear(s.leader, s.trial)
	s.want("trial of other begins")

	// From now on only a repeat needs a trial.
	s.call("c")
	s.finish("C")
	s.want("run c", "#3 C")
	repeat := s.request("d")
	repeat.Repeat = true
	s.hear(nodeA, repeat)
	s.want()
}

func TestASlowSuspectHoldsUpNoOtherForLong(t *testing.T) {
	s := suspectStory(t)
	s.call("a")
	s.hear(s.leader, s.trial)
	s.skip()
	s.pass(time.Second)
	s.want("trial of id begins") // it goes on while nobody waits
	s.callOther("b")
	s.want("trial of id ends")
	if s.trial.Passed {
		t.Fatal("a trial that was cut short has been passed")
	}
	s.hear(s.leader, s.trial)
	s.want("trial of other begins")
}

func TestASuspectRunsWithoutATrialIfItsHomeIsSilent(t *testing.T) {
	s := suspectStory(t)
	s.call("a")
	s.skip()
	s.pass(firstTrialWait)
	s.want("run a", "trial of id ends")
}

func TestALongStreamDoesNotStayOnTrial(t *testing.T) {
	s := suspectStory(t)
	s.kind.StreamTimeout, s.kind.StreamIdle = 5*time.Minute, time.Minute
	s.stream("a")
	s.hear(s.leader, s.trial)
	if s.read(9); s.trial.Ended {
		t.Fatal("a stream that kills its host soon would not be blamed")
	}
	if s.read(1); !s.trial.Ended || s.trial.Passed || !s.running.Running() {
		t.Fatalf("after 10 s of a stream, its trial is {%v}", s.trial)
	}
	s.hear(s.leader, s.trial)
	if s.read(2); !s.trial.Ended || !s.untried.GetEnded() || s.untried.Passed {
		t.Fatalf("after 10 s of a stream and more, the home is told {%v} and {%v}", s.trial, s.untried)
	}
	s.finish("A")
	if s.pass(TickEvery); !s.untried.Passed {
		t.Fatal("the stream has ended, and its actor is not cleared")
	}
}

func TestAStreamThatKillsItsHostsLateIsBlamed(t *testing.T) {
	s := leasedStory(t)
	s.shard.cfg.Trials = &TrialSlot{Freed: func() {}}
	s.kind.StreamTimeout, s.kind.StreamIdle = 5*time.Minute, time.Minute
	state := s.state()
	state.Crashes = 5
	s.hear(s.leader, state)
	s.stream("a")
	s.hear(s.leader, s.trial)
	if s.read(15); s.trial.Ended {
		t.Error("the actor has lost five hosts in a row, and would not be blamed for a sixth that died 15 s into its stream")
	}
}

// A caller opens a broken stream again as a new call, and other callers may come first.
func TestTheFirstStreamOfEachMethodOfASuspectIsTried(t *testing.T) {
	s := suspectStory(t)
	s.call("a")
	s.hear(s.leader, s.trial)
	s.finish("A")
	s.hear(s.leader, s.trial)
	s.pass(suspectFor)
	s.skip()
	s.stream("b")
	s.want("trial of id begins")
	s.hear(s.leader, s.trial)
	s.answer(2)
	s.finish("B")
	s.hear(s.leader, s.trial)
	s.skip()
	s.stream("c")
	s.want("#3 opened")
}

func describeTrial(m *wire.Trial) string {
	if m.Ended {
		return "trial of " + m.Id + " ends"
	}
	return "trial of " + m.Id + " begins"
}

func TestASuspectOfManyCrashesGoesFirstAndIsNotCutShort(t *testing.T) {
	s := suspectStory(t)
	s.shard.suspect(s.shard.actors[testID], 5)
	s.shard.cfg.Trials.closedUntil = s.now + 1
	s.callOther("a")
	s.call("b")
	s.pass(TickEvery)
	s.hear(s.leader, s.trial)
	if s.pass(2 * time.Second); s.trial.Id != testID || s.trial.Ended {
		t.Fatalf("work that kills after 2 s would not be blamed: {%v}", s.trial)
	}
}

// outlastTrials has slow work of both suspects run on outside their trials, and returns the handler of "other".
func (s *story) outlastTrials() *Call {
	s.call("a")
	s.hear(s.leader, s.trial)
	s.callOther("b")
	for range 2 {
		s.pass(TickEvery)
		s.hear(s.leader, s.trial) // its end
		s.hear(s.leader, s.trial)
	}
	return s.running
}

func TestSlowWorkGoesBackOnTrialOnceTheWorkBesideItHasFinished(t *testing.T) {
	s := suspectStory(t)
	other := s.outlastTrials()
	if s.pass(time.Second); !s.trial.Ended {
		t.Fatalf("either may kill the host, and one would be blamed: {%v}", s.trial)
	}
	s.shard.Finish(s.now, other, nil, nil)
	if s.pass(TickEvery); s.trial.Id != testID || s.trial.Ended || s.trial.Method != "edit" {
		t.Fatalf("only one suspect runs, and would not be blamed: {%v}", s.trial)
	}
	if s.untried.GetId() != "other" || !s.untried.Passed {
		t.Errorf("the other has finished, and the home is told {%v}", s.untried)
	}
}

func TestEquallySlowWorkIsBlamedAtItsSecondHost(t *testing.T) {
	knownbug.Expect(t, "slow-killer-escapes-quarantine", "would not be blamed")
	s := suspectStory(t)
	s.outlastTrials()
	if s.pass(time.Second); s.trial.Ended {
		t.Error("work that killed its host now would not be blamed")
	}
}

func TestWorkThatWasLetGoIsNotBlamedBesideAnotherShardsSuspect(t *testing.T) {
	for name, beside := range map[string]func(*TrialSlot){
		"on trial": func(slot *TrialSlot) { slot.taken = true },
		"waiting":  func(slot *TrialSlot) { slot.waiting++ },
		"untried":  func(slot *TrialSlot) { slot.untried.add((&suspect{crashes: 1}).likelihood(0), 1) },
	} {
		s := suspectStory(t)
		other := s.outlastTrials()
		beside(s.shard.cfg.Trials)
		s.shard.Finish(s.now, other, nil, nil)
		if s.pass(time.Second); !s.trial.Ended {
			t.Errorf("it would be blamed for a suspect that is %s", name)
		}
	}
}

func TestALaterRepeatOfASuspectThatWasLetGoEndsAnothersTrialFirst(t *testing.T) {
	s := suspectStory(t)
	s.shard.Finish(s.now, s.outlastTrials(), nil, nil)
	s.pass(TickEvery)
	s.skip()
	repeat := s.request("c")
	repeat.Key, repeat.Id, repeat.Repeat = "default/doc/other", "other", true
	s.hear(nodeA, repeat)
	s.want("trial of id ends")
	s.hear(s.leader, s.trial)
	s.want("run c")
}

func TestYoungWorkDoesNotShieldALongStreamThatHasLostMoreHosts(t *testing.T) {
	for crashes, shields := range map[uint32]bool{1: false, 2: false, 3: true} {
		s := leasedStory(t)
		s.shard.cfg.Trials = &TrialSlot{Freed: func() {}}
		s.kind.StreamTimeout, s.kind.StreamIdle = 5*time.Minute, time.Minute
		state := s.state()
		state.Crashes = 3
		s.hear(s.leader, state)
		s.stream("a")
		s.hear(s.leader, s.trial)
		if s.read(9); s.trial.LongStream {
			t.Error("a young stream is called long")
		}
		s.shard.cfg.Trials.untried.add((&suspect{crashes: crashes}).likelihood(0), 1)
		if s.read(3); s.trial.Ended != shields || !s.trial.LongStream {
			t.Errorf("beside young work that has lost %d hosts, its trial is {%v}", crashes, s.trial)
		}
	}
}
