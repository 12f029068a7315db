package standby

import (
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Pages never go straight into a copy, since the home may be lost after any of them. They gather under a number of their own.
// With the last page of a whole state, the record switches to that number. The pages of a delta are a journal instead: with
// the last, the record takes the new revision, and they are then written over the copy a step at a time. Until that is done
// the copy is neither read nor changed. Writing them twice does no harm, so the next leader starts again from the first.

const (
	// maxMissingPages bounds how far a page may be ahead of those that have come.
	maxMissingPages = 256

	// Each value in a journal starts with one of these.
	journalDelete, journalPut = 0, 1
)

func (h *Holder) takePage(o offer, r *wire.CopyRecord) wire.DeltaRefusal_Reason {
	finished := r.Revision.GetArrival() == r.Arrival && o.Transfer < r.Beat // or overtaken by what the home has sent since
	switch {
	case o.Transfer == r.Transfer.GetNumber():
	case o.Transfer < r.Transfer.GetNumber() || finished || !o.More && o.Page > 0:
		return wire.DeltaRefusal_PAGES_MISSING
	default:
		h.records.dropTransfer(r)
		r.Transfer = &wire.Transfer{Number: o.Transfer, Copy: nextCopy(r)}
	}
	transfer := r.Transfer
	if o.More && len(transfer.MissingPages)+int(o.Page)-int(transfer.NextPage) > maxMissingPages {
		h.records.put(o.Key, r)
		return wire.DeltaRefusal_LATER
	}
	if !o.More && (o.Page != transfer.NextPage || len(transfer.MissingPages) > 0) {
		return wire.DeltaRefusal_PAGES_MISSING
	}
	h.t.Note("took a page of a copy")
	noteReceipts(r, o.Entries)
	if o.Base == nil {
		h.states.Write(pagesOf(r), o.Entries...)
	} else {
		h.states.Write(pagesOf(r), journalled(o.Entries)...)
	}
	if due := dueIn(o.Entries); due != nil {
		transfer.Due = due
	}
	switch {
	case o.More:
		notePage(transfer, o.Page)
		transfer.HeardAt, r.Setting = h.records.age(), max(r.Setting, o.setting)
		h.records.put(o.Key, r)
	case o.Base == nil:
		h.records.retire(r, o.Revision, o.RecoveredFrom, o.Ancestors...)
		r.Copy, r.Transfer = transfer.Copy, nil
		h.advance(o, r, transfer.Due)
	default:
		transfer.Applying = true
		h.records.spill(r, nil) // or they would hide what the journal writes
		h.advance(o, r, transfer.Due)
		h.journals.start(o.Key)
	}
	return taken
}

func notePage(transfer *wire.Transfer, page uint32) {
	for ; transfer.NextPage <= page; transfer.NextPage++ {
		transfer.MissingPages = append(transfer.MissingPages, transfer.NextPage)
	}
	transfer.MissingPages = slices.DeleteFunc(transfer.MissingPages, func(missing uint32) bool { return missing == page })
}

func journalled(entries []*wire.Entry) []*wire.Entry {
	journal := make([]*wire.Entry, len(entries))
	for i, e := range entries {
		journal[i] = &wire.Entry{Key: e.Key, Value: []byte{journalDelete}}
		if !e.Deleted {
			journal[i].Value = append([]byte{journalPut}, e.Value...)
		}
	}
	return journal
}

// journals writes the deltas that came in pages over their copies. It takes one step for each commit, and the actors take turns.
type journals struct {
	t       *lead.Term
	states  *states.Table
	records *records
	queue   []journalStep
	queued  map[string]bool
}

// journalStep is where the journal of one transfer goes on.
type journalStep struct {
	key, id  string
	transfer uint64
	from     []byte
}

// start is for a record that is being applied. It does nothing if that is under way.
func (j *journals) start(key string) {
	if j.queued[key] {
		return
	}
	j.queued[key] = true
	j.queue = append(j.queue, journalStep{key: key})
	if len(j.queued) == 1 {
		j.t.Confirm(j.next)
	}
}

func (j *journals) next() {
	step := j.queue[0]
	j.queue = j.queue[1:]
	j.records.onceDurable(step.key, func(r *wire.CopyRecord) {
		if more := j.write(&step, r); more {
			j.queue = append(j.queue, step)
		} else {
			delete(j.queued, step.key)
		}
		if len(j.queue) > 0 {
			j.t.Confirm(j.next)
		}
	})
}

func (j *journals) write(step *journalStep, r *wire.CopyRecord) (more bool) {
	if !r.GetTransfer().GetApplying() { // it has been erased
		return false
	}
	if step.id != r.Id || step.transfer != r.Transfer.Number {
		step.id, step.transfer, step.from = r.Id, r.Transfer.Number, nil
	}
	var entries []*wire.Entry
	entries, step.from = j.states.Page(pagesOf(r), step.from, wire.PageBytes)
	for _, e := range entries {
		e.Deleted, e.Value = e.Value[0] == journalDelete, e.Value[1:]
	}
	j.states.Write(copyOf(r), entries...)
	if step.from == nil {
		j.records.dropTransfer(r)
	}
	j.records.put(step.key, r)
	return step.from != nil
}
