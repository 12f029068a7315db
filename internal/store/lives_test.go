package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
)

var testLives = Lives{Key: []byte("lives"), Read: func(value []byte) (first, last, epoch uint64) {
	_, _ = fmt.Sscan(string(value), &first, &last, &epoch)
	return first, last, epoch
}}

// proposeLife has the leader begin a life, as its caller does once the other datacenters have answered.
func (l *ledger) proposeLife(first, last uint64) {
	l.sim.until("there is one leader", func() bool { return len(l.terms) == 1 })
	t := l.terms[0]
	var b kv.Batch
	b.Add(kv.Put, testLives.Key, fmt.Append(nil, first, last, t.machine.node.replicas[0].epoch()))
	t.pending = append(t.pending, proposal{latest: l.latest})
	t.machine.node.propose(l.shard, t.number, b)
}

// loseAllDisks lets the shard reach its third epoch, and begin again from empty disks. It returns a's disk of before.
func loseAllDisks(s *sim, l *ledger) (old *vfs.MemFS) {
	for life := range uint64(3) {
		s.powerOff(a, b, c)
		s.converge()
		l.proposeLife(0, 1+life)
		l.write(2)
	}
	s.run(2)
	old, l.mayLose = s.copyDisk(a), true
	for i := range s.machines {
		s.replaceDisk(i, nil)
	}
	s.run(1)
	s.converge()
	l.proposeLife(4, 4)
	l.write(20)
	l.mayLose = false
	return old
}

func TestHigherEpochOfAnEarlierLifeLosesATakeover(t *testing.T) {
	s, l := settled(t)
	old := loseAllDisks(s, l)
	s.powerOff(a, b, c)
	s.replaceDisk(a, old)
	s.converge()
}

func TestDiskFromBeforeAnEmptyStartReportsNoLossAgain(t *testing.T) {
	s, l := settled(t)
	old := loseAllDisks(s, l)
	s.replaceDisk(a, old)
	if s.converge(); l.losses > 0 {
		t.Fatal("a loss was reported")
	}
}

// Only a has logged the life. b and c go on without it, in the life before, as they do on an operator's word in a cut.
func TestLifeThatWasOnlyProposedDoesNotOutweighALaterEpoch(t *testing.T) {
	s, l := settled(t)
	s.isolate(a)
	l.proposeLife(0, 1)
	s.run(2)
	s.powerOff(a, b, c)
	clear(s.cut)
	s.startAll(b, c)
	s.vouchOff(a)
	l.write(5)
	s.powerOff(b, c)
	if s.converge(); l.losses > 0 {
		t.Fatal("a loss was reported")
	}
}

// Two disks are emptied, and the third lacks the last commits. The shard is cut off before the other datacenters have told it of those.
func TestNoVouchServesAnEpochThatMayLackCommits(t *testing.T) {
	s, l := settled(t)
	s.isolate(c)
	l.write(5)
	s.replaceDisk(a, nil)
	s.replaceDisk(b, nil)
	s.run(1)
	l.mayLose = true
	if s.converge(); !l.incomplete {
		t.Fatal("the leader is not told that the epoch is incomplete")
	}
	restartInACut := func() {
		s.reach = never
		s.powerOff(a, b, c)
		s.startAll(a, b, c)
		s.vouch()
	}
	restartInACut()
	s.wantNoLeader(l, a, b, c)
	s.reach = always
	if s.converge(); !l.incomplete {
		t.Fatal("the next epoch passes for complete")
	}

	l.proposeLife(0, 1)
	l.write(1)
	restartInACut()
	if s.wantWrite(l, 25); l.incomplete {
		t.Fatal("an epoch is incomplete, though a life has begun since the loss")
	}
}

// b's disk is old. It has joined, and knows that it lacks commits, when a stops for good.
func TestVouchRecordsALossIfARefillWasCutShort(t *testing.T) {
	s, l := settled(t)
	s.powerOff(c)
	s.run(100)
	old := s.copyDisk(b)
	l.write(5)
	s.replaceDisk(b, old)
	s.start(b)
	s.until("b has joined", func() bool { return s.machines[b].node.replicas[0].joined })
	s.powerOff(a)
	s.until("b has synced", s.machines[b].node.replicas[0].quiescent)
	s.crash(b)
	s.startAll(b, c)
	s.vouchOff(a)
	l.mayLose = true
	if l.write(1); l.losses == 0 {
		t.Fatal("commits are gone, and no loss was reported")
	}
}

// proposeLifeAlone leaves a with a life in its log that b and c go on without, in an epoch that may lack commits.
func proposeLifeAlone(s *sim, l *ledger) {
	l.mayLose = true
	s.replaceDisk(b, nil)
	s.replaceDisk(c, nil)
	s.converge()
	s.until("a leads", func() bool { return l.leader() == a })
	s.isolate(a)
	l.proposeLife(0, 1)
	s.until("b or c leads", func() bool { return l.leader() > a })
	l.write(1)
}

func TestLifeThatWasNeverCommittedCompletesNoEpoch(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*sim, *ledger){
		"a leads again": func(s *sim, l *ledger) {
			s.converge()
			s.until("a leads", func() bool { return l.leader() == a })
		},
		"the power fails": func(s *sim, _ *ledger) { s.powerOff(a, b, c) },
		"the power fails once a's log is repaired": func(s *sim, _ *ledger) {
			s.converge()
			s.run(2)
			s.powerOff(a, b, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			proposeLifeAlone(s, l)
			then(s, l)
			if s.converge(); !l.incomplete {
				t.Fatal("the epoch passes for complete, so an operator's word would make it serve")
			}
		})
	}
}

// b knows that it lacks commits when the power fails. It has entered a's next epoch, and not yet joined, when a stops for good.
func TestRefillThatWasCutShortIsRememberedInTheNextEpoch(t *testing.T) {
	s, l := settled(t)
	first := s.epoch(a)
	s.powerOff(c)
	s.run(100)
	old := s.copyDisk(b) // as an empty disk is when it has been given this much of the log
	l.write(5)
	s.replaceDisk(b, old)
	s.start(b)
	s.until("b has joined", func() bool { return s.machines[b].node.replicas[0].joined })
	s.powerOff(a)
	s.until("b has synced", s.machines[b].node.replicas[0].quiescent)
	s.crash(b)
	s.startAll(a, b)
	s.until("b is in the next epoch", func() bool { return s.machines[b].node.replicas[0].epoch() > first })
	s.powerOff(a)
	s.start(c)
	s.run(50)
	s.vouchOff(a)
	l.mayLose = true
	if l.write(1); l.losses == 0 || !l.incomplete {
		t.Fatalf("commits are gone: %d reports of a loss, and that the epoch is incomplete is %v", l.losses, l.incomplete)
	}
}

// a's disk is known to be old, so with c off, b's may lack commits of the other two.
func TestVoterFromAnEarlierLifeAccountsForNothing(t *testing.T) {
	s, l := settled(t)
	old := loseAllDisks(s, l)
	s.isolate(b)
	l.write(5)
	s.powerOff(a, b, c)
	clear(s.cut)
	s.replaceDisk(a, old)
	s.startAll(a, b)
	s.run(50)
	l.mayLose = true
	s.vouchOff(c)
	if l.write(1); l.losses != 1 || !l.incomplete {
		t.Fatalf("commits are gone, with %d reports of a loss", l.losses)
	}
}
