package shard

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"
	"weak"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

const poison, neighbour = kind + "poison", kind + "neighbour"

// poisonStage has one host in a, which dies on request, and is started again.
type poisonStage struct {
	*backupStage
	host   *host
	trials uint64
}

func newPoisonStage(t *testing.T) *poisonStage {
	s := &poisonStage{backupStage: &backupStage{stage: newStage(t, 3), T: t}}
	s.host, s.hosts[wire.HostAddr(1)].frozen = s.hosts[wire.HostAddr(0)], true
	s.run(prologue)
	return s
}

func (s *poisonStage) route(key string, unansweredBy uint64) *wire.Answer {
	return s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true, UnansweredBy: unansweredBy}).(*wire.Answer)
}

// hang wakes an actor, and has a gateway say that a call to it went unanswered.
func (s *poisonStage) hang(key string) *wire.State {
	s.Helper()
	answer := s.route(key, 0)
	if answer.Error != nil {
		s.Fatalf("wrongly refused: %s: %v", key, answer.Error)
	}
	s.route(key, answer.Generation)
	return s.host.woken
}

func (s *poisonStage) try(a *wire.State, method string) *wire.Trial {
	s.trials++
	m := &wire.Trial{Key: a.Key, Id: a.Id, Generation: a.Generation, Number: s.trials, Method: method}
	s.say(s.host, m.CloneVT())
	s.run(10 * tick)
	return m
}

func (s *poisonStage) crash() {
	s.host.frozen = true
	s.run(3300 * time.Millisecond)
	s.host.frozen = false
	s.run(600 * time.Millisecond)
}

// kill ends the host's process for good, and starts another.
func (s *poisonStage) kill() {
	old := s.host
	old.frozen = true
	s.run(3300 * time.Millisecond)
	delete(s.hosts, old.addr)
	old.addr, old.session, old.frozen = old.addr+100, 0, false
	s.hosts[old.addr] = old
	s.run(600 * time.Millisecond)
}

func (s *poisonStage) wantCode(key, code string) {
	s.Helper()
	err := s.route(key, 0).Error
	if err.GetCode() != code || code != "" && !strings.Contains(err.Detail, "quarantined") {
		s.Fatalf("wrong verdict: %s gets {%v}, and not %q", key, err, code)
	}
}

// The report may come before the host is declared dead, or after. By itself it refuses nothing.
func TestAnUnfinishedStreamMakesASuspectOnlyIfItsHostDies(t *testing.T) {
	s := newPoisonStage(t)
	reporter := func(key string) func() {
		route := s.route(key, 0)
		return func() {
			ask := &wire.Ask{Op: wire.Op_LOOKUP, Key: key, Id: route.Binding.Id, UnansweredBy: route.Generation}
			s.leaders[0].Receive(s.leaders[0].t.Now, wire.Frame{From: wire.NodeAddr(0, 0), Body: ask})
		}
	}
	longBefore, before, after := reporter(neighbour), reporter(kind+"before"), reporter(kind+"after")
	longBefore()
	s.run(3 * time.Second)
	before()
	s.kill()
	after()
	for i, key := range []string{neighbour, kind + "before", kind + "after"} {
		if s.wantCode(key, ""); s.host.woken.Key != key || s.host.woken.Crashes != uint32(min(i, 1)) {
			t.Errorf("wrong verdict: %s wakes as {%v}", key, s.host.woken)
		}
	}
}

