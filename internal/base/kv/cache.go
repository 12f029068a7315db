package kv

import (
	"cmp"
	"math"

	"github.com/cespare/xxhash/v2"
)

// cacheBytes is the default size of a shelf, which holds about 100,000 keys and records.
const cacheBytes = 8 << 20

// Cache holds the records that were recently read or written, since a read of the store costs as much as a whole call.
// It keeps them encoded, with no pointer for the garbage collector to follow.
type Cache struct {
	fresh, old shelf
	shelfBytes int // 0 picks the default
}

// NewCache returns one that takes about so many bytes: two shelves, and half as much again for their maps.
func NewCache(bytes int) (c Cache) {
	c.Limit(bytes)
	return c
}

// Limit changes that size. A cache that holds more shrinks as records are added.
func (c *Cache) Limit(bytes int) { c.shelfBytes = min(bytes/3, 1<<30) }

// A shelf is filled once, and then thrown away whole.
type shelf struct {
	spans map[uint64]span // by the hash of the key; of two keys with one hash, the later stays
	bytes []byte
}

// A span is where a key lies on its shelf, and its record right after it. The next byte says by how much the record may grow there.
type span struct {
	start       uint32
	key, record uint16
}

// Get returns a key's encoded record, or nil. It must not be changed.
func (c *Cache) Get(key string) []byte {
	hash := xxhash.Sum64String(key)
	record := c.fresh.get(hash, key)
	if record == nil {
		if record = c.old.get(hash, key); record != nil {
			c.Put(key, record)
		}
	}
	return record
}

func (s *shelf) get(hash uint64, key string) []byte {
	at, ok := s.spans[hash]
	if !ok {
		return nil
	}
	if entry := s.bytes[at.start:][:at.key+at.record]; string(entry[:at.key]) == key {
		return entry[at.key:]
	}
	return nil
}

// Put keeps a copy of a record. It ignores one that is too long, so Drop the key first if that may be.
func (c *Cache) Put(key string, record []byte) {
	if len(key)+len(record) > math.MaxUint16 { // too long for a span, as a namespace's record can be
		return
	}
	s := &c.fresh
	if s.spans == nil || len(s.bytes) >= cmp.Or(c.shelfBytes, cacheBytes) {
		c.fresh, c.old = shelf{spans: map[uint64]span{}}, c.fresh
	}
	s.spans[xxhash.Sum64String(key)] = span{uint32(len(s.bytes)), uint16(len(key)), uint16(len(record))}
	s.bytes = append(append(append(s.bytes, key...), record...), 0)
}

// Drop forgets a key's record.
func (c *Cache) Drop(key string) {
	hash := xxhash.Sum64String(key)
	delete(c.fresh.spans, hash)
	delete(c.old.spans, hash)
}

// Replace is Drop and Put, but writes over the old record if there is room. So a key that is written often does not push the others out.
// What Get has returned for the key must no longer be in use.
func (c *Cache) Replace(key string, record []byte) {
	hash := xxhash.Sum64String(key)
	if c.fresh.get(hash, key) != nil && c.fresh.overwrite(hash, record) {
		delete(c.old.spans, hash) // or it would show again once another key took this hash
		return
	}
	c.Drop(key)
	c.Put(key, record)
}

func (s *shelf) overwrite(hash uint64, record []byte) (fits bool) {
	at := s.spans[hash]
	room := s.bytes[at.start+uint32(at.key):]
	spare := int(at.record) + int(room[at.record]) - len(record)
	if spare < 0 {
		return false
	}
	room[copy(room, record)] = byte(min(spare, math.MaxUint8))
	if len(record) != int(at.record) {
		s.spans[hash] = span{at.start, at.key, uint16(len(record))}
	}
	return true
}
