package balance

import (
	"cmp"
	"math"
	"slices"

	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/wire"
)

// A shard's cost is 1, plus what its traffic adds. A node's cost is that of the shards that it leads, and a part of that of each
// which it holds. Its load is its cost over its speed. A leader moves if that lowers the load of the node that it leaves, and
// raises no other's as high. The first of a shard's voters is the only record of where its leader belongs.
//
// Speed follows latency, and falls far more than what a node can carry. Two rules keep that from overloading the fast nodes,
// which would then look slow in their turn. A node is given no more busy shards than it would lead if one node were lost (room).
// And among busy shards a node that is only late counts for most of its capacity (place).

const (
	// followShare is what holding a shard costs, beside leading it. So a node at a third of the others' speed leads nothing.
	followShare = 0.2
	// A move must gain half of an idle shard's cost, and trafficMargin of what traffic costs the node that it relieves.
	// Quiet shards are thus evened out exactly, and the noise in the traffic of busy ones moves nothing.
	idleMargin, trafficMargin = 0.5, 0.1
	// A busy shard's new leader spends a second or two of computing on reading what the old one had in memory, and stolen time comes
	// and goes. So unless it is time for fine moves, one must gain coarseMargin of all that the node carries.
	coarseMargin = 0.2
	// A node is far slower than another if it has under this share of its speed.
	farSlower = 0.5

	// Shards are busy once traffic adds busyTraffic to the nodes' mean cost for leading. A node may then lead roomSlack of a stride above
	// its limit, so that a slow node's shards need not wait for others to be passed on.
	busyTraffic, roomSlack = 2, 0.9
	// busySpeed is the least share of its capacity that a node counts for among busy shards. It is too little loss to move one.
	busySpeed = 0.85

	// A node's even share of the shards moves in this many rounds, however many shards that is.
	roundsPerShare = 4
)

// weighed is a shard, and what a Balancer has learned of it.
type weighed struct {
	Shard
	number  wire.Shard
	traffic float64 // what that adds to its cost
	recent  bool    // its leader has lately been moved
}

// seat is a node in a placement.
type seat struct {
	Node
	speed         float64
	cost, traffic float64
	led           float64 // the part of its cost that is for leading
	owns          []*weighed
}

func (s *seat) loadWith(added float64) float64 { return (s.cost + added) / s.speed }

// worthMoving returns the load below which a move from this node must leave every other that it touches.
func (p *placement) worthMoving(s *seat) float64 {
	margin := max(idleMargin, trafficMargin*s.traffic)
	if p.coarse && !s.Told.GetFull() {
		margin = max(margin, coarseMargin*s.cost)
	}
	return s.loadWith(-margin)
}

// takes reports whether the node may be given a shard. One that has only just started has yet to show its speed.
func (s *seat) takes() bool { return s.Health == Fit && s.Told != nil }

// away reports whether the node cannot lead at present, though nothing is known against it. It keeps its place for its return.
func (s *seat) away() bool { return s.Health != Fit && s.speed >= farSlower }

// placement is where a datacenter's leaders belong, and what they cost.
type placement struct {
	seats  []*seat
	byAddr map[uint32]*seat
	// byCount is set while some node runs release 0.3.0 or older. That evens out the count of leaders among the nodes that are
	// not slow, and would undo any move that was made for another reason.
	byCount bool
	// meanCost is that of a shard. mostLed limits a node's cost for leading, if shards are busy.
	meanCost, mostLed float64
	// stride is how many shards may move in one round.
	stride int
	coarse bool // see coarseMargin
}

