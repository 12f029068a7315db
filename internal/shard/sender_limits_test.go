package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// leaveRoom says how much a datacenter's disks have free above their reserve.
func (s *stage) leaveRoom(dc wire.DC, room int64) {
	s.leaders[dc].t.Space = func() *wire.Space {
		return &wire.Space{Node: "n7", GrowRoom: room, WriteRoom: room + 16<<20, Reserve: 32 << 20}
	}
}

// Each is answered by way of the third datacenter, and the standby takes none of them off the queue.
func TestCallsThatWaitDoNotGrowTheQueueWhileTheStandbyIsSilent(t *testing.T) {
	s := newSenderStage(t)
	const queueBytes, queueActors = 16 << 10, 32
	s.leaders[0].t.StandbyQueueBytes = queueBytes
	var savers []*saver
	for i := range 4 * queueActors {
		savers = append(savers, s.newSaver(fmt.Sprint(i)))
	}
	s.cut[1] = true
	s.run(3 * time.Second)
	for _, w := range savers {
		s.put(w, entry("u", "1"))
		if _, _, ok := s.await(w); !ok {
			t.Fatal("a wait has failed")
		}
		s.stop(w)
	}
	s.run(3 * time.Second)
	if queued := s.leaders[0].sender.Report().Queued; queued > queueActors {
		t.Fatalf("unbounded: %d actors are queued", queued)
	}
	s.cut[1] = false
	s.run(10 * time.Second)
	s.wantCopied(1, savers...)
}

func TestAStandbyWithNoRoomIsReplacedAlthoughItAnswersProbes(t *testing.T) {
	s := newSenderStage(t)
	s.leaders[0].t.StandbyTimeout = 20 * time.Second
	var savers []*saver
	for i := range 20 {
		savers = append(savers, s.newSaver(fmt.Sprint(i)))
		s.put(savers[i], entry("u", "1"))
	}
	s.run(time.Second)
	s.leaveRoom(1, 1<<20)
	s.put(savers[0], entry("u", "2"))
	for _, reader := range savers[1:] {
		s.run(time.Second + 70*tick)
		s.await(reader)
	}
	s.run(3 * time.Second)
	s.wantStandby(2)
	s.wantCopied(2, savers...)
}

func TestAStandbyWithNoRoomIsNotSentTheSameAgainAndAgain(t *testing.T) {
	s := newSenderStage(t)
	s.leaveRoom(1, 1<<20)
	var savers []*saver
	for i := range 20 {
		savers = append(savers, s.newSaver(fmt.Sprint(i)))
		s.fill(savers[i], 2)
	}
	s.sentSince()
	s.run(30 * time.Second)
	if _, size := s.sentSince(); size > 20*128<<10 {
		t.Errorf("%d MiB were sent in vain", size>>20)
	}
	s.leaveRoom(1, 1<<30)
	s.run(3 * time.Second)
	s.wantCopied(1, savers...)
}

func TestElectionsDoNotPutOffTheReplacementOfASilentStandby(t *testing.T) {
	s := newSenderStage(t)
	w := s.newSaver("k")
	s.put(w, entry("u", "1"))
	s.stop(w)
	s.cut[1] = true
	for range 3 {
		s.leaders[0].t.StandbyTimeout = time.Minute
		s.run(35 * time.Second)
		s.elect()
	}
	s.run(3 * time.Second)
	s.wantStandby(2)
	s.wantCopied(2, w)
}

// Together they write more than the queue holds, and there are more of them than may be sent at a time.
func TestLargeActorsThatOutrunTheQueueAllCatchUp(t *testing.T) {
	t.Parallel()
	s := newUncopiedStage(t)
	s.leaders[0].t.StandbyQueueBytes = 360 << 10
	var savers []*saver
	for i := range 12 {
		savers = append(savers, s.newSaver(fmt.Sprint(i)))
		s.fill(savers[i], 16)
	}
	s.setStandby(true)
	for round := range 600 {
		for _, w := range savers {
			s.put(w, &wire.Entry{Key: fmt.Append(nil, "u", round%16), Value: bytes.Repeat([]byte{byte(round)}, 4<<10)})
		}
	}
	if s.lag() > 2*time.Second {
		t.Errorf("they have not caught up while they write: the lag is %v", s.lag())
	}
	s.run(5 * time.Second)
	s.wantCopied(1, savers...)
}

