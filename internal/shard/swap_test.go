package shard

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const swapPages = 20

// swapStage has an actor whose state of 1s is being replaced by one of 2s.
type swapStage struct {
	*backupStage
	holder wire.DC
	offer  *backup.Offer // nil in a recovery

	verdict  wire.Verdict_Kind
	operator bool // it asks its next question whenever one is answered
}

// forEachSwap tells a story of a recovery, and of a restore, from a moment in which half of the pages are staged, or are in place.
func forEachSwap(t *testing.T, committed bool, story func(*swapStage)) {
	t.Parallel()
	for name, begin := range map[string]func(*swapStage){"recovery": (*swapStage).beginRecovery, "restore": (*swapStage).beginRestore} {
		t.Run(name, func(t *testing.T) {
			s := &swapStage{backupStage: newCopiedStage(t, swapPages)}
			s.holder = s.standbyOf(dcA)
			s.saveEntries(&wire.Entry{Key: []byte("uolder"), Value: []byte("1")})
			s.run(copyTime)
			begin(s)
			for end := s.now + time.Minute; !s.halfWay(committed); s.run(tick) {
				if s.now > end {
					t.Fatal("erased: the pages are not staged")
				}
			}
			story(s)
		})
	}
}

func (s *swapStage) writeNewer() {
	s.saveEntries(&wire.Entry{Key: []byte("uolder"), Deleted: true})
	s.write(s.call(dcA), 2, swapPages)
}

func (s *swapStage) beginRecovery() {
	old := s.copyDisk(dcA)
	s.writeNewer()
	s.run(receiptsExpire)
	s.leadOn(s.T, dcA, old.data, true)
}

func (s *swapStage) beginRestore() {
	s.dropDeltas()
	s.writeNewer()
	s.run(time.Second)
	file := s.homeBackUp()
	s.run(receiptsExpire)
	s.wipe()
	s.drops = nil
	s.run(2 * copyTime)
	s.offer = backup.NewOffer(file.header, 1, file.bundle, func(_ string, v *wire.Verdict) { s.verdict = v.Kind })
	s.operate()
}

func (s *swapStage) operate() {
	ask := func() {
		if m := s.offer.Next(); m != nil && s.operator {
			s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: m})
		}
	}
	s.operator, s.onAnswer = true, func(m wire.Message) {
		if answer, ok := m.(*wire.Restored); ok {
			s.offer.Take(answer.Verdicts)
			ask()
		}
	}
	ask()
}

func (s *swapStage) halfWay(committed bool) bool {
	var swap wire.Swap
	if !s.leaders[dcA].t.Stored(lead.Swaps, savedKey, &swap) || swap.Committed != committed {
		return false
	}
	_, staged := s.leaders[dcA].states.StoredValue(states.StagedFor(s.latest()), "u0")
	return staged && (!committed || swap.Pages >= swapPages/2)
}

// loseSource leaves the home with nobody who has the state of 2s.
func (s *swapStage) loseSource() {
	if s.operator = false; s.offer == nil {
		s.destroyDatacenter(s.holder, prologue)
	}
}

// wantOnly requires that the actor's home has one whole state of it, is charged for that, and that nothing is staged in a.
func (s *swapStage) wantOnly(with byte) {
	s.Helper()
	s.run(receiptsExpire)
	s.wantPages(with, swapPages)
	if older := entryOf(s.stored(savedKey), "uolder") != nil; older != (with == 1) {
		s.Fatal("torn state: it has entries of both")
	}
	home := s.latest().Home
	var p wire.Placement
	if s.leaders[home].t.Stored(lead.Placements, savedKey, &p); with == 2 && p.StateBytes != wire.SizeOf(s.stored(savedKey)).State {
		s.Fatalf("wrong size: it is charged for %d bytes", p.StateBytes)
	}
	if s.leaders[dcA].t.Stored(lead.Swaps, savedKey, new(wire.Swap)) || s.pagesIn(dcA) > swapPages {
		s.Fatalf("leak: a has %d pages", s.pagesIn(dcA))
	}
	if err := s.tryCall(home, savedKey).Error; err != nil {
		s.Fatalf("not recovered: %v", err)
	}
}

func (s *swapStage) stopGrowth() {
	s.leaders[dcA].t.Space = func() *wire.Space { return &wire.Space{Node: "n7", Reserve: 32 << 20} }
}

func TestASwappedStateRingsAndIsCopied(t *testing.T) {
	forEachSwap(t, true, func(s *swapStage) {
		rung := false
		s.onRing = func(*host, *wire.Ring) { rung = true }
		if s.run(time.Minute); !rung {
			s.Fatal("lost alarm")
		}
		if s.offer != nil && s.verdict != wire.Verdict_RESTORED {
			s.Fatalf("wrong verdict: %v", s.verdict)
		}
		s.wantOnly(2)
		s.destroyDatacenter(dcA, prologue)
		s.wantOnly(2)
	})
}