func place(nodes []Node, shards []weighed, fine bool) *placement {
	p := &placement{byAddr: make(map[uint32]*seat, len(nodes))}
	p.byCount = slices.ContainsFunc(nodes, func(n Node) bool { return n.Told != nil && n.Told.Speed == 0 })
	for i := range shards {
		p.meanCost += p.cost(&shards[i]) / float64(len(shards))
	}
	p.stride = max(1, len(shards)/(roundsPerShare*max(1, len(nodes))))
	busy := (p.meanCost-1)*float64(len(shards)) >= busyTraffic*float64(len(nodes))
	p.coarse = busy && !fine
	for _, n := range nodes {
		s := &seat{Node: n, speed: health.Speed(n.Told)}
		if p.byCount {
			s.speed = health.Speed(&wire.Health{Slow: n.Told.GetSlow()})
		} else if busy {
			s.speed = max(s.speed, busySpeed*float64(n.Told.GetCapacity()))
		}
		if n.MissesHosts {
			s.speed = health.LeastSpeed
		}
		p.seats, p.byAddr[uint32(n.Addr)] = append(p.seats, s), s
	}
	for i := range shards {
		shard := &shards[i]
		for _, voter := range shard.Members.Voters {
			p.charge(p.seat(voter), shard, followShare)
		}
		owner := p.seat(shard.Members.Voters[0])
		if owner.away() && shard.Leader != 0 {
			owner = p.seat(uint32(shard.Leader))
		}
		p.lead(owner, shard, 1)
		owner.owns = append(owner.owns, shard)
	}
	present := 0.0
	for _, s := range p.seats {
		present += one(s.Told != nil)
	}
	if p.mostLed = math.Inf(1); busy && present > 1 {
		p.mostLed = p.meanCost * (float64(len(shards))/(present-1) + roomSlack*float64(p.stride))
	}
	return p
}

// room reports whether a handover's second node can take the shard. A hot shard counts as an ordinary one, or no node could.
// A full node takes one only from a node that leads more, that could carry far less, or that must lead nothing.
// The limit is a precaution against refusals, and so is no reason to leave a shard with a node that refuses calls already.
func (p *placement) room(h handover) bool {
	from, to := h.from, h.to
	switch {
	case h.shard.Leader == to.Addr, from.Told.GetFull() && !to.Told.GetFull():
		return true
	case to.led+min(p.cost(h.shard), p.meanCost) > p.mostLed:
		return false
	case !to.Told.GetFull() || from.led > to.led+p.cost(h.shard):
		return true
	}
	return from.Told.GetSlow() || from.MissesHosts || from.Told.GetCapacity() < farSlower*to.Told.GetCapacity()
}

// seat takes a node that is not listed for dead: it was removed before it heard of some move.
func (p *placement) seat(node uint32) *seat {
	if s := p.byAddr[node]; s != nil {
		return s
	}
	return &seat{Node: Node{Addr: wire.Addr(node), Health: Dead}, speed: 1}
}

func (p *placement) cost(shard *weighed) float64 {
	if p.byCount {
		return 1
	}
	return 1 + shard.traffic
}

func (p *placement) charge(s *seat, shard *weighed, share float64) {
	s.cost, s.traffic = s.cost+share*p.cost(shard), s.traffic+share*(p.cost(shard)-1)
}

// lead adds a shard to those that a node leads, or with a sign of -1 takes it away.
func (p *placement) lead(s *seat, shard *weighed, sign float64) {
	p.charge(s, shard, sign)
	s.led += sign * p.cost(shard)
}

// handover is one shard's way from one node to another.
type handover struct {
	shard    *weighed
	from, to *seat
}

func (h handover) urgent() bool { return h.from.speed < farSlower*h.to.speed }

// move swaps the two nodes' places, which leaves a replica that is being moved in the last.
func (h handover) move() Move {
	m := h.shard.Members.CloneVT()
	place := slices.Index(m.Voters, uint32(h.to.Addr))
	m.Voters[0], m.Voters[place] = m.Voters[place], m.Voters[0]
	return Move{Shard: h.shard.number, Members: m}
}

// handovers lists where a node's shards could go.
func (p *placement) handovers(from *seat) (all []handover) {
	for _, shard := range from.owns {
		m := shard.Members
		if shard.Leader == 0 || len(m.Voters) != 3 {
			continue
		}
		for place, voter := range m.Voters {
			going := m.Learner != 0 && m.Absent == 0 && place == len(m.Voters)-1
			if to := p.seat(voter); to != from && to.takes() && place > 0 && voter != m.Absent && !going {
				all = append(all, handover{shard, from, to})
			}
		}
	}
	return all
}

