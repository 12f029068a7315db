package standby

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

func TestADeltaAppliesOnlyToItsBase(t *testing.T) {
	r := newHolderRig(t)
	r.expect(wire.DeltaRefusal_MISMATCH, r.delta(r.at(1, 1), r.at(1, 2), "ua=2"))
	r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1", "ub=1"))
	r.expect(wire.DeltaRefusal_MISMATCH, r.delta(r.at(1, 2), r.at(1, 3), "ua=3"))
	second := r.nextFrame(r.delta(r.at(1, 1), r.at(1, 2), "ua=2", "ub"))
	r.deliver(homeDC, second, taken)
	r.deliver(homeDC, second, taken)
	r.expect(taken, r.delta(r.at(1, 2), r.at(1, 3), "ua=3"))
	r.deliver(homeDC, second, wire.DeltaRefusal_MISMATCH)
	r.expect(wire.DeltaRefusal_MISMATCH, r.delta(nil, r.at(1, 1), "ua=1", "ub=1"))
	r.holds(r.at(1, 3), "ua=3")
	r.expect(taken, r.delta(nil, r.at(2, 1), "uc=1"))
	r.holds(r.at(2, 1), "uc=1")
	r.stores(1)
}

func TestAHolderAcknowledgesOnlyWhatIsDurableAndIsThenAWitness(t *testing.T) {
	r := newHolderRig(t)
	m := r.nextFrame(r.delta(nil, r.at(1, 1), "ua=1"))
	if r.Receive(homeDC, m); lastSent[*wire.DeltasAck](r) != nil {
		t.Fatal("the frame is acknowledged before its commit")
	}
	r.commit()
	if r.elect(); r.t.Progress.Seats[homeDC].Beat != m.Beat {
		t.Fatalf("the next leader remembers beat %d, and has data of %d", r.t.Progress.Seats[homeDC].Beat, m.Beat)
	}
}

func TestAQuestionShutsOutTheFormerHome(t *testing.T) {
	r := newHolderRig(t)
	first := r.at(1, 1)
	r.expect(taken, r.delta(nil, first, "ua=1"))
	late := []*wire.Delta{r.delta(first, r.at(1, 2), "ua=2"), r.delta(first, first), r.delta(nil, r.at(1, 2), "ua=2")}
	r.moveTo(thirdDC, 1e9)
	r.holds(first, "ua=1")
	r.elect()
	for _, d := range late {
		r.deliver(homeDC, r.nextFrame(d), wire.DeltaRefusal_SUPERSEDED)
	}
	// The new home has what this holder gave it, and so need not send that back.
	r.frame.Beat = 0
	r.expect(taken, r.delta(first, r.at(0, 1), "b=older"))
	r.holds(r.at(0, 1), "b=older", "ua=1")
}

func TestPagesCountOnlyOnceAllHaveCome(t *testing.T) {
	for name, whole := range map[string]bool{"of a whole state": true, "of a delta": false} {
		t.Run(name, func(t *testing.T) {
			r := newHolderRig(t)
			base, want := r.at(1, 1), []string{"ua=2", "ub=3", "uold=1"}
			r.expect(taken, r.delta(nil, base, "ua=1", "uc=1", "uold=1"))
			if whole {
				base, want = nil, want[:2]
			}
			transfer := r.frame.Beat + 1
			first, last := asPage(r.delta(base, r.at(1, 2), "ua=2"), transfer, 0, true), asPage(r.delta(base, r.at(1, 3), "ub=3", "uc"), transfer, 2, false)
			r.expect(taken, asPage(r.delta(base, r.at(1, 2), "ub=2", "uc=2"), transfer, 1, true))
			r.expect(wire.DeltaRefusal_PAGES_MISSING, last)
			r.elect()
			r.expect(taken, first)
			r.holds(r.at(1, 1), "ua=1", "uc=1", "uold=1")
			r.expect(taken, last)
			r.expect(taken, last)
			r.Receive(homeDC, r.nextFrame(first))
			r.holds(r.at(1, 3), want...)
			r.stores(len(want))
		})
	}
}

