package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A late witness is one that shows a loss after the shard has rejoined, and has served on the older state.
type lateWitness struct {
	// lose restarts a without a write, and without the witness.
	lose func(s *backupStage, old disk)
	show func(s *backupStage)
}

var lateWitnesses = map[string]lateWitness{
	"a replica": {
		lose: func(s *backupStage, old disk) { s.takeOver(old.data) },
		show: func(s *backupStage) { s.replicaReturns(0) },
	},
	"a replica after another takeover": {
		lose: func(s *backupStage, old disk) { s.takeOver(old.data) },
		show: func(s *backupStage) { s.takeOver(s.diskOf(dcA)); s.replicaReturns(0) },
	},
	"a datacenter": {
		lose: func(s *backupStage, old disk) {
			s.drops = func(f wire.Frame) bool { return f.From.DC() == dcA && f.To.DC() != dcE }
			s.run(time.Second)
			s.cut[dcE] = true
			s.takeOver(old.data)
		},
		show: func(s *backupStage) { s.cut[dcE] = false; s.run(2 * prologue) },
	},
}

// takeOver restarts all of a, in the store's next epoch.
func (s *backupStage) takeOver(data memory) {
	epoch := s.leaders[dcA].t.Epoch + 1
	s.restartHosts()
	s.leadOn(s.T, dcA, data, true)
	s.leaders[dcA].t.Epoch = epoch
	s.run(100 * time.Millisecond)
	s.drops = nil
	s.run(2 * prologue)
}

func (s *backupStage) replicaReturns(epoch uint64) {
	cfg := s.leaders[dcA].t.Config
	cfg.Suspect, cfg.Lost, cfg.LostEpochEnd = true, true, epoch+1
	*s.leaders[dcA] = *Lead(cfg, s.now)
	s.run(2 * prologue)
}

// withLateWitness runs a story between a loss and its witness.
func withLateWitness(t *testing.T, story func(s *backupStage, old disk, show func())) {
	for name, witness := range lateWitnesses {
		t.Run(name, func(t *testing.T) {
			s := newStageOfFive(t)
			s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now) // between two beats
			old := s.copyDisk(dcA)
			s.write(s.call(dcA), 2, 1)
			witness.lose(s, old)
			s.wantRejoined(dcA, false)
			story(s, old, func() {
				witness.show(s)
				s.wantRejoined(dcA, true)
			})
		})
	}
}

func TestAnActorThatMovedAwayIsToldOfALateLoss(t *testing.T) {
	t.Parallel()
	for name, homes := range map[string][]wire.DC{"once": {dcB}, "twice": {dcB, dcC}, "and back": {dcB, dcA}} {
		t.Run(name, func(t *testing.T) {
			withLateWitness(t, func(s *backupStage, old disk, show func()) {
				for _, home := range homes {
					if err := s.moveTo(home); err != nil {
						s.Fatal(err)
					}
				}
				home := homes[len(homes)-1]
				s.electOn(home, s.diskOf(home))
				s.run(prologue)
				s.write(s.call(home), 1, 1) // it is awake when the loss shows
				s.electOn(home, s.diskOf(home))
				show()
				s.wantOlder(s.call(home).woken.Entries, 1, old)

				s.tell(s.call(home))
				s.run(time.Second)
				if mark := markOf(s.wakeAgain(home).Entries); mark != 0 {
					s.Fatal("told twice")
				}
				s.moveTo(dcD)
				if mark := markOf(s.call(dcD).woken.Entries); mark != 0 {
					s.Fatal("told twice, after a move")
				}
			})
		})
	}
}

func TestALateLossSparesActorsThatCameAfterIt(t *testing.T) {
	withLateWitness(t, func(s *backupStage, old disk, show func()) {
		const key = kind + "later"
		s.create(key, []*wire.Entry{{Key: []byte("u0"), Value: []byte{3}}})
		show()
		if woken := s.create(key).woken; woken.Key != key || woken.Lost || markOf(woken.Entries) != 0 {
			s.Fatalf("told needlessly: {%v}", woken)
		}
		s.wantOlder(s.call(dcA).woken.Entries, 1, old)
	})
}

