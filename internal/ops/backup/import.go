package backup

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"

	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/wire"
)

// EachActor visits all of a file's actors, even those that have saved nothing. Large ones stay in the file: see Offer.File.
// The header names the actor's home as its datacenter, since a backup also has the actors that have lately moved away.
func EachActor(file io.ReadSeeker, visit func(*wire.BackupHeader, *wire.ActorState) error) error {
	in, err := reread(file)
	for err == nil {
		var bundle *wire.Bundle
		if bundle, err = in.Next(); err != nil {
			break
		}
		bundle.Actors = append(bundle.Actors, bundle.Blank...)
		OmitUnrestorable(in.Header, bundle)
		header := in.Header.CloneVT()
		header.Datacenter = cmp.Or(bundle.Home, header.Datacenter)
		for _, a := range bundle.Actors {
			if err := visit(header, a); err != nil {
				return err
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// candidate is one file's state for a key.
type candidate struct {
	file     int
	id       string
	blank    bool
	revision *wire.Revision
	date     uint64
}

// supersedes goes by the clock only between two actors of one key.
func (c candidate) supersedes(other candidate) bool {
	switch {
	case c.id != other.id:
		return c.date > other.date
	case c.blank || other.blank:
		return !c.blank
	}
	return home.Supersedes(c.revision, c.date, other.revision, other.date)
}

// OutdatedKeys is given files and how many actors they have together. It returns for each the keys of which another has newer
// state. An import makes only one actor for a key, so unlike a restore it cannot offer them all and leave the choice to the home.
func OutdatedKeys(files []io.ReadSeeker, actors int) ([]map[string]bool, error) {
	return inPasses(files, actors, func(inPass func(string) bool, outdated []map[string]bool) error {
		_, err := findNewest(files, inPass, func(file int, key string) { outdated[file][key] = true })
		return err
	})
}

// NewestFile returns the index of the file that has a key's newest state, or -1.
func NewestFile(files []io.ReadSeeker, key string) (int, error) {
	newest, err := findNewest(files, func(other string) bool { return other == key }, func(int, string) {})
	if c, found := newest[key]; found {
		return c.file, nil
	}
	return -1, err
}

// findNewest reads the files once, for the wanted keys. It tells outdated of each file in which one of them is not the newest.
func findNewest(files []io.ReadSeeker, wanted func(key string) bool, outdated func(file int, key string)) (map[string]candidate, error) {
	newest := map[string]candidate{}
	for i, file := range files {
		err := EachActor(file, func(header *wire.BackupHeader, a *wire.ActorState) error {
			if !wanted(a.Key) {
				return nil
			}
			c := candidate{file: i, id: a.Id, blank: len(a.Entries)+len(a.PartOffsets) == 0, revision: a.Revision, date: header.Taken}
			if a.WrittenUntil != 0 {
				c.date = min(c.date, a.WrittenUntil)
			}
			best, seen := newest[a.Key]
			if !seen || c.supersedes(best) {
				best, c = c, best
			}
			if newest[a.Key] = best; seen && c.file != best.file {
				outdated(c.file, a.Key)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return newest, nil
}

// Reshard visits the wanted actors of a file in bundles for a cluster with so many shards. wanted may change an actor's key.
// The actors of a bundle had one home, which the header names.
func Reshard(file io.ReadSeeker, shards int, wanted func(*wire.ActorState) bool, visit func(*wire.BackupHeader, *wire.Bundle) error) error {
	byHome := map[string]*bundler{}
	err := EachActor(file, func(header *wire.BackupHeader, a *wire.ActorState) error {
		if !wanted(a) {
			return nil
		}
		if byHome[header.Datacenter] == nil {
			byHome[header.Datacenter] = newBundler(visit)
		}
		return byHome[header.Datacenter].add(header, uint32(wire.ShardOf(a.Key, shards)), a)
	})
	for _, home := range slices.Sorted(maps.Keys(byHome)) {
		if err == nil {
			err = byHome[home].flushAll()
		}
	}
	return err
}

// RunsUncalled reports whether one of a file's actors may have alarms or tasks.
func RunsUncalled(file io.ReaderAt, a *wire.ActorState) bool {
	entries := a.Entries
	if len(a.PartOffsets) > 0 { // only small entries come before the one in question
		var err error
		if entries, err = ReadPart(file, a.PartOffsets[0]); err != nil {
			return true
		}
	}
	return slices.ContainsFunc(entries, func(e *wire.Entry) bool { return string(e.Key) == wire.DueKey })
}

// Source is a file that can be read again, from anywhere.
type Source interface {
	io.ReadSeeker
	io.ReaderAt
}

// Extract writes a backup that has only one of a file's actors.
func Extract(file Source, key string, out io.Writer) error {
	errFound := errors.New("found")
	err := EachActor(file, func(header *wire.BackupHeader, a *wire.ActorState) error {
		if a.Key != key {
			return nil
		}
		if err := writeActor(file, header, a, out); err != nil {
			return err
		}
		return errFound
	})
	if errors.Is(err, errFound) {
		return nil
	}
	return err
}

func writeActor(file io.ReaderAt, header *wire.BackupHeader, a *wire.ActorState, out io.Writer) error {
	header.Export = true
	w, err := NewWriter(out, header)
	offsets := a.PartOffsets
	a.PartOffsets, a.PartBytes = nil, 0
	bundle := &wire.Bundle{Shard: uint32(wire.ShardOf(a.Key, int(header.Shards))), Actors: []*wire.ActorState{a}}
	for part := 0; err == nil && part < max(1, len(offsets)); part++ {
		if len(offsets) > 0 {
			a.Part, a.More = uint32(part), part < len(offsets)-1
			if a.Entries, err = ReadPart(file, offsets[part]); err != nil {
				return err
			}
		}
		err = w.Add(wire.Marshal(bundle))
	}
	if err != nil {
		return err
	}
	return w.End()
}
