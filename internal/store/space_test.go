package store

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/disk"
)

const erasing = "erasing a stale replica to make room for a smaller one"

func (s *sim) setFree(i int, bytes uint64) {
	s.machines[i].fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 1 << 40})
}

// commit has the leader commit a batch that is no line of the ledger.
func (l *ledger) commit(op kv.Op, key string, value []byte) {
	var b kv.Batch
	b.Add(op, []byte(key), value)
	t := l.terms[0]
	t.pending = append(t.pending, proposal{latest: l.latest})
	t.machine.node.propose(l.shard, t.number, b)
	l.sim.until("a batch commits", func() bool { return len(t.pending) == 0 })
}

func TestAShardHasTheSpaceOfTheFullestReplicaThatItNeeds(t *testing.T) {
	s, l := settled(t)
	want := func(i int, room int64) {
		t.Helper()
		s.run(30)
		got := s.machines[l.leader()].node.spaces().shards[0]
		if got.Node != addr(i).String() || got.GrowRoom != room {
			t.Fatalf("wrong space: %+v", got)
		}
	}
	s.setFree(a, baseReserve+3000)
	s.setFree(b, baseReserve-1000)
	s.setFree(c, baseReserve+2000)
	want(c, 2000)
	s.crash(c)
	want(b, -1000)
	l.write(3) // the store itself refuses nothing
}

// An answer is old if it waited behind entries, or if its reader was held up. Its sender is not silent for that.
func TestAVoterWhoseAnswersAreSlowStillLendsItsSpace(t *testing.T) {
	s, _ := settled(t)
	s.setFree(a, baseReserve-1000)
	s.setFree(b, baseReserve+2000)
	s.setFree(c, baseReserve+3000)
	s.run(30)
	r := s.machines[a].node.replicas[0]
	for from, answer := range r.answers {
		answer.askedAt -= 2 * answerLife
		r.answers[from] = answer
	}
	if got := r.shardSpace(); got.GrowRoom != 2000 {
		t.Fatalf("wrong space: %+v", got)
	}
}

// wantRoomThroughout fails the test if a's shard ever refuses growth from now on.
func (s *sim) wantRoomThroughout() {
	s.afterStep = func() {
		if got := s.machines[a].node.replicas[0].shardSpace(); got.RefusesGrowth() {
			s.t.Fatalf("two disks have room, but the shard has %+v", got)
		}
	}
}

// An answer waits for its sender's log, and a reply to a heartbeat does not.
func TestAVoterInASlowSyncStillLendsItsSpace(t *testing.T) {
	s, l := settled(t)
	s.setFree(a, baseReserve+3000)
	s.setFree(b, baseReserve+2000)
	s.setFree(c, baseReserve-1000)
	s.run(30)
	s.wantRoomThroughout()
	s.machines[b].stall[logLane] = s.now + 40*stepsPerTick
	l.write(1)
	s.run(60)
}

func TestAFullVoterDoesNotStandInForOneThatIsPaused(t *testing.T) {
	s, l := settled(t)
	s.setFree(a, baseReserve+3000)
	s.setFree(b, baseReserve+2000)
	s.setFree(c, minFree-1)
	s.run(30)
	s.wantRoomThroughout()
	s.machines[b].frozen = true
	s.run(2 * absentTicks)
	s.machines[b].frozen = false
	l.write(1)
}

func TestSpaceIsFreedWithNoFurtherWrites(t *testing.T) {
	s, l := settled(t)
	for range 200 {
		l.commit(kv.Put, "padding", make([]byte, 4<<10))
	}
	n := s.machines[b].node
	segments := func() int {
		names, err := n.disk.FS.List(n.disk.Path(disk.Log))
		must(t, err)
		return len(names)
	}
	if segments() <= 2 {
		t.Fatal("the log has nothing to free")
	}
	s.setFree(b, baseReserve)
	s.run(3 * reclaimTicks)
	if segments() > 2 {
		t.Fatalf("the log still has %d segments", segments())
	}
	n.compactDue.Store(false)
	l.write(1)
	if s.run(3 * reclaimTicks); n.compactDue.Load() {
		t.Fatal("one small write brought about a compaction")
	}
	l.commit(kv.Delete, "padding", nil)
	if s.run(3 * reclaimTicks); !n.compactDue.Load() {
		t.Fatal("a delete was not flushed for compaction")
	}
	s.crash(b)
	s.converge()
}