// The others write faster than they can be sent, so each is due again as soon as it has arrived.
func TestALargeActorGetsItsTurnAmongOthersThatNeverCatchUp(t *testing.T) {
	s := newSenderStage(t)
	s.leaders[0].t.StandbyQueueBytes = 360 << 10
	var busy []*saver
	for i := range 4 {
		busy = append(busy, s.newSaver(fmt.Sprint(i)))
		s.fill(busy[i], 16)
	}
	write := func(length time.Duration) {
		for until := s.now + length; s.now < until; {
			for _, w := range busy {
				s.put(w, &wire.Entry{Key: fmt.Append(nil, "u", w.saves%16), Value: make([]byte, 64<<10)})
			}
		}
	}
	quiet := s.newSaver("quiet")
	write(2 * time.Second)
	s.put(quiet, &wire.Entry{Key: []byte("u1"), Value: make([]byte, 200<<10)}, &wire.Entry{Key: []byte("u2"), Value: make([]byte, 200<<10)})
	write(10 * time.Second)
	s.wantCopied(1, quiet)
}

func TestALargeStateThatIsAwaitedIsSentFasterThanOthers(t *testing.T) {
	s := newUncopiedStage(t)
	s.leaders[0].t.StandbyQueueBytes = 360 << 10
	savers := s.newSavers(4)
	for _, w := range savers {
		s.fill(w, 64)
	}
	s.setStandby(true)
	s.run(time.Second)
	s.wantAwaitedWithin(4*time.Second, 0, savers[0].state.Key)
	s.run(10 * time.Second)
	s.wantCopied(1, savers...)
}

// Each takes a few round trips, and the next must not wait for a tick.
func TestStatesOfAFewPagesAreSeededAsFastAsTheyAreAnswered(t *testing.T) {
	t.Parallel()
	s := newUncopiedStage(t)
	var savers []*saver
	for i := range 80 {
		savers = append(savers, s.newSaver(fmt.Sprint(i)))
		s.fill(savers[i], 5)
	}
	s.setStandby(true)
	s.run(4 * time.Second)
	s.wantCopied(1, savers...)
}

func TestARecoveryDoesNotFillADiskThatIsFull(t *testing.T) {
	for _, pages := range []int{0, 4} { // the first comes with the answer
		t.Run(fmt.Sprint(pages), func(t *testing.T) { recoverWithNoRoom(t, pages) })
	}
}

func recoverWithNoRoom(t *testing.T, pages int) {
	s := newCopiedStage(t, pages)
	holder := s.standbyOf(0)
	s.destroyDatacenter(0, prologue)
	s.run(copyTime)
	s.leaveRoom(holder, 0)
	s.run(time.Minute)
	if err := s.tryCall(holder, savedKey).Error; err.GetCode() != wire.CodeDiskFull || len(s.stored(savedKey)) > 0 {
		t.Fatalf("with no room it has written %d entries, and a call gets the error %v", len(s.stored(savedKey)), err)
	}
	s.leaveRoom(holder, 1<<30)
	s.run(2 * time.Minute)
	s.wantPages(1, pages)
	s.call(holder)
}

// On a busy machine the nearest datacenter may be slow just while a shard first chooses.
func TestANearerStandbyTakesOverWhileThatIsCheap(t *testing.T) {
	s := newUncopiedStage(t)
	s.loses = func(f wire.Frame) bool {
		slow := f.From.DC() == 1 && f.To.DC() == 0
		if slow {
			s.deliver(f, 3*remote)
		}
		return slow
	}
	s.elect()
	s.setStandby(true)
	s.run(2 * time.Second)
	s.wantStandby(2)
	w := s.newSaver("k")
	s.put(w, entry("u", "1"))
	s.loses = func(f wire.Frame) bool {
		far := f.From.DC() == 2 && f.To.DC() == 0
		if far {
			s.deliver(f, 3*remote)
		}
		return far
	}
	s.elect()
	s.run(15 * time.Second)
	s.wantStandby(1)
	s.wantCopied(1, w)

	// One that has failed as a standby would otherwise be chosen again and again.
	s.leaders[0].t.StandbyTimeout, s.cut[1] = 10*time.Second, true
	s.run(20 * time.Second)
	s.cut[1] = false
	s.run(time.Minute)
	s.wantStandby(2)
}

// A frame leaves only once its beat has committed. If it were made when the caller asks, that would be a second commit.
func TestAnAwaitedSaveLeavesWithItsOwnCommit(t *testing.T) {
	s := newSenderStage(t)
	w := s.newSaver("k")
	s.put(w, entry("u", "1"))
	s.run(time.Second - s.now%(250*time.Millisecond) + 100*time.Millisecond)
	s.sentSince()
	s.say(w.host, &wire.Save{
		Term: s.leaders[0].t.Number(), Key: w.state.Key, Id: w.state.Id, Generation: w.state.Generation, Seq: 2,
		Entries: []*wire.Entry{entry("u", "2")}, Awaited: true,
	})
	for s.leaders[0].states.StoredLast(w.state.Id).Seq != 2 {
		s.run(tick)
	}
	if deltas, _ := s.sentSince(); len(deltas) != 1 {
		t.Fatalf("when it has committed, the home has sent %v", deltas)
	}
}