func TestALargeDeltaIsWrittenInBoundedStepsThatSurviveElections(t *testing.T) {
	const pages = 64 // more than one batch of the store may hold
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 1), "u00=old"))
	transfer, value := r.frame.Beat+1, strings.Repeat("x", wire.PageBytes)
	for page := range uint32(pages) {
		r.expect(taken, asPage(r.delta(r.at(1, 1), r.at(1, 2), fmt.Sprintf("u%02d=%s", page, value)), transfer, page, true))
	}
	r.Receive(homeDC, r.nextFrame(asPage(r.delta(r.at(1, 1), r.at(1, 2)), transfer, pages, false)))
	for range pages / 2 {
		r.commitOne()
	}
	r.elect()
	fetch := &wire.FetchCopy{Key: heldKey, Id: heldID, Revision: r.at(1, 2), Pages: 1000}
	r.Fetch(fetch, func(*wire.FetchedCopy) { t.Fatal("a copy that has half of a delta is given out") })
	r.Receive(homeDC, r.nextFrame(r.delta(r.at(1, 2), r.at(1, 3), "u63=new")))
	for r.commitOne() {
		if r.t.Unproposed() > 2*wire.PageBytes {
			t.Fatalf("one step writes %d bytes", r.t.Unproposed())
		}
	}
	if ack := lastSent[*wire.DeltasAck](r); len(ack.Refusals) != 1 || ack.Refusals[0].Reason != wire.DeltaRefusal_LATER {
		t.Fatalf("a delta that the journal would overwrite gets {%v}", ack)
	}
	got := 0
	for done := false; !done; {
		before := got
		r.Fetch(fetch, func(page *wire.FetchedCopy) {
			for _, e := range page.Entries {
				if got++; string(e.Value) != value {
					t.Fatalf("%s is %.10q", e.Key, e.Value)
				}
			}
			fetch.From, done = page.Next, page.Next == nil
		})
		if got == before || got-before > MaxFetchPages {
			t.Fatalf("one question gets %d pages", got-before)
		}
	}
	if r.stores(pages); got != pages {
		t.Fatalf("the copy has %d entries", got)
	}
}

func TestAnAbandonedTransferIsErased(t *testing.T) {
	r := newHolderRig(t)
	r.expect(taken, asPage(r.delta(nil, r.at(1, 1), "ua=1"), r.frame.Beat, 0, true))
	r.pass(abandonedAfter/2, 10)
	r.stores(1)
	r.pass(abandonedAfter, 10)
	if r.stores(0); r.records.get(heldKey) != nil {
		t.Fatal("its record stays")
	}
}

func TestCopiesAreErasedWhenTheKeysActorChanges(t *testing.T) {
	for name, end := range map[string]func(*wire.Binding){
		"by a destroy":               func(b *wire.Binding) { b.Destroyed = true },
		"with its tombstone skipped": func(b *wire.Binding) { b.Version, b.Id = b.Version+1, strings.Repeat("b", wire.IDLength) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newHolderRig(t)
			r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1"))
			r.expect(taken, r.delta(nil, r.at(1e9, 1), "ua=2")) // sets the first aside
			r.expect(taken, asPage(r.delta(nil, r.at(1e9, 2), "ua=3"), r.frame.Beat+1, 0, true))
			r.stores(3)
			late := r.delta(nil, r.at(1e9, 3), "ua=4")
			r.binding = directory.Successor(r.binding)
			end(r.binding)
			r.learn()
			r.expect(wire.DeltaRefusal_SUPERSEDED, late)
			r.stores(0)
		})
	}
}

func TestALateOffErasesNothingThatALaterOnHasCopied(t *testing.T) {
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1"))
	r.frame.Settings[0].Version = 3
	second := r.delta(nil, r.at(1, 2), "ua=2")
	r.expect(wire.DeltaRefusal_LATER, second)
	r.settings = nil
	r.expect(wire.DeltaRefusal_LATER, second)
	r.pass(time.Minute, 10)
	r.stores(1)
	r.setStandby(true, 3)
	r.expect(taken, second)

	r.setStandby(false, 2) // the next leader's node is behind
	r.elect()
	r.pass(time.Minute, 10)
	r.releaseWhileOff(second.Revision, 2) // and so is the home's
	r.stores(1)
	r.setStandby(false, 4)
	r.expect(wire.DeltaRefusal_SUPERSEDED, second)
	r.pass(time.Minute, 10)
	r.stores(1)
	r.releaseWhileOff(second.Revision, 4)
	r.stores(0)
}

