package standby

import (
	"cmp"
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A home that gets its right disks back may find that its actors have gone on, on other disks, from an older state. The copy that
// it then recovers is the later, but lacks writes which only this home has. So it first sets its own state aside, as a holder would.

// Displaced is the state of one of this home's actors, while it is being set aside. The actor must await recovery throughout.
type Displaced struct {
	h       *Holder
	binding *wire.Binding
	until   uint64 // it has every write that was answered before this time
	from    []byte // where the next page starts
}

// Displace returns nil if a copy is sure to have all the writes of the state that it is to replace.
func (h *Holder) Displace(b *wire.Binding, by *wire.CopyRecord, completeUntil uint64) *Displaced {
	note, written := h.states.Note(states.Of(b)), h.states.Written(b.Id).Revision(b)
	if note.AsOf != 0 { // it has not written since a loss or a restore
		written = cmp.Or(note.Revision, written)
	}
	// The copy's note names the state that its actor last went on from, after a loss or a restore.
	own, origin := &wire.CopyRecord{Revision: written}, cmp.Or(by.Traits.GetNote().GetRevision(), by.Revision)
	if h.states.Blank(states.Of(b)) || note.AsOf != 0 && note.Afresh || leadsToAny(own, by.Revision, origin) || leadsToAny(own, by.Ancestors...) {
		return nil
	}
	return &Displaced{h: h, binding: b, until: completeUntil, from: []byte(wire.RestorationKey)}
}

// Step copies one page, and reports whether all are done. A later attempt writes the same pages again, unless they were all done.
func (d *Displaced) Step() (done bool) {
	h, b := d.h, d.binding
	r, revision := cmp.Or(h.records.get(b.Key), newRecord(b)), h.states.Last(b.Id).Revision(b)
	i := slices.IndexFunc(r.SetAside, func(old *wire.CopySetAside) bool { return old.Revision.Compare(revision) == 0 })
	if i < 0 {
		i, d.from = len(r.SetAside), []byte(wire.RestorationKey)
		r.SetAside = append(r.SetAside, &wire.CopySetAside{
			Copy: nextCopy(r), Revision: revision, CompleteUntil: d.until, Traits: d.traits(), Partial: true,
		})
	}
	old := r.SetAside[i]
	if !old.Partial {
		return true
	}
	var entries []*wire.Entry
	entries, d.from = h.states.Page(states.Of(b), d.from, wire.PageBytes)
	h.states.Write(states.Copy{ID: b.Id, Number: old.Copy}, slices.DeleteFunc(entries, func(e *wire.Entry) bool { return !states.Copied(e.Key) })...)
	old.Partial = d.from != nil
	h.records.stamp(old)
	h.records.put(b.Key, r)
	return !old.Partial
}

func (d *Displaced) traits() *wire.CopyTraits {
	h, b := d.h, d.binding
	var p wire.Placement
	h.t.Get(lead.Placements, b.Key, &p)
	return &wire.CopyTraits{
		HostVersion: max(p.HostVersion, b.HostVersion), StateBytes: p.Size().State,
		Note: h.states.Note(states.Of(b)), Written: h.states.Written(b.Id).Revision(b),
	}
}
