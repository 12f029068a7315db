package home

import (
	"cmp"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A restore must know which of two states of an actor is the later, and wall clocks may be wrong. So it goes by their revisions.
// A state's revision is the number of the Save that made it. Generations rise through moves, adoptions and losses of data, so
// those numbers do too. State that a loss has left or a restore has given keeps its revision, in its note, until the actor changes it.
// The note goes wherever the state does: in a move, and with each copy.
//
// Times still order the files and notes of older builds, which have no revision.

// dated is what is known of the age of a state. The revision may be nil.
type dated struct {
	revision *wire.Revision
	time     uint64
}

// inGap reports whether a state has writes that a loss took.
func (d dated) inGap(g *wire.Gap) bool {
	return d.revision.Compare(g.From) > 0 && d.revision.Compare(g.To) < 0
}

// ordering is how one state stands to another.
type ordering int

const (
	before ordering = iota - 1
	same
	after
	unordered
)

// lastWrite returns states.Save.Written. While a datacenter has yet to answer a rejoin, the disks may have gone back, and that one may
// have newer state. A read can lead to a Save too, whose number must not outrank that state, nor a backup of it.
func lastWrite(h *Home, b *wire.Binding, entries []*wire.Entry) *wire.Revision {
	if _, unsurveyed := h.dir.Unsurveyed(); !unsurveyed || h.t.ClusterVersion() < wire.Version3 || writes(h.states, b, entries) {
		return nil
	}
	return h.states.Written(b.Id).Revision(b)
}

// overwriteRevision is above that of every state that a stopped actor has had, and below that of its next Save.
// It follows countSave, so the beat tells apart two overwrites between which the actor has not run.
func (h *Home) overwriteRevision(b *wire.Binding) *wire.Revision {
	_, last := h.placement(b)
	return states.SaveNumber{Generation: last.generation, Seq: states.AfterSaves + h.t.Progress.Seats[h.t.DC()].Beat}.Revision(b)
}

// Supersedes reports whether a state, given by its revision and its time, may replace another that the actor has not changed.
// A later backup of the same state has no other writes, but shows that it is complete up to a later time.
func Supersedes(revision *wire.Revision, time uint64, oldRevision *wire.Revision, oldTime uint64) bool {
	order := compare(dated{revision, time}, dated{oldRevision, oldTime})
	return order == after || order == same && time > oldTime
}

// compare orders two states of one actor.
func compare(a, b dated) ordering {
	byTime := ordering(cmp.Compare(a.time, b.time))
	x, y := a.revision, b.revision
	if x == nil || y == nil {
		return byTime
	}
	// The arrival comes first. An old home that runs a second copy may give it higher generations than the true copy has.
	if x.Arrival != y.Arrival {
		return ordering(cmp.Compare(x.Arrival, y.Arrival))
	}
	if x.Generation == y.Generation {
		return ordering(cmp.Compare(x.Seq, y.Seq))
	}
	// If an operator has vouched for old disks, those may have forgotten higher generations than they then gave out.
	byGeneration := ordering(cmp.Compare(x.Generation, y.Generation))
	if byGeneration != byTime && directory.GivenOnAVouch(min(x.Generation, y.Generation), x.Arrival) {
		return unordered
	}
	return byGeneration
}
