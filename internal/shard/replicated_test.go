package shard

import (
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// withholdCopies loses every frame that has state for a standby, until the function that it returns is called.
// The datacenters still hear each other.
func (s *stage) withholdCopies() (resume func()) {
	s.drops = func(f wire.Frame) bool { m, ok := f.Body.(*wire.Deltas); return ok && len(m.Deltas) > 0 }
	return func() { s.drops = nil }
}

func TestAGatewayIsToldOfACopyOnlyIfItIsOfTheStateThatWasNamed(t *testing.T) {
	s := &backupStage{stage: newStage(t, 3), T: t}
	s.setStandby(true)
	s.run(2 * time.Second)
	h := s.create(savedKey, []*wire.Entry{{Key: []byte("u")}}, []*wire.Entry{{Key: []byte("v")}})
	awaitCopy := func(seq uint64) *wire.Answer {
		named := states.SaveNumber{Generation: h.woken.Generation, Seq: seq}
		return s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_AWAIT_COPY, Key: savedKey, Id: h.woken.Id, LastSave: named.Encode()}).(*wire.Answer)
	}
	began := s.now
	if answer := awaitCopy(2); !answer.Done || s.now-began > 2*remote+20*tick {
		t.Errorf("the last Save: %v after %v", answer, s.now-began)
	}
	if answer := awaitCopy(1); !answer.Done {
		t.Errorf("an earlier Save: %v", answer)
	}
	if answer := awaitCopy(3); answer.Error.GetCode() != wire.CodeStaleRoute {
		t.Errorf("a Save that these disks lack: %v", answer)
	}
	// A mark or a recovery gives a rolled-back state a number above all the Saves of its generation.
	l := s.leaders[dcA]
	l.states.Renumber(l.dir.Binding(savedKey), h.woken.Generation)
	if answer := awaitCopy(3); answer.Error.GetCode() != wire.CodeStaleRoute {
		t.Errorf("the same, once the state has another number: %v", answer)
	}
}

// newReplicatedStage has a real host of a replicated kind, whose method writes so many bytes, and whose get only reads.
func newReplicatedStage(t *testing.T, bytes int) *homeStage {
	s := newHomeStageOf(t, fiveNames, &hosting.Kind{Replicated: true, Methods: []string{"get"}, SleepAfter: time.Minute})
	s.handle = func(c *hosting.Call) []byte {
		if c.Request.Method == "add" {
			c.Put("n", make([]byte, bytes))
		}
		return nil
	}
	s.setStandby(true)
	s.run(2 * time.Second)
	if err := s.invoke("k", "add"); err != nil || !s.replies[s.seq].Replicated {
		t.Fatalf("the first call got %v", s.replies[s.seq])
	}
	return s
}

func (s *homeStage) wantNoReplyUntil(seq uint64, resume func()) {
	s.Helper()
	if s.run(2 * time.Second); s.replies[seq] != nil {
		s.Fatalf("before there is a copy, it replies %v", s.replies[seq])
	}
	resume()
	if s.run(5 * time.Second); !s.replies[seq].GetReplicated() {
		s.Fatalf("once there is a copy, it replies %v", s.replies[seq])
	}
}

func TestAReplicatedKindAnswersAWriteOnceItIsCopied(t *testing.T) {
	s := newReplicatedStage(t, 1)
	resume := s.withholdCopies()
	s.wantNoReplyUntil(s.begin(s.route("k"), "add"), resume)
}

func TestAReplicatedKindShowsNoSaveThatItsLastGenerationLeftUncopied(t *testing.T) {
	s := newReplicatedStage(t, 1)
	resume, route := s.withholdCopies(), s.route("k")
	s.begin(route, "add")
	s.run(100 * tick)
	s.core.Receive(s.now, wire.Frame{From: wire.NodeAddr(dcA, leaderNode), Body: &wire.Order{
		Term: s.leaders[dcA].t.Number(), Kind: wire.Order_EVICT, Key: kind + "k", Id: route.Binding.Id, Generation: route.Generation,
	}})
	s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_RESCHEDULE, Key: kind + "k", Id: route.Binding.Id, Version: 1, Token: 7})
	next := s.route("k")
	if next.Generation <= route.Generation {
		t.Fatalf("it was not rescheduled: %v", next)
	}
	s.wantNoReplyUntil(s.begin(next, "get"), resume)
}

func TestAReplicatedKindIsInspectedOnlyOnceItIsCopied(t *testing.T) {
	s := newReplicatedStage(t, 1)
	resume, route := s.withholdCopies(), s.route("k")
	s.begin(route, "add")
	s.run(100 * tick)
	began := s.now
	s.after(2*time.Second, resume)
	answer := s.ask(dcA, &wire.Inspect{Seq: 1, Key: kind + "k", Id: route.Binding.Id, Limit: 8}).(*wire.Inspected)
	if s.now-began < 2*time.Second || answer.Error != nil {
		t.Errorf("after %v it shows %v", s.now-began, answer)
	}
}

