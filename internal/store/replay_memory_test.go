package store

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAReplayKeepsToASmallerBudget(t *testing.T) {
	replayUnderSmallerBudget(t, func(_ *sim, m *machine) { m.stall[bulkLane] = math.MaxInt }) // as a flush is slower than a replay
}

func TestAReplayWithNoRoomForAFlushKeepsToItsBudgetAndEndsOnceThereIsRoom(t *testing.T) {
	s := replayUnderSmallerBudget(t, func(s *sim, m *machine) {
		for m.node.state.Buffered() == 0 { // a node that starts full does not begin its replay
			s.step()
		}
		m.fs.TestingSetDiskUsage(fullDisk)
		m.node.spaceCheckedIn = 0
		m.node.checkSpace()
	})
	s.machines[0].fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
	s.converge()
}

func replayUnderSmallerBudget(t *testing.T, hinder func(*sim, *machine)) *sim {
	small := tinyLimits
	defer func() { tinyLimits = small }()
	tinyLimits.flushSegments *= 100
	s := newSim(t, 1, 1, 1)
	s.converge()
	l, m := s.ledgers[0], s.machines[0]
	for i := 0; m.node.state.Buffered() < 10*small.bufferBytes(); i++ {
		term := l.terms[0]
		term.pending = append(term.pending, proposal{latest: l.latest})
		m.node.propose(l.shard, term.number, put(fmt.Sprint("padding", i), strings.Repeat("x", 1<<10)))
		s.step()
	}
	s.crash(0)
	tinyLimits = small
	s.start(0)
	hinder(s, m)
	s.run(100)
	if held := m.node.state.Buffered(); held > 4*small.bufferBytes() {
		t.Errorf("the replay holds %d bytes, with buffers of %d", held, small.bufferBytes())
	}
	return s
}