func TestAFullReplicaIsReplacedOnlyOnceItsShardHasShrunk(t *testing.T) {
	s, l := settled(t)
	s.weighPadding()
	l.commit(kv.Put, "padding", make([]byte, 4<<10))
	s.run(10)
	s.setFree(c, minFree-1)
	s.run(2)
	l.write(3)
	if s.run(4 * absentTicks); s.marks[erasing] > 0 || s.members(0).Absent != 0 {
		t.Fatal("a replica was given up although that frees nothing")
	}

	l.commit(kv.Delete, "padding", nil)
	s.until("its copy is erased", func() bool { return s.marks[erasing] > 0 })
	if s.members(0).Votes(addr(c)) {
		t.Fatal("a voter erased its copy")
	}
	s.setFree(c, baseReserve)
	s.until("it votes again", func() bool { return s.members(0).Votes(addr(c)) })
	s.converge()
}

// weighPadding makes the size of one value the size of a shard, also on nodes that start later.
func (s *sim) weighPadding() {
	for _, m := range s.machines {
		if m.node != nil {
			m.node.Weigh = func(r kv.Reader) int64 {
				value, _ := r.Get([]byte("padding"))
				return int64(len(value))
			}
		}
	}
}

// An empty disk weighs nothing, which must not pass for a shard that has shrunk. Only a would have any data left.
func TestAStaleCopyIsKeptWhileAVoterLacksTheData(t *testing.T) {
	s, l := settled(t)
	s.afterStep = s.weighPadding
	l.commit(kv.Put, "padding", make([]byte, 4<<10))
	s.run(10)
	must(t, s.machines[c].node.state.Flush(0))
	s.crash(c)
	s.until("c is left out", func() bool { return s.members(0).Absent == addr(c) && s.members(0).Learner == 0 })
	l.commit(kv.Delete, "padding", nil)
	l.write(200)

	s.replaceDisk(b, nil)
	s.machines[b].stall[importLane] = math.MaxInt
	s.start(b)
	s.setFree(c, minFree-1)
	s.start(c)
	s.run(2 * absentTicks)
	if r := s.machines[b].node.replicas[0]; !r.joined || !r.behind() {
		t.Fatal("b should have joined, and be waiting for its snapshot")
	}
	if s.marks[erasing] > 0 {
		t.Fatal("c erased its copy while b had none")
	}
	s.machines[b].stall[importLane] = 0
	s.until("c erases its copy", func() bool { return s.marks[erasing] > 0 })
	s.converge()
}

// c has room for 250 chunks of snapshots beside its old copies.
func TestEverySnapshotThatFitsIsInstalled(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		chunks []int // by shard
		fit    int
	}{"one at a time": {[]int{200, 200}, 2}, "behind some that do not": {[]int{260, 260, 260, 200}, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSim(t, 1, 3, len(test.chunks))
			s.converge()
			s.crash(c)
			for shard, l := range s.ledgers {
				l.grow(test.chunks[shard])
			}
			s.run(absentTicks)
			s.start(c)
			n := s.machines[c].node
			s.afterStep = func() {
				free := uint64(baseReserve+minFree)/2 + 250*uint64(tinyLimits.chunkBytes)
				for _, in := range n.slots {
					if in != nil {
						free -= in.received * uint64(tinyLimits.chunkBytes)
					}
				}
				s.setFree(c, free)
				n.checkSpace()
			}
			s.until("they are installed", func() bool { return s.marks["installed a snapshot"] == test.fit })
		})
	}
}

// limitSnapshots gives c room for so many chunks, of which those that it has received take their share.
func (s *sim) limitSnapshots(chunks uint64) {
	n := s.machines[c].node
	s.afterStep = func() {
		left := chunks
		for _, in := range n.slots {
			if in != nil {
				left -= in.received
			}
		}
		s.setFree(c, uint64(baseReserve+minFree)/2+left*uint64(tinyLimits.chunkBytes))
		n.checkSpace()
	}
}

// needSnapshots returns a cluster in which c has just returned, and needs a snapshot of so many chunks for each shard.
func needSnapshots(t *testing.T, shards, chunks int) *sim {
	s := newSim(t, 1, 3, shards)
	s.converge()
	s.crash(c)
	for _, l := range s.ledgers {
		l.grow(chunks)
	}
	s.run(absentTicks)
	clear(s.marks)
	s.start(c)
	return s
}

