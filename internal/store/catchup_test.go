package store

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/test/knownbug"
)

// pad proposes a value that is no part of the ledger, unless the shard has no leader or too many batches in flight.
func (l *ledger) pad(key string, size, inFlight int) (proposed bool) {
	if len(l.terms) != 1 || len(l.terms[0].pending) >= inFlight {
		return false
	}
	var padding kv.Batch
	padding.Add(kv.Put, []byte(key), make([]byte, size))
	t := l.terms[0]
	t.pending = append(t.pending, proposal{latest: l.latest})
	t.machine.node.propose(l.shard, t.number, padding)
	return true
}

// grow gives a shard so many keys, each of which fills a chunk of a snapshot.
func (l *ledger) grow(keys int) {
	l.sim.until("the shard has grown", func() bool {
		if keys > 0 && l.pad(fmt.Sprint("padding", keys), tinyLimits.chunkBytes, 4) {
			keys--
		}
		return keys == 0 && len(l.terms) == 1 && len(l.terms[0].pending) == 0
	})
}

func (s *sim) wantSnapshots(want int) {
	s.t.Helper()
	if sent := s.marks["sending a snapshot"]; sent != want {
		s.t.Fatalf("%d snapshots were sent, not %d", sent, want)
	}
}

// The log grows by several times retainSegments during each snapshot.
func TestEmptyDiskCatchesUpUnderContinuousWrites(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 3, 5)
	s.converge()
	for _, l := range s.ledgers {
		l.grow(200)
	}
	clear(s.marks)
	s.replaceDisk(c, nil)
	s.writing = true
	s.run(2 * absentTicks)
	s.start(c)
	s.afterStep = func() {
		if open := s.marks["sending a snapshot"] - s.marks["installed a snapshot"]; open > 2 {
			t.Errorf("%d snapshots are under way at once", open)
			s.afterStep = nil
		}
	}
	s.until("c has caught up", s.allReady)
	s.wantSnapshots(len(s.ledgers))
	s.converge()
}

func TestSnapshotOutlastsAChangeOfLeader(t *testing.T) {
	s, l := settled(t)
	l.grow(400)
	clear(s.marks)
	s.replaceDisk(c, nil)
	s.writing = true
	s.start(c)
	s.until("a sends a snapshot", func() bool { return s.marks["sending a snapshot"] > 0 })
	s.run(2)
	s.machines[a].node.stop()
	s.until("b leads", func() bool { return l.leader() == b })
	if s.marks["installed a snapshot"] > 0 {
		t.Fatal("the snapshot was too short for this test")
	}
	s.until("c has caught up", func() bool { return s.ready(c) })
	s.wantSnapshots(1)
	s.converge()
}

func TestSnapshotDoesNotWaitForItsSendersFlush(t *testing.T) {
	s, l := settled(t)
	l.grow(200)
	s.run(10)
	s.replaceDisk(c, nil)
	s.machines[a].stall[bulkLane] = math.MaxInt
	s.start(c)
	s.until("c has caught up", func() bool { return s.ready(c) })
}

// The disk takes 0.3 s for each chunk, and hangs once for long enough that the first transfer is abandoned.
// The chunks that an abandoned transfer has queued must not make the next one time out, and so on for ever.
func TestSnapshotFinishesOnASlowDiskAfterOneWasAbandoned(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]struct {
		machine int
		lane    lane
	}{"sender": {a, exportLane}, "receiver": {c, importLane}} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			l.grow(80)
			s.replaceDisk(c, nil)
			clear(s.marks)
			s.start(c)
			for _, m := range s.machines {
				m.node.snapshotChunks = defaultLimits.snapshotChunks
			}
			const hungTicks = abandonTicks + 40
			m := s.machines[slow.machine]
			m.stall[slow.lane] = s.now + hungTicks*stepsPerTick
			s.run(hungTicks)
			if sent := s.marks["sending a snapshot"]; sent != 2 {
				t.Fatalf("%d snapshots were begun while the disk hung, not 2", sent)
			}
			s.afterStep = func() {
				if s.now > m.stall[slow.lane] {
					m.stall[slow.lane] = s.now + 3*stepsPerTick
				}
			}
			s.until("c has caught up", func() bool { return s.ready(c) })
			s.wantSnapshots(2)
		})
	}
}

