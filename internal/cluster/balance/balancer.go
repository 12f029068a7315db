package balance

import (
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// Rest is left between rounds of moves. It lets news of one reach every node before the next.
	Rest = time.Second
	// urgentRest is left between the rounds in which a very slow node gives its shards away. It knows of those moves at first hand.
	urgentRest = 200 * time.Millisecond
	// fineRest is left between the last move of a leader and one that gains little.
	fineRest = 15 * time.Second
	// For recentFor after a shard's leader has been moved, another shard is moved if one will do. For as long after a shard has
	// lost its preferred leader, only urgent moves are made unless a node is full, since that node's return would undo the others.
	recentFor = 30 * time.Second

	// Moves wait for hostLossWait after a host is lost, but only once in hostLossEvery, or hosts that keep crashing would stop them.
	hostLossWait, hostLossEvery = 4 * time.Second, 30 * time.Second

	// workPerCost is the work a second that adds 1 to a shard's cost. That is about 700 calls. A shard with far less counts as idle.
	workPerCost = 2000
	// trafficHalfLife keeps a burst of a few seconds from moving a leader.
	trafficHalfLife = 10 * time.Second
)

// Shard is what a node knows of one of its datacenter's shards.
type Shard struct {
	Members *wire.Members
	Leader  wire.Addr // or 0
	// Work is its leader's running count: one for each frame, and for each BytesPerWork that are written.
	Work uint64
}

// BytesPerWork is how many bytes cost about as much to commit as one frame does to handle.
const BytesPerWork = 2 << 10

// Balancer decides which moves one node makes, and when.
type Balancer struct {
	self   wire.Addr
	shards []weighed
	// By shard: until when it is recent, and since when another node has led it in place of its preferred one.
	recentUntil, displacedAt []time.Duration

	steppedAt, changedAt time.Duration
	movedAt              time.Duration // when a shard last got another first voter
	heldUntil            time.Duration // see NoteLostHost
	cost                 float64
	pending              bool
}

// New returns the Balancer of one node.
func New(self wire.Addr) *Balancer { return &Balancer{self: self} }

// NoteLostHost says that a host has vanished. A new leader would begin the wait for its lease again, and then wake its actors with cold caches.
// And that work passes for a lack of speed.
func (b *Balancer) NoteLostHost(now time.Duration) {
	if b.heldUntil == 0 || now >= b.heldUntil+hostLossEvery {
		b.heldUntil = now + hostLossWait
	}
}

// Step takes what the node knows, several times a second. It returns the moves that the node is to make now.
func (b *Balancer) Step(now time.Duration, nodes []Node, shards []Shard) []Move {
	b.follow(now, shards)
	p := place(nodes, b.shards, now-b.movedAt >= fineRest)
	b.cost, b.pending = p.seat(uint32(b.self)).cost, true

	// Each node sees to its own urgent moves, so that they wait for no other's. Those that need no election cannot wait at all:
	// the store is about to hand those shards back.
	mine := func(h handover) bool { return h.shard.Leader == b.self }
	if moves := p.plan(len(shards), func(h handover) bool { return mine(h) && h.to.Addr == b.self && h.from.speed < h.to.speed }); moves != nil {
		return moves
	}
	if now < b.heldUntil {
		return nil
	}
	if moves := p.plan(p.stride, func(h handover) bool { return mine(h) && h.urgent() }); moves != nil {
		if now-b.changedAt < urgentRest {
			return nil
		}
		return moves
	}

	moves := b.next(now, nodes, p)
	b.pending = moves != nil || slices.ContainsFunc(shards, func(s Shard) bool { return s.Leader != 0 && Moving(s.Members) })
	if !b.pending {
		moves = p.spreadSuccessors(p.seat(uint32(b.self)))
	}
	return slices.DeleteFunc(moves, func(m Move) bool { return shards[m.Shard].Leader != b.self || !m.prompt && !b.Rested(now) })
}

// next returns the moves that the datacenter should make next. Every node works out the same.
func (b *Balancer) next(now time.Duration, nodes []Node, p *placement) []Move {
	var members []*wire.Members
	waits := false
	for i, s := range b.shards {
		members = append(members, s.Members)
		lately := s.Leader != wire.Addr(s.Members.Voters[0]) && now-b.displacedAt[i] < recentFor
		waits = waits || s.Leader != 0 && Moving(s.Members) || lately && p.seat(s.Members.Voters[0]).away()
	}
	// A node that stays slow is emptied, or else the loss of another would make commits wait for it. An old node would not join in.
	nodes = slices.Clone(nodes)
	for i, n := range nodes {
		if n.Health == Unfit && n.Told.GetLasting() && !p.byCount {
			nodes[i].Health = Leaving
		}
	}
	// While calls are refused, relief cannot wait for a replica to fill or a node to return.
	if slices.ContainsFunc(nodes, func(n Node) bool { return n.Told.GetFull() }) {
		if moves := p.plan(p.stride, func(h handover) bool { return !Moving(h.shard.Members) }); moves != nil {
			return moves
		}
	}
	if moves := NextReplicas(nodes, members, p.stride, func(s wire.Shard) bool { return b.shards[s].Leader != 0 }); moves != nil || waits {
		return moves
	}
	return p.plan(p.stride, func(handover) bool { return true })
}

// follow updates what is known of each shard.
func (b *Balancer) follow(now time.Duration, shards []Shard) {
	if b.shards == nil {
		for i, s := range shards {
			b.shards = append(b.shards, weighed{Shard: s, number: wire.Shard(i)})
		}
		b.recentUntil, b.displacedAt = make([]time.Duration, len(shards)), slices.Repeat([]time.Duration{now}, len(shards))
		b.steppedAt, b.changedAt = now, now
	}
	period := now - b.steppedAt
	b.steppedAt = now
	kept := math.Exp2(-float64(period) / float64(trafficHalfLife))
	for i, s := range shards {
		known := &b.shards[i]
		// Each leader has its own count. A shard keeps its cost across an election, or else its new node would seem to have room for more.
		if s.Leader == known.Leader && known.Work != 0 && s.Work >= known.Work && period > 0 {
			known.traffic = kept*known.traffic + (1-kept)*float64(s.Work-known.Work)/period.Seconds()/workPerCost
		}
		if s.Members.Term != known.Members.Term || s.Members.Index != known.Members.Index {
			b.changedAt = now
		}
		if s.Members.Voters[0] != known.Members.Voters[0] {
			b.recentUntil[i], b.movedAt = now+recentFor, now
		}
		if s.Leader == wire.Addr(s.Members.Voters[0]) {
			b.displacedAt[i] = now
		}
		known.Shard, known.recent = s, now < b.recentUntil[i]
	}
}

// Rested reports whether no shard's members have changed of late.
func (b *Balancer) Rested(now time.Duration) bool { return now-b.changedAt >= Rest }

// Cost returns this node's, as of the last Step. An idle shard that it leads and holds costs it 1.2.
func (b *Balancer) Cost() float64 { return b.cost }

// Pending reports whether, at the last Step, a replica or a leader was moving or was about to.
func (b *Balancer) Pending() bool { return b.pending }
