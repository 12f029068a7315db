// Package balance decides which of a datacenter's replicas move next, and which shards change their leaders.
//
// Every node works that out from what it knows, and acts only if it leads that shard. It is pure, and no move
// is relied on for safety: nodes that disagree only make two moves at once, or one that is undone.
// Replicas are evened out by their count (balance.go), and leaders by their cost over each node's speed (leaders.go).
// A Balancer follows what those cost, and paces the moves (balancer.go).
// The package also says when a new node may be given replicas, and when a leaving one may go (roster.go),
// and how many WebSockets a node should close for the sake of one that has just started (sockets.go).
package balance

import (
	"cmp"
	"slices"

	"berth.dev/berth/internal/wire"
)

// Health is what a node is good for.
type Health int

// From best to worst.
const (
	Fit     Health = iota
	Unfit          // it is starting, out of room or has just fallen silent: it keeps what it has, and gets nothing more
	Leaving        // an operator is removing it, or it has long been slow
	Dead           // it has been silent for too long
)

// Node is one node of the datacenter.
type Node struct {
	Addr   wire.Addr
	Health Health
	// NoRoom is true of a node that can take no more replicas. It may still be fit, so that it is relieved of those that it has.
	NoRoom bool
	// Told is what it says of its speed, or nil if it is not heard or has only just started.
	Told *wire.Health
	// MissesHosts is true of the node that should lead nothing, because of dead links to hosts.
	MissesHosts bool
}

// Move is the members that a shard's leader is to ask its store for.
type Move struct {
	Shard   wire.Shard
	Members *wire.Members
	// prompt spares a move of a replica the Rest: its shard is a replica short, or it joins others that are under way.
	prompt bool
}

// Moving reports whether a shard is part of the way through a move.
func Moving(m *wire.Members) bool { return m.Learner != 0 || len(m.Voters) > 3 }

// Has reports whether a node is one of a shard's members.
func Has(m *wire.Members, node wire.Addr) bool {
	return wire.Addr(m.Learner) == node || slices.Contains(m.Voters, uint32(node))
}

// NextReplicas returns the moves of replicas that matter most, so that at most atOnce are under way.
// A shard that has no leader can neither make a move nor end one, and does not hold up the others.
func NextReplicas(nodes []Node, shards []*wire.Members, atOnce int, led func(wire.Shard) bool) (moves []Move) {
	s := survey{shards: shards, health: map[uint32]Health{}, holds: map[uint32]int{}}
	for _, n := range nodes {
		if s.health[uint32(n.Addr)] = n.Health; n.Health == Fit {
			s.fit = append(s.fit, uint32(n.Addr))
			if !n.NoRoom {
				s.withRoom = append(s.withRoom, uint32(n.Addr))
			}
		}
	}
	underWay := 0
	for shard, m := range shards {
		for _, voter := range m.Voters {
			if s.holds[voter]++; !slices.ContainsFunc(nodes, func(n Node) bool { return n.Addr == wire.Addr(voter) }) {
				s.health[voter] = Dead // it was removed before it heard of this
			}
		}
		switch {
		case !led(wire.Shard(shard)):
		case Moving(m):
			underWay++
			s.countAsMade(m)
		default:
			s.free = append(s.free, wire.Shard(shard))
		}
	}
	for underWay+len(moves) < atOnce {
		move, found := s.moveReplica()
		if !found {
			break
		}
		move.prompt = move.prompt || underWay > 0
		moves = append(moves, move)
		s.countAsMade(move.Members)
		s.free = slices.DeleteFunc(s.free, func(shard wire.Shard) bool { return shard == move.Shard })
	}
	return moves
}

// countAsMade takes the members of a shard that is moving. Its learner is to stay, in the place of its absent voter, or else of its last.
// A voter that is catching up is both absent and the learner, and must not pass for a move that others would have to make up for.
func (s *survey) countAsMade(m *wire.Members) {
	s.holds[cmp.Or(m.Absent, m.Voters[len(m.Voters)-1])]--
	if m.Learner != 0 {
		s.holds[m.Learner]++
	}
}

type survey struct {
	shards   []*wire.Members
	free     []wire.Shard
	fit      []uint32
	withRoom []uint32 // of the fit
	health   map[uint32]Health
	holds    map[uint32]int
}

// moveReplica empties the dead, and then the leaving, and then evens out the fit.
func (s *survey) moveReplica() (move Move, found bool) {
	var best []int
	fewest := len(s.shards)
	for _, to := range s.fit {
		fewest = min(fewest, s.holds[to])
	}
	for _, shard := range s.free {
		m := s.shards[shard]
		for place, from := range m.Voters {
			if health := s.health[from]; health == Unfit || health == Fit && s.holds[from] < fewest+2 {
				continue // which spares a balanced datacenter the search
			}
			for _, to := range s.withRoom {
				health, gap := s.health[from], s.holds[from]-s.holds[to]
				if len(m.Voters) < 3 || slices.Contains(m.Voters, to) || health == Fit && (gap < 2 || !s.sound(m)) {
					continue
				}
				// Moving a follower costs no election.
				if score := []int{int(health), gap, min(place, 1)}; slices.Compare(score, best) > 0 {
					voters := append(slices.Delete(slices.Clone(m.Voters), place, place+1), from)
					best, found = score, true
					move = Move{shard, &wire.Members{Term: m.Term, Index: m.Index, Voters: voters, Learner: to}, health == Dead}
				}
			}
		}
	}
	return move, found
}

// sound reports whether a shard can spare a replica for a moment.
func (s *survey) sound(m *wire.Members) bool {
	return !slices.ContainsFunc(m.Voters, func(voter uint32) bool { return s.health[voter] != Fit })
}
