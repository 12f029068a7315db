package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const (
	// receiptsExpire is a little longer than a copy waits after its last Save.
	receiptsExpire = 31 * time.Second
	// copyTime is enough for a few pages to reach the standby, and for the watermark to follow.
	copyTime = 2 * time.Second
)

// newCopiedStage has five datacenters, and one actor in a that has been filled with 1s and copied.
func newCopiedStage(t *testing.T, pages int) *backupStage {
	t.Parallel()
	s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
	s.onRing = func(*host, *wire.Ring) {}
	s.setStandby(true)
	s.write(s.call(0), 1, pages)
	s.run(copyTime)
	return s
}

// standbyOf returns the datacenter to which another sends its actors' state.
func (s *backupStage) standbyOf(home wire.DC) wire.DC {
	s.Helper()
	streams := s.leaders[home].t.Progress.Streams
	if len(streams) == 0 {
		s.Fatalf("%c has no standby", fiveNames[home])
	}
	return streams[0].Standby
}

// anyBut returns the last datacenter that is in reach, and is none of those given.
func (s *backupStage) anyBut(others ...wire.DC) wire.DC {
	dc := wire.DC(len(s.leaders) - 1)
	for s.cut[dc] || slices.Contains(others, dc) {
		dc--
	}
	return dc
}

// destroyDatacenter cuts one off for good, and declares it lost after a while.
func (s *backupStage) destroyDatacenter(dc wire.DC, declaredAfter time.Duration) {
	s.Helper()
	s.cut[dc] = true
	s.run(declaredAfter)
	s.declareLost(s.anyBut(), dc)
}

// tryCall returns a datacenter's answer to one attempt at a call.
func (s *backupStage) tryCall(dc wire.DC, key string) *wire.Answer {
	s.Helper()
	return s.route(dc, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key})
}

// route asks about a call as a gateway would in a takeover: it waits while one is pending, and then follows the actor to its heir.
func (s *backupStage) route(dc wire.DC, m *wire.Ask) *wire.Answer {
	s.Helper()
	for limit := s.now + wire.MaxTimeout; ; {
		answer := s.ask(dc, m).(*wire.Answer)
		switch b := answer.Binding; {
		case b.GetAdoption().GetInherited() && answer.Error == nil && b.Home != dc:
			dc = b.Home
		case !s.takeovers || !strings.Contains(answer.Error.GetDetail(), "waits its turn") || s.now > limit:
			return answer
		}
	}
}

// stored returns all the entries that an actor's present home has of it.
func (s *backupStage) stored(key string) []*wire.Entry {
	b := s.leaders[s.anyBut()].dir.Binding(key)
	for _, l := range s.leaders { // an heir tells nobody
		if known := l.dir.Binding(key); known.GetAdoption().GetInherited() && known.Version > b.Version {
			b = known
		}
	}
	entries, _ := states.Open(s.leaders[b.Home].t).Page(states.Of(b), []byte(wire.RestorationKey+"\x00"), 1<<30)
	return entries
}

func (s *backupStage) wantPages(with byte, pages int) {
	s.Helper()
	for i := range pages {
		if value := entryOf(s.stored(savedKey), fmt.Sprint("u", i)); len(value) != wire.PageBytes || value[0] != with {
			s.Fatalf("not recovered: page %d has %d bytes, starts with %.1q, and should be of %ds", i, len(value), value, with)
		}
	}
}

func (s *backupStage) wantMarkBetween(from, to uint64) {
	s.Helper()
	if mark := markOf(s.stored(savedKey)); mark < from || mark > to {
		s.Fatalf("wrong time: the state is marked with %d, and not with a time from %d to %d", mark, from, to)
	}
}

// withoutTheSweep keeps a datacenter from adopting orphans by itself, since nobody hears its claims.
func (s *backupStage) withoutTheSweep(dc wire.DC) {
	s.drops = func(f wire.Frame) bool {
		_, consensus := f.Body.(*wire.Consensus)
		return consensus && f.From.DC() == dc
	}
}

