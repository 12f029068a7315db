package state

import (
	"bytes"
	"strings"
	"sync"

	"berth.dev/berth/internal/base/kv"
)

// Records says which keys stay in memory after they have been flushed.
//
// A new leader knows nothing of its actors, and reads a few records of each one that is called. From Pebble that took a
// second or two of CPU time for each shard that changed hands. Every replica has just written most of those records, so it
// keeps them. See journal/records-on-every-replica.md.
type Records struct {
	// Tables has the first bytes of those keys. An erased range that touches one of them drops all of its shard's records.
	Tables string
	// Bytes is about the most memory that they take, in all shards together.
	Bytes int64
}

func (r Records) has(key []byte) bool {
	return len(key) > 0 && strings.IndexByte(r.Tables, key[0]) >= 0
}

func (r Records) erasedBy(b *buffer) bool {
	for _, table := range []byte(r.Tables) {
		if first, end := b.erased.overlapping(span{[]byte{table}, kv.PrefixEnd([]byte{table})}); first < end {
			return true
		}
	}
	return false
}

// recordCache has some of one shard's records, each with the value that it was last flushed with.
//
// Only a flush adds to it, and does so while the buffer that it flushes still hides the old values. A read that added what it
// found could be overtaken by a flush, and leave an old value behind.
type recordCache struct {
	mu    sync.Mutex
	cache kv.Cache
	share Records // zero until the shard is flushed. Only whoever flushes uses it.
}

func (c *recordCache) get(key []byte) (value []byte, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	value = c.cache.Get(string(key))
	return bytes.Clone(value), value != nil
}

// clear must come before any change to the shard in Pebble, other than a flush.
func (c *recordCache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cache, c.share = kv.Cache{}, Records{}
}

// note takes the lock for one record at a time, since a leader reads in its turn.
func (c *recordCache) note(key, value []byte, ok bool) {
	if !c.share.has(key) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cache.Limit(int(c.share.Bytes)); ok {
		c.cache.Replace(string(key), value)
	} else {
		c.cache.Drop(string(key))
	}
}

// recordsFor makes a shard's records ready for the flush of a buffer.
func (db *DB) recordsFor(b sortedBuffer) *recordCache {
	c := &db.shards[b.shard].records
	if db.records.erasedBy(b.buffer) {
		c.clear()
	}
	held := int64(1) // a node has only some of the shards
	for i := range db.shards {
		if other := &db.shards[i].records; other != c && other.share != (Records{}) {
			held++
		}
	}
	c.share = Records{db.records.Tables, db.records.Bytes / held}
	return c
}
