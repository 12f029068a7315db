package backup

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"

	"berth.dev/berth/internal/wire"
)

// Outdated is given files that are in order, newest first. It returns for each the IDs of the actors of which a later one has newer state.
// A state may be far older than its file, as the copy of a move that was given up is. Memory holds only the IDs of such states.
func Outdated(files []io.ReadSeeker) ([]map[string]bool, error) {
	type state struct {
		file int
		date uint64
	}
	outdated, older := make([]map[string]bool, len(files)), map[string][]state{}
	for i, file := range files {
		outdated[i] = map[string]bool{}
		if i == len(files)-1 && len(older) == 0 {
			break
		}
		in, err := reread(file)
		if err != nil {
			return nil, err
		}
		bundle, err := in.Next()
		for taken := in.Header.Taken; err == nil; bundle, err = in.Next() {
			for _, a := range bundle.Actors {
				date := min(taken, cmp.Or(a.WrittenUntil, taken))
				for _, earlier := range older[a.Id] {
					if earlier.date < date {
						outdated[earlier.file][a.Id] = true
					}
				}
				if date < taken {
					older[a.Id] = append(older[a.Id], state{i, date})
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return outdated, nil
}

// reread starts a file again, and leaves its large actors in it.
func reread(file io.ReadSeeker) (*Reader, error) {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	in, err := NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	in.LeaveParts = true
	return in, nil
}

// AwakeFirst visits each of a file's actors once, in bundles of its own making. Those that were awake come
// before all others: they are few and get most of the calls, so their callers need not wait for the whole file.
// Large actors stay in the file: see Offer.File.
func AwakeFirst(file io.ReadSeeker, visit func(*wire.BackupHeader, *wire.Bundle) error) error {
	for _, awake := range []bool{true, false} {
		in, err := reread(file)
		if err != nil {
			return err
		}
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