// The standby that it left still works, so the home has no reason to go ten minutes without a copy.
func TestANearerStandbyThatHasNoRoomIsSoonGivenUp(t *testing.T) {
	t.Run("by one leader", func(t *testing.T) { testANearerStandbyThatHasNoRoom(t, false) })
	t.Run("after an election", func(t *testing.T) { testANearerStandbyThatHasNoRoom(t, true) })
}

func testANearerStandbyThatHasNoRoom(t *testing.T, election bool) {
	s := newUncopiedStage(t)
	s.loses = func(f wire.Frame) bool {
		far := f.From.DC() == 2 && f.To.DC() == 0
		if far {
			s.deliver(f, 3*remote)
		}
		return far
	}
	s.cut[1] = true
	s.elect()
	s.setStandby(true)
	s.run(10 * time.Second)
	s.wantStandby(2)
	w := s.newSaver("k")
	s.leaveRoom(1, -1<<30)
	s.cut[1] = false
	for range 20 {
		s.run(time.Second)
		if standby, _ := s.leaders[0].sender.Standby(""); standby == 1 && election {
			election = false
			s.elect()
		}
	}
	s.put(w, entry("u", "1"))
	s.run(time.Second)
	s.wantCopied(2, w)
}

func TestABusyShardsCopiesDoNotGatherUntilTheTick(t *testing.T) {
	s := newSenderStage(t)
	var savers []*saver
	for i := range 20 {
		savers = append(savers, s.newSaver(fmt.Sprint(i)))
		s.put(savers[i], entry("u", "1"))
	}
	s.run(time.Second)
	s.sentSince()
	for _, w := range savers {
		s.put(w, entry("u", string(make([]byte, 10<<10))))
	}
	s.run(time.Second)
	s.wantCopied(1, savers...)
	for _, m := range s.sent {
		if len(m.Deltas) > 8 {
			t.Fatalf("%d of 20 Saves went in one frame", len(m.Deltas))
		}
	}
}

// leaveCopiesRoom leaves every datacenter but the first so much room above its reserve, in halves of that.
func (s *senderStage) leaveCopiesRoom(halves int64) {
	for _, l := range s.leaders[1:] {
		space := &wire.Space{Node: "n", Reserve: 400 << 20, GrowRoom: halves * 200 << 20, WriteRoom: (halves + 1) * 200 << 20}
		l.t.Space = func() *wire.Space { return space }
	}
}

func TestAnAwaitedWriteIsCopiedThoughEveryDatacenterIsShortOfRoom(t *testing.T) {
	s := newSenderStage(t)
	small, large, unawaited := s.newSaver("small"), s.newSaver("large"), s.newSaver("unawaited")
	s.leaveCopiesRoom(5)
	s.run(time.Second)
	s.put(small, entry("u", "1"))
	s.fill(large, 8)
	s.fill(unawaited, 8)
	for _, w := range []*saver{small, large} {
		if _, _, ok := s.await(w); !ok {
			t.Fatal("a wait has failed")
		}
	}
	if s.run(5 * time.Second); s.leaders[0].sender.Report().Queued == 0 {
		t.Error("a write that nobody waits for has taken room too")
	}
}

func TestAWriteThatNoDatacenterHasRoomForFailsSoonAndBlocksNoDestroy(t *testing.T) {
	s := newSenderStage(t)
	w := s.newSaver("a")
	s.put(w, entry("u", "1"))
	s.run(time.Second)
	s.leaveCopiesRoom(1)
	s.run(time.Second)
	s.put(w, entry("u", "2"))
	if _, _, ok := s.await(w); !ok {
		t.Fatal("an overwrite was not copied")
	}
	w.size += 5
	s.put(w, entry("u", "longer"))
	began := s.now
	if _, _, ok := s.await(w); ok || s.now-began > 3*time.Second || !s.leaders[0].sender.LacksRoom(w.state.Key) {
		t.Fatalf("after %v, a write that grows its actor is copied: %v", s.now-began, ok)
	}
	s.leaders[0].dir.Mark(w.state.Key, func() {})
	s.run(time.Second)
	if _, _, ok := s.await(w); !ok {
		t.Error("its hook for a destroy could never run")
	}
}

