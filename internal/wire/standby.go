package wire

import "cmp"

// Compare orders two revisions of one actor by their fields in turn. Nil stands for no state, and comes first.
func (r *Revision) Compare(other *Revision) int {
	if r == nil || other == nil {
		return cmp.Compare(count(r != nil), count(other != nil))
	}
	return cmp.Or(cmp.Compare(r.Arrival, other.Arrival), cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Seq, other.Seq))
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// AsOfLastWrite returns what says how new a copy is, given the revision that names it. The traits may be nil.
func (t *CopyTraits) AsOfLastWrite(revision *Revision) *Revision {
	return cmp.Or(t.GetWritten(), revision)
}

// CompareAge orders two copies by their last writes, and then by their revisions. Nil comes first.
func (r *CopyRecord) CompareAge(other *CopyRecord) int {
	a, b := r.GetRevision(), other.GetRevision()
	return cmp.Or(r.GetTraits().AsOfLastWrite(a).Compare(other.GetTraits().AsOfLastWrite(b)), a.Compare(b))
}

// HasState reports whether a record, which may be nil, is of a copy that has entries to give.
func (r *CopyRecord) HasState() bool { return r.GetRevision() != nil && !r.Released }

// Compare orders the watermarks of one seat and namespace. Nil comes first.
func (w *SeatWatermark) Compare(other *SeatWatermark) int {
	return cmp.Or(cmp.Compare(w.GetFirstLife(), other.GetFirstLife()), cmp.Compare(w.GetWatermark().GetBeat(), other.GetWatermark().GetBeat()))
}
