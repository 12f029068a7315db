package gateway

import (
	"math/rand/v2"
	"testing"
)

// The hashes crowd a few parts, and both ends of each part's array.
func TestATableHoldsWhatAMapWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{1, 6, 50, 2000} {
		hashes := make([]keyHash, size)
		for i := range hashes {
			hashes[i] = keyHash(random.Uint64N(2)<<62|random.Uint64N(1<<30)<<20|1<<60) + keyHash(random.IntN(size+1)-size/2)
		}
		var got largeTable[int]
		want := map[keyHash]int{}
		for step := range 50_000 {
			if hash := hashes[random.IntN(size)]; random.IntN(5) < 2+step/5000%2 {
				got.put(hash, step)
				want[hash] = step
			} else {
				got.remove(hash)
				delete(want, hash)
			}
			hash := hashes[random.IntN(size)]
			value, ok := got.get(hash)
			if wanted, there := want[hash]; value != wanted || ok != there || got.count != len(want) {
				t.Fatalf("step %d: it has %d (%v) among %d; want %d (%v) among %d", step, value, ok, got.count, wanted, there, len(want))
			}
		}
	}
}

// lineFor returns a key's line, or nil.
func (g *Gateway) lineFor(key string) *line {
	l, _ := g.lines.get(hashOf(key))
	return l
}
