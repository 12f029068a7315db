package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// Salvaged describes one file that Salvage wrote.
type Salvaged struct {
	File string `json:"file"`
	Contents
	// LostWrites has the keys of the actors that were written by entries which the shard went on without. It is nil if that is not known.
	LostWrites []string `json:"lost_writes"`
	// Copies is only for a file of copies that were set aside. It has, by key, the time up to which each is complete.
	// An actor may be in several such files, whose own times are all the same.
	Copies map[string]time.Time `json:"copies,omitempty"`
}

func (s Salvaged) describe() string {
	text := fmt.Sprintf("%s has %v.\n", s.File, s.Contents)
	if s.Failed > 0 {
		text += "  It lacks others: see the lines that begin with `failed:`.\n"
	}
	if s.LostWrites != nil && len(s.LostWrites) == 0 {
		text += "  None of them has a write that the shard went on without.\n"
	}
	for _, key := range s.LostWrites {
		text += fmt.Sprintf("  The shard went on without a write to %q\n", key)
	}
	for _, key := range slices.Sorted(maps.Keys(s.Copies)) {
		text += fmt.Sprintf("  Its copy of %q is as of %s\n", key, s.Copies[key].Format(time.RFC3339))
	}
	return text
}

// Salvage writes a backup of each shard in some folders that nodes have set aside. It needs no cluster, and replaces no file.
// Each shard has a file to itself, since each has its own date, and damage to one must not cost the others.
func (s *Session) Salvage(ctx context.Context, folders []string, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	var errs []error
	files, text := []Salvaged{}, ""
	for _, folder := range folders {
		err := store.Salvage(nil, folder, func(shard store.Salvaged) error {
			written, err := s.salvageShard(ctx, shard, to)
			for _, file := range written {
				files, text = append(files, file), text+file.describe()
			}
			return err
		})
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", folder, err))
		}
	}
	return errors.Join(append(errs, s.report(files, "%sWrote %d files for `berth restore`.", text, len(files)))...)
}

// salvageShard writes one file of a shard's own actors, and others if it had set aside copies of other datacenters' actors.
func (s *Session) salvageShard(ctx context.Context, shard store.Salvaged, to string) (files []Salvaged, _ error) {
	source := home.NewSalvage(shard.Data, shard.Doubtful, shard.Node.DC(), shard.Shard)
	// A disk knows its datacenter only by number. A restore goes by each actor's binding, and not by this name.
	header := &wire.BackupHeader{
		Cluster: shard.Cluster, Datacenter: fmt.Sprint("dc", shard.Node.DC()), Taken: source.WrittenUntil(), Shards: uint32(shard.Shards),
	}
	var written map[string]bool // by ID
	if shard.LostKeys != nil {
		written = map[string]bool{}
		if err := shard.LostKeys(func(key []byte) { written[states.ActorOfKey(key)] = true }); err != nil {
			return nil, err
		}
	}
	var errs []error
	keep := func(file Salvaged, err error) {
		if errs = append(errs, err); file.File != "" {
			files = append(files, file)
		}
	}
	stem := filepath.Join(to, fmt.Sprintf("%s-shard-%d", header.Datacenter, shard.Shard))
	own := func(add func(*wire.Bundle) error) error {
		if err := source.Each(add); err != nil || shard.Unread == nil {
			return err
		}
		// Nothing says which actors those writes were of. The file must still never pass for whole.
		return add(&wire.Bundle{Shard: uint32(shard.Shard), Omitted: []*wire.Omission{{Key: fmt.Sprint("any actor of shard ", shard.Shard), Reason: shard.Unread.Error()}}})
	}
	keep(s.salvageFile(ctx, stem, header, own, written))
	for _, each := range source.SetAside() {
		dates := map[string]time.Time{}
		file, err := s.salvageFile(ctx, stem+"-copies", header, noteDates(each, dates), nil)
		file.Copies = dates
		keep(file, err)
	}
	return files, errors.Join(errs...)
}

// bundles gives add each of some Bundles in turn.
type bundles func(add func(*wire.Bundle) error) error

func noteDates(each bundles, dates map[string]time.Time) bundles {
	return func(add func(*wire.Bundle) error) error {
		return each(func(b *wire.Bundle) error {
			for _, a := range b.Actors {
				if a.Part == 0 {
					dates[a.Key] = time.UnixMilli(int64(a.WrittenUntil)).UTC()
				}
			}
			return add(b)
		})
	}
}

// salvageFile is given the IDs of the actors that have lost writes, or nil if those are not known.
func (s *Session) salvageFile(ctx context.Context, stem string, header *wire.BackupHeader, each bundles, written map[string]bool) (Salvaged, error) {
	var (
		tally backup.Tally
		lost  []string
	)
	if written != nil {
		lost = []string{}
	}
	note := func(b *wire.Bundle) {
		tally.Count(b)
		s.nameFailures(b.Omitted)
		for _, a := range b.Actors {
			if written[a.Id] && a.Part == 0 {
				lost = append(lost, a.Key)
			}
		}
	}
	path, err := s.writeFile(ctx, stem, func(out io.Writer) error { return writeSalvage(out, header, each, note) },
		func() (string, error) { return unusedName(stem) })
	if err == nil && tally.Failed > 0 {
		err = fmt.Errorf("some actors could not be salvaged, and %q has all the others", path)
	}
	return Salvaged{File: path, Contents: contentsOf(header, tally), LostWrites: lost}, err
}

// writeSalvage puts small actors together, since a restore asks one question for each Bundle.
func writeSalvage(out io.Writer, header *wire.BackupHeader, each bundles, note func(*wire.Bundle)) error {
	buffered := bufio.NewWriterSize(out, wire.PageBytes)
	file, err := backup.NewWriter(buffered, header)
	if err != nil {
		return err
	}
	write := func(b *wire.Bundle) error {
		if len(b.Actors)+len(b.Omitted) == 0 {
			return nil
		}
		note(b)
		return file.Add(wire.Marshal(b))
	}
	small, size := new(wire.Bundle), 0
	err = each(func(b *wire.Bundle) error {
		if len(b.Omitted) > 0 || b.Actors[0].More || b.Actors[0].Part > 0 {
			return write(b)
		}
		small.Shard, small.Actors, size = b.Shard, append(small.Actors, b.Actors[0]), size+b.SizeVT()
		if !wire.BundleFull(len(small.Actors), size) {
			return nil
		}
		full := small
		small, size = new(wire.Bundle), 0
		return write(full)
	})
	if err != nil {
		return err
	}
	return errors.Join(write(small), file.End(), buffered.Flush())
}

func unusedName(stem string) (string, error) {
	path := stem + ".backup"
	for number := 2; ; number++ {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
		path = fmt.Sprintf("%s.%d.backup", stem, number)
	}
}