// Shard 0 prefers a, and is small. It must stay with its other leader for as long as a receives shard 1.
func TestShardIsNotHandedToANodeThatIsCatchingUp(t *testing.T) {
	s := catchingUpWithOneOfTwo(t)
	ticks := s.until("a has caught up", func() bool { return s.ready(a) || s.ledgers[0].leader() == a })
	if !s.ready(a) || ticks < 2*steadyTicks {
		t.Fatalf("after %d ticks, a leads or is ready, and says %v", ticks, s.machines[a].node.readiness())
	}
	s.until("a leads", func() bool { return s.ledgers[0].leader() == a })
}

func TestANodeThatRefusesCallsHandsBackEachShardThatHasCaughtUp(t *testing.T) {
	s := catchingUpWithOneOfTwo(t)
	s.machines[s.ledgers[0].leader()].node.refusing = true
	ticks := s.until("a leads", func() bool { return s.ledgers[0].leader() == a })
	if s.ready(a) || ticks > 2*steadyTicks {
		t.Fatalf("a led nothing for %d ticks, while calls were refused", ticks)
	}
}

// catchingUpWithOneOfTwo returns once a has shard 0, and has long to go with shard 1.
func catchingUpWithOneOfTwo(t *testing.T) *sim {
	t.Parallel()
	s := newSim(t, 1, 3, 2)
	s.converge()
	s.ledgers[1].grow(400)
	s.bandwidth[[2]int{b, a}] = 512
	s.replaceDisk(a, nil)
	// A node takes one snapshot at a time from each sender. If shard 0 had no leader when a starts, its snapshot would
	// wait behind the large one, and a could not lead it in any case.
	s.until("another leads", func() bool { return s.ledgers[0].leader() > a })
	s.start(a)
	s.until("a has shard 0", func() bool { return s.machines[a].node.replicas[0].waitsFor() == "" })
	return s
}

func TestOldLogIsNotReadOnTheLoop(t *testing.T) {
	s, l := settled(t)
	s.crash(c)
	l.write(10)
	s.machines[a].stall[replayLane] = math.MaxInt
	s.start(c)
	s.run(20)
	if l.write(1); s.ready(c) {
		t.Fatal("c caught up while a could not read its log")
	}
	s.machines[a].stall[replayLane] = 0
	s.converge()
	s.wantSnapshots(0)
}

func TestLogIsKeptWhileItIsCheaperThanASnapshot(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		size      uint64
		nearFull  bool
		snapshots int
	}{"large shard": {1 << 30, false, 0}, "small shard": {1 << 10, false, 1}, "no room": {1 << 30, true, 1}} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			for _, m := range s.machines {
				m.node.replicas[0].size = test.size
				if usage := fullDisk; test.nearFull {
					usage.AvailBytes = resumeFree
					m.fs.TestingSetDiskUsage(usage)
				}
			}
			s.crash(c)
			l.write(200)
			s.start(c)
			s.converge()
			s.wantSnapshots(test.snapshots)
			s.run(40)
			if files, err := s.machines[a].fs.List("data/store/log"); err != nil || len(files) > 6 {
				t.Fatalf("a keeps %d segments when all are current (%v)", len(files), err)
			}
		})
	}
}

func TestAppendsWaitForAFollowerWithNoRoom(t *testing.T) {
	s, l := settled(t)
	s.fill(l, b)
	link := [2]int{a, b}
	before := s.carried[link]
	for range 20 {
		l.pad("padding", 1<<10, 1)
		s.run(1)
	}
	if sent := s.carried[link] - before; sent > 4<<10 {
		t.Fatalf("%d bytes were sent to a follower that has no room for them", sent)
	}
	s.machines[b].stall[bulkLane] = 0
	s.converge()
}