func TestOnlyTheActorOnTrialIsQuarantined(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(poison)
	s.hang(neighbour)
	s.route(kind+"idle", 0)
	s.crash()
	if s.route(kind+"idle", 0); s.host.woken.Crashes != 0 {
		t.Fatal("wrong verdict: an actor that was owed nothing is a suspect")
	}
	innocent := s.try(s.hang(neighbour), "add")
	innocent.Ended, innocent.Passed = true, true
	s.say(s.host, innocent)
	guilty := s.hang(poison)
	if guilty.Crashes != 1 {
		t.Fatal("wrong verdict: the actor is no suspect")
	}
	s.try(guilty, "add")
	s.kill()
	s.wantCode(neighbour, "")
	s.wantCode(poison, wire.CodeUnavailable)

	// The first quarantine is short. The second is longer, outlasts the leader, and ends with a deploy.
	s.run(18 * time.Second)
	s.try(s.hang(poison), "add")
	s.kill()
	s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), false)
	s.run(time.Minute)
	s.wantCode(poison, wire.CodeUnavailable)
	if reported := *s.leaders[0].Quarantined(); len(reported) != 1 || reported[0].Key != poison {
		t.Fatalf("the status has %v", reported)
	}
	s.deploy(s.host, 2)
	s.run(time.Second)
	s.wantCode(poison, "")
}

func TestATrialWhoseEndWasLostIsNotBlamedForALaterDeath(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(neighbour)
	s.crash()
	s.try(s.hang(neighbour), "add")
	s.run(2 * time.Second)
	s.kill()
	s.wantCode(neighbour, "")
}

func TestAnAlarmThatFreezesHostsIsPutOffAndKept(t *testing.T) {
	s := newPoisonStage(t)
	rings := 0
	s.onRing = func(*host, *wire.Ring) { rings++ }
	s.route(poison, 0)
	alarms := &alarmStage{stage: s.stage}
	alarms.setAlarm(s.host, &wire.Ring{Key: poison, Id: s.host.woken.Id, Generation: s.host.woken.Generation}, s.now)
	s.run(100 * time.Millisecond)
	s.crash()
	for s.host.woken.Generation == 1 {
		s.run(100 * time.Millisecond)
	}
	s.try(s.host.woken, "$alarm")
	s.crash()
	rings = 0
	s.wantCode(poison, "")
	s.run(16 * time.Second)
	if rings > 0 {
		t.Fatal("wrong verdict: the alarm was rung during its quarantine")
	}
	s.run(10 * time.Second)
	if rings == 0 {
		t.Fatal("the alarm was lost")
	}
}

func TestATrialDoesNotKeepItsFrameInMemory(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(poison)
	s.crash()
	a := s.hang(poison)
	method := strings.Repeat("x", 1<<20)
	held := weak.Make(unsafe.StringData(method))
	l := s.leaders[0]
	l.t.Transmit = func(wire.Frame) {}
	l.Receive(s.now, wire.Frame{
		From: s.host.addr, To: wire.LeaderAddr(0), Body: &wire.Trial{Key: a.Key, Id: a.Id, Generation: a.Generation, Number: 1, Method: method},
	})
	runtime.GC()
	if held.Value() != nil {
		t.Error("the leader keeps all of a method's name")
	}
	runtime.KeepAlive(l)
}

// wantQuarantine requires that a quarantine which has just begun lasts so long, to within two seconds, and waits for its end.
func (s *poisonStage) wantQuarantine(key string, length time.Duration) {
	s.Helper()
	s.run(length - 2*time.Second)
	s.wantCode(key, wire.CodeUnavailable)
	s.run(2 * time.Second)
	s.wantCode(key, "")
}

// killInTrial has the host die for good in a trial of a suspect.
func (s *poisonStage) killInTrial(key, method string) {
	s.Helper()
	s.try(s.hang(key), method)
	s.kill()
}

func (s *poisonStage) passTrial(key, method string) {
	s.Helper()
	trial := s.try(s.hang(key), method)
	trial.Ended, trial.Passed = true, true
	s.say(s.host, trial)
	s.run(time.Second)
}

func TestACallThatGoesOnKillingHostsWaitsLongerEachTime(t *testing.T) {
	t.Parallel()
	s := newPoisonStage(t)
	s.hang(poison)
	s.kill()
	for _, length := range []time.Duration{18 * time.Second, 72 * time.Second, 288 * time.Second} {
		s.killInTrial(poison, "add")
		s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), false)
		s.wantQuarantine(poison, length)
	}
	s.killInTrial(poison, "add")
	s.run(5 * time.Minute)
	s.wantCode(poison, wire.CodeUnavailable)
	s.deploy(s.host, 2)
	s.run(time.Second)
	s.wantCode(poison, "")
}

