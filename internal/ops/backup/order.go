package backup

import (
	"bufio"
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/wire"
)

// comparedAtOnce is about how many states Outdated holds in memory, each in some 200 bytes.
const comparedAtOnce = 500_000

// Outdated is given files in the order of their turns, and how many actors they have together. It returns for each the IDs of the
// actors of which a later one has newer state. No order of the files avoids those: backups overlap, a clock may be wrong, and a state
// may be far older than its file, as the copy of a move that was given up is.
func Outdated(files []io.ReadSeeker, actors int) ([]map[string]bool, error) {
	return inPasses(files, actors, func(inPass func(string) bool, outdated []map[string]bool) error {
		return findOutdated(files, inPass, outdated)
	})
}

// inPasses calls find for one part of the actors after another, so that each fits in memory.
func inPasses(files []io.ReadSeeker, actors int, find func(inPass func(string) bool, outdated []map[string]bool) error) ([]map[string]bool, error) {
	outdated := make([]map[string]bool, len(files))
	for i := range outdated {
		outdated[i] = map[string]bool{}
	}
	if len(files) < 2 {
		return outdated, nil
	}
	passes := uint32(actors/comparedAtOnce + 1)
	for pass := range passes {
		inPass := func(id string) bool { return crc32.Checksum([]byte(id), castagnoli)%passes == pass }
		if err := find(inPass, outdated); err != nil {
			return nil, err
		}
	}
	return outdated, nil
}

// findOutdated reads the files once, for some of the actors.
func findOutdated(files []io.ReadSeeker, inPass func(id string) bool, outdated []map[string]bool) error {
	type state struct {
		file     int
		revision *wire.Revision
		date     uint64
	}
	seen := map[string][]state{}
	for i, file := range files {
		in, err := reread(file)
		if err != nil {
			return err
		}
		bundle, err := in.Next()
		for taken := in.Header.Taken; err == nil; bundle, err = in.Next() {
			for _, a := range bundle.Actors {
				if !inPass(a.Id) {
					continue
				}
				date := min(taken, cmp.Or(a.WrittenUntil, taken))
				for _, earlier := range seen[a.Id] {
					if home.Supersedes(a.Revision, date, earlier.revision, earlier.date) {
						outdated[earlier.file][a.Id] = true
					}
				}
				seen[a.Id] = append(seen[a.Id], state{i, a.Revision, date})
			}
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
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

func (r *Reader) gather(awake bool, visit func(*wire.BackupHeader, *wire.Bundle) error) error {
	b := newBundler(visit)
	read, err := r.Next()
	for ; err == nil; read, err = r.Next() {
		for _, a := range read.Actors {
			if a.Awake != awake {
				continue
			}
			if err := b.add(r.Header, read.Shard, a); err != nil {
				return err
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	return b.flushAll()
}

// bundler fills its bundles, since each costs round trips however few actors it has.
type bundler struct {
	header *wire.BackupHeader
	visit  func(*wire.BackupHeader, *wire.Bundle) error
	actors map[uint32][]*wire.ActorState // by shard
	sizes  map[uint32]int
}

func newBundler(visit func(*wire.BackupHeader, *wire.Bundle) error) *bundler {
	return &bundler{visit: visit, actors: map[uint32][]*wire.ActorState{}, sizes: map[uint32]int{}}
}

func (b *bundler) add(header *wire.BackupHeader, shard uint32, a *wire.ActorState) error {
	b.header, b.actors[shard] = header, append(b.actors[shard], a)
	b.sizes[shard] += a.SizeVT() + int(a.PartBytes)
	if wire.BundleFull(len(b.actors[shard]), b.sizes[shard]) {
		return b.flush(shard)
	}
	return nil
}

func (b *bundler) flush(shard uint32) error {
	bundle := &wire.Bundle{Shard: shard, Actors: b.actors[shard]}
	delete(b.actors, shard)
	delete(b.sizes, shard)
	return b.visit(b.header, bundle)
}

func (b *bundler) flushAll() error {
	for _, shard := range slices.Sorted(maps.Keys(b.actors)) {
		if err := b.flush(shard); err != nil {
			return err
		}
	}
	return nil
}
