package archive

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// foldRatio says when runs are folded: once those after one have so many times its records. So a record is written again each time
// that its run grows fourfold, and an index has a few runs of each size.
const foldRatio = 3

// fold merges runs of like size. If horizon is later than the series', it also removes what had been replaced by then.
func (s *series) fold(horizon uint64) error {
	next := s.draft()
	next.Horizon = max(next.Horizon, horizon)
	packer, changed := newPacker(next.Seq, next.Horizon), next.Horizon != s.head.Horizon
	for _, index := range next.Indexes {
		f := &folding{shelf: s.shelf(index.Namespace), packer: packer, undo: s.isUndo(), datacenter: s.datacenter()}
		first := firstToFold(index.Runs)
		if index.Horizon < next.Horizon && slices.ContainsFunc(index.Runs, func(r *wire.ArchiveRun) bool {
			return r.From <= next.Horizon && r.To > index.Horizon // it may have a record that has replaced another in between
		}) {
			first, f.horizon, index.Horizon = 0, next.Horizon, next.Horizon
		}
		if first == len(index.Runs) {
			continue
		}
		runs, err := f.merge(cursorsOf(openRuns(f.shelf, index.Runs[first:])))
		if err != nil {
			return err
		}
		index.Runs, changed = append(index.Runs[:first], runs...), true
	}
	if !changed {
		return nil
	}
	if err := packer.flush(); err != nil {
		return err
	}
	return s.commit(next)
}

// firstToFold returns where the runs begin that are to become one, or their number if none is.
func firstToFold(runs []*wire.ArchiveRun) int {
	first, later := len(runs), uint64(0)
	for i, r := range slices.Backward(runs) {
		if later >= foldRatio*r.Records {
			first = i
		}
		later += r.Records
	}
	return first
}

// folding makes one run of several.
type folding struct {
	shelf      shelf
	packer     *packer
	undo       bool
	datacenter string
	horizon    uint64 // or 0, if nothing is to expire

	moved map[string]*wire.ArchiveRef // by the sum that they had: the blobs of one key that have been looked at
}

func (f *folding) merge(cursors []*cursor) ([]*wire.ArchiveRun, error) {
	if err := seekAll(cursors, position{at: Latest}); err != nil {
		return nil, err
	}
	w, block := &runWriter{shelf: f.shelf, packer: f.packer}, new(blockWriter)
	for first := least(cursors); first != nil; first = least(cursors) {
		records, err := takeKey(cursors, first.Shard, first.Key)
		if err == nil && f.horizon != 0 {
			records, err = f.expire(records)
		}
		for i := 0; err == nil && i < len(records); i++ {
			err = block.add(w, records[i])
		}
		if err != nil {
			return nil, err
		}
	}
	if err := block.flush(); err != nil {
		return nil, err
	}
	return w.end()
}

// expire returns those of a key's records that say how it stood at the horizon or later. It copies their states out of the packs
// that were born before, so that those can be removed.
func (f *folding) expire(records []*wire.ArchiveRecord) (kept []*wire.ArchiveRecord, err error) {
	f.moved = map[string]*wire.ArchiveRef{}
	for _, r := range records {
		old := r.At <= f.horizon
		if old && f.undo {
			break
		}
		if old && r.Kind == wire.ArchiveRecord_STATE && r.Home != f.datacenter {
			r.Kind, r.Content, r.Large, r.Bytes = wire.ArchiveRecord_EXPIRED, nil, false, 0
		}
		depth := 0
		if r.Large {
			depth = 2
		}
		if r.Content, err = f.move(r.Content, depth); err != nil {
			return nil, err
		}
		// If nothing is known of the actor then, the state before may be all that there is of it.
		if kept = append(kept, r); old && r.Kind != wire.ArchiveRecord_UNREAD && r.Kind != wire.ArchiveRecord_LOST {
			break
		}
	}
	return kept, nil
}

// move returns a blob that is like the given one, and has nothing in or under it that is in an old pack.
func (f *folding) move(ref *wire.ArchiveRef, depth int) (*wire.ArchiveRef, error) {
	if ref == nil || depth == 0 && ref.Born >= f.horizon {
		return ref, nil
	}
	if moved := f.moved[string(ref.Sum)]; moved != nil {
		return moved, nil
	}
	content, err := f.shelf.blob(ref)
	if err != nil {
		return nil, err
	}
	stale := ref.Born < f.horizon
	if depth > 0 {
		var list wire.ArchiveList
		if err := list.UnmarshalVT(content); err != nil {
			return nil, err
		}
		for _, item := range list.Items {
			moved, err := f.move(item.Ref, depth-1)
			if err != nil {
				return nil, err
			}
			item.Ref, stale = moved, stale || !sameBlob(moved, item.Ref)
		}
		content = wire.Marshal(&list)
	}
	moved := ref
	if stale {
		moved, err = f.packer.putState(f.shelf, content)
	}
	f.moved[string(ref.Sum)] = moved
	return moved, err
}

func sameBlob(a, b *wire.ArchiveRef) bool { return a.Nonce == b.Nonce && a.Offset == b.Offset }
