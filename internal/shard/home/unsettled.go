package home

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Unsettled finds the actors whose stored state may yet give way to a newer copy, as of one moment. It is used aside.
//
// Such an actor does not run, and may never stand as its home's disks have it. A backup can take that state all the same, since a
// restore goes by revisions. An archive must not: it would say that the actor stood so at that time.
type Unsettled struct {
	h          *Home
	losses     *wire.Losses
	prospects  recovery.Prospects
	holderWait holderWait
}

// NewUnsettled returns those of the present.
func NewUnsettled(h *Home) Unsettled {
	return Unsettled{h, h.losses, h.Recovery.Prospects(), h.Replicated.holderWait()}
}

// Has is given an actor of this home. Ask it before reading the state, or a recovery could end in between.
func (u Unsettled) Has(b *wire.Binding) bool {
	_, waits := u.holderWait.of(b)
	return waits || u.unrecovered(b)
}

// unrecovered is recovered.Unrecovered, by what is durable.
func (u Unsettled) unrecovered(b *wire.Binding) bool {
	floor, mayRecover := recoveryFloor(b, u.losses, u.prospects)
	if !mayRecover {
		return false
	}
	if _, written := u.h.states.StoredNumbers(b.Id); written.After(states.SaveNumber{Generation: floor}) {
		return false
	}
	var p wire.Placement
	u.h.t.Stored(lead.Placements, b.Key, &p)
	_, hasHost := u.h.t.StoredValue(lead.Sessions, lead.Number(p.Session))
	wokenSince := p.Generation > floor && p.LastLoss == lastLoss(u.losses)
	return !wokenSince && !hasHost
}

// recoveryFloor reports whether an actor has met a loss, and may have a copy. It has been recovered once it is past the floor.
func recoveryFloor(b *wire.Binding, losses *wire.Losses, prospects recovery.Prospects) (floor uint64, mayRecover bool) {
	life := lossLife(losses)
	floor = directory.GenerationFloor(b, life)
	return floor, (life > b.HomeLife || directory.Adoption(b) != nil) && floor != directory.MaxGeneration && prospects.MayHaveCopy(b)
}