func TestQuarantinesStartAgainOnlyOnceTheSameMethodHasPassedATrial(t *testing.T) {
	for passes, length := range map[string]time.Duration{"add": 18 * time.Second, "get": 72 * time.Second} {
		s := newPoisonStage(t)
		s.hang(poison)
		s.kill()
		s.killInTrial(poison, "add")
		s.wantQuarantine(poison, 18*time.Second)
		s.passTrial(poison, passes)
		s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), false)
		s.run(time.Second)
		s.hang(poison)
		s.kill()
		s.killInTrial(poison, "add")
		s.wantQuarantine(poison, length)
	}
}

func TestAHostThatComesBackDoesNotCountAsKilled(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(neighbour)
	s.crash()
	for range 4 {
		s.try(s.hang(neighbour), "add")
		s.crash()
		s.wantCode(neighbour, "")
	}
	s.killInTrial(neighbour, "add")
	s.wantQuarantine(neighbour, 18*time.Second)
}

func TestAHostThatComesBackLateShortensTheNextHostsQuarantine(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(neighbour)
	s.kill()
	away := &host{addr: s.host.addr, dc: s.host.dc, draining: true}
	s.killInTrial(neighbour, "add")
	s.wantQuarantine(neighbour, 18*time.Second)
	s.killInTrial(neighbour, "add")
	s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), false)
	s.hosts[away.addr] = away
	s.heartbeat(away)
	s.wantQuarantine(neighbour, 18*time.Second)
}

func TestAQuarantineSkipsTheHookOfADestroyOnlyIfThatWasOnTrial(t *testing.T) {
	for method, wanted := range map[string]bool{"add": true, wire.MethodDestroy: false} {
		s := newPoisonStage(t)
		s.host.hooked = true
		s.hang(poison)
		s.kill()
		s.killInTrial(poison, "add")
		s.wantQuarantine(poison, 18*time.Second)
		s.killInTrial(poison, method)
		b := s.leaders[0].dir.Binding(poison)
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{
			Seq: 1, Op: wire.Op_DESTROY, Key: poison, Id: b.Id, Version: b.Version, Token: 7,
		}})
		s.run(2 * time.Second)
		if s.host.askedForHook != wanted || !wanted && s.leaders[0].dir.Binding(poison).Live() {
			t.Errorf("wrong verdict: after a trial of %s, the hook was asked for: %v", method, s.host.askedForHook)
		}
	}
}

func TestAnAlarmThatGoesOnKillingHostsWaitsLongerEachTime(t *testing.T) {
	t.Parallel()
	s := newPoisonStage(t)
	rings := 0
	s.onRing = func(*host, *wire.Ring) { rings++ }
	s.route(poison, 0)
	alarms := &alarmStage{stage: s.stage}
	alarms.setAlarm(s.host, &wire.Ring{Key: poison, Id: s.host.woken.Id, Generation: s.host.woken.Generation}, s.now)
	s.run(100 * time.Millisecond)
	s.kill()
	for s.host.woken.Generation == 1 {
		s.run(100 * time.Millisecond)
	}
	for _, length := range []time.Duration{18 * time.Second, 72 * time.Second, 288 * time.Second} {
		s.try(s.host.woken, "$alarm")
		s.kill()
		rings = 0
		if s.run(length - 2*time.Second); rings > 0 {
			t.Fatal("wrong verdict: the alarm was rung during its quarantine")
		}
		for limit := s.now + 10*time.Second; rings == 0; s.run(100 * time.Millisecond) {
			if s.now > limit {
				t.Fatal("the alarm was lost")
			}
		}
	}
	s.try(s.host.woken, "$alarm")
	s.kill()
	rings = 0
	s.run(20 * time.Second)
	s.wantCode(poison, "")
	s.run(5 * time.Minute)
	if rings > 0 {
		t.Fatal("wrong verdict: the alarm was rung again")
	}
	s.deploy(s.host, 2)
	s.run(5 * time.Second)
	if rings == 0 {
		t.Fatal("the alarm was lost")
	}
}