// best returns the allowed handover that gains most for its first node, if any gains enough. One whose second node leads the shard
// already needs no election, and so comes first. A shard that has lately been moved comes last, since its caches are still cold.
func (p *placement) best(among []handover, limit float64, allowed func(handover) bool) (best handover, found bool) {
	var least []float64
	for _, h := range among {
		cost := p.cost(h.shard)
		raised := h.to.loadWith(cost)
		score := []float64{one(h.shard.Leader != h.to.Addr), one(h.shard.recent), max(h.from.loadWith(-cost), raised), raised}
		if raised < limit && p.room(h) && allowed(h) && (!found || slices.Compare(score, least) < 0) {
			best, least, found = h, score, true
		}
	}
	return best, found
}

// plan returns the next few handovers, and counts them as made. No shard is in it twice.
func (p *placement) plan(most int, allowed func(handover) bool) (moves []Move) {
	for len(moves) < most {
		h, ok := p.relieve(allowed)
		if !ok {
			break
		}
		moves = append(moves, h.move())
		p.lead(h.from, h.shard, -1)
		p.lead(h.to, h.shard, 1)
		h.from.owns = slices.DeleteFunc(h.from.owns, func(shard *weighed) bool { return shard == h.shard })
	}
	return moves
}

// relieve returns the next handover for the most loaded node that has one.
func (p *placement) relieve(allowed func(handover) bool) (handover, bool) {
	var busiest []*seat
	lightest := -1.0
	for _, s := range p.seats {
		if load := s.loadWith(1); s.takes() && (lightest < 0 || load < lightest) {
			lightest = load
		}
	}
	for _, s := range p.seats {
		if lightest >= 0 && lightest < p.worthMoving(s) { // which spares a balanced datacenter the search
			busiest = append(busiest, s)
		}
	}
	slices.SortStableFunc(busiest, func(a, b *seat) int { return cmp.Compare(b.loadWith(0), a.loadWith(0)) })
	for _, first := range busiest {
		if h, ok := p.chain(first, allowed); ok {
			return h, true
		}
	}
	return handover{}, false
}

// chain finds a way to relieve a node. If no node that has room holds one of its shards, others each take one and pass one on.
// It returns the last of those handovers, which makes room for the one before.
func (p *placement) chain(first *seat, allowed func(handover) bool) (handover, bool) {
	limit := p.worthMoving(first)
	taken := map[*seat]float64{first: 0} // the cost of the shard that each node would be given
	for reached, i := []*seat{first}, 0; i < len(reached); i++ {
		from := reached[i]
		ways := slices.DeleteFunc(p.handovers(from), func(h handover) bool {
			cost := p.cost(h.shard)
			noRoom := from.Told.GetFull() || from.led-cost+min(taken[from], p.meanCost) > p.mostLed
			return from != first && (noRoom || from.loadWith(taken[from]-cost) >= limit)
		})
		if h, ok := p.best(ways, limit, allowed); ok {
			return h, true
		}
		for _, h := range ways {
			if _, seen := taken[h.to]; !seen && allowed(h) {
				taken[h.to], reached = p.cost(h.shard), append(reached, h.to)
			}
		}
	}
	return handover{}, false
}

// spreadSuccessors reorders the followers of some of a node's shards. The second voter takes over if the leader dies or stops,
// so each follower should be second in a share of them that suits its speed.
func (p *placement) spreadSuccessors(leader *seat) (moves []Move) {
	seconds := map[uint32]float64{}
	var own []*weighed
	for _, shard := range leader.owns {
		if m := shard.Members; len(m.Voters) == 3 && wire.Addr(m.Voters[0]) == leader.Addr {
			own = append(own, shard)
			seconds[m.Voters[1]]++
		}
	}
	for _, shard := range own {
		m := shard.Members
		second, third := p.seat(m.Voters[1]), p.seat(m.Voters[2])
		crowded := seconds[m.Voters[1]]/second.speed > successorTolerance*(seconds[m.Voters[2]]+1)/third.speed
		if len(moves) < p.stride && crowded && third.takes() && shard.Leader == leader.Addr && m.Learner == 0 && m.Absent == 0 {
			m = m.CloneVT()
			m.Voters[1], m.Voters[2] = m.Voters[2], m.Voters[1]
			seconds[m.Voters[1]]++
			seconds[m.Voters[2]]--
			moves = append(moves, Move{Shard: shard.number, Members: m})
		}
	}
	return moves
}

// successorTolerance keeps a small change of speed from reordering followers.
const successorTolerance = 1.4

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
