package backup

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"slices"

	"berth.dev/berth/internal/wire"
)

// AwakeFirst visits each of a file's actors once, in bundles of its own making. Those that were awake come
// before all others: they are few and get most of the calls, so their callers need not wait for the whole file.
// Large actors stay in the file: see Offer.File.
func AwakeFirst(file io.ReadSeeker, visit func(*wire.BackupHeader, *wire.Bundle) error) error {
	for _, awake := range []bool{true, false} {
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		in, err := NewReader(bufio.NewReader(file))
		if err != nil {
			return err
		}
		in.LeaveParts = true
		if err := in.gather(awake, visit); err != nil {
			return err
		}
	}
	return nil
}

// gather fills its bundles, since each costs round trips however few actors it has.
func (r *Reader) gather(awake bool, visit func(*wire.BackupHeader, *wire.Bundle) error) error {
	actors, sizes := map[uint32][]*wire.ActorState{}, map[uint32]int{} // by shard
	flush := func(shard uint32) error {
		bundle := &wire.Bundle{Shard: shard, Actors: actors[shard]}
		delete(actors, shard)
		delete(sizes, shard)
		return visit(r.Header, bundle)
	}
	read, err := r.Next()
	for ; err == nil; read, err = r.Next() {
		for _, a := range read.Actors {
			if a.Awake != awake {
				continue
			}
			shard := read.Shard
			actors[shard], sizes[shard] = append(actors[shard], a), sizes[shard]+a.SizeVT()+int(a.PartBytes)
			if wire.BundleFull(len(actors[shard]), sizes[shard]) {
				if err := flush(shard); err != nil {
					return err
				}
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	for _, shard := range slices.Sorted(maps.Keys(actors)) {
		if err := flush(shard); err != nil {
			return err
		}
	}
	return nil
}
