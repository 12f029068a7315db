package store

import (
	"fmt"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// Entries go from one node to another only as fast as the link delivers them and the receiver can flush them.
// Every packet ends with a flowReport, which covers all the shards that the two nodes share.
//
// What may not be sent yet waits in its peer's queue, which Raft bounds by limits.inflightBytes. Heartbeats, votes
// and acknowledgements never wait there. A slow follower thus holds up only its own appends, and a shard's
// commits slow down only if the leader or both followers are slow. (retain.go has the one exception.)

const (
	// A link may hold as many entries as it has lately delivered in one round trip and linkDelay, so a heartbeat waits no longer than linkDelay.
	// A node that is catching up would keep the link full, and gets only queueTarget.
	linkDelay = 25 * time.Millisecond
	// longestTrip bounds what one round trip counts for. The other node may have been paused.
	longestTrip = 150 * time.Millisecond
	// paceRetry is how soon the driver calls settle again while something waits for a pacer.
	paceRetry = 2 * time.Millisecond
)

// pace is a limit on the bytes of entries. The zero value is no limit.
type pace struct {
	limited   bool
	perSecond uint64
}

// pacer is a token bucket that may go into debt, so that an entry of any size can pass.
type pacer struct {
	pace
	tokens float64
	at     time.Duration
}

func (p *pacer) spend(bytes uint64) {
	if p.limited {
		p.tokens -= float64(bytes)
	}
}

// allows reports whether a pacer is out of debt. If time alone will pay the debt, it asks the driver to come back.
func (n *node) allows(p *pacer) bool {
	if !p.limited {
		p.tokens = 0
		return true
	}
	now, rate := n.Now(), float64(p.perSecond)
	p.tokens, p.at = min(p.tokens+rate*(now-p.at).Seconds(), rate*tickInterval.Seconds()), now
	n.paced = n.paced || p.tokens <= 0 && rate > 0
	return p.tokens > 0
}

// intakeFromPeers spares the network the entries that a full disk would have to drop.
func (n *node) intakeFromPeers() pace {
	if n.full {
		return pace{limited: true}
	}
	return n.intake()
}

// flowReport has running totals, so that any later packet makes up for a lost one.
type flowReport struct {
	sent       uint64 // bytes of entries, up to the end of this packet
	received   uint64 // the last such total that came the other way
	intake     pace
	catchingUp bool
}

// flow is the state of the appends between this node and another.
type flow struct {
	sent, delivered uint64
	deliveredAtTick uint64
	window          uint64 // what a fast link has earned, beyond limits.windowBytes
	trip            roundTrip
	pacer           pacer  // at the other node's intake
	queued          bool   // some replica may have appends waiting
	turn            int    // the shard that sends first when there is room
	turnBegan       uint64 // what had been sent when it got its turn

	received   uint64
	reported   flowReport // the last that this node sent
	catchingUp bool       // the other node is
}

// roundTrip is how long entries take to be reported as delivered, while they do not queue behind each other. That includes
// the waits of both nodes' loops. A window that left it out would stop growing on a long or a busy path, however wide.
type roundTrip struct {
	average time.Duration
	// One append is timed at a time.
	end    uint64 // the total that had been sent with it, or 0
	sentAt time.Duration
}

func (t *roundTrip) sent(now time.Duration, total uint64) {
	if t.end == 0 {
		t.end, t.sentAt = total, now
	}
}

func (t *roundTrip) delivered(now time.Duration, total uint64) {
	if t.end != 0 && total >= t.end {
		t.end, t.average = 0, (3*t.average+min(now-t.sentAt, longestTrip))/4
	}
}

func (f *flow) hear(now time.Duration, report flowReport) {
	// A node that has just restarted is told a total from its earlier process.
	f.delivered = max(f.delivered, min(report.received, f.sent))
	f.trip.delivered(now, f.delivered)
	f.received, f.pacer.pace, f.catchingUp = report.sent, report.intake, report.catchingUp
}

func (f *flow) tick() {
	delay := linkDelay
	if f.catchingUp {
		delay = queueTarget
	}
	f.window = (f.delivered - f.deliveredAtTick) * uint64(f.trip.average+delay) / uint64(tickInterval)
	f.deliveredAtTick = f.delivered
}

func (n *node) hasRoom(f *flow) bool {
	return f.sent-f.delivered < max(n.windowBytes, f.window) && n.allows(&f.pacer)
}

// owesReport reports whether the other node may be waiting for news, which then must not wait for a sync or a tick.
func (n *node) owesReport(f *flow) bool {
	stopped := pace{limited: true}
	return f.received-f.reported.received >= n.windowBytes/8 || f.reported.intake == stopped && n.intakeFromPeers() != stopped
}

// outgoing is an append that waits for its turn, or for its entries to be read.
type outgoing struct {
	pb.Message
	unread bool
}

func (o *outgoing) end() uint64 { return o.Index + uint64(len(o.Entries)) }

// blank stands in for the data of applied entries. Raft looks only at its length, so its pages are never touched.
var blank [wire.MaxFrame]byte

func isBlank(e pb.Entry) bool { return len(e.Data) > 0 && &e.Data[0] == &blank[0] }

// Entries does not read applied entries, which would block the loop. Raft asks for those only in order to
// send them, and sendAppend has them read on another goroutine first.
func (s storage) Entries(lo, hi, maxSize uint64) ([]pb.Entry, error) {
	if lo > s.r.applied.Index {
		return s.Shard.Entries(lo, hi, maxSize)
	}
	return s.Outline(lo, min(hi, s.r.applied.Index+1), maxSize, blank[:])
}

func (r *replica) sendAppend(p *peer, m *pb.Message) {
	f := &p.packet.flow
	if len(m.Entries) == 0 {
		// Raft spends a round of messages on each new commit index, which the next append or heartbeat carries anyway.
		// An empty append matters only after a heartbeat, when it looks for lost entries. It must not overtake any.
		if p.probe && len(p.queue) == 0 {
			r.transmit(p, m)
		}
		return
	}
	unread := m.Index < r.applied.Index
	if !unread && len(p.queue) == 0 && !f.queued && r.node.hasRoom(f) {
		r.transmit(p, m)
		return
	}
	switch {
	case len(p.queue) == 0 || m.Index == p.queue[len(p.queue)-1].end() && m.Term == p.queue[0].Term:
		p.queue = append(p.queue, &outgoing{*m, unread})
	case m.Index == p.queue[0].Index && m.Term == p.queue[0].Term && p.probe:
		// Raft repeats a probe at each heartbeat. If that replaced the first, a read that takes longer would never be sent.
	default: // Raft has gone back
		p.queue = []*outgoing{{*m, unread}}
	}
	f.queued = true
	r.readQueued(p)
}

// readQueued reads the applied entries in a peer's queue back from the log. Each peer has one such task at a time.
func (r *replica) readQueued(p *peer) {
	if p.reading {
		return
	}
	var appends []*outgoing
	read := r.log.NewRead()
	for _, o := range p.queue {
		if o.unread {
			appends = append(appends, o)
			o.Entries = read.Add(o.Entries, r.applied.Index)
		}
	}
	if len(appends) == 0 {
		return
	}
	p.reading = true
	r.node.start(replayLane, task{run: read.Run, done: func() {
		ok, err := read.Done()
		r.node.check(err)
		if !ok {
			p.queue = nil // Raft will find that they did not arrive, and that the log has been trimmed
		}
		for _, o := range appends {
			o.unread = false
		}
		p.reading, p.packet.flow.queued = false, true
		r.readQueued(p)
	}})
}

// sendQueued lets the shards take turns, until the flow has no room or nothing is left. A turn is measured in bytes,
// or else a shard that sends each entry as it comes would starve beside one that has a backlog to send in large appends.
func (n *node) sendQueued(to *packet) {
	f := &to.flow
	for passed := 0; f.queued && n.hasRoom(f); {
		sent := n.replicas[f.turn].sendNext(to.to)
		if sent {
			passed = 0
		} else {
			passed++
		}
		if !sent || f.sent-f.turnBegan >= n.appendBytes() {
			f.turn, f.turnBegan = (f.turn+1)%len(n.replicas), f.sent
		}
		f.queued = passed < len(n.replicas)
	}
}

func (r *replica) sendNext(to wire.Addr) (sent bool) {
	p := r.peer(to)
	if p == nil || len(p.queue) == 0 || p.queue[0].unread {
		return false
	}
	m := &p.queue[0].Message
	if !r.joined || !r.leading() || m.Term != r.hard.Term {
		p.queue = nil
		return false
	}
	p.queue = slices.Delete(p.queue, 0, 1)
	r.transmit(p, m)
	return true
}

func (r *replica) transmit(p *peer, m *pb.Message) {
	// A peer would log a blank entry, and acknowledge data that it does not have.
	if slices.ContainsFunc(m.Entries, isBlank) {
		panic(fmt.Sprintf("store: shard %d was about to send entries that it has not read", r.shard))
	}
	urgent := r.urgent && len(m.Entries) > 0
	r.tell(r.node.packetFor(p.packet, m.Type), raftItem).addRaft(m, r.willing() && !r.node.state.Full(), urgent)
	p.packet.message.Urgent = p.packet.message.Urgent || urgent
	f := &p.packet.flow
	for _, e := range m.Entries {
		f.sent += uint64(len(e.Data))
		f.pacer.spend(uint64(len(e.Data)))
	}
	// An append that is timed behind a full window would take the window's own queue for the path, and widen it without end.
	if queued := f.sent - f.delivered; queued > 0 && queued <= r.node.windowBytes/2 {
		f.trip.sent(r.node.Now(), f.sent)
	}
}

// proposeWaiting lets the shards take turns, so that under a limited intake none starves.
func (n *node) proposeWaiting() {
	n.proposals.pace = n.intake()
	first := n.turn
	for _, wrapped := range [...]bool{false, true} {
		for shard := range n.active.all {
			if int(shard) < first == wrapped && n.replicas[shard].proposeWaiting() {
				n.turn = int(shard) + 1
			}
		}
	}
}

// smallBatch is the part of limits.writeBytes up to which a batch counts as small.
const smallBatch = 16

func (n *node) small(b kv.Batch) bool { return uint64(len(b)) <= n.writeBytes/smallBatch }

// hasRoomInWrite keeps the log's writes short. A vote, a lease or a small batch waits for the write that is under way and then
// for its own, and those would otherwise hold all that every shard had to propose. So large batches wait outside the log, where
// others can pass them, and their shards take turns. The appends of other nodes have been let in by the same rule there.
func (n *node) hasRoomInWrite(b kv.Batch) bool {
	room := n.small(b) || n.proposedForWrite < n.writeBytes
	n.paced = n.paced || !room // the next write begins after the turn in which the last one ends
	return room
}

const (
	// queueTarget is how long a queue a catch-up may keep standing on the network. Calls and appends share it.
	queueTarget = 5 * time.Millisecond
	leastChunks = 2
	roundChunks = 8 // at least
)

// chunkWindow is how many chunks each snapshot may have on the way to one node. It shrinks when even the fastest chunk
// of a round was delayed, which shows a standing queue. Reacting to single chunks would mistake a busy thread for one.
//
// It outlives a snapshot, or else the next would take the queue of one that is under way for the length of the path.
type chunkWindow struct {
	size           uint64
	fastest        time.Duration // from sending a chunk to its receipt
	fastestInRound time.Duration
	observed       uint64 // chunks in this round
	lastUsed       time.Duration
}

func (w *chunkWindow) inUse(now time.Duration) bool {
	return w.size > 0 && now-w.lastUsed <= abandonTicks*tickInterval
}

func (w *chunkWindow) begin(now time.Duration) {
	if !w.inUse(now) {
		*w = chunkWindow{size: leastChunks, fastest: math.MaxInt64, lastUsed: now}
	}
}

func (w *chunkWindow) observe(took, now time.Duration, most uint64) {
	if w.observed == 0 || took < w.fastestInRound {
		w.fastestInRound = took
	}
	w.fastest, w.observed, w.lastUsed = min(w.fastest, took), w.observed+1, now
	if w.observed < max(w.size, roundChunks) {
		return
	}
	step := max(1, w.size/4)
	if w.fastestInRound-w.fastest > queueTarget {
		w.size = max(w.size-step, leastChunks)
	} else {
		w.size = min(w.size+step, most/2)
	}
	w.observed = 0
}