func TestStagedPagesAreErasedOnceTheirSourceIsLost(t *testing.T) {
	forEachSwap(t, false, func(s *swapStage) {
		s.loseSource()
		s.wantOnly(1)
	})
}

func TestTheNextLeaderErasesStagedPages(t *testing.T) {
	forEachSwap(t, false, func(s *swapStage) {
		s.electOn(dcA, s.diskOf(dcA))
		s.loseSource()
		s.wantOnly(1)
	})
}

func TestTheNextLeaderFinishesASwapWithoutItsSource(t *testing.T) {
	forEachSwap(t, true, func(s *swapStage) {
		s.electOn(dcA, s.diskOf(dcA))
		s.loseSource()
		s.wantOnly(2)
	})
}

func TestDisksThatGoBackToASwapAreRecoveredAgain(t *testing.T) {
	forEachSwap(t, true, func(s *swapStage) {
		old := s.copyDisk(dcA)
		s.wantOnly(2)
		s.write(s.call(dcA), 3, swapPages)
		s.run(receiptsExpire)
		s.putBack(old)
		s.wantOnly(3)
	})
}

func TestDisksThatGoBackToASwapAreToldOfTheLoss(t *testing.T) {
	forEachSwap(t, true, func(s *swapStage) {
		old := s.copyDisk(dcA)
		s.wantOnly(2)
		s.setStandby(false)
		s.write(s.call(dcA), 3, swapPages)
		s.hold(true)
		s.putBack(old)
		if s.call(dcA) != nil {
			s.Fatal("not held: the state passes for what was recovered or restored")
		}
		s.hold(false)
		s.wantOnly(2)
	})
}

func TestNothingReadsOrMovesAStateInItsSwap(t *testing.T) {
	forEachSwap(t, true, func(s *swapStage) {
		s.electOn(dcA, s.diskOf(dcA))
		s.stopGrowth()
		s.run(time.Minute)
		b := s.latest()
		if s.tryCall(dcA, savedKey).Error == nil || s.moveTo(s.anyBut(s.holder)) == nil ||
			s.ask(dcA, &wire.Inspect{Key: savedKey, Id: b.Id}).(*wire.Inspected).Error == nil {
			s.Fatal("torn state: it is run, moved or shown")
		}
		if bundle := s.homeBackUp().bundle; len(bundle.Actors) > 0 || len(bundle.Omitted) != 1 {
			s.Fatalf("torn state: a backup has %d actors, and omits %d", len(bundle.Actors), len(bundle.Omitted))
		}
		s.leaders[dcA].t.Space = nil
		s.wantOnly(2)
	})
}

func TestASalvageReadsAWholeStateInBothPhasesOfASwap(t *testing.T) {
	for committed, with := range map[bool]byte{false: 1, true: 2} {
		t.Run(fmt.Sprint("committed=", committed), func(t *testing.T) {
			forEachSwap(t, committed, func(s *swapStage) {
				s.header = new(wire.BackupHeader)
				actors := s.salvage(dcA).bundle.Actors
				if len(actors) != 1 {
					s.Fatal("not salvaged")
				}
				for i := range swapPages {
					if value := entryOf(actors[0].Entries, fmt.Sprint("u", i)); len(value) == 0 || value[0] != with {
						s.Fatalf("not salvaged: page %d starts with %.1q", i, value)
					}
				}
			})
		})
	}
}

func TestADestroyErasesStagedPages(t *testing.T) {
	forEachSwap(t, false, func(s *swapStage) {
		s.operator = false
		s.setStandby(false) // so that it waits for no recovery
		for s.latest().Live() {
			b := s.latest()
			s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Ask{
				Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Id: b.Id, Version: b.Version, Token: 7,
			}})
			if s.run(time.Second); s.now > 2*time.Minute {
				s.Fatal("not destroyed")
			}
		}
		s.wantNothing()
	})
}

func TestDeletingANamespaceEndsItsSwaps(t *testing.T) {
	for _, committed := range []bool{false, true} {
		t.Run(fmt.Sprint("committed=", committed), func(t *testing.T) {
			forEachSwap(t, committed, func(s *swapStage) {
				s.operator = false
				s.stopGrowth()
				for dc := range s.standby {
					s.standby[dc] = wire.NewStandbySettings(&wire.Namespace{Name: "default", Deleted: true})
				}
				s.wantNothing()
			})
		})
	}
}

func (s *swapStage) wantNothing() {
	s.Helper()
	if s.run(prologue); s.pagesIn(dcA) > 0 || s.leaders[dcA].t.Stored(lead.Swaps, savedKey, new(wire.Swap)) {
		s.Fatalf("leak: a has %d pages", s.pagesIn(dcA))
	}
}

