package state

import "hash/maphash"

// seed keeps whoever picks the keys from picking their hashes. Nothing that can be seen depends on it.
var seed = maphash.MakeSeed()

// hashOf is never 0, which marks an empty slot.
func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) | 1 }

type hashed struct {
	hash  uint32
	entry int32
}

// maxUnindexed is how many keys are added to an index together. Its slots are seldom in the processor's cache,
// and keys that are added together wait for memory side by side. In Go's map they would not.
const maxUnindexed = 64

// index finds the last entry that was added with a hash.
type index struct {
	slots     []hashed // nearly in the order of their hashes, so growing reads and writes memory in order
	used      int
	unindexed []hashed
}

func (x *index) add(h hashed) {
	if x.unindexed = append(x.unindexed, h); len(x.unindexed) == maxUnindexed {
		x.catchUp()
	}
}

func (x *index) last(hash uint32) (entry int, ok bool) {
	x.catchUp()
	s := x.slot(hash)
	return int(s.entry), s.hash != 0
}

func (x *index) catchUp() {
	if 3*(x.used+maxUnindexed) > 2*len(x.slots) {
		old := x.slots
		x.slots = make([]hashed, max(2*len(old), 2*maxUnindexed))
		for _, h := range old {
			if h.hash != 0 {
				*x.slot(h.hash) = h
			}
		}
	}
	if len(x.unindexed) == 0 {
		return
	}
	var sum uint32
	for _, h := range x.unindexed {
		sum += x.slots[x.home(h.hash)].hash
	}
	fetched.Store(sum)
	for _, h := range x.unindexed {
		s := x.slot(h.hash)
		if s.hash == 0 {
			x.used++
		}
		*s = h
	}
	x.unindexed = x.unindexed[:0]
}

func (x *index) home(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

// slot returns the one that has a hash, or else the empty one where it belongs.
func (x *index) slot(hash uint32) *hashed {
	for i := x.home(hash); ; i = (i + 1) & (len(x.slots) - 1) {
		if s := &x.slots[i]; s.hash == hash || s.hash == 0 {
			return s
		}
	}
}
