package home

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// reservedForMoves is the end of a range of generations, which wakes may not use. A move starts a new range,
// so it must still be possible when the wakes have run out.
const reservedForMoves = 1_000_000

// needGenerations returns an error unless this incarnation may give an actor so many generations after its last.
// Going beyond its range would reuse a generation after a loss of data. See Directory.Generations.
func (h *Home) needGenerations(b *wire.Binding, last, count uint64) *wire.Error {
	_, ceiling := h.dir.Generations(b)
	switch {
	case last+count <= ceiling:
		return nil
	case ceiling == 0:
		return wire.Errorf(wire.CodeUnavailable, "the home's data is older than the actor's arrival, so it cannot choose a generation")
	case ceiling == directory.MaxGeneration:
		return wire.Errorf(wire.CodeUnavailable, "the actor has used up its generations, which must stay below 2^53: destroy it, and create it again")
	}
	return wire.Errorf(wire.CodeUnavailable, "the actor has used up the generations of this home: move it to another datacenter")
}

// mayWake is needGenerations for a wake.
func (h *Home) mayWake(b *wire.Binding, last past) *wire.Error {
	return h.needGenerations(b, last.generation, 1+reservedForMoves)
}
