package sim

import "testing"

// One seed in eleven of every test has cold disks. All of these do.
func TestColdDisks(t *testing.T) {
	cover(t, seedsToRun(10), func(n uint64) []uint64 {
		seed := mixed(0)(n)[0]
		if n%2 == 0 {
			seed = everyFeature(n)[0]
		}
		for !hasColdDisks(seed) {
			seed++
		}
		return []uint64{seed}
	}, nil)
}