// The actor lives through a restart that loses nothing, and leaves. The next restart loses a write.
func TestALateLossSparesActorsThatLeftBeforeIt(t *testing.T) {
	s := newStageOfFive(t)
	s.takeOver(s.diskOf(dcA))
	s.moveTo(dcB)
	generation := s.call(dcB).woken.Generation
	s.takeOver(s.diskOf(dcA))
	s.replicaReturns(1)
	s.wantRejoined(dcA, true)
	if woken := s.call(dcB).woken; woken.Generation != generation || s.wakeAgain(dcB).Lost {
		t.Fatalf("told needlessly: {%v}", woken)
	}
}

// a and b decide a key while c is cut off. Then a's disks go back to before their first start, and it reaches only c.
func TestAFoundersDiskDoesNotVoteAgain(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.cut[dcC] = true
	first := s.getOrCreate(dcB, "new").Binding
	s.run(200 * time.Millisecond)
	s.cut[dcB], s.cut[dcC] = true, false
	s.drops = func(f wire.Frame) bool {
		_, grant := f.Body.(*wire.Grant) // which would show a that it has run before
		return grant
	}
	s.leadOn(t, dcA, memory{}, false)
	s.send(wire.Frame{
		From: wire.NodeAddr(dcC, gatewayNode), To: wire.LeaderAddr(dcC),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: first.Key, Create: true, Home: dcC},
	})
	s.run(prologue)
	if second := s.leaders[dcC].dir.Binding(first.Key); second != nil && second.Id != first.Id {
		t.Fatalf("two actors: {%v} and {%v}", first, second)
	}
	s.drops, s.cut[dcB] = nil, false
	s.run(2 * prologue)
	s.wantRejoined(dcA, true)
}

// b and c have rejoined since, so neither admits a frame from a copy of a's first disk, or echoes its beat.
func TestAFoundersDiskRejoinsThoughItsPeersAreInLaterLives(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.cutPower(dcB)
	s.cutPower(dcC)
	s.run(2 * prologue)
	s.restartHosts()
	s.leadOn(t, dcA, memory{}, false)
	s.run(2 * prologue)
	s.wantRejoined(dcA, true)
}

// The report of the second loss says nothing of the first, and the replica cannot show which of the two it is a witness of.
func TestAReplicaOfUnknownEpochIsNotCoveredByTheReportOfALaterLoss(t *testing.T) {
	s := newStageOfFive(t)
	s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now) // between two beats
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, 1)
	s.takeOver(old.data)
	s.wantRejoined(dcA, false)
	if err := s.moveTo(dcB); err != nil {
		t.Fatal(err)
	}

	second := s.copyDisk(dcA)
	s.run(2 * time.Second)
	s.takeOver(second.data)
	s.wantRejoined(dcA, true)

	cfg := s.leaders[dcA].t.Config
	cfg.Epoch, cfg.Suspect, cfg.Lost, cfg.LostEpochEnd = s.leaders[dcA].t.Epoch, true, true, 0
	*s.leaders[dcA] = *Lead(cfg, s.now)
	s.run(2 * prologue)
	if markOf(s.call(dcB).woken.Entries) == 0 {
		t.Fatal("the actor was never told of the first loss")
	}
}

// The rejoin closes every socket. Only an actor that is told of the loss has its connections erased, so any other needs a sweep.
func TestALateLossLeavesNoConnectionBehind(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*backupStage){
		"one leader":  func(*backupStage) {},
		"two leaders": func(s *backupStage) { s.electOn(dcA, s.diskOf(dcA)) },
	} {
		t.Run(name, func(t *testing.T) {
			withLateWitness(t, func(s *backupStage, _ disk, show func()) {
				const spared = kind + "later"
				for _, key := range []string{savedKey, spared} {
					h := s.create(key)
					h.saves++
					s.say(h, &wire.Save{
						Term: h.term, Key: key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
						Outbox: &wire.Outbox{Epoch: h.woken.Generation, Parties: []string{party}},
					})
					s.run(10 * tick)
				}
				show()
				meanwhile(s)
				swept, l := map[string]bool{}, s.leaders[dcA]
				transmit := l.t.Transmit
				l.t.Transmit = func(f wire.Frame) {
					if m, ok := f.Body.(*wire.Sweep); ok {
						swept[m.Key] = true
					}
					transmit(f)
				}
				if s.run(15 * time.Second); !swept[spared] {
					s.Fatal("nobody closes the connection of the actor that lost nothing")
				}
				if swept[savedKey] || l.t.Stored(lead.Audiences, savedKey, new(wire.Audience)) {
					s.Fatal("the connections of the actor that lost state are still listed")
				}
			})
		})
	}
}