func TestAnOrphanComesBackWithItsState(t *testing.T) {
	for _, pages := range []int{0, 1, 20} {
		for _, atHolder := range []bool{true, false} {
			t.Run(fmt.Sprintf("pages=%d,atHolder=%v", pages, atHolder), func(t *testing.T) {
				s := newCopiedStage(t, pages)
				was, adopter, lostAt := s.latest(), s.standbyOf(0), s.wall()
				if !atHolder {
					s.withoutTheSweep(adopter)
					adopter = s.anyBut(adopter)
				}
				s.destroyDatacenter(0, receiptsExpire)
				began := s.now
				woken := s.call(adopter).woken
				if took := s.now - began; took > time.Second {
					t.Errorf("slow: the call took %v", took)
				}
				if woken.Id != was.Id || !woken.Accepted || !woken.Restored {
					t.Fatalf("not recovered: it wakes as %s, accepted=%v, restored=%v", woken.Id, woken.Accepted, woken.Restored)
				}
				s.wantPages(1, pages)
				s.wantMarkBetween(lostAt-1000, lostAt)
				if entryOf(s.stored(savedKey), string([]byte{wire.ConnectionPrefix, 1})) != nil {
					t.Error("a connection has outlived its datacenter")
				}
			})
		}
	}
}

func TestAnOrphanRingsAndIsCopiedAgainWithNoCall(t *testing.T) {
	s := newCopiedStage(t, savedPages)
	var rungIn []wire.DC
	s.onRing = func(h *host, _ *wire.Ring) { rungIn = append(rungIn, h.dc) }
	s.destroyDatacenter(0, prologue)
	s.run(time.Minute)
	home := s.latest().Home
	if !slices.Contains(rungIn, home) || home == 0 {
		t.Fatalf("lost alarm: it is homed in %c, and has rung in %v", fiveNames[home], rungIn)
	}
	s.destroyDatacenter(home, receiptsExpire)
	s.run(copyTime)
	s.wantPages(1, savedPages)
}

func TestACopyIsNotUsedWhileACallThatItSavedMayBeRepeated(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.write(s.call(0), 2, 1)
	savedAt := s.now
	s.run(time.Second)
	s.destroyDatacenter(0, prologue)
	s.run(time.Second)
	for home := s.latest().Home; s.tryCall(home, savedKey).Error != nil; s.run(200 * tick) {
		if s.now > savedAt+receiptsExpire+time.Second {
			t.Fatalf("not recovered: %v", s.tryCall(home, savedKey).Error)
		}
	}
	if s.now < savedAt+30*time.Second {
		t.Fatalf("too soon: it runs %v after its last Save, without that call's receipt", s.now-savedAt)
	}
	s.wantPages(2, 1)
}

func TestARecoveryWaitsForEveryDatacenterThatIsNotLost(t *testing.T) {
	s := newCopiedStage(t, 1)
	standby := s.standbyOf(0)
	s.cut[standby] = true
	s.destroyDatacenter(0, receiptsExpire)
	home := s.anyBut()
	wantWaiting := func(what string, err *wire.Error) {
		t.Helper()
		if err.GetCode() != wire.CodeUnavailable || !strings.Contains(err.Detail, fmt.Sprintf("until %c,", fiveNames[standby])) {
			t.Fatalf("not held: %s gets the error %v", what, err)
		}
	}
	wantWaiting("a call", s.tryCall(home, savedKey).Error)
	for m := (&wire.Hold{Afresh: true}); m != nil; {
		m = m.Follow(s.ask(home, m).(*wire.Held))
	}
	s.run(copyTime)
	wantWaiting("a call after a release", s.tryCall(home, savedKey).Error)
	wantWaiting("a move", s.moveTo(s.anyBut(home)))
	wantWaiting("an inspection", s.ask(home, &wire.Inspect{Key: savedKey, Id: s.latest().Id}).(*wire.Inspected).Error)

	s.cut[standby] = false
	s.run(prologue)
	s.wantPages(1, 1)
}

func TestAHomeTakesBackWhatItsDisksLost(t *testing.T) {
	for name, lose := range map[string]func(*backupStage, disk){
		"old disks":   (*backupStage).putBack,
		"empty disks": func(s *backupStage, _ disk) { s.wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newCopiedStage(t, savedPages)
			old := s.copyDisk(0)
			s.run(5 * time.Second)
			s.write(s.call(0), 2, savedPages-1)
			s.say(s.call(0), &wire.Save{ // the last page must not come back with the old disks
				Term: s.call(0).term, Key: savedKey, Id: s.latest().Id, Generation: s.call(0).woken.Generation, Seq: 3,
				Entries: []*wire.Entry{{Key: []byte("u2"), Deleted: true}},
			})
			s.run(copyTime)
			before := s.wall()
			lose(s, old)
			lostBy := s.wall()
			s.run(receiptsExpire)
			s.wantPages(2, savedPages-1) // with no call
			s.wantMarkBetween(before-1000, lostBy)
			if entryOf(s.stored(savedKey), "u2") != nil {
				t.Fatal("wrong recovery: an entry that was deleted is back")
			}
			if woken := s.call(0).woken; woken.Accepted {
				t.Fatal("not told: no operator has accepted the loss")
			}
			s.hold(false)
			if woken := s.wakeAgain(0); !woken.Accepted {
				t.Fatal("the release has not accepted the loss")
			}
		})
	}
}

