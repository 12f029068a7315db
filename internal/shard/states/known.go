package states

import "berth.dev/berth/internal/shard/lead"

// Known remembers the number of an awake actor's state until its next Save, which would otherwise read that from the disk twice.
// The zero value knows nothing.
type Known struct {
	number SaveNumber
	until  uint64 // it is good while Table.renumbered is below this
}

// LastKnown is Last for an actor that has made no Save since k was last used.
func (s *Table) LastKnown(id string, k *Known) SaveNumber {
	if !s.Knows(*k) {
		*k = Known{s.Last(id), s.renumbered + 1}
	}
	return k.number
}

// Knows reports whether LastKnown would make no read.
func (s *Table) Knows(k Known) bool { return s.renumbered < k.until }

// Know takes the number of an actor's durable state, which the caller has just found out.
func (s *Table) Know(id string, stored SaveNumber) Known {
	if !s.t.Durable(lead.LastSaves, id) {
		return Known{}
	}
	return Known{stored, s.renumbered + 1}
}
