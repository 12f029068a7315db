package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/raftlog"
	"berth.dev/berth/internal/store/state"
	"berth.dev/berth/internal/wire"
)

const salvageBytes = 16 << 20 // of the cache, and of each read of the log

// Salvaged is one shard's data, as a folder has it.
type Salvaged struct {
	disk.Owner
	Shard wire.Shard
	// Data has every entry of the log applied, committed or not: the replica cannot know of its last ones.
	Data kv.Reader
	// Doubtful reports whether some key in [from, to) may not be in Data as it was last written, because a file is missing.
	Doubtful func(from, to []byte) bool
	// Unread is why the latest writes, to any key, may be left out. It is nil if the log is whole.
	Unread error
	// LostKeys visits the keys that were written by the entries which the shard went on without. It is nil if those are not known.
	LostKeys func(visit func(key []byte)) error
}

// Salvage visits each shard in a folder that was set aside, or in the data folder of a node that has stopped. It changes no data.
// It goes on after damage as far as it can, and returns what went wrong. If fs is nil, it is the real file system.
func Salvage(fs vfs.FS, folder string, visit func(Salvaged) error) error {
	if fs == nil {
		fs = vfs.Default
	}
	d, err := disk.Inspect(fs, folder)
	if err != nil {
		return err
	}
	data, missing, err := state.InspectWhatIsLeft(d, state.Config{Shards: d.Shards, CacheBytes: salvageBytes, Log: slog.New(slog.DiscardHandler), Fail: func(error) {}})
	if err != nil {
		return err
	}
	var errs []error
	if len(missing.Files) > 0 {
		errs = append(errs, disk.Corruptf("these files are missing, or of the wrong size: %s", strings.Join(missing.Files, ", ")))
	}
	var unread error
	log, err := raftlog.OpenWhatIsLeft(d, d.Shards, defaultLimits.segmentBytes)
	if err != nil {
		log, unread = nil, fmt.Errorf("the latest writes are left out, since the log cannot be read: %w", err)
	} else if err := log.CheckEnd(); err != nil {
		unread = fmt.Errorf("the latest writes are left out: %w", err)
	}
	errs = append(errs, unread)
	visitNoting := func(found Salvaged) error {
		found.Unread = cmp.Or(unread, found.Unread)
		return visit(found)
	}
	for i := range d.Shards {
		if shard := wire.Shard(i); d.Copy == nil || d.Copy.Shard == shard {
			if err := salvageShard(d, data, missing, log, shard, visitNoting); err != nil {
				errs = append(errs, fmt.Errorf("shard %d: %w", shard, err))
			}
		}
	}
	return errors.Join(append(errs, data.Close())...)
}

func salvageShard(d *disk.Disk, data *state.DB, missing *state.Missing, log *raftlog.Log, shard wire.Shard, visit func(Salvaged) error) (err error) {
	defer disk.Recover(&err)
	mark, err := data.Mark(shard)
	if err != nil {
		return err
	}
	gaps, err := data.FindGaps(missing, shard)
	if err != nil {
		return err
	}
	var unread error
	switch {
	case log == nil:
	case gaps != nil && log.Shard(shard).Base() == 0 && log.Shard(shard).End().Index >= max(1, mark.Index):
		gaps = nil // the log has all that was ever written
		mark, unread = rebuild(data, log.Shard(shard), shard)
	case gaps != nil && gaps.Mark: // entries that are older than the tables would undo a part of their writes
		unread = errors.New("a missing file may say where the log goes on")
	default:
		mark, unread = applyLog(data, log.Shard(shard), shard, mark)
	}
	if unread != nil {
		unread = fmt.Errorf("the latest writes are left out: %w", unread)
	}
	if mark.Index == 0 && gaps == nil {
		return unread
	}
	found := Salvaged{Owner: d.Owner, Shard: shard, Data: data.Reader(shard), Doubtful: gaps.Touch, Unread: unread}
	if d.Copy != nil && log != nil && log.Shard(shard).Base() <= d.Copy.KeptUntil {
		found.LostKeys = func(visit func(key []byte)) error {
			return eachBatch(log.Shard(shard), d.Copy.KeptUntil, func(_ raftlog.Position, batch kv.Batch) error {
				return batch.Each(func(_ kv.Op, key, _ []byte) { visit(key) })
			})
		}
	}
	return errors.Join(unread, visit(found))
}

// rebuild is applyLog from the first entry, with nothing of what the tables have.
func rebuild(data *state.DB, log *raftlog.Shard, shard wire.Shard) (state.Mark, error) {
	var erase kv.Batch
	erase.Add(kv.DeleteRange, nil, []byte{0xff})
	if err := data.Apply(shard, state.Mark{}, erase); err != nil {
		return state.Mark{}, err
	}
	return applyLog(data, log, shard, state.Mark{})
}

// applyLog applies, in memory, all the entries after a mark. It returns how far it got.
func applyLog(data *state.DB, log *raftlog.Shard, shard wire.Shard, mark state.Mark) (state.Mark, error) {
	if err := log.Resume(mark.Position); err != nil {
		return mark, err
	}
	err := eachBatch(log, mark.Index, func(at raftlog.Position, batch kv.Batch) error {
		mark.Position = at
		return data.Apply(shard, mark, batch)
	})
	return mark, err
}

// eachBatch visits the caller's batches among the entries after an index.
func eachBatch(log *raftlog.Shard, after uint64, visit func(raftlog.Position, kv.Batch) error) error {
	for end := log.End().Index; after < end; {
		entries, err := log.Entries(after+1, end+1, salvageBytes)
		if err != nil {
			return err
		}
		for _, e := range entries {
			after = e.Index
			if len(e.Data) == 0 || e.Data[0] == 0 { // the store's own entries start with a zero
				continue
			}
			if err := visit(raftlog.Position{Term: e.Term, Index: after}, e.Data); err != nil {
				return err
			}
		}
	}
	return nil
}
