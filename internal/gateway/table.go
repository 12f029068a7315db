package gateway

import "berth.dev/berth/internal/wire"

// keyHash is a key's wire.SecretHash, so nobody can choose keys that crowd one part of a table. It is never 0.
type keyHash uint64

func hashOf(key string) keyHash { return keyHash(max(1, wire.SecretHash(key))) }

// table is a map for what every call looks up. A shard's tables have left the processor's cache by its next call, and a Go map then
// takes four misses in a row. This one probes linearly in one array, and takes one. It has no order to list its entries in,
// so nothing depends on the secret. The zero value is empty.
type table[V any] struct {
	slots []tableSlot[V] // a power of two, of which at least a quarter are free
	count int
}

type tableSlot[V any] struct {
	hash  keyHash // 0 if it is free
	value V
}

const fewestSlots = 8

// seek returns where a hash is, or else the free slot where it would go. There must be slots.
func (t *table[V]) seek(hash keyHash) int {
	mask := len(t.slots) - 1
	i := int(hash) & mask
	for t.slots[i].hash != hash && t.slots[i].hash != 0 {
		i = (i + 1) & mask
	}
	return i
}

func (t *table[V]) get(hash keyHash) (value V, ok bool) {
	if t.count == 0 {
		return value, false
	}
	slot := &t.slots[t.seek(hash)]
	return slot.value, slot.hash != 0
}

// put reports whether the hash is new.
func (t *table[V]) put(hash keyHash, value V) (added bool) {
	if 4*t.count >= 3*len(t.slots) {
		t.grow()
	}
	slot := &t.slots[t.seek(hash)]
	if added = slot.hash == 0; added {
		t.count++
	}
	slot.hash, slot.value = hash, value
	return added
}

func (t *table[V]) grow() {
	old := t.slots
	t.slots = make([]tableSlot[V], max(fewestSlots, 2*len(old)))
	for i := range old {
		if old[i].hash != 0 {
			t.slots[t.seek(old[i].hash)] = old[i]
		}
	}
}

// remove reports whether the hash was there.
func (t *table[V]) remove(hash keyHash) bool {
	if t.count == 0 {
		return false
	}
	hole, mask := t.seek(hash), len(t.slots)-1
	if t.slots[hole].hash == 0 {
		return false
	}
	// A search ends at a free slot, so each later entry whose search passes the hole must move into it.
	for i := (hole + 1) & mask; t.slots[i].hash != 0; i = (i + 1) & mask {
		if (i-int(t.slots[i].hash))&mask >= (i-hole)&mask {
			t.slots[hole], hole = t.slots[i], i
		}
	}
	t.slots[hole] = tableSlot[V]{}
	t.count--
	return true
}

// largeTable is a table in parts that grow one at a time, so that no call waits while a million entries move.
type largeTable[V any] struct {
	parts [1 << partBits]table[V]
	count int
}

const partBits = 5

func (t *largeTable[V]) part(hash keyHash) *table[V] { return &t.parts[hash>>(64-partBits)] }

func (t *largeTable[V]) get(hash keyHash) (V, bool) { return t.part(hash).get(hash) }

func (t *largeTable[V]) put(hash keyHash, value V) {
	if t.part(hash).put(hash, value) {
		t.count++
	}
}

func (t *largeTable[V]) remove(hash keyHash) {
	if t.part(hash).remove(hash) {
		t.count--
	}
}