// A Save that kept its place in the bulk window until it was copied would stop every other large Save of its host.
func TestASaveThatWaitsForItsCopyHoldsUpNoOther(t *testing.T) {
	s := newReplicatedStage(t, 600<<10)
	if err := s.invoke("other", "get"); err != nil {
		t.Fatal(err)
	}
	s.withholdCopies()
	other := s.route("other")
	s.begin(s.route("k"), "add")
	s.run(20 * tick)
	s.begin(other, "add")
	s.run(50 * tick)
	if last := s.leaders[dcA].states.StoredLast(other.Binding.Id); last.Seq != 1 {
		t.Errorf("the other actor's last Save is %v", last)
	}
	if wait := s.leaders[dcA].home.CommitWait(); wait > 10*tick {
		t.Errorf("gateways are told that commits take %v", wait)
	}
}

func TestAReplicatedKindIsRefusedWhileNoCopyCanBeMade(t *testing.T) {
	for name, prevent := range map[string]func(*homeStage){
		"its home is cut off":  func(s *homeStage) { s.cut[dcA] = true },
		"the standby is off":   func(s *homeStage) { s.setStandby(false) },
		"a witness is unheard": (*homeStage).rejoinWithoutOne,
	} {
		t.Run(name, func(t *testing.T) {
			s := newReplicatedStage(t, 1)
			prevent(s)
			s.told = true
			for range 5 {
				if err := s.invoke("k", "add"); err == nil {
					t.Fatal("a write was answered")
				}
			}
			began := s.now
			if err := s.route("k").Error; err.GetCode() != wire.CodeNotReplicated || err.Maybe || s.now-began > 20*tick {
				t.Errorf("after %v a call gets %v", s.now-began, err)
			}
		})
	}
}

func TestAReplicatedKindsReadsDoNotRestOnAStandbyThatIsGone(t *testing.T) {
	t.Run("another datacenter takes a copy", func(t *testing.T) {
		s := newReplicatedStage(t, 1)
		s.cut[s.standbyOf(dcA)] = true
		s.changeLeader(dcA)
		s.attach()
		if s.run(5 * time.Second); s.holders() == nil {
			t.Fatal("not replicated: an awake actor's state is in one datacenter")
		}
	})
	t.Run("none can", func(t *testing.T) {
		s := newReplicatedStage(t, 1)
		route := s.route("k")
		s.cut[dcA] = true
		s.run(5 * time.Second)
		seq := s.begin(route, "get")
		if s.run(time.Second); s.replies[seq].GetReplicated() {
			t.Fatalf("not replicated: a read gets %v", s.replies[seq])
		}
	})
}

func TestManyAttemptsThatWaitForACopyDoNotLookLikeOverload(t *testing.T) {
	s := newReplicatedStage(t, 1)
	route := s.route("k")
	s.withholdCopies()
	for range 40 {
		s.seq++
		s.core.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Request{
			Seq: s.seq, Op: wire.Op_CALL, Key: savedKey, Id: route.Binding.Id, Generation: route.Generation, Method: "add", IdempotencyKey: "one",
		}})
		s.run(10 * tick)
	}
	if err := s.replies[s.seq].GetError(); err.GetCode() != wire.CodeNotReplicated || !err.Maybe {
		t.Fatalf("the last gets %v", err)
	}
}

// rejoinWithoutOne has the home restart and serve again, without having heard whether one datacenter has a newer copy.
func (s *homeStage) rejoinWithoutOne() {
	s.cut[dcC] = true
	s.cutPower(dcA)
	s.attach()
	if s.run(10 * time.Second); !s.leaders[dcA].dir.Serving() {
		s.Fatal("it has not rejoined")
	}
}

// The home ends an actor whose posts overfill the room for those that wait for a copy. So its host must not run that far ahead.
func TestABurstOfPostsDoesNotEndAnActorOfAReplicatedKind(t *testing.T) {
	s := newHomeStageOf(t, fiveNames, &hosting.Kind{Replicated: true, Methods: []string{wire.SocketMethod}, SleepAfter: time.Minute})
	s.handle = func(c *hosting.Call) []byte {
		if c.Request.Method == "add" {
			c.Broadcast(make([]byte, 512<<10), false, nil)
		}
		return nil
	}
	s.setStandby(true)
	s.run(2 * time.Second)
	route := s.route("k")
	s.core.Receive(s.now, wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), Body: &wire.Request{
		Seq: 1000, Op: wire.Op_CALL, Key: route.Binding.Key, Id: route.Binding.Id, Generation: route.Generation, Method: wire.SocketMethod,
		Body: wire.Marshal(&wire.SocketEvent{Kind: wire.SocketEvent_CONNECT, Connection: route.Binding.Id + "A"}),
	}})
	s.run(time.Second)
	resume := s.withholdCopies()
	var calls []uint64
	for range 24 {
		calls = append(calls, s.begin(route, "add"))
	}
	s.run(100 * time.Millisecond)
	resume()
	s.run(5 * time.Second)
	for i, seq := range calls {
		if !s.replies[seq].GetReplicated() {
			t.Fatalf("ended: call %d gets {%v}", i, s.replies[seq])
		}
	}
}