func TestAnAlarmThatOnlyTheCopyHasRings(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.create(kind + "other")
	s.run(copyTime)
	old := s.copyDisk(0)
	h := s.create(kind+"other", []*wire.Entry{{Key: []byte(wire.DueKey), Value: []byte(lead.Number(1))}})
	s.putBack(old)
	rung := false
	s.onRing = func(_ *host, m *wire.Ring) { rung = rung || m.Id == h.woken.Id && m.Key == kind+"other" }
	s.run(receiptsExpire)
	if !rung {
		t.Fatal("lost alarm")
	}
}

func receiptSlot(number, class byte, call string) *wire.Entry {
	slot := make(kv.Batch, wire.ReceiptHeader)
	slot[0] = class
	slot.Add(kv.Put, []byte(call), nil)
	return &wire.Entry{Key: []byte{wire.ReceiptPrefix, number}, Value: slot}
}

func TestAHomeKeepsItsOwnStateIfTheCopyIsNoNewer(t *testing.T) {
	s := newCopiedStage(t, 0)
	brief := receiptSlot(1, wire.BriefReceipts, "call")
	s.create(kind+"other", []*wire.Entry{brief})
	s.run(copyTime)
	s.putBack(s.copyDisk(0))
	if err := s.tryCall(0, kind+"other").Error; err != nil {
		t.Fatalf("held up: it has its receipts, and still gets the error %v", err)
	}
	if entries := s.stored(kind + "other"); entryOf(entries, string(brief.Key)) == nil || markOf(entries) == 0 {
		t.Fatalf("wrong recovery: the state is %v", entries)
	}
}

// A host reuses the slot of a receipt that has expired. A copy that kept the old one would answer a new call from it.
func TestARecoveryRevivesNoExpiredReceipt(t *testing.T) {
	s := newCopiedStage(t, 0)
	key, age := kind+"other", &wire.Entry{Key: []byte{wire.AgeKey}, Value: []byte("later")}
	h := s.create(key, []*wire.Entry{receiptSlot(1, 1, "expired"), receiptSlot(2, 1, "kept")})
	s.run(copyTime)
	s.say(h, &wire.Save{
		Term: h.term, Key: key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: 2,
		Entries: []*wire.Entry{age, receiptSlot(1, wire.BriefReceipts, "brief")},
	})
	s.run(copyTime)
	s.destroyDatacenter(0, receiptsExpire)
	s.run(copyTime)
	if text := fmt.Sprint(s.stored(key)); strings.Contains(text, "expired") || !strings.Contains(text, "kept") || !strings.Contains(text, "later") {
		t.Fatalf("wrong recovery: the state is %s", text)
	}
}

// dropDeltas keeps all that is sent from now on from the standby.
func (s *backupStage) dropDeltas() {
	s.drops = func(f wire.Frame) bool {
		_, deltas := f.Body.(*wire.Deltas)
		return deltas
	}
}

