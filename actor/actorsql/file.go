package actorsql

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/sdkcore/dbfile"
	"berth.dev/berth/internal/wire"
)

const (
	pageSize   = 4096
	headerKey  = wire.DatabasePrefix
	headerSize = 28
)

var (
	errChanged   = errors.New("the database was changed during its export")
	errMalformed = errors.New("the database was saved in a form that this host cannot read")
)

// stamp is drawn at random for each change, but for the name of the build, so it names one content of the file. A counter would not do, since
// a failed handler or a restore takes the file back, and other contents would then get the same number.
type stamp [12]byte

// file is the database's file during one Exec. The handler gets none of its writes before save.
type file struct {
	keys   dbfile.Keys
	random io.Reader // for stamps

	// These are stored under headerKey.
	stamp      stamp
	pages      uint32
	lastRowID  int64
	migrations uint32 // how many it has had

	migrated      bool
	migratedPages uint32 // that the migrations added
	adds          bool   // see dbfile.Effect
	storedPages   uint32
	written       map[uint32][]byte
	descent       descent
	err           error // of a read or write; SQLite may report it as another, or go on without the page
}

func pageKey(index uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte(wire.DatabasePrefix), index))
}

func openFile(keys dbfile.Keys) (*file, error) {
	f := &file{keys: keys, random: rand.Reader, written: map[uint32][]byte{}}
	header, err := keys.Read(headerKey)
	if header == nil {
		return f, err
	}
	if len(header) != headerSize {
		return nil, errMalformed
	}
	f.stamp, f.pages, f.lastRowID = stamp(header), binary.BigEndian.Uint32(header[12:]), int64(binary.BigEndian.Uint64(header[16:]))
	f.storedPages, f.migrations = f.pages, binary.BigEndian.Uint32(header[24:])
	return f, nil
}

// ReadAt reads within one page.
func (f *file) ReadAt(p []byte, at int64) (int, error) {
	index := uint32(at / pageSize)
	if index >= f.pages {
		return 0, io.EOF
	}
	page := f.written[index]
	if page == nil && f.err == nil {
		page, f.err = f.descent.read(f.keys, index)
	}
	if f.err == nil && len(page) != pageSize {
		f.err = fmt.Errorf("the database is damaged: page %d is missing, or has the wrong size", index)
	}
	if f.err != nil {
		return 0, f.err
	}
	return copy(p, page[at%pageSize:]), nil
}

// The host reads ahead only of pages that are asked for in rising order. A statement that goes down through the file,
// as "order by … desc" and integrity_check do, would take a round trip for each. So descent gives it stretches that were read upwards.
type descent struct {
	last, steps uint32
	first       uint32
	stretch     [][]byte
}

func (d *descent) read(keys dbfile.Keys, index uint32) ([]byte, error) {
	const leastSteps, mostBelow = 8, 256
	if d.steps++; index >= d.last || d.last-index > 4 { // a scan skips pages here and there
		d.steps = 0
	}
	d.last = index
	if index >= d.first && index-d.first < uint32(len(d.stretch)) {
		return d.stretch[index-d.first], nil
	}
	if d.steps >= leastSteps {
		d.first, d.stretch = index-min(2*d.steps, mostBelow, index), nil
		for i := d.first; i < index; i++ {
			page, err := keys.Read(pageKey(i))
			if err != nil {
				return nil, err
			}
			d.stretch = append(d.stretch, page)
		}
	}
	return keys.Read(pageKey(index))
}

// WriteAt writes one page.
func (f *file) WriteAt(p []byte, at int64) (int, error) {
	if len(p) != pageSize || at%pageSize != 0 {
		f.err = errMalformed
	}
	if f.err != nil {
		return 0, f.err
	}
	index := uint32(at / pageSize)
	for ; f.pages < index; f.pages++ { // SQLite skips the page at 1 GiB, and may skip one that it has freed at once
		f.written[f.pages] = make([]byte, pageSize)
	}
	f.written[index], f.pages = bytes.Clone(p), max(f.pages, index+1)
	if len(f.written)*pageSize > actor.MaxWrittenValues {
		f.err = f.save() // which the host refuses, so that the call fails with too_large as any other would
	}
	return len(p), f.err
}

func (f *file) Size() (int64, error) { return int64(f.pages) * pageSize, nil }

func (f *file) Truncate(size int64) error {
	for ; int64(f.pages)*pageSize > size; f.pages-- {
		delete(f.written, f.pages-1)
	}
	return nil
}

// save makes the writes the handler's.
func (f *file) save() error {
	if len(f.written) == 0 && !f.migrated {
		return nil
	}
	values := make(map[string][]byte, len(f.written)+1)
	for index, page := range f.written {
		values[pageKey(index)] = page
	}
	for index := f.pages; index < f.storedPages; index++ {
		values[pageKey(index)] = nil
	}
	_, _ = io.ReadFull(f.random, f.stamp[:]) // it cannot fail
	copy(f.stamp[:], ownBuild)
	header := append(make([]byte, 0, headerSize), f.stamp[:]...)
	header = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(header, f.pages), uint64(f.lastRowID))
	values[headerKey] = binary.BigEndian.AppendUint32(header, f.migrations)
	return f.keys.Write(values, f.effect())
}

func (f *file) effect() dbfile.Effect {
	if f.storedPages == 0 { // there is nothing to read or to delete
		return dbfile.Effect{Adds: true}
	}
	excused := f.migratedPages
	if !f.adds {
		excused = f.grownPages()
	}
	return dbfile.Effect{Excused: int64(excused) * wire.EntrySize(len(pageKey(0)), pageSize), Adds: f.adds}
}

func (f *file) grownPages() uint32 { return max(f.pages, f.storedPages) - f.storedPages }
