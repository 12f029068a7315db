// Package kv is all that protocol code knows of storage: an ordered key-value
// space that it reads, and batches of writes that it hands over to be committed.
package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// Reader reads one shard's committed data. It has no errors to return: a
// replica that cannot read its disk stops, and is repaired from its peers.
type Reader interface {
	// Get returns a value that the caller may keep.
	Get(key []byte) (value []byte, ok bool)
	// Scan visits [from, to) in order until visit returns false. The slices are valid only during the visit.
	Scan(from, to []byte, visit func(key, value []byte) bool)
}

// MemoryReader is a Reader that can tell when a Get would not wait for the disk.
type MemoryReader interface {
	InMemory(key []byte) bool
}

// InMemory reports whether r is known to have a key in memory. That may change at any moment, so nothing but speed may depend on it.
func InMemory(r Reader, key []byte) bool {
	m, ok := r.(MemoryReader)
	return ok && m.InMemory(key)
}

// Cursor is a Scan that can be paused. However long that takes, it sees the data as it was when the cursor was opened.
// It is for one goroutine at a time.
type Cursor interface {
	// Each visits keys in order until visit refuses one, which is where the next call begins.
	// It reports false if the store has closed the cursor, which it may do to one that is left unused.
	Each(visit func(key, value []byte) bool) (open bool)
	// Seek has the next Each begin at a key, or at the first one after it. That may lie behind, but not before the cursor's range.
	Seek(key []byte)
	Close()
}

// CursorReader is a Reader that can keep a moment of its data without copying it.
type CursorReader interface {
	Cursor(from, to []byte) Cursor
}

// OpenCursor returns a cursor over [from, to). Unless r is a CursorReader, as the real store is, it copies the whole range.
func OpenCursor(r Reader, from, to []byte) Cursor {
	if opener, ok := r.(CursorReader); ok {
		return opener.Cursor(from, to)
	}
	c := new(copied)
	r.Scan(from, to, func(key, value []byte) bool {
		c.all = append(c.all, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	c.left = c.all
	return c
}

type copied struct{ all, left [][2][]byte }

func (c *copied) Seek(key []byte) {
	at, _ := slices.BinarySearchFunc(c.all, key, func(entry [2][]byte, key []byte) int { return bytes.Compare(entry[0], key) })
	c.left = c.all[at:]
}

func (c *copied) Each(visit func(key, value []byte) bool) bool {
	for len(c.left) > 0 && visit(c.left[0][0], c.left[0][1]) {
		c.left = c.left[1:]
	}
	return true
}

func (c *copied) Close() { *c = copied{} }

// Bulk is the first byte of the keys that take most of the writes, and are read mostly by Scan.
// The store keeps them apart from those that sort later. That changes what things cost, and nothing else.
const Bulk = 'a'

// Op is a kind of write.
type Op byte

// The kinds of write. Their numbers are part of the disk format.
const (
	Put Op = iota + 1
	Delete
	DeleteRange // from the key up to, and not including, the value
)

// Batch is a list of writes that commit together, in its encoded form.
type Batch []byte

// Add appends a write.
func (b *Batch) Add(op Op, key, value []byte) {
	buf := append(*b, byte(op))
	buf = append(binary.AppendUvarint(buf, uint64(len(key))), key...)
	*b = append(binary.AppendUvarint(buf, uint64(len(value))), value...)
}

// ErrMalformed means that bytes were not made by Batch.Add.
var ErrMalformed = errors.New("malformed batch")

// Each visits the writes in order. The slices point into the batch.
func (b Batch) Each(visit func(op Op, key, value []byte)) error {
	for len(b) > 0 {
		op := Op(b[0])
		key, rest, keyOK := cutField(b[1:])
		value, rest, valueOK := cutField(rest)
		if !keyOK || !valueOK || op < Put || op > DeleteRange {
			return ErrMalformed
		}
		visit(op, key, value)
		b = rest
	}
	return nil
}

func cutField(buf []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(buf)
	if n <= 0 || size > uint64(len(buf)-n) {
		return nil, nil, false
	}
	return buf[n : n+int(size)], buf[n+int(size):], true
}

// PrefixEnd returns the first key after all that start with prefix, which must not be all 0xff.
func PrefixEnd(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return append(prefix[:last:last], prefix[last]+1)
}