func TestAnActorWithNoCopyStartsEmptyOnlyIfItsHomeHadSeededItsStandby(t *testing.T) {
	const key = kind + "new"
	written := []*wire.Entry{{Key: []byte("u"), Value: []byte("v")}}
	var firstHome wire.DC
	moveIn := func(s *backupStage) (from wire.DC) {
		s.dropDeltas()
		from = s.anyBut(s.standbyOf(0))
		b := s.getOrCreate(from, "new").Binding
		s.ask(from, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: key, Id: b.Id, Version: b.Version, Home: 0, Token: 7})
		s.run(time.Second)
		s.create(key, written)
		return from
	}
	for name, c := range map[string]struct {
		story func(*backupStage)
		after func(*backupStage) // the home's loss
		held  bool
	}{
		"it was created in the last moment": {story: func(s *backupStage) { s.dropDeltas(); s.create(key, written) }},
		"the standby was off": {held: true, story: func(s *backupStage) {
			s.setStandby(false)
			s.create(key, written)
			s.run(copyTime)
		}},
		"the standby had only just been turned on again": {held: true, story: func(s *backupStage) {
			s.setStandby(false)
			s.create(key, written)
			s.run(copyTime)
			s.dropDeltas()
			s.setStandby(true)
		}},
		"it had moved before it saved anything": {story: func(s *backupStage) { moveIn(s) }},
		"it had moved from a datacenter that is lost too": {held: true, story: func(s *backupStage) {
			s.destroyDatacenter(moveIn(s), prologue)
		}},
		"it had moved from a datacenter that is lost later": {held: true, story: func(s *backupStage) {
			firstHome = moveIn(s)
			deltas := s.drops
			s.drops = func(f wire.Frame) bool { vote, _ := f.Body.(*wire.Consensus); return deltas(f) || vote.GetKey() == key }
		}, after: func(s *backupStage) {
			s.run(4 * prologue)
			s.destroyDatacenter(firstHome, prologue)
			s.drops = nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCopiedStage(t, 0)
			s.takeovers = false
			c.story(s)
			savedBy := s.wall()
			s.destroyDatacenter(0, receiptsExpire)
			if c.after != nil {
				c.after(s)
			}
			answer := s.tryCall(s.anyBut(), key)
			if held := answer.Error.GetCode() == wire.CodeHeld; held != c.held {
				t.Fatalf("wrong hold: the answer is {%v}", answer)
			}
			if entries := s.stored(key); !c.held && (len(entries) != 1 || markOf(entries) > savedBy-10 || !s.hosts[wire.Addr(answer.Host)].woken.Accepted) {
				t.Fatalf("not told: it starts with %v, and lacks a write from before %d", entries, savedBy)
			}
		})
	}
}

func TestAnActorThatIsHeldStaysHeldThroughASecondLoss(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.setStandby(false)
	s.run(copyTime)
	s.destroyDatacenter(0, prologue)
	s.setStandby(true)
	home := s.anyBut()
	for range 2 {
		if err := s.tryCall(home, savedKey).Error; err.GetCode() != wire.CodeHeld {
			t.Fatalf("not held: in %c the error is %v", fiveNames[home], err)
		}
		if s.run(copyTime); home == 4 {
			s.destroyDatacenter(home, receiptsExpire)
			s.run(copyTime)
			home = s.latest().Home
		}
	}
}

func TestANamespaceWithNoStandbyWaitsForNobody(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.setStandby(false)
	s.run(copyTime)
	s.putBack(s.copyDisk(0))
	s.cut[0] = true
	s.run(prologue)
	if err := s.tryCall(0, savedKey).Error; err != nil {
		t.Fatalf("held up: %v", err)
	}
}

func TestAHomeThatHasLostDataWaitsToHearWhetherThereIsAStandby(t *testing.T) {
	s := newCopiedStage(t, 1)
	old := s.copyDisk(0)
	s.write(s.call(0), 2, 1)
	s.run(receiptsExpire)
	s.standby[0] = nil
	s.putBack(old)
	if err := s.tryCall(0, savedKey).Error; err.GetCode() != wire.CodeUnavailable {
		t.Fatalf("not held: the error is %v", err)
	}
	s.standby[0] = s.standby[1]
	s.run(copyTime)
	s.wantPages(2, 1)
}

func TestAMoveEndsAnAdoption(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.destroyDatacenter(0, receiptsExpire)
	s.run(copyTime)
	from := s.latest().Home
	to, silent := s.anyBut(from), s.anyBut(from, s.anyBut(from))
	s.cut[silent] = true
	s.run(prologue)
	if err := s.moveTo(to); err != nil {
		t.Fatal(err)
	}
	if err := s.tryCall(to, savedKey).Error; err != nil || s.latest().Adoption != nil {
		t.Fatalf("held up: it is {%v}, and its call gets the error %v", s.latest(), err)
	}
}

// The actor leaves a, writes elsewhere, and comes back. Its old copy is still in a's stream, whose watermark moves on.
func TestAWatermarkDatesOnlyACopyOfTheBindingThatWasReplaced(t *testing.T) {
	s := newCopiedStage(t, 1)
	other := s.anyBut(s.standbyOf(0))
	s.drops = func(f wire.Frame) bool {
		_, deltas := f.Body.(*wire.Deltas)
		return deltas && f.From.DC() == other
	}
	if err := s.moveTo(other); err != nil {
		t.Fatal(err)
	}
	s.write(s.call(other), 2, 1)
	writtenAt := s.wall()
	s.run(2 * copyTime)
	s.dropDeltas()
	if err := s.moveTo(0); err != nil {
		t.Fatal(err)
	}
	s.cut[other] = true
	s.destroyDatacenter(0, receiptsExpire)
	s.destroyDatacenter(other, 0)
	s.run(prologue)
	s.wantPages(1, 1)
	s.wantMarkBetween(1, writtenAt)
}