// Each of a's shards may have inflightBytes on a link, which together would take it over a second.
func TestBurstOnASlowLinkCausesNoElection(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 3, 24)
	s.converge()
	s.run(2 * steadyTicks)
	elections := 0
	for _, l := range s.ledgers {
		elections -= l.elections
	}
	s.bandwidth[[2]int{a, b}], s.bandwidth[[2]int{a, c}] = 1<<10, 1<<10
	s.flushAtOnce()
	for range 60 * stepsPerTick {
		for _, l := range s.ledgers {
			for l.leader() == a && l.pad("padding", 2<<10, 16) {
			}
		}
		s.step()
	}
	for _, l := range s.ledgers {
		elections += l.elections
	}
	if elections > 0 || s.marks["carried a term over"] > len(s.ledgers)*len(s.machines) {
		t.Fatalf("there were %d elections", elections)
	}
}

// One entry takes the link three seconds.
func TestALargeEntryOnASlowLinkCausesNoElection(t *testing.T) {
	s, l := settled(t)
	s.bandwidth[[2]int{a, b}], s.bandwidth[[2]int{a, c}], s.hasClasses = 256, 256, true
	s.flushAtOnce()
	term := s.machines[a].node.replicas[0].hard.Term
	if !l.pad("padding", 256*30*stepsPerTick, 1) {
		t.Fatal("nothing was proposed")
	}
	end := s.machines[a].node.replicas[0].log.End().Index + 1
	s.until("the entry is applied everywhere", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.node.replicas[0].applied.Index < end })
	})
	if now := s.machines[a].node.replicas[0].hard.Term; now != term {
		t.Errorf("the term has gone from %d to %d", term, now)
	}
}

// Both links are full, so c stays as far behind as it was when it returned.
func TestLeaderSlowsForALearnerThatGainsNoGround(t *testing.T) {
	s, l := settled(t)
	for _, m := range s.machines {
		m.node.replicas[0].size = 1 << 30
	}
	s.bandwidth[[2]int{a, b}], s.bandwidth[[2]int{a, c}] = 256, 256
	s.flushAtOnce()
	flush := s.afterStep
	s.afterStep = func() {
		flush()
		l.pad("padding", 2<<10, 8)
	}
	s.crash(c)
	s.run(absentTicks + 10)
	s.start(c)
	s.until("c votes again", func() bool { return s.machines[a].node.replicas[0].hard.Members.Absent == 0 })
	s.wantSnapshots(0)
}

// flushAtOnce makes flushes take no time, so that only links limit the rate.
func (s *sim) flushAtOnce() {
	s.afterStep = func() {
		for _, m := range s.machines {
			for _, l := range s.ledgers {
				if m.node != nil && m.node.state.Crowded() != nil {
					must(s.t, m.node.state.Flush(l.shard))
				}
			}
		}
	}
}

// The leader is offered 1 KiB at each step.
func TestLeaderSlowsOnlyForAFollowerThatCanAlmostKeepUp(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		bandwidth, frozenSteps int
		slows                  bool
	}{"almost": {900, 0, true}, "faulty": {300, 0, false}, "stalling": {0, 3 * stepsPerTick, false}, "frozen": {0, math.MaxInt, false}} {
		t.Run(name, func(t *testing.T) {
			s, l := settled(t)
			s.bandwidth[[2]int{a, c}] = test.bandwidth
			s.flushAtOnce()
			refused := 0
			for step := range 150 * stepsPerTick {
				s.machines[c].frozen = step%(10*stepsPerTick) < test.frozenSteps
				if !l.pad("padding", 1<<10, 16) {
					refused++
				}
				s.step()
			}
			if slowed := refused > 0; slowed != test.slows {
				t.Fatalf("%d batches found too many in flight", refused)
			}
			if test.slows {
				s.wantSnapshots(0)
				if lag := s.machines[a].node.lags()[addr(c)].Bytes; lag > 3*tinyLimits.inflightBytes {
					t.Fatalf("c is %d bytes behind", lag)
				}
			}
		})
	}
}