func TestCopiesLeaveRoomForTheHoldersOwnActors(t *testing.T) {
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1", "ub=1"))
	r.space = &wire.Space{GrowRoom: 1 << 30, WriteRoom: 1 << 30, Reserve: 1 << 29}
	r.expect(wire.DeltaRefusal_NO_ROOM, r.delta(r.at(1, 1), r.at(1, 2), "uc=1"))
	r.expect(taken, r.delta(r.at(1, 1), r.at(1, 2), "ub"))
	r.holds(r.at(1, 2), "ua=1")
}

func TestAWatermarkDatesOnlyWhatItCovers(t *testing.T) {
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1"))
	mark := func(firstLife uint32, stream, until uint64) *wire.Deltas {
		m := r.nextFrame()
		m.FirstLife, m.Watermarks = firstLife, []*wire.Watermark{{Namespace: "default", Setting: 1, Stream: stream, Beat: m.Beat, CompleteUntil: until}}
		return m
	}
	dated := func(why string, q *wire.CopyQuery, completeUntil, seededUntil uint64) {
		t.Helper()
		q.Home = homeDC
		if found := r.ask(q); found.Record.CompleteUntil != completeUntil || found.SeededUntil != seededUntil {
			t.Errorf("wrong time: %s, the copy is complete up to %d and seeded up to %d", why, found.Record.CompleteUntil, found.SeededUntil)
		}
	}
	dated("before seeding has ended", &wire.CopyQuery{Setting: 1}, 1000, 0)
	late := mark(0, 7, 1500)
	r.deliver(homeDC, mark(0, 7, 2000), taken)
	r.deliver(homeDC, late, taken)
	r.deliver(homeDC, mark(5, 8, 9000), taken)
	r.elect()
	dated("with a replacement's watermark too", &wire.CopyQuery{Setting: 1}, 2000, 2000)
	dated("for the replacement", &wire.CopyQuery{Setting: 1, HomeLife: 5}, 1000, 9000)
	dated("for an actor that has left and come back", &wire.CopyQuery{Setting: 1, Arrival: 9}, 1000, 2000)
	dated("after the standby was off", &wire.CopyQuery{Setting: 3}, 2000, 0)
}

func (r *holderRig) releaseWhileOff(revision *wire.Revision, setting uint64) {
	released := &wire.CopyVersion{Key: heldKey, Id: heldID, Revision: revision, Beat: r.nextFrame().Beat, OffSince: &setting}
	r.Receive(r.binding.Home, &wire.ReleaseCopies{Copies: []*wire.CopyVersion{released}})
	r.commit()
}

func (r *holderRig) release(revision *wire.Revision, beat uint64) {
	r.Receive(r.binding.Home, &wire.ReleaseCopies{Copies: []*wire.CopyVersion{{Key: heldKey, Id: heldID, Revision: revision, Beat: beat}}})
	r.commit()
}

func TestAReleaseIsVoidOnceTheHomeHasCountedOnTheCopyAgain(t *testing.T) {
	r := newHolderRig(t)
	late := r.nextFrame(r.delta(nil, r.at(1, 1), "ua=1"))
	r.deliver(homeDC, late, taken)
	r.frame.Beat++
	confirmedAt := r.frame.Beat
	r.expect(taken, r.delta(r.at(1, 1), r.at(1, 1)))
	r.release(r.at(1, 1), confirmedAt)
	r.holds(r.at(1, 1), "ua=1")

	r.frame.Beat++
	r.release(r.at(1, 1), r.frame.Beat)
	r.deliver(homeDC, late, wire.DeltaRefusal_MISMATCH)
	r.expect(wire.DeltaRefusal_MISMATCH, r.delta(r.at(1, 1), r.at(1, 1)))
	r.stores(0)
	r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1"))
	r.holds(r.at(1, 1), "ua=1")
}

