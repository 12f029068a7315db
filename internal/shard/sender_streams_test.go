package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

// orderedMemory is a store for more keys than memory can scan.
type orderedMemory struct {
	*testing.T
	db *pebble.DB
}

func (m orderedMemory) must(err error) {
	if err != nil {
		m.Fatal(err)
	}
}

func (m orderedMemory) Get(key []byte) (value []byte, found bool) {
	stored, closer, err := m.db.Get(key)
	if err != nil {
		return nil, false
	}
	value = append([]byte{}, stored...)
	m.must(closer.Close())
	return value, true
}

func (m orderedMemory) Scan(from, to []byte, visit func(key, value []byte) bool) {
	it, err := m.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	m.must(err)
	for more := it.First(); more && visit(it.Key(), it.Value()); {
		more = it.Next()
	}
	m.must(it.Close())
}

// write deletes a range key by key, since each of Pebble's range tombstones would slow all later reads.
func (m orderedMemory) write(op kv.Op, key, value []byte) {
	switch op {
	case kv.Put:
		m.must(m.db.Set(key, value, pebble.NoSync))
	case kv.Delete:
		m.must(m.db.Delete(key, pebble.NoSync))
	case kv.DeleteRange:
		m.Scan(key, value, func(key, _ []byte) bool {
			m.write(kv.Delete, key, nil)
			return true
		})
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// useOrderedMemory moves a leader's data to such a store.
func (s *senderStage) useOrderedMemory(dc wire.DC) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 64 << 20, Logger: quiet{pebble.DefaultLogger}})
	l, m := s.leaders[dc], orderedMemory{s.T, db}
	m.must(err)
	s.Cleanup(func() { m.must(db.Close()) })
	for !l.t.Idle() {
		s.run(tick)
	}
	for key, value := range s.disk(dc) {
		m.write(kv.Put, []byte(key), value)
	}
	l.t.Reader, l.t.Propose = m, func(b kv.Batch) {
		s.after(tick, func() {
			m.must(b.Each(m.write))
			l.Committed(s.now)
		})
	}
}

// busyStage has many actors in one shard, to which writes come at a fixed rate. As on a host, each has one Save in flight.
type busyStage struct {
	*senderStage
	actors []*busyActor
	byID   map[string]*busyActor
	pick   func() *busyActor

	offered, answered, paused int
	longestWait               time.Duration
}

type busyActor struct {
	saver
	sentAt     time.Duration   // or 0 if no Save is in flight
	waiting    int             // writes that will share the next Save
	inFlight   int             // those of the present one
	answeredAt []time.Duration // of each Save
}

func newBusyStage(t *testing.T, actors, queueBytes int) *busyStage {
	s := &busyStage{senderStage: newSenderStage(t), byID: map[string]*busyActor{}}
	s.transcript.off = true
	for dc := range wire.DC(len(s.leaders)) {
		s.useOrderedMemory(dc)
	}
	s.drops = func(f wire.Frame) bool { return s.loses != nil && s.loses(f) }
	s.leaders[0].t.StandbyQueueBytes = queueBytes
	s.onSaved, s.onAnswer = s.noteSaved, func(wire.Message) {}
	transmit := s.leaders[0].t.Transmit
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if m, woken := f.Body.(*wire.State); woken {
			a := &busyActor{saver: saver{host: s.hosts[f.To], state: m}}
			s.actors, s.byID[m.Id] = append(s.actors, a), a
			s.after(tick, func() { s.write(a) })
		}
		transmit(f)
	}
	for i := range actors {
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: fmt.Sprint(kind, i), Create: true}})
		if i%4 == 0 {
			s.run(tick)
		}
	}
	if s.run(5 * time.Second); len(s.actors) != actors || s.lag() > time.Second {
		t.Fatalf("%d actors are awake, and their copies are %v behind", len(s.actors), s.lag())
	}
	random := rand.New(rand.NewPCG(1, 1))
	s.pick = func() *busyActor { return s.actors[random.IntN(actors)] }
	s.offered, s.answered, s.longestWait = 0, 0, 0
	return s
}