func TestAHomeKeepsTheStagedStateOfAnActorThatFailsOverInItsSwap(t *testing.T) {
	f := newFailoverStage(t)
	s := &swapStage{backupStage: f.backupStage}
	s.onRing = func(*host, *wire.Ring) {}
	s.write(f.first, 2, swapPages)
	file := s.homeBackUp()
	s.write(f.first, 1, swapPages)
	s.run(copyTime)
	s.overwriteHalfWay(file)
	s.stopGrowth()
	s.operator, s.cut[dcA] = false, true
	s.run(receiptsExpire)
	if s.wantPages(1, swapPages); s.latest().Home == dcA || s.verdict == wire.Verdict_RESTORED {
		t.Fatalf("no failover, or the verdict %v", s.verdict)
	}
	var record wire.CopyRecord
	for s.cut[dcA] = false; !s.leaders[dcA].t.Stored(lead.Copies, savedKey, &record); s.run(tick) {
		if s.now > 2*time.Minute {
			t.Fatal("not kept: the former home has no copy")
		}
	}
	kept, _ := s.leaders[dcA].states.Page(states.Copy{ID: record.Id, Number: record.Copy}, nil, 1<<30)
	fills := map[byte]int{}
	for _, e := range kept {
		if len(e.Value) == wire.PageBytes {
			fills[e.Value[0]]++
		}
	}
	if !maps.Equal(fills, map[byte]int{2: swapPages}) || s.pagesIn(dcA) != swapPages {
		t.Fatalf("not kept: the copy has the pages %v, and the disk %d", fills, s.pagesIn(dcA))
	}
}

// The command gives up on an actor that makes no progress, and a swap of 10 GiB outlasts both that and a stage of a change.
func TestARestoreSeesTheProgressOfALongSwap(t *testing.T) {
	s := newCopiedStage(t, swapPages)
	file := s.homeBackUp()
	s.write(s.call(dcA), 2, swapPages)
	var verdict wire.Verdict_Kind
	offer := backup.NewOffer(file.header, 1, file.bundle, func(_ string, v *wire.Verdict) { verdict = v.Kind })
	offer.Overwrite = true
	m := offer.Next()
	for ; !m.Pieces[0].Last; m = offer.Next() {
		offer.Take(s.ask(dcA, m).(*wire.Restored).Verdicts)
	}
	s.commitDelay = 1500 * time.Millisecond
	offer.Take(s.ask(dcA, m).(*wire.Restored).Verdicts)
	for m = offer.Next(); s.leaders[dcA].home.SwappedPages(savedKey) < swapPages; m = offer.Next() {
		if m == nil || !offer.Take(s.ask(dcA, m).(*wire.Restored).Verdicts) {
			t.Fatal("no progress")
		}
	}
	s.commitDelay = 0
	s.run(prologue)
	if offer.Take(s.ask(dcA, m).(*wire.Restored).Verdicts); verdict != wire.Verdict_RESTORED {
		t.Fatalf("wrong verdict: %v", verdict)
	}
	s.wantPages(1, swapPages)
}

// overwriteHalfWay returns once half of a file's pages are in place.
func (s *swapStage) overwriteHalfWay(file homeBackup) {
	s.offer = backup.NewOffer(file.header, 1, file.bundle, func(_ string, v *wire.Verdict) { s.verdict = v.Kind })
	s.offer.Overwrite = true
	for s.operate(); !s.halfWay(true); s.run(tick) {
		if s.now > time.Minute {
			s.Fatal("erased: the pages are not staged")
		}
	}
}

// The actor slept with a host reserved for it, which the next leader takes for one that may be running it.
func TestAReservationWakesNoActorInItsSwap(t *testing.T) {
	s := &swapStage{backupStage: newCopiedStage(t, swapPages)}
	h := s.call(dcA)
	s.write(h, 2, swapPages)
	file := s.homeBackUp()
	s.write(h, 3, swapPages)
	s.sleep(h)
	s.overwriteHalfWay(file)
	s.electOn(dcA, s.diskOf(dcA))
	s.stopGrowth()
	s.run(prologue)
	for range 3 {
		if answer := s.tryCall(dcA, savedKey); answer.Host != 0 {
			t.Fatal("torn state: it is run")
		}
	}
	s.leaders[dcA].t.Space = nil
	s.wantOnly(2)
}

func TestASwapFitsADiskThatHoldsItsStateOnlyOnce(t *testing.T) {
	const pages, room = 100, 170
	s := &swapStage{backupStage: newCopiedStage(t, 0)}
	var deletes []*wire.Entry
	for i := range pages {
		key := fmt.Append(nil, "u", i)
		s.saveEntries(&wire.Entry{Key: key, Value: make([]byte, wire.PageBytes)})
		deletes = append(deletes, &wire.Entry{Key: key, Deleted: true})
	}
	file := s.homeBackUp()
	s.saveEntries(deletes...)
	s.overwriteHalfWay(file)
	others := len(s.disk(dcA)) - s.pagesIn(dcA)
	s.homeEvery(tick, func() {
		if s.leaders[dcA].t.Space = nil; len(s.disk(dcA))-others >= room {
			s.stopGrowth()
		}
	})
	if s.run(prologue); s.verdict != wire.Verdict_RESTORED {
		t.Fatalf("no progress: the disk has %d pages", s.pagesIn(dcA))
	}
	s.wantPages(0, pages)
}
