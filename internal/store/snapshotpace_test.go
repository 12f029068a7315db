package store

import (
	"math"
	"testing"
	"time"
)

func TestSnapshotsTakeOnlyWhatCommitsLeave(t *testing.T) {
	var p snapshotPace
	run := func(ticks int, sending bool, latency time.Duration) uint64 {
		for range ticks {
			p.noteCommit(latency)
			p.held = sending && p.perSecond < 200<<20 // the link carries no more
			p.tick(sending)
		}
		return p.perSecond
	}
	run(50, false, 5*time.Millisecond)
	if rate := run(50, true, 7*time.Millisecond); rate < 200<<20 || rate > 250<<20 {
		t.Errorf("with commits about as fast as usual the rate is %d MiB/s, want what the link carries", rate>>20)
	}
	if rate := run(10, true, 20*time.Millisecond); rate != minSnapshotRate {
		t.Errorf("after a second of slow commits the rate is %d MiB/s, want the minimum", rate>>20)
	}
	if rate := run(1000, true, 20*time.Millisecond); rate != minSnapshotRate {
		t.Errorf("slow commits came to count as usual: the rate is %d MiB/s", rate>>20)
	}
}

// overdraw leaves a node's snapshot pace in a debt that it can never repay.
func (n *node) overdraw() { n.snapshotPace.tokens = math.Inf(-1) }

// c's disk is replaced, and b dies before c has its snapshot.
func TestASnapshotThatAShardNeedsInOrderToCommitIsNotPaced(t *testing.T) {
	s, l := settled(t)
	l.grow(200)
	clear(s.marks)
	s.machines[a].node.overdraw()
	s.replaceDisk(c, nil)
	s.start(c)
	s.until("a sends a snapshot", func() bool { return s.marks["sending a snapshot"] > 0 })
	s.run(20)
	if s.marks["installed a snapshot"] > 0 {
		t.Fatal("the snapshot ignored the pace, though the shard could commit without it")
	}
	s.crash(b)
	s.until("c has the snapshot", func() bool { return s.marks["installed a snapshot"] > 0 })
}

func TestSnapshotsTakeTurnsAtThePace(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 3, 1)
	s.converge()
	n := s.machines[a].node
	r := n.replicas[0]
	const chunks = 20
	for _, p := range r.peers {
		p.export = &export{chunks: make([]chunk, chunks), exhausted: true, window: &chunkWindow{size: chunks}}
		for i := range p.export.chunks {
			p.export.chunks[i].data = make([]byte, 1<<10)
		}
		defer func() { p.export = nil }()
		n.overdraw()
		r.driveExport(p)
	}
	for range chunks {
		n.snapshotPace.tokens, n.snapshotPace.at = 1, n.Now() // enough for one chunk
		r.driveExport(r.peers[0])                             // as a receipt would
		n.driveExports()
	}
	if first, second := r.peers[0].export.sent, r.peers[1].export.sent; first != chunks/2 || second != chunks/2 {
		t.Fatalf("two snapshots sent %d and %d chunks, want %d each", first, second, chunks/2)
	}
}