func TestAKeysNextActorIsNotGivenTheLastOnesCopy(t *testing.T) {
	s := newCopiedStage(t, 1)
	standby := s.standbyOf(0)
	s.cut[standby] = true
	s.run(prologue)
	s.change(wire.Op_DESTROY)
	s.call(0)
	s.destroyDatacenter(0, receiptsExpire)
	s.cut[standby] = false
	s.run(prologue)
	s.tryCall(standby, savedKey)
	if entryOf(s.stored(savedKey), "u0") != nil {
		t.Fatal("wrong recovery: it has the state of an actor that was destroyed")
	}
}

func TestAnAdoptionTeachesItsDeclaration(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.destroyDatacenter(0, receiptsExpire)
	s.run(copyTime)
	s.leaders[0].dir.Learn(s.latest())
	if s.leaders[0].Waiting() == nil {
		t.Fatal("the lost home goes on without the actor")
	}
}

func (s *backupStage) putBackAndFetchThreePages(old disk) {
	fetched := 0
	s.drops = func(f wire.Frame) bool {
		if _, ok := f.Body.(*wire.FetchedCopy); !ok {
			return false
		}
		fetched++
		return fetched > 3
	}
	s.putBack(old)
	if fetched <= 3 {
		s.Fatal("no pages were fetched")
	}
}

func TestTheNextLeaderFinishesARecovery(t *testing.T) {
	const pages = 20
	s := newCopiedStage(t, pages)
	old := s.copyDisk(0)
	s.write(s.call(0), 2, pages)
	s.run(receiptsExpire)
	s.putBackAndFetchThreePages(old)
	s.drops = nil
	s.electOn(0, s.disk(0))
	s.run(prologue)
	s.wantPages(2, pages)
}

func TestARecoveryWhoseHolderIsLostLeavesTheOlderState(t *testing.T) {
	const pages = 20
	s := newCopiedStage(t, pages)
	old, holder := s.copyDisk(0), s.standbyOf(0)
	s.write(s.call(0), 2, pages)
	s.run(receiptsExpire)
	s.putBackAndFetchThreePages(old)
	s.destroyDatacenter(holder, prologue)
	s.run(receiptsExpire)
	s.wantPages(1, pages)
}

func TestOnlyABackupThatIsNewerThanTheCopyReplacesIt(t *testing.T) {
	s := newCopiedStage(t, 1)
	older := s.homeBackUp()
	s.write(s.call(0), 2, 1)
	s.run(copyTime)
	s.dropDeltas()
	s.write(s.call(0), 3, 1)
	s.run(time.Second)
	newer := s.homeBackUp()
	s.run(receiptsExpire)
	s.wipe()
	s.run(copyTime)
	if verdict := s.homeRestore(older, 1, 10); verdict != wire.Verdict_NEWER {
		t.Fatalf("wrong verdict: %v", verdict)
	}
	s.wantPages(2, 1)
	if verdict := s.homeRestore(newer, 2, 10); verdict != wire.Verdict_RESTORED {
		t.Fatalf("wrong verdict: %v", verdict)
	}
	s.wantPages(3, 1)
}

func TestOrphansAreAdoptedByUrgency(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.takeovers = false
	written := &wire.Entry{Key: []byte("u"), Value: []byte("v")}
	for i := range 150 {
		s.create(fmt.Sprint(kind, "idle", i), []*wire.Entry{written})
	}
	s.create(kind+"z-due", []*wire.Entry{{Key: []byte(wire.DueKey), Value: []byte(lead.Number(s.wall() + 6*60_000))}})
	s.run(5*time.Minute + copyTime)
	s.create(kind+"y-busy", []*wire.Entry{written})
	s.run(copyTime)
	var order []string
	s.drops = func(f wire.Frame) bool {
		if m, ok := f.Body.(*wire.Consensus); ok && !slices.Contains(order, m.Key) {
			order = append(order, m.Key)
		}
		return false
	}
	s.destroyDatacenter(0, receiptsExpire)
	s.run(copyTime)
	if want := []string{savedKey, kind + "z-due", kind + "y-busy"}; len(order) != 153 || !slices.Equal(order[:3], want) {
		t.Fatalf("wrong order: %d orphans were adopted, beginning with %q", len(order), order[:min(3, len(order))])
	}
}

