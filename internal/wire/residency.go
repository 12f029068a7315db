package wire

import "math/bits"

// Within is a namespace's list of the datacenters that may hold its state, with a bit for each. If it is 0, any may.
type Within uint32

// Allows reports whether a datacenter may hold the state.
func (w Within) Allows(dc DC) bool { return w == 0 || w&(1<<dc) != 0 }

// Len is 0 if there is no list.
func (w Within) Len() int { return bits.OnesCount32(uint32(w)) }

// Within returns the datacenters that may relay the frame. Only those that carry actors' state, or test the way for it, have a list.
func (f Frame) Within() Within {
	switch m := f.Body.(type) {
	case *Copy:
		return Within(m.Datacenters)
	case *Deltas:
		return Within(m.Datacenters)
	case *FetchedCopy:
		return Within(m.Datacenters)
	case *ListProbe:
		if !m.Answered {
			return Within(m.Datacenters)
		}
	case *Sealed:
		return Within(m.Datacenters)
	}
	return 0
}

// ResidencyUnknown is the error of a node that cannot tell yet where a namespace's state may be.
func ResidencyUnknown(namespace string) *Error {
	return Errorf(CodeUnavailable, "this node has yet to hear which datacenters may hold the state of %s", namespace)
}

// NoPathWithin is the error for a move to a datacenter that is heard only through one outside the namespace's list.
func NoPathWithin(datacenter string) *Error {
	return Errorf(CodeUnavailable, "%s cannot be reached without a datacenter that is outside the list", datacenter)
}