func TestAnOldHomeKeepsWhatIsCopiedEvenOverAReleasedRecord(t *testing.T) {
	r := newHolderRig(t)
	r.binding.Home = holderDC
	r.learn()
	old, last := r.binding, r.at(1, 1)
	r.states.Save(old, states.Save{To: states.SaveNumber{Generation: 1, Seq: 1}, Entries: r.delta(nil, last, "=history", "\x00posts=1", "csocket=1", "o=1", "ua=1").Entries}, false)
	r.records.put(heldKey, &wire.CopyRecord{Id: heldID, Revision: last, Released: true})
	r.commit()
	r.moveTo(homeDC, 2)
	r.binding.LeftAt = []uint64{4000}
	if r.learn(); !r.Keep(old, r.binding, r.states.Own(old, wire.Size{}), 2, 0) {
		t.Fatal("lost state: the old home erases what may be the only copy outside the new one")
	}
	r.holds(last, "ua=1")
	if got := r.records.get(heldKey).CompleteUntil; got != 4000 {
		t.Fatalf("the copy is complete up to %d", got)
	}
}

// The standby confirms a state so that the home can give up its copy from an earlier stay. The actor then moves to that standby.
func TestAReleaseFromBeforeAMoveLeavesTheOldHomeItsCopy(t *testing.T) {
	r := newHolderRig(t)
	r.binding.Home = holderDC
	r.learn()
	old, last := r.binding, r.at(1, 1)
	r.states.Save(old, states.Save{To: states.SaveNumber{Generation: 1, Seq: 1}, Entries: r.delta(nil, last, "ua=1").Entries}, false)
	r.t.Beat()
	confirmed := &wire.CopyVersion{Key: heldKey, Id: heldID, Revision: last, Beat: r.t.OwnBeat()}
	r.commit()
	r.moveTo(homeDC, 2)
	r.learn()
	r.Keep(old, r.binding, r.states.Own(old, wire.Size{}), 2, 0)
	r.Holder.release([]*wire.CopyVersion{confirmed})
	r.commit()
	r.holds(last, "ua=1")
}

func TestACopyThatMayHaveLostWritesIsSetAsideAndNeverExpires(t *testing.T) {
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 5), "ua=5"))
	r.expect(taken, r.delta(nil, r.at(1e9, 1), "ua=2"))
	r.release(r.at(2e9, 1), r.frame.Beat+1)
	r.pass(100*earlierExpiry, 12)

	var got []string
	for _, old := range r.records.get(heldKey).SetAside {
		entries, _ := r.states.Page(states.Copy{ID: heldID, Number: old.Copy}, nil, wire.PageBytes)
		got = append(got, fmt.Sprintf("Save %d has %s up to %d", old.Revision.Seq, entries[0].Value, old.CompleteUntil))
	}
	if want := "Save 5 has 5 up to 1000, Save 1 has 2 up to 1000"; strings.Join(got, ", ") != want {
		t.Fatalf("set aside: %q, want %q", got, want)
	}
	r.stores(2)
}

func TestNoCopyThatIsSetAsideMakesWayForLaterOnes(t *testing.T) {
	r := newHolderRig(t)
	for life := range uint64(12) {
		r.expect(taken, r.delta(nil, r.at(1+life*1e9, 1), "ua=1"))
	}
	r.stores(12)
}

func TestOnlyAChangeRestartsTheWaitForBriefReceipts(t *testing.T) {
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1"))
	r.pass(time.Minute, 1)
	r.expect(taken, r.delta(r.at(1, 1), r.at(1, 1)))
	if got := r.ask(new(wire.CopyQuery)).UnchangedMs; got < 60_000 {
		t.Errorf("after a probe the copy has been unchanged for %d ms", got)
	}
	r.expect(taken, r.delta(r.at(1, 1), r.at(1, 2), "ua=2"))
	if got := r.ask(new(wire.CopyQuery)).UnchangedMs; got > 1000 {
		t.Errorf("after a Save the copy has been unchanged for %d ms", got)
	}
}