func TestASlowCallWhoseHostsWereKilledIsSoonServedAgain(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(neighbour)
	s.kill()
	slow := s.try(s.hang(neighbour), "add")
	for range 15 {
		s.run(100 * time.Millisecond)
		s.say(s.host, slow.CloneVT())
	}
	s.kill()
	s.run(18 * time.Second)
	s.wantCode(neighbour, "")
}

func TestAFirstQuarantineIsShortWhateverItsTrialHadDone(t *testing.T) {
	for _, c := range []struct {
		saves bool
		lives time.Duration
	}{{true, 200 * time.Millisecond}, {true, 0}, {false, 200 * time.Millisecond}} {
		s := newPoisonStage(t)
		s.hang(neighbour)
		s.kill()
		trial := s.try(s.hang(neighbour), "add")
		if c.saves {
			s.save(s.host, "1", "")
		}
		s.run(c.lives)
		s.say(s.host, trial.CloneVT())
		s.kill()
		s.wantQuarantine(neighbour, 18*time.Second)
	}
}

func TestAHostThatAnOperatorCutOffHasNotDied(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(neighbour)
	s.kill()
	s.try(s.hang(neighbour), "add")
	s.say(s.host, &wire.Trial{Dismissed: true})
	s.kill()
	s.wantCode(neighbour, "")
}

func TestAHostThatIsKilledWhileItDrainsCostsNoQuarantine(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(poison)
	s.kill()
	s.route(poison, 0)
	s.try(s.host.woken, "add")
	s.say(s.host, &wire.Heartbeat{Draining: true})
	s.kill()
	s.wantCode(poison, "")

	// If it is poison after all, that costs only the next host.
	if s.host.woken.Crashes == 0 {
		t.Fatal("wrong verdict: the actor is no longer a suspect")
	}
	s.try(s.host.woken, "add")
	s.kill()
	s.wantCode(poison, wire.CodeUnavailable)
}

// As when a supervisor answers a handler that takes too much memory with SIGTERM, and soon afterwards with SIGKILL.
func TestWorkThatMakesEachHostDrainAndDieIsQuarantined(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(poison)
	s.kill()
	for range 2 {
		s.route(poison, 0)
		s.try(s.host.woken, "add")
		s.say(s.host, &wire.Heartbeat{Draining: true})
		s.kill()
	}
	s.wantCode(poison, wire.CodeUnavailable)
}

// Its process was told to end while it was paused, so its first word is its last.
func TestAHostThatComesBackOnlyToLeaveDoesNotCountAsKilled(t *testing.T) {
	s := newPoisonStage(t)
	s.hang(neighbour)
	s.kill()
	away := &host{addr: s.host.addr, dc: s.host.dc}
	s.killInTrial(neighbour, "add")
	s.say(away, &wire.Heartbeat{Gone: true})
	s.run(time.Second)
	s.wantCode(neighbour, "")
}

func TestAHostThatDiesDuringACallDoesNotShortenTheWaitOfAnAlarm(t *testing.T) {
	t.Parallel()
	s := newPoisonStage(t)
	rings := 0
	s.onRing = func(*host, *wire.Ring) { rings++ }
	s.route(poison, 0)
	alarms := &alarmStage{stage: s.stage}
	alarms.setAlarm(s.host, &wire.Ring{Key: poison, Id: s.host.woken.Id, Generation: s.host.woken.Generation}, s.now)
	s.run(100 * time.Millisecond)
	for step := range 5 { // the last of these puts the alarm off for 19 minutes
		if step > 0 {
			s.try(s.host.woken, "$alarm")
		}
		generation := s.host.woken.Generation
		for s.kill(); step < 4 && s.host.woken.Generation == generation; {
			s.run(100 * time.Millisecond)
		}
	}
	rings = 0
	s.run(20 * time.Second)
	s.hang(poison)
	s.kill()
	if s.run(18 * time.Minute); rings > 0 {
		t.Fatal("wrong verdict: the alarm was rung during its quarantine")
	}
	if s.run(time.Minute); rings == 0 {
		t.Fatal("the alarm was lost")
	}
}

