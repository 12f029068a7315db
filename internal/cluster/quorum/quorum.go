// Package quorum says which datacenters are enough to decide something. It is pure.
//
// Every datacenter is a home and holds every binding, but only the voters count toward a majority. While the voters change,
// a quorum needs a majority of both the present set and the next. See journal/voters.md.
package quorum

import (
	"iter"
	"math/bits"

	"berth.dev/berth/internal/wire"
)

const (
	// MaxDatacenters is how many a Set holds, and so how many a cluster may have in its whole life.
	MaxDatacenters = 32
	// MaxVoters is how many an operator may name. A sixth would add a vote to every majority, and survive no more losses.
	MaxVoters = 5
	// MaxSafeVoters is the most for which a majority is a safe fast quorum. The first release founded clusters with so many.
	MaxSafeVoters = 6
)

// Set has a bit for each of some datacenters.
type Set uint32

// Of returns the set of the given datacenters.
func Of(dcs ...wire.DC) (s Set) {
	for _, dc := range dcs {
		s = s.With(dc)
	}
	return s
}

// First returns the set of the first n datacenters.
func First(n int) Set { return Set(uint64(1)<<n - 1) }

// With returns the set with one more datacenter.
func (s Set) With(dc wire.DC) Set { return s | 1<<dc }

// Has reports whether a datacenter is in the set.
func (s Set) Has(dc wire.DC) bool { return s&(1<<dc) != 0 }

// Len counts the datacenters.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// All yields the datacenters in order.
func (s Set) All() iter.Seq[wire.DC] {
	return func(yield func(wire.DC) bool) {
		for left := s; left != 0 && yield(wire.DC(bits.TrailingZeros32(uint32(left)))); {
			left &= left - 1
		}
	}
}

// Majority is the size of the set's smallest majority.
func (s Set) Majority() int { return s.Len()/2 + 1 }

// Blocking is the fewest of the set's members that share one with every majority.
func (s Set) Blocking() int { return s.Len() - s.Majority() + 1 }

// Voters says which datacenters count. Next is empty unless they are changing.
type Voters struct{ Present, Next Set }

// Changing reports whether a quorum needs two majorities.
func (v Voters) Changing() bool { return v.Next != 0 }

// All returns every datacenter that counts in some majority.
func (v Voters) All() Set { return v.Present | v.Next }

// Each reports whether something holds of the present voters, and of the next if there are any.
func (v Voters) Each(holds func(voters Set) bool) bool {
	return holds(v.Present) && (!v.Changing() || holds(v.Next))
}

// Quorum reports whether some datacenters may decide.
func (v Voters) Quorum(s Set) bool {
	return v.Each(func(voters Set) bool { return (s & voters).Len() >= voters.Majority() })
}

// SurviveOne reports whether a quorum is left when any one voter is gone.
func (v Voters) SurviveOne() bool {
	return v.Each(func(voters Set) bool { return voters.Len() > voters.Majority() })
}

// VouchFor reports whether some others know enough for a datacenter that cannot trust its own disks.
//
// They must share a voter with every quorum, even one that included the asker, so that they know of each decision. They must
// also share one with whoever vouched for it before, or it could take the same life twice. For a voter the second follows
// from the first. For any other it does not: with four voters, two could vouch for one life and the other two for the next.
func (v Voters) VouchFor(asker wire.DC, others Set) bool {
	others &^= Of(asker)
	return v.Quorum(others.With(asker)) && v.Each(func(voters Set) bool { return (others & voters).Len() >= voters.Blocking() })
}
