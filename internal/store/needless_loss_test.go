package store

import (
	"testing"

	"berth.dev/berth/internal/knownbug"
)

// a shows a loss, and the shard reports it. Later a is put back to that same disk, which has nothing new to show.
func TestDiskThatHasShownALossDoesNotReportItAgain(t *testing.T) {
	knownbug.Expect(t, "loss-reported-twice")
	s, l := settled(t)
	goOnWithoutA(s, l, 5)
	old := s.copyDisk(a)
	if s.converge(); l.losses != 1 {
		t.Logf("the first report is missing: %d", l.losses)
		return
	}
	l.write(5)
	s.replaceDisk(a, old)
	if s.converge(); l.losses != 1 {
		t.Fatalf("one loss was reported %d times", l.losses)
	}
}

// c restarts, and hears of an entry that only a has. The power then fails, and a really stays off. No disk is old or empty.
func TestTrueVouchAfterARestartReportsNoLoss(t *testing.T) {
	knownbug.Expect(t, "vouch-reports-false-loss")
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