func (s *busyStage) write(a *busyActor) {
	s.offered++
	if a.waiting++; a.sentAt == 0 {
		s.sendSave(a)
	}
}

func (s *busyStage) sendSave(a *busyActor) {
	a.sentAt, a.inFlight, a.waiting = s.now, a.waiting, 0
	s.save(&a.saver, entry("u", fmt.Sprint(a.saves)))
}

func (s *busyStage) noteSaved(m *wire.Saved) {
	a := s.byID[m.Id]
	s.answered, s.longestWait = s.answered+a.inFlight, max(s.longestWait, s.now-a.sentAt)
	if a.answeredAt, a.sentAt = append(a.answeredAt, s.now), 0; a.waiting > 0 {
		s.sendSave(a)
	}
}

func (s *busyStage) offer(perSecond int, length time.Duration) {
	for end := s.now + length; s.now < end; s.run(tick) {
		if pause, _ := s.leaders[0].sender.WritePause("default"); pause > 0 {
			s.paused++
		}
		for range perSecond / int(time.Second/tick) {
			s.write(s.pick())
		}
	}
}

// wantNothingLost requires that the standby has every Save of some actors that was answered over a second ago.
func (s *busyStage) wantNothingLost(actors []*busyActor) {
	s.Helper()
	lost := 0
	for _, a := range actors {
		var r wire.CopyRecord
		s.leaders[1].t.Stored(lead.Copies, a.state.Key, &r)
		seq := r.Revision.GetSeq()
		if seq > 0 && s.held(1, &r)["u"] != fmt.Sprint(seq-1) {
			s.Fatalf("wrong copy: Save %d of %s has %v", seq, a.state.Key, s.held(1, &r))
		}
		for _, at := range a.answeredAt[min(int(seq), len(a.answeredAt)):] {
			if s.now-at > time.Second {
				lost++
			}
		}
	}
	if lost > 0 {
		s.Fatalf("the standby lacks %d Saves that were answered over a second ago, and the lag is %v", lost, s.lag())
	}
}

// The queue has a place for a fifth of the actors, or for a fifteenth. The backlog then has to forget some, and to scan for them.
func TestABusyShardCatchesUpAfterACut(t *testing.T) {
	const actors, perSecond = 30_000, 20_000
	for name, queueBytes := range map[string]int{"from memory": 4 << 20, "by a scan": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			s := newBusyStage(t, actors, queueBytes)
			s.offer(perSecond, time.Second)
			s.cut[0] = true
			s.offer(perSecond, 4*time.Second)
			s.cut[0] = false
			s.offer(perSecond, 12*time.Second)
			if s.paused > 0 || s.longestWait > time.Second || s.answered < s.offered*95/100 {
				t.Errorf("%d of %d writes were answered, one after %v, and writers were refused for %d ms", s.answered, s.offered, s.longestWait, s.paused)
			}
			if s.wantNothingLost(s.actors); s.lag() > time.Second {
				t.Errorf("the lag is still %v", s.lag())
			}
		})
	}
}

// The backlog would take ten seconds to reach them in its own order.
func TestActorsThatAreWrittenToAreCopiedAheadOfABacklog(t *testing.T) {
	s := newBusyStage(t, 10_000, 2<<20)
	s.cut[0] = true
	s.run(2 * time.Second)
	for _, a := range s.actors {
		s.write(a)
	}
	s.run(2 * time.Second)
	busy, next := s.actors[len(s.actors)-20:], 0
	s.pick = func() *busyActor {
		next++
		return busy[next%len(busy)]
	}
	ofBacklog := map[uint64]bool{}
	s.loses = func(f wire.Frame) bool { // the standby's budget allows little
		switch m := f.Body.(type) {
		case *wire.Deltas:
			ofBacklog[m.Beat] = ofBacklog[m.Beat] || m.BacklogDebt != nil
		case *wire.DeltasAck:
			if ofBacklog[m.Beat] {
				m.RestUs = 200_000
			}
		}
		return false
	}
	s.cut[0] = false
	s.offer(1000, 4*time.Second)
	if r := s.leaders[0].sender.Report(); r.LagMs < 4000 || r.BacklogActors < 5000 || r.SteadyLagMs > 500 || !r.BacklogShrinks {
		t.Fatalf("the backlog is not being sent slowly: %v", r)
	}
	s.wantNothingLost(busy)
}

