package states

import (
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// An actor's generation jumps with each rejoin of its home, and the numbers on either side do not show whether writes were left behind.
// So a Save that jumps records the state that it was made from. That is true whatever any disk has forgotten, and needs no witness.

const (
	// MaxJumps is how many are kept for an actor. A copy from before those is set aside, not erased.
	MaxJumps = 4
	// A jump is the number before it, and then the number after it.
	jumpLength = 2 * NumberLength
)

func jumpsKey(id string) string { return id + "j" }

// WithinRange reports whether a generation is at or above another, with no jump between them.
func WithinRange(earlier, later uint64) bool {
	return later >= earlier && later-earlier <= LargestContinuation
}

// WantJumps is lead.Term.Want for what the first Save of a generation reads, if the number before it is known.
func (s *Table) WantJumps(id string, before Known, generation uint64) {
	if s.Knows(before) && before.number != (SaveNumber{}) && !WithinRange(before.number.Generation, generation) {
		s.t.Want(lead.LastSaves, jumpsKey(id))
	}
}

func (s *Table) noteJump(id string, save Save) {
	if save.From == (SaveNumber{}) || WithinRange(save.From.Generation, save.To.Generation) {
		return
	}
	jumps, _ := s.t.Read(lead.LastSaves, jumpsKey(id))
	jumps = jumps[max(0, len(jumps)-(MaxJumps-1)*jumpLength):]
	s.t.PutValue(lead.LastSaves, jumpsKey(id), slices.Concat(jumps, save.From.Encode(), save.To.Encode()))
}

// Ancestors returns the last revision before each jump by which Saves have led to a state of this home, latest first.
// They end at any jump that was no Save, such as a recovery's.
func (s *Table) Ancestors(b *wire.Binding, n SaveNumber) (ancestors []*wire.Revision) {
	if WithinRange(b.Generation, n.Generation) {
		return nil
	}
	jumps, _ := s.t.Read(lead.LastSaves, jumpsKey(b.Id))
	for i := len(jumps) - jumpLength; i >= 0; i -= jumpLength {
		from, to := ParseNumber(jumps[i:]), ParseNumber(jumps[i+NumberLength:])
		if !to.After(n) && WithinRange(to.Generation, n.Generation) && from.Generation >= b.Generation {
			ancestors, n = append(ancestors, from.Revision(b)), from
		}
	}
	return ancestors
}