func TestCallsThatWaitDoNotHoldTheWatermarkBack(t *testing.T) {
	s := newCopiedStage(t, 0)
	var saves []func()
	for i := range 8 {
		key := fmt.Sprint(kind, i)
		h := s.create(key)
		id, generation, seq := h.woken.Id, h.woken.Generation, uint64(0)
		saves = append(saves, func() {
			seq++
			s.say(h, &wire.Save{Term: h.term, Key: key, Id: id, Generation: generation, Seq: seq, Entries: []*wire.Entry{{Key: []byte("u")}}})
			s.run(remote / 2)
			s.leaders[0].sender.Await(s.leaders[0].dir.Binding(key), func(standby.Copied, bool) {})
		})
	}
	for i := range 500 { // some call is always waiting for the standby
		saves[i%len(saves)]()
		// Once the lag is long, the Saves are slowed and the watermark catches up. So the end alone would not show it.
		if until := s.leaders[s.standbyOf(0)].Stats().CopiedUntil[0]; until+1500 < s.wall() {
			t.Fatalf("wrong time: the copies are said to be complete up to %d, and it is %d", until, s.wall())
		}
	}
	s.cut[0] = true
	lostAt := s.wall()
	s.run(prologue)
	if until := s.leaders[s.standbyOf(0)].Stats().CopiedUntil[0]; until+1500 < lostAt || until > lostAt {
		t.Fatalf("wrong time: the copies are said to be complete up to %d, and the home was lost at %d", until, lostAt)
	}
}

// replicate returns at the very moment at which a call that asks for that could be answered.
func (s *backupStage) replicate() {
	s.Helper()
	var answered, copied bool
	s.leaders[0].sender.Await(s.latest(), func(_ standby.Copied, ok bool) { answered, copied = true, ok })
	for !answered {
		s.run(tick)
	}
	if !copied {
		s.Fatal("the write is not copied")
	}
}

func TestAReplicatedWriteAfterTheLastBackupSurvivesTheLossOfItsDatacenter(t *testing.T) {
	s := newCopiedStage(t, 1)
	file := s.homeBackUp()
	s.write(s.call(0), 2, 1)
	s.replicate()
	s.destroyDatacenter(0, prologue)
	s.cut[0] = false
	s.wipe()
	s.run(receiptsExpire)
	piece := &wire.Piece{Key: savedKey, Id: s.latest().Id, Last: true, Revision: file.bundle.Actors[0].Revision, Entries: file.bundle.Actors[0].Entries}
	s.ask(s.latest().Home, &wire.Restore{Backup: file.header, Token: 1, Pieces: []*wire.Piece{piece}})
	if value := entryOf(s.call(s.latest().Home).woken.Entries, "u0"); len(value) == 0 || value[0] != 2 {
		t.Fatalf("lost write: the actor wakes with %.1q, and write 2 was acknowledged", value)
	}
}

// No host is left, and no other datacenter has heard from the home since its disks were copied.
func TestTheStandbyAloneWitnessesAReplicatedWrite(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.drops = func(f wire.Frame) bool {
		_, deltas := f.Body.(*wire.Deltas)
		return f.From.DC() == 0 && !deltas
	}
	s.run(100 * tick)
	old := s.copyDisk(0)
	s.write(s.call(0), 2, 1)
	s.replicate()
	s.restartHosts()
	s.drops = nil
	s.leadOn(t, 0, old.data, true)
	s.run(receiptsExpire + prologue)
	s.wantPages(2, 1)
}

func TestAnOrphanThatSavedNothingStartsEmptyAfterItsStandbyIsLostToo(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.getOrCreate(0, "blank")
	standby := s.standbyOf(0)
	s.destroyDatacenter(0, receiptsExpire)
	s.run(copyTime)
	s.destroyDatacenter(standby, prologue)
	if err := s.tryCall(s.anyBut(), kind+"blank").Error; err != nil {
		t.Fatalf("wrong hold: %v", err)
	}
}