// Each cut is over before the standby counts as silent, or just after.
func TestShortCutsRefuseNoWriteAndDelayNoneForOverASecond(t *testing.T) {
	s := newBusyStage(t, 2000, 256<<10)
	for length := 300 * time.Millisecond; length < 1500*time.Millisecond; length += 100 * time.Millisecond {
		s.cut[0] = true
		s.offer(2000, length)
		s.cut[0] = false
		s.offer(2000, 300*time.Millisecond)
	}
	if s.paused > 0 || s.longestWait > time.Second {
		t.Fatalf("a write waited for %v, and writers were refused for %d ms", s.longestWait, s.paused)
	}
	s.offer(2000, 5*time.Second)
	s.wantNothingLost(s.actors)
}

// stateReads counts the reads of actors' entries.
type stateReads struct {
	kv.Reader
	count int
}

func (r *stateReads) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if lead.Table(from[0]) == lead.States {
		r.count++
	}
	r.Reader.Scan(from, to, visit)
}

func TestFirstSavesAndThoseOfAShortCutAreCopiedWithoutReadingAState(t *testing.T) {
	s := newSenderStage(t)
	s.leaders[0].t.StandbyQueueBytes = 64 << 10 // the backlog has places for 32
	savers := s.newSavers(200)
	reads := &stateReads{Reader: s.leaders[0].t.Reader}
	s.leaders[0].t.Reader = reads
	for _, w := range savers[:100] {
		s.put(w, entry("ugone", "1"))
	}
	s.run(time.Second)
	s.cut[0] = true
	s.run(3 * time.Second)
	for round := range 3 {
		for _, w := range savers {
			s.put(w, entry(fmt.Sprint("u", round%2), fmt.Sprint(round)), &wire.Entry{Key: []byte("ugone"), Deleted: true})
		}
	}
	s.cut[0] = false
	if s.run(3 * time.Second); reads.count > 0 {
		t.Errorf("%d states were read", reads.count)
	}
	s.wantCopied(1, savers...)
}

// Their states grow as fast as the link allows, so each round of catching up would leave a longer one.
func TestLargeActorsThatOutrunABacklogAreSlowedUntilItEnds(t *testing.T) {
	s := newFloodStage(t)
	s.cut[0] = true
	s.keepWriting(s.savers[:2], 2*time.Second)
	s.cut[0] = false
	wait := s.keepWriting(s.savers[:2], 30*time.Second)
	if s.lag() > time.Second || wait > time.Second || s.paused > 0 {
		t.Fatalf("the lag is %v, with %d pauses and a wait of %v", s.lag(), s.paused, wait)
	}
}

// newStaleStage is in a cut. It returns an actor that has written since the queue's places were all taken, and then gone to sleep.
func newStaleStage(t *testing.T, entries ...*wire.Entry) (s *senderStage, stale *saver) {
	s = newSenderStage(t)
	s.leaders[0].t.StandbyQueueBytes = 64 << 10
	savers := s.newSavers(25)
	s.writeAtOnce(savers)
	s.run(time.Second)
	s.loses = isDeltas
	s.writeAtOnce(savers[:1]) // which shows that the standby is silent
	s.run(3 * time.Second)
	s.writeAtOnce(savers[:24])
	stale = savers[24]
	s.put(stale, append(entries, entry("u", "late"))...)
	s.stop(stale)
	if r := s.leaders[0].sender.Report(); r.BacklogActors != 25 || r.Queued != 24 {
		t.Fatalf("the last actor is not stale: %v", r)
	}
	return s, stale
}

