package store

import (
	"slices"
	"testing"
)

// a shows a loss, and the shard reports it. Later a is put back to that same disk, which has nothing new to show.
func TestDiskThatHasShownALossDoesNotReportItAgain(t *testing.T) {
	s, l := settled(t)
	goOnWithoutA(s, l, 5)
	old := s.copyDisk(a)
	if s.converge(); l.losses != 1 {
		t.Fatalf("the first report is missing: %d", l.losses)
	}
	l.write(5)
	s.replaceDisk(a, old)
	if s.converge(); l.losses != 1 {
		t.Fatalf("one loss was reported %d times", l.losses)
	}
}

// c restarts, and hears of an entry that only a has. The power then fails, and a really stays off. No disk is old or empty.
func TestTrueVouchAfterARestartReportsNoLoss(t *testing.T) {
	s, l := settled(t)
	s.reach = always
	l.write(5)
	s.crash(c)
	s.cut[[2]int{a, b}] = true
	l.propose(l.terms[0], false)
	s.run(1)
	s.start(c)
	s.until("c has joined", func() bool { return s.machines[c].node.replicas[0].joined })
	s.isolate(c)
	s.run(2)
	committed := len(l.lines)
	s.powerOff(a, b, c)
	clear(s.cut)
	s.startAll(b, c)
	s.wantNoLeader(l, b, c)
	s.vouchOff(a)
	if l.write(1); l.losses > 0 {
		t.Fatalf("a loss was reported, and the shard has %d of the %d lines that were committed", len(l.lines)-1, committed)
	}
}

// The same after a power cut, when the others have yet to apply their logs.
func TestDiskThatHasShownALossDoesNotReportItAfterAPowerCut(t *testing.T) {
	s, l := settled(t)
	goOnWithoutA(s, l, 5)
	old := s.copyDisk(a)
	s.converge()
	l.write(5)
	s.run(2)
	s.powerOff(a, b, c)
	s.replaceDisk(a, old)
	if s.converge(); l.losses != 1 {
		t.Fatalf("one loss was reported %d times", l.losses)
	}
}

// The first copy of a's disk has shown a loss, and a later copy shows more.
func TestDiskWithMoreThanTheLastWitnessIsReported(t *testing.T) {
	s, l := settled(t)
	behind := s.copyDisk(b)
	s.crash(c)
	l.write(5)
	early := s.copyDisk(a)
	l.write(5)
	late := s.copyDisk(a)
	s.replaceDisk(a, early)
	s.replaceDisk(b, behind)
	s.startAll(b, c)
	s.run(50)
	l.mayLose = true
	s.vouchOff(a)
	l.write(1)
	s.converge()
	s.replaceDisk(a, late)
	if s.converge(); l.losses != 2 {
		t.Fatalf("%d reports, for two witnesses", l.losses)
	}
}

// The takeover itself reports the loss, since b is empty.
func TestVoterThatWasLeftOutDoesNotReportTheLossAgain(t *testing.T) {
	s, l := settled(t)
	l.write(1)
	s.run(1)
	s.crash(c)
	l.write(5)
	s.crash(a)
	s.replaceDisk(b, nil)
	s.startAll(b, c)
	s.run(50)
	l.mayLose = true
	s.vouchOff(a)
	l.write(1)
	if s.converge(); l.losses != 1 {
		t.Fatalf("one loss was reported %d times", l.losses)
	}
}

// c acknowledges an entry that b lacks, and goes back to a disk without it. It joins, and the power fails before it has caught up.
// If that acknowledgement is held up until a has told c that there was none, it must not count.
func TestVouchAfterARestartReportsACommitThatMayBeGone(t *testing.T) {
	for name, heldUp := range map[string]bool{"acknowledged": false, "held up": true} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			l.write(5)
			s.run(1)
			old := s.copyDisk(c)
			s.cut[[2]int{a, b}] = true
			before, leader := len(l.lines), s.machines[a].node
			l.propose(l.terms[0], false)
			var held []flight
			for range stepsPerTick {
				s.step()
				s.flying = slices.DeleteFunc(s.flying, func(f flight) bool {
					if heldUp && f.from == c && f.to == a {
						held = append(held, f)
						return true
					}
					return false
				})
			}
			s.replaceDisk(c, old)
			s.start(c)
			s.until("c has joined", func() bool { return s.machines[c].node.replicas[0].joined })
			s.isolate(c)
			for _, f := range held {
				leader.receive(addr(c), f.data)
			}
			s.run(2)
			committed := len(l.lines) > before
			s.powerOff(a, b, c)
			clear(s.cut)
			s.startAll(b, c)
			s.wantNoLeader(l, b, c)
			l.mayLose = true
			s.vouchOff(a)
			if l.write(1); committed != (l.losses > 0) || !heldUp && !committed {
				t.Fatalf("committed: %v, and %d reports of a loss", committed, l.losses)
			}
		})
	}
}

// All that a has beyond b's old disk is that d took its place. That alone shows that the takeover did not count d's commits.
func TestALostChangeOfMembersIsReported(t *testing.T) {
	s, l := withSpares(t, 4)
	s.reach = always
	l.write(5)
	s.run(1)
	oldB, oldC := s.copyDisk(b), s.copyDisk(c)
	l.swap(a, d)
	s.powerOff(a)
	l.write(5)
	s.powerOff(b, c, d)
	s.replaceDisk(b, oldB)
	s.replaceDisk(c, oldC)
	s.startAll(b, c)
	s.run(50)
	l.mayLose = true
	s.vouchOff(a, d)
	if l.write(1); l.losses != 0 {
		t.Fatal("the two old disks have shown a loss")
	}
	s.start(a)
	s.until("the loss is reported", func() bool { return l.losses > 0 })
}