func TestADatacenterThatWasAwayCanStartAnOrphanThatSavedNothing(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.getOrCreate(0, "blank")
	standby := s.standbyOf(0)
	away := s.anyBut(standby)
	s.cut[away] = true
	s.destroyDatacenter(0, receiptsExpire)
	s.run(70 * time.Second)
	s.cut[away] = false
	s.run(3 * time.Second)
	s.destroyDatacenter(standby, prologue)
	if err := s.tryCall(away, kind+"blank").Error; err != nil {
		t.Fatalf("wrong hold: %v", err)
	}
}

func TestAnOrphanWhoseOnlyCopyIsLostBeforeItIsAdoptedCountsAsLagAndIsHeld(t *testing.T) {
	s := newCopiedStage(t, 1)
	standby := s.standbyOf(0)
	s.withoutTheSweep(standby)
	s.destroyDatacenter(0, receiptsExpire)
	s.run(10 * time.Second)
	if lag := s.leaders[standby].Stats().Standby.LagMs; lag < 9000 {
		t.Errorf("hidden lag: it is %d ms", lag)
	}
	s.destroyDatacenter(standby, prologue)
	if err := s.tryCall(s.anyBut(), savedKey).Error; err.GetCode() != wire.CodeHeld {
		t.Fatalf("not held: the error is %v", err)
	}
}

func TestLagShowsFromADeclarationUntilTheOrphansAreCopiedAgain(t *testing.T) {
	s := newCopiedStage(t, 1)
	standby := s.standbyOf(0)
	s.destroyDatacenter(0, receiptsExpire)
	for range 1000 {
		if s.leaders[standby].Stats().Standby.LagMs < 1000 {
			s.destroyDatacenter(standby, receiptsExpire)
			s.run(prologue)
			if err := s.tryCall(s.anyBut(), savedKey).Error; err != nil {
				t.Fatalf("hidden lag: a further loss seemed safe, and then %v", err)
			}
			return
		}
		s.run(10 * time.Millisecond)
	}
	t.Fatal("the lag never ends")
}

func TestAnActorThatRanWhileTheStandbyWasOffDoesNotWaitOnceItIsOn(t *testing.T) {
	s := newCopiedStage(t, 0)
	s.setStandby(false)
	s.run(copyTime)
	s.wipeAndRelease()
	h := s.call(0)
	s.setStandby(true)
	s.run(copyTime)
	s.sleep(h)
	s.cut[0] = true
	s.run(prologue)
	if err := s.tryCall(0, savedKey).Error; err != nil {
		t.Fatalf("held up: %v", err)
	}
}

// The home rejoins without its only witness, and the actor is woken but saves nothing.
func TestAnActorThatOnlyReadBeforeALossShowedIsRecovered(t *testing.T) {
	s := newCopiedStage(t, 1)
	standby := s.standbyOf(0)
	s.drops = func(f wire.Frame) bool { return f.From.DC() == 0 && f.To.DC() != standby }
	s.run(100 * tick)
	old := s.copyDisk(0)
	s.write(s.call(0), 2, 1)
	s.replicate()
	s.restartHosts()
	s.drops, s.cut[standby] = nil, true
	s.leadOn(t, 0, old.data, true)
	s.run(2 * prologue)
	s.call(0)
	s.wantPages(1, 1)
	s.cut[standby] = false
	s.run(receiptsExpire)
	s.wantPages(2, 1)
}

func TestAnOrphanWhoseOnlyCopyIsLostBeforeItIsRecoveredIsHeld(t *testing.T) {
	s := newCopiedStage(t, 1)
	standby := s.standbyOf(0)
	s.withoutTheSweep(standby)
	s.destroyDatacenter(0, prologue)
	home := s.anyBut(standby)
	s.tryCall(home, savedKey) // it is adopted, and waits for its receipts to expire
	s.drops = nil
	s.run(10 * time.Second)
	s.destroyDatacenter(standby, prologue)
	s.run(receiptsExpire)
	if err := s.tryCall(home, savedKey).Error; err.GetCode() != wire.CodeHeld {
		t.Fatalf("not held: the error is %v", err)
	}
}

// newStageWithoutStandby is like newCopiedStage, but its standby has never been on. Only then does a home look for no copy after a loss.
func newStageWithoutStandby(t *testing.T, pages int) *backupStage {
	t.Parallel()
	s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
	s.onRing = func(*host, *wire.Ring) {}
	s.write(s.call(0), 1, pages)
	s.run(copyTime)
	return s
}