// The actors in the queue end, which leaves only the stale one to hold the watermark back.
func TestTheNextLeaderFindsTheActorsThatABacklogHadNoPlaceFor(t *testing.T) {
	s, stale := newStaleStage(t)
	s.destroyAllBut(stale)
	s.run(3 * time.Second)
	s.elect()
	s.loses = nil
	s.run(5 * time.Second)
	s.wantCopied(1, stale)
}

func (s *senderStage) destroyAllBut(kept *saver) {
	for i := range 25 {
		if b := s.leaders[0].dir.Binding(fmt.Sprint(kind, i)); b.Key != kept.state.Key {
			s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7})
		}
	}
	if r := s.leaders[0].sender.Report(); r.BacklogActors != 1 {
		s.Fatalf("the stale actor is not alone: %v", r)
	}
}

// The standby answers again, and the backlog has yet to take a step.
func TestAWaitSendsAnActorThatABacklogHadNoPlaceFor(t *testing.T) {
	s, stale := newStaleStage(t)
	s.loses = func(f wire.Frame) bool {
		if ack, ok := f.Body.(*wire.DeltasAck); ok && f.To.DC() == 0 {
			s.loses = nil
			s.leaders[0].sender.OnAck(f.From.DC(), ack)
			s.leaders[0].sender.Await(s.leaders[0].dir.Binding(stale.state.Key), func(c standby.Copied, _ bool) { s.wantCopied(c.Holder, stale) })
		}
		return false
	}
	s.run(2 * time.Second)
	s.wantCopied(1, stale)
}

func TestPackedSavesSayThatTheyLackReceipts(t *testing.T) {
	s, stale := newStaleStage(t, entry("r00000001", string([]byte{wire.BriefReceipts})+"00000000 a receipt"))
	s.loses = nil
	s.run(2 * time.Second)
	var r wire.CopyRecord
	if s.wantCopied(1, stale); !s.leaders[1].t.Stored(lead.Copies, stale.state.Key, &r) || r.UsableAt == 0 {
		t.Fatalf("the copy would be used at once: %v", &r)
	}
}

func TestStatesThatCallersWaitForAreReadAFewAtATime(t *testing.T) {
	s := newBusyStage(t, 2000, 4<<20)
	s.setStandby(false)
	s.run(time.Second)
	for _, a := range s.actors {
		s.write(a)
	}
	s.run(time.Second)
	s.setStandby(true)
	home, copied := s.leaders[0], 0
	for _, a := range s.actors {
		home.sender.Await(home.dir.Binding(a.state.Key), func(_ standby.Copied, ok bool) {
			if ok {
				copied++
			}
		})
	}
	reads := &stateReads{Reader: home.t.Reader}
	home.t.Reader = reads
	for end := s.now + 3*time.Second; s.now < end; reads.count = 0 {
		if s.run(20 * time.Millisecond); reads.count > 150 {
			t.Fatalf("%d states were read in 20 ms", reads.count)
		}
	}
	if copied != len(s.actors) {
		t.Fatalf("only %d were copied", copied)
	}
}

// The backlog has room for the keys of about half of them.
func TestActorsThatABacklogHasForgottenAreFoundByAScan(t *testing.T) {
	s := newSenderStage(t)
	s.leaders[0].t.StandbyQueueBytes = 8 << 10
	savers := s.newSavers(150)
	s.cut[0] = true
	s.run(3 * time.Second)
	s.writeAtOnce(savers)
	s.run(3 * time.Second)
	if r := s.leaders[0].sender.Report(); int(r.BacklogActors) >= len(savers) {
		t.Fatalf("none has been forgotten: %v", r)
	}
	s.cut[0] = false
	s.run(10 * time.Second)
	s.wantCopied(1, savers...)
}
