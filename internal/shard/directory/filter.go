package directory

import (
	"bytes"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// Scanning this many keys costs about as much as one read that finds nothing.
	keysPerMiss = 128
	// But each scan first sorts the store's recent writes, so ever more misses share one, up to this many.
	maxMissesPerScan = 128

	firstLayerWords = 1 << 12
	keysPerWord     = 4
	bitsPerKey      = 6
)

// filter knows of most keys that have no binding that they have none. Every datacenter asks that
// about every new key, and the store's answer cost more than the rest of a create.
//
// It is a Bloom filter of the keys written in this term and of those scanned so far. Only a read that
// finds nothing makes it scan further, so a new leader starts at once, and pays only if keys are being created.
// It takes two to four bytes for a key.
type filter struct {
	layers  [][]uint64 // each twice the size of the one before
	room    int        // for keys in the last
	next    []byte     // the first key that has yet to be scanned
	scanned bool       // all of them have been

	scanning           bool // beside the leader
	misses, lastMisses int  // since the last scan, and before it
}

// rulesOut reports whether a key certainly has no binding.
func (f *filter) rulesOut(key string) bool {
	if !f.scanned && key >= string(f.next) {
		return false
	}
	word, bits := spot(wire.HashKey(key))
	for _, layer := range f.layers {
		if layer[word&(len(layer)-1)]&bits == bits {
			return false
		}
	}
	return true
}

// add must be told of each key that gets its first binding, since a scan sees only what is durable.
func (f *filter) add(hash uint64) {
	if f.room == 0 {
		words := firstLayerWords << len(f.layers)
		f.layers, f.room = append(f.layers, make([]uint64, words)), words*keysPerWord
	}
	f.room--
	word, bits := spot(hash)
	layer := f.layers[len(f.layers)-1]
	layer[word&(len(layer)-1)] |= bits
}

// extend takes note of a miss, and now and then scans more keys, if any are left.
func (f *filter) extend(t *lead.Term) {
	if f.scanned {
		return
	}
	if f.misses++; f.scanning || f.misses < min(2*f.lastMisses, maxMissesPerScan) {
		return
	}
	f.scanning, f.misses, f.lastMisses = true, 0, min(f.misses, maxMissesPerScan)
	from, most := f.next, f.lastMisses*keysPerMiss
	var hashes []uint64
	var next []byte
	t.Beside(func() {
		t.Scan(lead.Bindings, "", from, func(key, _ []byte) bool {
			if len(hashes) == most {
				next = bytes.Clone(key)
				return false
			}
			hashes = append(hashes, wire.HashKey(string(key)))
			return true
		})
	}, func() {
		for _, hash := range hashes {
			f.add(hash)
		}
		f.next, f.scanned, f.scanning = next, next == nil, false
	})
}

// spot keeps a key's bits in one word, so that a layer costs one miss of the processor's cache.
func spot(hash uint64) (word int, bits uint64) {
	word = int(hash >> 33) // the low bits chose the shard
	hash *= 0x9e3779b97f4a7c15
	for range bitsPerKey {
		bits |= 1 << (hash >> 58)
		hash <<= 6
	}
	return word, bits
}
