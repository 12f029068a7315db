package archive

import (
	"slices"
	"sync"

	"berth.dev/berth/internal/wire"
)

// foldRatio says when runs are folded: once those after one have so many times its records. So a record is written again each time
// that its run grows fourfold, and an index has a few runs of each size.
const foldRatio = 3

// maxRemembered bounds how many blobs of large states a fold remembers to have moved. Any others may be copied twice.
const maxRemembered = 1 << 20

// fold merges runs of like size. If horizon is later than the series', it also removes what had been replaced by then.
// That may take hours, so passes go on meanwhile, and it holds their lock only at the end.
func (s *series) fold(horizon uint64, passing sync.Locker) error {
	horizon = max(horizon, s.head.Horizon)
	packer, folds, room := newPacker(s.head.Seq+1, horizon), map[string]*folding{}, maxRemembered
	for _, index := range s.head.Indexes {
		f := &folding{shelf: s.shelf(index.Namespace), packer: packer, undo: s.isUndo(), datacenter: s.datacenter(), room: &room}
		f.first, f.end, f.remembered = firstToFold(index.Runs), len(index.Runs), map[string]map[string]*wire.ArchiveRef{}
		if index.Horizon < horizon && slices.ContainsFunc(index.Runs, func(r *wire.ArchiveRun) bool {
			return r.From <= horizon && r.To > index.Horizon // it may have a record that has replaced another in between
		}) {
			f.first, f.horizon = 0, horizon
		}
		if f.first == f.end {
			continue
		}
		var err error
		if f.runs, err = f.merge(index.Runs[f.first:]); err != nil {
			return err
		}
		folds[index.Namespace] = f
	}
	if len(folds) == 0 && horizon == s.head.Horizon {
		return nil
	}
	if err := packer.flush(); err != nil {
		return err
	}
	passing.Lock()
	defer passing.Unlock()
	return s.commitFolds(folds, horizon)
}

// commitFolds puts merged runs in the place of those that they were made of, in what is the newest head by now.
func (s *series) commitFolds(folds map[string]*folding, horizon uint64) error {
	newest, err := s.series(s.head.Series)
	if err != nil {
		return err
	}
	if newest.head.RearrangedIn != s.head.RearrangedIn || newest.head.Seq < s.head.Seq {
		return ErrOvertaken
	}
	next := newest.draft()
	next.Horizon, next.RearrangedIn = horizon, next.Seq
	packer := newPacker(next.Seq, horizon)
	for namespace, f := range folds {
		index := indexIn(next, namespace)
		added := index.Runs[f.end:]
		if f.horizon != 0 { // a large state in those may share chunks with an old one
			f.packer, index.Horizon = packer, horizon
			if added, err = f.merge(added); err != nil {
				return err
			}
		}
		index.Runs = slices.Concat(index.Runs[:f.first], f.runs, added)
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

	first, end int                // of the runs that it replaces
	runs       []*wire.ArchiveRun // with these

	moved      map[string]*wire.ArchiveRef            // by the sum that they had: the blobs of one key that have been looked at
	remembered map[string]map[string]*wire.ArchiveRef // the same of earlier keys, if they have large states
	room       *int                                   // for more of those
}

func (f *folding) merge(runs []*wire.ArchiveRun) ([]*wire.ArchiveRun, error) {
	cursors := cursorsOf(openRuns(f.shelf, runs))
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
	key := records[0].Key
	if f.moved = f.remembered[key]; f.moved == nil {
		f.moved = map[string]*wire.ArchiveRef{}
	}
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
	if records[0].Large && len(f.moved) <= *f.room {
		f.remembered[key], *f.room = f.moved, *f.room-len(f.moved)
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