func TestSnapshotsThatDoNotFitAreTriedLessAndLessOften(t *testing.T) {
	t.Parallel()
	const shards, attempts = 2, 3 // without a pause each shard would make seven
	s := needSnapshots(t, shards, 200)
	s.limitSnapshots(100)
	s.run(16 * abandonTicks)
	s.wantSnapshots(shards * attempts)
	if err := s.machines[c].node.readiness(); !errors.Is(err, ErrNoRoomForSnapshot) {
		t.Fatalf("c says %v", err)
	}

	s.limitSnapshots(250)
	if ticks := s.until("c has caught up", func() bool { return s.ready(c) }); ticks > abandonTicks {
		t.Fatalf("c took %d ticks to use its new room", ticks)
	}
}

// The first shard's pause is over before the last shard has had its turn.
func TestEveryShardTriesItsSnapshotBeforeAnyTriesAgain(t *testing.T) {
	t.Parallel()
	const shards = 6
	s := needSnapshots(t, shards, 100)
	s.limitSnapshots(20)
	for attempt := range shards {
		s.until("an attempt fails", func() bool { return s.marks["a snapshot does not fit on the disk"] > attempt })
	}
	for _, r := range s.machines[c].node.replicas {
		if r.backoff.failures != 1 {
			t.Errorf("shard %d has had %d turns", r.shard, r.backoff.failures)
		}
	}
}

func TestSnapshotIsTriedAgainInCaseTheShardHasShrunk(t *testing.T) {
	t.Parallel()
	s := needSnapshots(t, 1, 200)
	s.limitSnapshots(100)
	s.until("c gives up", func() bool { return s.marks["a snapshot does not fit on the disk"] > 0 })
	for key := range 150 {
		s.ledgers[0].commit(kv.Delete, fmt.Sprint("padding", key), nil)
	}
	s.until("c has caught up", func() bool { return s.ready(c) })
	s.wantSnapshots(2)
}

func TestANodeWithNoRoomToBeginASnapshotSaysSo(t *testing.T) {
	t.Parallel()
	s := needSnapshots(t, 1, 200)
	s.limitSnapshots(0)
	s.until("c says why", func() bool { return errors.Is(s.machines[c].node.readiness(), ErrNoRoomForSnapshot) })
	s.wantSnapshots(0)
}

// The log is freed only by a flush, so a flush that finds no room would never find any.
func TestANodeKeepsRoomToFlushWhatItHasApplied(t *testing.T) {
	s, l := settled(t)
	s.machines[c].stall[bulkLane] = math.MaxInt
	s.setFree(c, minFree+8<<10)
	for i := range 20 {
		l.commit(kv.Put, fmt.Sprint("padding", i), make([]byte, 1<<10))
		s.run(1)
	}
	if _, buffered := s.machines[c].node.state.Memory(); buffered > 12<<10 {
		t.Fatalf("c has %d bytes to flush, and room for 8 KiB", buffered)
	}
	s.machines[c].stall[bulkLane] = 0
	s.converge()
}

// A full node frees a little now and then. If it said then that it was ready, an operator would stop another node,
// and what it has missed would fill it again while the shard cannot do without it.
func TestANodeThatWasFullIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	s, l := settled(t)
	n := s.machines[c].node
	s.setFree(c, minFree-1)
	s.run(2)
	for i := range 20 {
		l.commit(kv.Put, fmt.Sprint("padding", i), make([]byte, 1<<10))
	}
	missed := s.machines[a].node.replicas[0].commit
	s.run(2 * pollTicks)
	s.afterStep = func() {
		if applied := n.replicas[0].applied.Index; s.ready(c) && applied < missed {
			t.Fatalf("c is ready with %d of %d entries", applied, missed)
		}
	}

	s.machines[a].stall[replayLane] = math.MaxInt // so that what c has missed is slow to come
	s.setFree(c, baseReserve)
	s.until("c has room", func() bool { return !n.full })
	s.run(4 * pollTicks)
	s.machines[a].stall[replayLane] = 0
	s.writing = true // it must not have to wait for a pause
	s.until("c is ready", func() bool { return s.ready(c) })
	s.crash(b)
	l.write(3)
}

// The last answer that a full node has may be from before the writes that it missed.
func TestAnAnswerFromBeforeItHadRoomDoesNotMakeANodeReady(t *testing.T) {
	s, l := settled(t)
	n := s.machines[c].node
	s.setFree(c, minFree-1)
	s.run(2)
	r := n.replicas[0]
	old := r.answers[addr(a)]
	l.write(3)
	s.machines[a].stall[replayLane] = math.MaxInt
	r.answers[addr(a)] = old
	s.setFree(c, baseReserve)
	n.tick()
	if n.full || s.ready(c) {
		t.Fatalf("c is ready with %d entries, or still full", r.applied.Index)
	}
}