func TestABriefReceiptThatTakesTheSlotOfAKeptOneEndsIt(t *testing.T) {
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1"))
	r.expect(taken, r.delta(r.at(1, 1), r.at(1, 2), "r1=kept"))
	r.holds(r.at(1, 2), "r1=kept", "ua=1")
	r.expect(taken, r.delta(r.at(1, 2), r.at(1, 3), "r1"))
	r.holds(r.at(1, 3), "ua=1")
}

func TestACopyThatAnActorWasRecoveredFromIsNotSetAside(t *testing.T) {
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 5), "ua=5"))
	recovered := r.delta(nil, r.at(1e9, 1), "ua=5")
	recovered.RecoveredFrom = r.at(1, 5)
	r.expect(taken, recovered)
	r.stores(1)
	recovered = r.delta(nil, r.at(2e9, 1), "ua=5") // the home has gone back unnoticed, to just after that recovery
	recovered.RecoveredFrom = r.at(1, 5)
	r.expect(taken, recovered)
	r.stores(2)
}

func TestAFormerStandbyPassesNoWatermarkOn(t *testing.T) {
	r := newHolderRig(t)
	m := r.nextFrame(r.delta(nil, r.at(1, 1), "ua=1"))
	m.Watermarks = []*wire.Watermark{{Namespace: "default", Setting: 1, Stream: 7, Beat: m.Beat, CompleteUntil: 2000}}
	r.deliver(homeDC, m, taken)
	passesOn := func() bool {
		r.t.Progress.FirstLives[homeDC] = 1
		r.PassOnWatermarks()
		r.t.Progress.FirstLives[homeDC] = 0
		r.commit()
		return lastSent[*wire.LostWatermarks](r) != nil
	}
	if !passesOn() {
		t.Fatal("the standby keeps its watermark to itself")
	}
	if r.release(r.at(1, 2), m.Beat+1); passesOn() {
		t.Fatal("lost state: an actor whose copy was released here would pass for one that had saved nothing")
	}
}

func TestAReplacementsReleaseLeavesTheLostHomesWatermark(t *testing.T) {
	r := newHolderRig(t)
	m := r.nextFrame(r.delta(nil, r.at(1, 1), "ua=1"))
	m.Watermarks = []*wire.Watermark{{Namespace: "default", Setting: 1, Stream: 7, Beat: m.Beat, CompleteUntil: 2000}}
	r.deliver(homeDC, m, taken)
	r.t.Progress.FirstLives[homeDC] = 1
	r.Holder.release([]*wire.CopyVersion{{Key: m.Deltas[0].Key, Id: m.Deltas[0].Id, Revision: r.at(1, 2), Beat: m.Beat + 1}})
	if !r.records.get(m.Deltas[0].Key).Released {
		t.Fatal("the copy was not released")
	}
	if until := r.CompleteUntil(homeDC, 0, "default", 1); until != 2000 {
		t.Fatalf("wrong hold: the lost home's copies are complete until %d", until)
	}
}

func TestAWatermarkEndsWithTheCopiesThatAnOffErases(t *testing.T) {
	r := newHolderRig(t)
	m := r.nextFrame(r.delta(nil, r.at(1, 1), "ua=1"))
	m.Watermarks = []*wire.Watermark{{Namespace: "default", Setting: 1, Stream: 7, Beat: m.Beat, CompleteUntil: 2000}}
	r.deliver(homeDC, m, taken)
	r.setStandby(false, 2)
	r.releaseWhileOff(r.at(1, 1), 2)
	r.stores(0)
	r.setStandby(true, 1) // neither the next leader here nor the asker has heard of that
	r.elect()
	if found := r.ask(&wire.CopyQuery{Home: homeDC, Setting: 1}); found.SeededUntil != 0 {
		t.Fatalf("lost state: an actor whose copy was erased passes for one that had saved nothing by %d", found.SeededUntil)
	}
}
