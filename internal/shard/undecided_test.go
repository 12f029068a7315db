package shard

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func TestANamespaceHasOnlyItsShareOfUndecidedVersions(t *testing.T) {
	t.Parallel()
	const neighbour = "neighbour/counter/"
	s := newStageOfFive(t)
	s.leaders[dcA].dir.Announce([]string{neighbour + "add"})
	s.cut[dcA] = true
	s.directoryFlood(dcA, 3000)
	a := s.leaders[dcA].dir
	if pending := a.Pending(); pending > 1000 {
		t.Fatalf("%d versions are undecided", pending)
	}
	for _, m := range []*wire.Ask{
		{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + "more", Create: true},
		{Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Version: 1, Token: 1},
		{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Version: 1, Token: 2, Home: dcB},
	} {
		if err := s.ask(dcA, m).(*wire.Answer).Error; err.GetCode() != wire.CodeOverloaded || err.Maybe {
			t.Errorf("a %v gets {%v}", m.Op, err)
		}
	}
	s.leaders[dcA].Receive(s.now, wire.Frame{Body: &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: neighbour + "k", Create: true}})
	if !a.InFlight(neighbour + "k") {
		t.Error("another namespace cannot create")
	}

	s.cut[dcA] = false
	s.run(5 * time.Second)
	if answer := s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + "more", Create: true}).(*wire.Answer); !answer.Created {
		t.Errorf("after the heal a create gets {%v}", answer.Error)
	}
}

// diskWithVotes cuts a off, and returns its disk as if it had then claimed every key. No bound stands in the way of that.
func (s *backupStage) diskWithVotes(keys []string) memory {
	s.cut[dcA] = true
	s.leaders[dcA].Receive(s.now, wire.Frame{Body: &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: keys[0], Create: true}})
	s.run(10 * tick)
	var vote wire.Vote
	if !s.leaders[dcA].t.Stored(lead.Votes, keys[0], &vote) {
		s.Fatal("no vote is saved")
	}
	s.run(2 * remote)
	disk := s.diskOf(dcA)
	for _, key := range keys {
		vote.Claim.Key = key
		disk[string(lead.Votes)+key] = wire.Marshal(&vote)
	}
	return disk
}

// The votes take 33 MB on the disk, and 17 MB in a survey. Every stage fails on a batch or a frame that is too large.
func TestADiskWithTooManyVotesRecovers(t *testing.T) {
	t.Parallel()
	keys := homeKeys(16_000, wire.MaxKey)
	for name, start := range map[string]func(*backupStage, memory){
		"a new leader": func(s *backupStage, disk memory) { s.electOn(dcA, disk) },
		"a power cut everywhere": func(s *backupStage, disk memory) {
			s.leadOn(s.T, dcA, disk, true)
			s.cutPower(dcB)
			s.cutPower(dcC)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newBackupStage(t)
			start(s, s.diskWithVotes(keys))
			s.cut[dcA] = false
			s.run(15 * time.Second)
			for dc, l := range s.leaders {
				s.wantRejoined(wire.DC(dc), false)
				if slices.ContainsFunc(keys, func(key string) bool { return !l.dir.Binding(key).Live() }) || l.dir.Pending() > 0 {
					t.Errorf("%c lacks some of the actors, and has %d versions undecided", names[dc], l.dir.Pending())
				}
			}
		})
	}
}

// A rejoin may take many batches, and its leader may be lost after any of them. A shard that then served without one of the
// votes could go back on a promise that it had forgotten.
func TestNoDiskShowsARejoinAsOverBeforeItHasEveryVote(t *testing.T) {
	t.Parallel()
	keys := homeKeys(3000, wire.MaxKey)
	s := newBackupStage(t)
	s.leadOn(t, dcA, s.diskWithVotes(keys), true)
	s.cutPower(dcB)
	s.cut[dcA] = false
	s.drops = func(f wire.Frame) bool { _, votes := f.Body.(*wire.Consensus); return votes }
	s.run(time.Second)

	b := s.leaders[dcB].t
	disk, propose := maps.Clone(b.Reader.(memory)), b.Propose
	b.Propose = func(batch kv.Batch) {
		var progress wire.Progress
		_ = batch.Each(disk.write)
		lead.Decode(disk[string(lead.Progress)], &progress)
		if !progress.Rejoining && slices.ContainsFunc(keys, func(key string) bool { return disk[string(lead.Votes)+key] == nil }) {
			t.Fatal("the rejoin is saved as over, and a vote is missing")
		}
		propose(batch)
	}
	s.run(leasesLapse)
	s.wantRejoined(dcB, false)
}

// A version that is decided between two pages of votes is in neither.
func TestASurveyMissesNoVersionThatIsDecidedBetweenItsPages(t *testing.T) {
	keys := homeKeys(1500, wire.MaxKey)
	s := newBackupStage(t)
	s.create(kind + "earlier") // so that b has a place in a's change log
	s.run(2 * time.Second)
	s.leadOn(t, dcA, s.diskWithVotes(keys), true)
	s.cut[dcA] = false
	s.run(time.Second) // b meets a's new life, which would otherwise start its survey again
	s.cutPower(dcB)
	decided := false
	s.drops = func(f wire.Frame) bool {
		if m, ok := f.Body.(*wire.Surveyed); ok && m.NextVote != "" && f.To.DC() == dcB && !decided {
			decided = true
			s.after(tick, func() {
				a := s.leaders[dcA]
				for _, key := range keys[500:] { // more than a page of the change log
					var vote wire.Vote
					a.t.Get(lead.Votes, key, &vote)
					a.dir.Learn(vote.Claim)
					a.t.Delete(lead.Votes, key)
				}
			})
		}
		return false
	}
	s.run(1500 * time.Millisecond)
	if b := s.leaders[dcB].dir; !decided || b.Serving() || !b.Binding(keys[len(keys)-1]).Live() {
		t.Fatal("the survey has missed a decision")
	}
}

// Every Grant lists every mark, and its holder saves them in one write. Each namespace's destroys all begin before any is proposed,
// so its share holds none back. Every stage fails on a batch or a frame that is too large.
func TestTheMarksOfAllUndecidedDestroysFitInABatch(t *testing.T) {
	t.Parallel()
	const namespaces, each = 16, 1000
	s := newBackupStage(t)
	a := s.leaders[dcA]
	s.drops = func(f wire.Frame) bool { _, votes := f.Body.(*wire.Consensus); return votes }
	keys := make([][]string, namespaces)
	for n := range keys {
		for i := range each {
			key := fmt.Sprintf("tenant%d/counter/%0*d", n, wire.MaxKey, i)
			a.dir.Learn(&wire.Binding{Key: key, Version: 1, Id: wire.NewID(a.t.Random), Home: dcA, HomeLife: a.t.Life(dcA)})
			a.t.FlushIfFull()
			keys[n] = append(keys[n], key)
		}
		s.run(10 * tick)
	}
	for _, own := range keys {
		for _, key := range own {
			a.Receive(s.now, wire.Frame{Body: &wire.Ask{Op: wire.Op_DESTROY, Key: key, Version: 1, Token: 1}})
		}
		s.run(100 * time.Millisecond)
	}
	s.run(time.Second)
	if !a.dir.InFlight(keys[4][each-1]) {
		t.Fatal("the destroys were not proposed")
	}
}
