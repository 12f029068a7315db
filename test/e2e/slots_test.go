package e2e

import (
	"flag"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"berth.dev/berth/test/ports"
)

// The suite's wall time is the sum of its clusters' lifetimes, divided by how many run at once.
// Under the race detector a cluster uses about three cores on average, and more while it starts.
const coresPerCluster = 8

var (
	firstPort = flag.Int("port", 0, "the first of 500 ports for each cluster that runs at once; by default, any that are free")
	clusters  = flag.Int("clusters", max(1, runtime.NumCPU()/coresPerCluster), "how many clusters run at once")

	// slots has the number of each cluster that may start now.
	slots chan int

	// longestTests get their ports first. If one started last, it would run alone for most of its time.
	longestTests = []string{
		"TestEveryKindOfFaultUnderLoad", "TestGuides", "TestAnUpgradeFailsNoCall",
		"TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes", "TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom",
	}
	longestWait sync.WaitGroup
)

// preparePorts must be called after the flags are parsed.
func preparePorts() error {
	slots = make(chan int, *clusters)
	for i := range *clusters {
		slots <- i
	}
	// Slots are what limits the tests. With a second limit, those that wait for the longest could keep these from running at all.
	return flag.Set("test.parallel", "1000")
}

// runInParallel makes a test parallel, and returns the first port for its cluster once it is its turn.
func runInParallel(t *testing.T) (port int) {
	switch {
	case slices.Contains(longestTests, t.Name()):
		longestWait.Add(1)
		defer longestWait.Done()
		t.Parallel()
	case strings.Contains(t.Name(), "/"):
		t.Parallel() // if its parent is not parallel, the longest tests cannot start until it has ended
	default:
		t.Parallel()
		longestWait.Wait()
	}
	return takePorts(t)
}

// takePorts waits for a slot and a range of ports, and holds them until the test's later cleanups have run.
func takePorts(t *testing.T) (first int) {
	slot := <-slots
	t.Cleanup(func() { slots <- slot })
	if *firstPort == 0 {
		return ports.Take(t)
	}
	return *firstPort + ports.Size*slot
}