func TestBatchesThatCannotCommitAreBounded(t *testing.T) {
	s, l := settled(t)
	n := s.machines[a].node
	n.unappliedBytes, n.waitingBytes = 8<<10, 32<<10
	for _, m := range s.machines {
		m.stall[logLane] = s.now + 4*stepsPerTick
	}
	r, term := n.replicas[0], l.latest
	for range 30 {
		l.pad("padding", 1<<10, math.MaxInt)
		s.step()
	}
	if taken := r.log.BytesAfter(r.applied.Index); taken > 10<<10 || l.leader() != a {
		t.Fatalf("Raft took %d bytes, and %d leads", taken, l.leader())
	}
	for range 20 {
		l.pad("padding", 1<<10, math.MaxInt)
	}
	if s.converge(); l.latest == term {
		t.Fatal("the term outlasted a queue that was over its limit")
	}
}

// A leader that empties its replica has nothing to fill the queued appends with. transmit panics if it is given one.
func TestAppendsThatWereNeverReadAreNeverSent(t *testing.T) {
	s, l := settled(t)
	s.crash(c)
	l.grow(60)
	s.machines[a].node.replicas[0].size = 1 << 30
	s.start(c)
	r := s.machines[a].node.replicas[0]
	p := r.peer(addr(c))
	s.until("appends wait behind a read", func() bool { return p.reading && len(p.queue) > 1 })
	s.machines[a].stall[bulkLane] = math.MaxInt
	r.catchUpWithRaft()
	r.drop()
	s.run(5)
	s.machines[a].stall[bulkLane] = 0
	s.converge()
}

// c's disk is replaced, and b dies before c has its snapshot.
func TestSnapshotFinishesWhileTheShardCannotCommit(t *testing.T) {
	s, l := settled(t)
	l.grow(200)
	clear(s.marks)
	s.replaceDisk(c, nil)
	s.machines[c].stall[importLane] = math.MaxInt
	s.start(c)
	s.until("a sends a snapshot", func() bool { return s.marks["sending a snapshot"] > 0 })
	s.run(20)
	if s.marks["installed a snapshot"] > 0 {
		t.Fatal("the snapshot was installed before b died")
	}
	s.crash(b)
	s.machines[c].stall[importLane] = 0
	s.until("c has the snapshot", func() bool { return s.marks["installed a snapshot"] > 0 })
}

// The snapshot lasts for several times as many entries as a shard keeps for a peer, and their frames fill many times the segments.
func TestASlowRefillOutlastsManySmallCommits(t *testing.T) {
	s, l := settled(t)
	l.grow(100)
	for _, m := range s.machines {
		m.node.retainEntries, m.node.retainSegments = 100, 1
	}
	s.bandwidth[[2]int{a, c}] = 128
	s.replaceDisk(c, nil)
	clear(s.marks)
	s.start(c)
	s.until("c has caught up", func() bool { l.pad("small", 1, 1); return s.ready(c) })
	s.wantSnapshots(1)
}

func TestARefillEndsThoughItsLinkIsSlowerThanTheWrites(t *testing.T) {
	knownbug.Expect(t, "refill-never-ends", "gave up waiting until c has caught up")
	s, l := settled(t)
	l.grow(100)
	for _, m := range s.machines {
		m.node.retainEntries, m.node.retainSegments = 100, 1
	}
	s.bandwidth[[2]int{a, c}] = 128
	s.replaceDisk(c, nil)
	s.start(c)
	s.until("c has caught up", func() bool { l.pad("large", 2048, 4); return s.ready(c) })
}

// Each chunk takes four times as long as the first wait for its receipt.
func TestChunksThatAreSentAgainDoNotChokeASlowLink(t *testing.T) {
	const chunks, ticksEach = 12, 4 * resendTicks
	s, l := settled(t)
	l.grow(chunks)
	s.until("the log is trimmed", func() bool { l.pad("small", 1, 1); return s.machines[a].node.replicas[0].log.Base() > 0 })
	s.replaceDisk(c, nil)
	clear(s.marks)
	s.bulkBandwidth = tinyLimits.chunkBytes / (ticksEach * stepsPerTick)
	s.start(c)
	s.until("c has caught up", func() bool { return s.ready(c) })
	s.wantSnapshots(1)
}