func TestAReplicatedActorIsReadAfterAWriteThatNoDatacenterHadRoomFor(t *testing.T) {
	knownbug.Expect(t, "full-standbys-wedge-replicated-actors", "no other datacenter has disk space")
	s := newSenderStage(t)
	for _, h := range s.hosts {
		s.deploy(h, 0)
		h.replicated = true
	}
	s.run(2 * time.Second)
	w := s.newSaver("a")
	s.leaveCopiesRoom(1)
	s.run(time.Second)
	s.fill(w, 1)
	s.await(w)
	s.stop(w)
	if err := s.tryCall(0, w.state.Key).Error; err != nil {
		t.Error(err)
	}
}

func TestUploadsThatWaitForRoomMakeWayForAnAwaitedOne(t *testing.T) {
	s := newSenderStage(t)
	awaited := s.newSaver("awaited")
	var others []*saver
	for i := range 5 {
		others = append(others, s.newSaver(fmt.Sprint("other", i)))
	}
	s.setStandby(false)
	s.run(2 * time.Second)
	for _, w := range others {
		s.fill(w, 48)
	}
	begun := map[string]bool{}
	s.loses = func(f wire.Frame) bool {
		if m, ok := f.Body.(*wire.Deltas); ok {
			for _, d := range m.Deltas {
				if d.Transfer != 0 {
					begun[d.Key] = true
				}
			}
		}
		return false
	}
	for s.setStandby(true); len(begun) < 4; {
		s.run(tick)
	}
	s.leaveCopiesRoom(5)
	s.run(time.Second)
	s.fill(awaited, 48)
	s.wantAwaitedWithin(10*time.Second, 0, awaited.state.Key)

	s.leaveCopiesRoom(100)
	s.run(20 * time.Second)
	for _, w := range others {
		s.wantCopied(1, w)
	}
}

// wantAwaitedWithin requires that a wait for the copy of a home's actor succeeds.
func (s *senderStage) wantAwaitedWithin(limit time.Duration, home wire.DC, key string) {
	s.Helper()
	l, over, copied := s.leaders[home], false, false
	l.sender.Await(l.dir.Binding(key), func(_ standby.Copied, ok bool) { over, copied = true, ok })
	for end := s.now + limit; !over && s.now < end; {
		s.run(tick)
	}
	if !copied {
		s.Fatalf("the state was not copied; the wait has ended: %v", over)
	}
}

// newRefusedActor returns one with so many entries of 64 KiB, for which no datacenter has had room. It is marked, as for a destroy.
func (s *senderStage) newRefusedActor(entries int, growRoom int64) *saver {
	s.leaders[0].t.StandbyQueueBytes = 1 << 20 // its Saves do not fit, so it goes in pages
	w := s.newSaver("a")
	for _, l := range s.leaders[1:] {
		space := &wire.Space{Node: "n", Reserve: 400 << 20, GrowRoom: growRoom, WriteRoom: growRoom + 200<<20}
		l.t.Space = func() *wire.Space { return space }
	}
	s.run(time.Second)
	s.fill(w, entries)
	if _, _, ok := s.await(w); ok {
		s.Fatal("it was copied")
	}
	s.leaders[0].dir.Mark(w.state.Key, func() {})
	s.run(time.Second)
	return w
}

func TestALargeWriteThatWasRefusedForRoomBlocksNoDestroy(t *testing.T) {
	s := newSenderStage(t)
	s.wantAwaitedWithin(5*time.Second, 0, s.newRefusedActor(48, 200<<20).state.Key)
}

func TestAnActorThatNoDatacenterCanHoldIsDestroyed(t *testing.T) {
	knownbug.Expect(t, "full-standbys-wedge-replicated-actors", "the state was not copied")
	s := newSenderStage(t)
	s.wantAwaitedWithin(5*time.Second, 0, s.newRefusedActor(48, 2<<20).state.Key) // as its hook for a destroy must
}

func TestAReplicatedActorIsReadAfterAMoveOffAFullDisk(t *testing.T) {
	knownbug.Expect(t, "full-standbys-wedge-replicated-actors", "the state was not copied")
	s := newSenderStage(t)
	w := s.newSaver("k")
	s.put(w, entry("u", "1"))
	s.run(time.Second)
	s.leaveCopiesRoom(1)
	s.leaders[0].t.Space, s.leaders[1].t.Space = s.leaders[1].t.Space, s.leaders[0].t.Space
	s.run(time.Second)
	b := s.leaders[0].dir.Binding(w.state.Key)
	s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: b.Key, Id: b.Id, Version: b.Version, Home: 1, Token: 7})
	if s.run(2 * time.Second); s.leaders[1].dir.Binding(b.Key).Home != 1 {
		t.Fatal("it has not moved")
	}
	s.wantAwaitedWithin(5*time.Second, 1, b.Key) // as a read must
}
