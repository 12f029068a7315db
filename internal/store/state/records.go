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

// recordCache has some of one shard's records, each with the value that Pebble has.
//
// Only a flush adds to it, and does so while the buffer that it flushes still hides the old values. A read that added what it
// found could be overtaken by a flush, and leave an old value behind.
type recordCache struct {
	mu    sync.Mutex
	cache kv.Cache
	used  bool // it is for whoever flushes, and needs no lock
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
	c.cache, c.used = kv.Cache{}, false
}

// set takes the lock for one record at a time, since a leader reads in its turn.
func (c *recordCache) set(key, value []byte, ok bool, limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cache.Limit(limit); ok {
		c.cache.Replace(string(key), value)
	} else {
		c.cache.Drop(string(key))
	}
}

// keepRecords follows the commit of a buffer to Pebble, and must come before its release.
func (db *DB) keepRecords(b sortedBuffer, watch *stopwatch) {
	c := &db.shards[b.shard].records
	if db.records.erasedBy(b.buffer) {
		c.clear()
	}
	c.used = true
	held := 0 // a node has only some of the shards
	for i := range db.shards {
		if db.shards[i].records.used {
			held++
		}
	}
	for _, entry := range b.records {
		watch.step()
		value, ok := b.value(int(entry))
		c.set(b.key(int(entry)), value, ok, int(db.records.Bytes)/held)
	}
}
