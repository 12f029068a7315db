package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/wire"
)

// scanCounter counts the records of one table that scans visit.
type scanCounter struct {
	memory
	table   lead.Table
	visited int
}

func (r *scanCounter) Scan(from, to []byte, visit func(key, value []byte) bool) {
	r.memory.Scan(from, to, func(key, value []byte) bool {
		if lead.Table(key[0]) == r.table {
			r.visited++
		}
		return visit(key, value)
	})
}

func (s *backupStage) countScans(dc wire.DC, table lead.Table) *scanCounter {
	counter := &scanCounter{memory: s.disk(dc), table: table}
	s.leaders[dc].t.Reader = counter
	return counter
}

func TestTheReleaseAfterADeclarationReadsNoPlacements(t *testing.T) {
	s, heir := newOrphanStage(t, 3)
	s.destroyDatacenter(dcA, prologue)
	if answer := s.tryCall(heir, orphan(0)); answer.Host == 0 {
		t.Fatalf("the story needs an inherited actor that runs, and has {%v}", answer)
	}
	s.changeLeader(heir)
	counter := s.countScans(heir, lead.Placements)
	if s.releaseOf(dcA, false); counter.visited > 0 {
		t.Errorf("it has read %d placements", counter.visited)
	}
}

func TestAReleaseStopsAnActorThatRunsFromStateWhichItAccepts(t *testing.T) {
	for name, version := range map[string]uint32{"woken before the upgrade was finished": wire.Version3, "woken after": wire.Version4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			s.run(3 * time.Second)
			old := s.copyDisk(dcA)
			s.write(s.call(dcA), 2, 1)
			if s.clusterVersion = version; version < wire.Version4 {
				delete(old.data, string(lead.Progress)+"unaccepted")
			}
			s.putBack(old)
			if s.call(dcA).woken.Accepted {
				t.Fatal("the story needs state that is not accepted")
			}
			s.clusterVersion = wire.Version4
			s.run(time.Second)
			s.changeLeader(dcA)
			if s.releaseOf(dcA, false); !s.call(dcA).woken.Accepted {
				t.Error("not told: it goes on refusing its calls")
			}
		})
	}
}

// The copies that a datacenter has of another home are no concern of the loss.
func TestAnInventoryAndTheSearchForOrphansReadNoCopiesOfOtherHomes(t *testing.T) {
	const orphans, others = 10, 600
	s, holder := newOrphanStage(t, others)
	lost := s.anyBut(dcA, holder)
	for i := range orphans {
		key := fmt.Sprint(kind, "lost", i)
		h := s.hosts[wire.Addr(s.ask(lost, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true, Home: lost}).(*wire.Answer).Host)]
		s.say(h, &wire.Save{Term: h.term, Key: key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: 1, Entries: []*wire.Entry{{Key: []byte("u")}}})
	}
	s.run(copyTime)
	heir := s.standbyOf(lost)
	if heir == holder {
		t.Fatal("the story needs two holders")
	}
	s.cut[lost] = true
	s.run(prologue)
	counter := s.countScans(holder, lead.Copies)
	s.declareLost(dcA, lost)
	s.awaitTakeover(heir)
	s.run(2 * time.Second)
	if counter.visited >= others { // the holder's own sweep takes a page now and then
		t.Errorf("it has read %d records of copies", counter.visited)
	}
	if counts := s.leaders[heir].Stats().Recovery.Counts; counts[recovery.Recovered] != orphans || counts[recovery.SearchedNoInventory] > 0 {
		t.Errorf("the heir has counted %v", counts)
	}
}

// Release 0.3.0 has left copies that are in no index. One of them, which a detour made, is newer than the heir's.
func TestAnInventoryNamesACopyFromBeforeTheUpgrade(t *testing.T) {
	const key = kind + "detoured"
	t.Parallel()
	s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
	s.clusterVersion = wire.Version3
	for dc := range wire.DC(len(s.leaders)) {
		delete(s.disk(dc), string(lead.Progress)+"indexed")
		s.changeLeader(dc)
	}
	s.setStandby(true)
	h := s.create(key, []*wire.Entry{{Key: []byte("u"), Value: []byte("older")}})
	s.run(copyTime)
	heir := s.standbyOf(dcA)
	s.writeByDetour(h, key, heir)
	for dc := range wire.DC(len(s.leaders)) {
		if s.disk(dc).bytesOf(lead.CopyIndex) > 0 {
			t.Fatal("release 0.3.0 would not keep the index up")
		}
	}
	s.clusterVersion = wire.Version4
	s.destroyDatacenter(dcA, receiptsExpire)
	s.awaitTakeover(heir)
	s.run(5 * time.Second)
	if has, counts := entryOf(s.stored(key), "u"), s.leaders[heir].Stats().Recovery.Counts; string(has) != "newer" || counts[recovery.SearchedNamed] != 1 {
		t.Errorf("wrong recovery: it has %q, and the heir has counted %v", has, counts)
	}
}