func TestTheNextGenerationHearsThatItsTasksHostWasDismissed(t *testing.T) {
	s := newPoisonStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.route(neighbour, 0)
	for _, dismissed := range []bool{true, false} {
		a := s.host.woken
		s.say(s.host, &wire.Save{Term: s.host.term, Key: a.Key, Id: a.Id, Generation: a.Generation, Seq: 1, RingAt: wire.NeverDue})
		if s.run(10 * tick); dismissed {
			s.say(s.host, &wire.Trial{Dismissed: true})
		}
		s.kill()
		s.route(neighbour, 0)
		if next := s.host.woken; next.Generation == a.Generation || next.AfterDismissal != dismissed {
			t.Errorf("with dismissed=%v, generation %d is followed by {%v}", dismissed, a.Generation, next)
		}
	}
}

func TestOnlyTheEndOfAStreamClearsTheCrashesOfItsActor(t *testing.T) {
	s := newPoisonStage(t)
	tell := func(a *wire.State, method string, finished bool) {
		s.say(s.host, &wire.Trial{Key: a.Key, Id: a.Id, Generation: a.Generation, Method: method, Ended: true, Passed: finished})
	}
	for round, want := range []uint32{0, 1, 2, 3, 1} {
		a := s.hang(poison)
		if a.Crashes != want {
			t.Fatalf("wrong verdict: in round %d it has %d crashes, and not %d", round, a.Crashes, want)
		}
		if round > 0 {
			get := s.try(a, "get")
			get.Ended, get.Passed = true, true
			s.say(s.host, get)
		}
		tell(a, "talk", round == 3)
		s.hang(poison)
		s.kill()
	}
}

// loseHostsInALongStream has six hosts die during a long stream, each once the last quarantine should be over.
func loseHostsInALongStream(t *testing.T) *poisonStage {
	s := newPoisonStage(t)
	s.hang(poison)
	s.kill()
	for range 5 {
		m := s.try(s.hang(poison), "talk")
		m.LongStream = true
		s.say(s.host, m)
		s.run(10 * tick)
		s.kill()
		s.wantCode(poison, wire.CodeUnavailable)
		s.run(18 * time.Second)
	}
	return s
}

func TestALongStreamIsNeverPutOffForLong(t *testing.T) {
	loseHostsInALongStream(t).wantCode(poison, "")
}

func TestALongStreamThatKeepsKillingIsPutOffForLonger(t *testing.T) {
	knownbug.Expect(t, "harmless-stream-is-put-off-for-minutes", "may kill another")
	if loseHostsInALongStream(t).route(poison, 0).Error == nil {
		t.Error("18 s after its sixth host, it may kill another")
	}
}

// A death is noticed seconds late, and a supervisor may start the fix in that time.
func TestAVersionThatStartsBeforeADeathIsNoticedEndsItsQuarantine(t *testing.T) {
	t.Parallel()
	for _, afterDeath := range []bool{true, false} {
		s := newPoisonStage(t)
		s.hang(poison)
		s.kill()
		suspect, fixed := s.hang(poison), s.hosts[wire.HostAddr(1)]
		start := func() {
			fixed.frozen = false
			s.deploy(fixed, 2)
			s.run(600 * time.Millisecond)
		}
		if !afterDeath {
			start()
		}
		s.try(suspect, "add")
		s.host.frozen = true
		if afterDeath {
			start()
		}
		s.run(3300 * time.Millisecond)
		if afterDeath {
			s.wantCode(poison, "")
		} else {
			s.wantCode(poison, wire.CodeUnavailable)
		}
	}
}
