// Package backup is the operator's end of a backup and of a restore: the file, and what to ask next.
// It is pure. Whether an actor may be restored is for its home alone to say: see shard/home/restore.go.
//
// # A backup, and a restore
//
// The command asks shards' leaders, a few at a time, for their next actors. The leader proves its lead once, and then
// reads each actor's state through one cursor, on another goroutine (shard/home/backup.go). A state of more than a page
// travels, and lies in the file, as a series of parts, and the cursor stays open between them (store/state/cursor.go,
// parts.go). It also lists the actors that left recently or may be arriving, and the command reads those from their
// homes (take.go).
//
// Each state has a revision, the number of the Save that made it, by which a restore tells which of two is the newer
// (shard/home/revision.go). Before it replaces a file, it asks the present home of each actor in that whether the actor
// may still need it (check.go, shard/home/earlier.go). A restore begins with the actors that were awake (order.go). It
// finds each as a pinned call would, which gives an orphan a new home. Its home stops it as for a reschedule, checks
// that it has lost its state and written nothing since, and writes
// the pages in place, under a note that makes them count for nothing until the last (shard/home/restore.go). One more
// entry tells its host to run the hook for lost state. A hold keeps such actors from waking meanwhile. It follows from
// the loss itself, and its release is decided under a key that no actor can have (shard/directory/hold.go). A release
// may also start those actors afresh, and each home then wakes its own once, to be told (shard/home/afresh.go).
package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"berth.dev/berth/internal/wire"
)

// A file can be written and read in one pass. Numbers are big-endian.
//
//	magic | version (4) | a record of a BackupHeader | a record of each Bundle | an empty record
//	record: length (8) | message | CRC-32C (4)
//
// Each checksum covers all that came before it but the checksums, so no record can be dropped, repeated or moved.
const (
	magic   = "berth backup\n"
	version = 3
	// maxRecord holds because each Bundle has come in one frame.
	maxRecord = wire.MaxFrame
)

var (
	order      = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errTruncated = errors.New("the backup is cut short")
	errDamaged   = errors.New("the backup is damaged")
)

// Writer writes a file. It is whole only once End has returned nil.
type Writer struct {
	w   io.Writer
	sum uint32
}

// NewWriter begins a file.
func NewWriter(w io.Writer, header *wire.BackupHeader) (*Writer, error) {
	out := &Writer{w: w}
	if err := out.write(order.AppendUint32([]byte(magic), version)); err != nil {
		return nil, err
	}
	return out, out.Add(wire.Marshal(header))
}

// Add writes an encoded Bundle that is not empty.
func (w *Writer) Add(message []byte) error {
	if len(message) > maxRecord {
		return fmt.Errorf("a record of %d bytes could not be read back", len(message))
	}
	if err := errors.Join(w.write(order.AppendUint64(nil, uint64(len(message)))), w.write(message)); err != nil {
		return err
	}
	_, err := w.w.Write(order.AppendUint32(nil, w.sum))
	return err
}

// End says that nothing is missing.
func (w *Writer) End() error { return w.Add(nil) }

func (w *Writer) write(data []byte) error {
	w.sum = crc32.Update(w.sum, castagnoli, data)
	_, err := w.w.Write(data)
	return err
}

// Reader reads a file. What it returns is as it was written, but only io.EOF shows that it was all.
type Reader struct {
	Header *wire.BackupHeader
	// LeaveParts keeps large actors out of memory. Each then has PartOffsets in place of its entries, for ReadPart.
	LeaveParts bool

	r      io.Reader
	sum    uint32
	offset uint64
	large  map[uint32]*largeActor // by shard: the one whose parts are being read
}

// NewReader reads as far as the header.
func NewReader(r io.Reader) (*Reader, error) {
	in := &Reader{r: r, Header: new(wire.BackupHeader), large: map[uint32]*largeActor{}}
	start, err := in.read(len(magic) + 4)
	switch {
	case !bytes.HasPrefix([]byte(magic), start[:min(len(start), len(magic))]):
		return nil, errors.New("that is not a Berth backup")
	case err != nil:
		return nil, err
	case order.Uint32(start[len(magic):]) != version:
		return nil, fmt.Errorf("the backup has format %d, and this berth reads %d: use the one that wrote it", order.Uint32(start[len(magic):]), version)
	}
	header, err := in.record()
	if err == nil && (len(header) == 0 || wire.UnmarshalWithin(in.Header, header, wire.MaxDecodedBundle) != nil) {
		err = errDamaged
	}
	return in, err
}

// nextRecord returns a Bundle as it was written.
func (r *Reader) nextRecord() (*wire.Bundle, error) {
	message, err := r.record()
	switch {
	case err != nil:
		return nil, err
	case len(message) > 0:
		bundle := new(wire.Bundle)
		if wire.UnmarshalWithin(bundle, message, wire.MaxDecodedBundle) != nil {
			return nil, errDamaged
		}
		return bundle, nil
	}
	if _, err = r.read(1); errors.Is(err, errTruncated) {
		return nil, io.EOF
	} else if err != nil {
		return nil, err
	}
	return nil, errors.New("the backup goes on after its end")
}

func (r *Reader) record() ([]byte, error) {
	length, err := r.read(8)
	if err != nil {
		return nil, err
	}
	if order.Uint64(length) > maxRecord {
		return nil, errDamaged
	}
	message, err := r.read(int(order.Uint64(length)))
	if err != nil {
		return nil, err
	}
	want := r.sum
	sum, err := r.read(4)
	if r.sum = want; err == nil && order.Uint32(sum) != want {
		err = errDamaged
	}
	return message, err
}

// read takes memory only as bytes arrive, since a length may be damaged.
func (r *Reader) read(length int) ([]byte, error) {
	var buf bytes.Buffer
	buf.Grow(min(length, 2*wire.PageBytes) + bytes.MinRead)
	_, err := io.CopyN(&buf, r.r, int64(length))
	if errors.Is(err, io.EOF) {
		err = errTruncated
	}
	r.sum = crc32.Update(r.sum, castagnoli, buf.Bytes())
	r.offset += uint64(buf.Len())
	return buf.Bytes(), err
}