func TestTheSweepComesBackForAnActorWhoseMoveFails(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.setStandby(false)
	s.run(copyTime)
	wantRecoveryAfterAFailedMove(t, s)
}

func TestTheFirstSweepComesBackForAnActorWhoseMoveFails(t *testing.T) {
	wantRecoveryAfterAFailedMove(t, newStageWithoutStandby(t, 1))
}

func wantRecoveryAfterAFailedMove(t *testing.T, s *backupStage) {
	t.Helper()
	s.putBack(s.copyDisk(0))
	s.drops = func(f wire.Frame) bool { // the marks are never acknowledged, and the leases never lapse
		renew, ok := f.Body.(*wire.Renew)
		if ok {
			renew.GrantSeq = 0
		}
		return false
	}
	b := s.latest()
	s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{
		Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 7,
	}})
	s.run(10 * tick)
	s.setStandby(true)
	s.run(receiptsExpire)
	if s.latest().Home != 0 || markOf(s.stored(savedKey)) == 0 {
		t.Fatalf("not recovered: it is {%v}, and has no mark", s.latest())
	}
}

// The actor loses its state, and a move of it begins, while the standby is off. That move fails once the standby is on.
func TestAnActorThatHasLostItsStateNeverPassesForOneThatSavedNothing(t *testing.T) {
	for name, stops := range map[string]func(wire.Frame) bool{
		"its move stops at its marks": func(f wire.Frame) bool {
			if renew, ok := f.Body.(*wire.Renew); ok {
				renew.GrantSeq = 0
			}
			return false
		},
		"its move stops at its pages": func(f wire.Frame) bool { _, page := f.Body.(*wire.Copy); return page },
	} {
		t.Run(name, func(t *testing.T) {
			s := newCopiedStage(t, 1)
			s.setStandby(false)
			s.run(copyTime)
			s.wipe()
			s.drops = stops
			b := s.latest()
			s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{
				Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 7,
			}})
			s.run(10 * tick)
			s.setStandby(true)
			s.run(receiptsExpire)
			if err := s.tryCall(0, savedKey).Error; err.GetCode() != wire.CodeHeld {
				t.Fatalf("not held: it has started empty at home, and the error is %v", err)
			}
			s.drops = nil
			s.destroyDatacenter(0, receiptsExpire)
			s.run(copyTime)
			home := s.tryCall(s.anyBut(), savedKey).Binding.Home
			if err := s.tryCall(home, savedKey).Error; err.GetCode() != wire.CodeHeld {
				t.Fatalf("not held: it has started empty in its next home, and the error is %v", err)
			}
		})
	}
}

// The standby is seeded while a restore has left the actor with half of a state, which cannot be sent.
func TestAnActorWithHalfAStateNeverPassesForOneThatSavedNothing(t *testing.T) {
	t.Parallel()
	s := newStageOfFive(t) // a standby that had been on would have left a record
	s.onRing = func(*host, *wire.Ring) {}
	s.write(s.call(0), 1, 4)
	file := s.homeBackUp()
	s.run(copyTime)
	s.wipe()
	s.homeRestore(file, 1, 3)
	s.changeLeader(0) // one that gives the restore up erases its pages
	s.run(receiptsExpire)
	if len(s.stored(savedKey)) == 0 {
		t.Fatal("the restore wrote nothing")
	}
	s.setStandby(true)
	s.run(2 * copyTime)
	s.destroyDatacenter(0, receiptsExpire)
	s.run(copyTime)
	home := s.tryCall(s.anyBut(), savedKey).Binding.Home
	if err := s.tryCall(home, savedKey).Error; err.GetCode() != wire.CodeHeld {
		t.Fatalf("not held: it has started empty in its next home, and the error is %v", err)
	}
}

func TestAnActorThatAnOlderReleaseMovedBeforeItSavedAnythingStartsEmpty(t *testing.T) {
	const key = kind + "blank"
	s := newCopiedStage(t, 0)
	s.setStandby(false)
	b := s.getOrCreate(1, "blank").Binding
	s.ask(1, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: key, Id: b.Id, Version: b.Version, Home: 0, Token: 7})
	s.run(copyTime)
	delete(s.disk(0), string(states.LastKey(b.Id))) // that release gave an arrival no number
	s.setStandby(true)
	s.run(copyTime)
	s.destroyDatacenter(0, receiptsExpire)
	s.run(copyTime)
	if err := s.tryCall(s.latest().Home, key).Error; err != nil {
		t.Fatalf("wrong hold: %v", err)
	}
}
