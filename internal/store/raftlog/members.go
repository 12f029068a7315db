package raftlog

import (
	"encoding/binary"
	"slices"

	"berth.dev/berth/internal/wire"
)

// Members is the nodes that hold a shard.
type Members struct {
	At Position // of the committed entry that says so, or of the start of an epoch; zero for those that the shard started out with
	// The preferred leader is first, and zeros fill the end. While there is a learner or a fourth, the last is the one to go.
	Voters  [4]wire.Addr
	Learner wire.Addr
	// Absent is one of three Voters that is suspended: it keeps its place and its data, but is in no quorum.
	// It is the Learner too while it catches up.
	Absent wire.Addr
}

// Places lists the Voters, an absent one included.
func (m Members) Places() []wire.Addr {
	return slices.DeleteFunc(m.Voters[:], func(a wire.Addr) bool { return a == 0 })
}

// Voting lists the voters that count in quorums.
func (m Members) Voting() []wire.Addr {
	return slices.DeleteFunc(m.Voters[:], func(a wire.Addr) bool { return a == 0 || a == m.Absent })
}

// All lists the members of the Raft group: those that are Voting, and then the learner.
func (m Members) All() []wire.Addr {
	if m.Learner == 0 {
		return m.Voting()
	}
	return append(m.Voting(), m.Learner)
}

// Votes reports whether a node is among those that are Voting.
func (m Members) Votes(node wire.Addr) bool {
	return node != m.Absent && slices.Contains(m.Voters[:], node)
}

// Has reports whether a node is among All.
func (m Members) Has(node wire.Addr) bool { return m.Votes(node) || m.Learner == node }

// Rank returns a node's place in the order of preferred leaders. Nodes with no place come last.
func (m Members) Rank(node wire.Addr) int {
	if rank := slices.Index(m.Voters[:], node); rank >= 0 {
		return rank
	}
	return len(m.Voters)
}

// With returns m with other Voters and another learner. An absent node stays absent if it keeps a place.
func (m Members) With(places []wire.Addr, learner wire.Addr) Members {
	next := Members{At: m.At, Learner: learner}
	copy(next.Voters[:], places)
	if slices.Contains(places, m.Absent) {
		next.Absent = m.Absent
	}
	return next
}

// Reorders reports whether m has the same nodes as other, in the same roles.
func (m Members) Reorders(other Members) bool {
	slices.Sort(m.Voters[:])
	slices.Sort(other.Voters[:])
	m.At = other.At
	return m == other
}

// Valid reports whether there is a voter, no node has two roles, and an absent node has one of three places.
func (m Members) Valid() bool {
	for i, voter := range m.Voters {
		if voter != 0 && (slices.Contains(m.Voters[:i], voter) || slices.Contains(m.Voters[:i], 0)) {
			return false
		}
	}
	if m.Absent != 0 && (m.Voters[3] != 0 || m.Voters[2] == 0 || !slices.Contains(m.Voters[:], m.Absent)) {
		return false
	}
	return m.Voters[0] != 0 && (m.Learner == 0 || !m.Votes(m.Learner))
}

// Append encodes m as varints.
func (m Members) Append(buf []byte) []byte {
	buf = binary.AppendUvarint(binary.AppendUvarint(buf, m.At.Term), m.At.Index)
	for _, voter := range m.Voters {
		buf = binary.AppendUvarint(buf, uint64(voter))
	}
	return binary.AppendUvarint(binary.AppendUvarint(buf, uint64(m.Learner)), uint64(m.Absent))
}

// ReadMembers undoes Append, given a function that reads the next varint.
func ReadMembers(field func() uint64) (m Members) {
	m.At = Position{Term: field(), Index: field()}
	for i := range m.Voters {
		m.Voters[i] = wire.Addr(field())
	}
	m.Learner, m.Absent = wire.Addr(field()), wire.Addr(field())
	return m
}
