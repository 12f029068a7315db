package sim

import (
	"math/rand/v2"
	"testing"
)

// The tests of each feature mix it with the older ones. These seeds mix the newer ones with each other too.
func TestEveryFeatureMixed(t *testing.T) { cover(t, seedsToRun(30), everyFeature, nil) }

// Nodes copy brief receipts, and most seeds do not. That matters only with a standby.
func TestEveryFeatureMixedWithCopiedReceipts(t *testing.T) {
	cover(t, seedsToRun(30), func(n uint64) []uint64 { return []uint64{everyFeature(n)[0] | standbySeeds | receiptSeeds} }, nil)
}

func everyFeature(n uint64) []uint64 {
	random := rand.New(rand.NewPCG(n, 1))
	oneOf := func(kinds ...uint64) uint64 { return kinds[random.IntN(len(kinds))] }
	seeds := mixed(0)(n)
	seed := seeds[len(seeds)-1] |
		oneOf(0, standbySeeds, standbySeeds|replicatedKindSeeds, allFailOver, allFailOver, allFailOver) |
		oneOf(0, evacuationSeeds, growthSeeds, growthSeeds|retirementSeeds, growthSeeds|retirementSeeds) |
		oneOf(0, 0, lazySeeds) | oneOf(0, 0, 0, 0, taskSeeds) | oneOf(0, 0, 0, 0, 0, 0, importSeeds)
	if seed&(evacuationSeeds|retirementSeeds) != 0 {
		seed &^= storeSeeds | surgeSeeds // as in TestEvacuationWithMixedFeatures
	}
	return []uint64{seed}
}

func TestEachFeatureHasItsOwnBit(t *testing.T) {
	taken := uint64(SocketSeeds) // a feature with one of its bits would take the sockets out of those seeds
	for _, bit := range []uint64{
		afreshSeeds, agentSeeds, alarmSeeds, boundSeeds, conditionSeeds, deletionSeeds, deploySeeds, evacuationSeeds, failoverSeeds, growthSeeds,
		handoverSeeds, importSeeds, lazySeeds, linkSeeds, longSeeds, memorySeeds, nodeMemorySeeds, receiptSeeds, replicatedKindSeeds, residencySeeds, restoreSeeds,
		retirementSeeds, scheduleSeeds, shapeSeeds, spaceSeeds, sqlSeeds, standbySeeds, storeSeeds, surgeSeeds, switchSeeds, taskSeeds, turnoverSeeds, unevenSeeds, unsavedSeeds, wakeSeeds,
	} {
		if taken&bit != 0 {
			t.Errorf("two features have the bit %#x", bit)
		}
		taken |= bit
	}
	if missing := features &^ taken; missing != 0 {
		t.Errorf("this test does not know the features %#x", missing)
	}
}
