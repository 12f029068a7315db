package e2e

import (
	"flag"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

// The suite's wall time is the sum of its clusters' lifetimes, divided by how many run at once.
// Under the race detector a cluster uses about three cores on average, and more while it starts.
const coresPerCluster = 8

var (
	firstPort = flag.Int("port", 14000, "the first of 500 ports for each cluster that runs at once")
	clusters  = flag.Int("clusters", max(1, runtime.NumCPU()/coresPerCluster), "how many clusters run at once")

	// ports has the first port of each cluster that may start now.
	ports chan int

	// longestTests get their ports first. If one started last, it would run alone for most of its time.
	longestTests = []string{
		"TestEveryKindOfFaultUnderLoad", "TestGuides",
		"TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes", "TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom",
	}
	longestWait sync.WaitGroup
)

// preparePorts must be called after the flags are parsed.
func preparePorts() error {
	ports = make(chan int, *clusters)
	for i := range *clusters {
		ports <- *firstPort + 500*i
	}
	// Ports are what limits the tests. With a second limit, those that wait for the longest could keep these from running at all.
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

// takePorts waits for a range of ports, and holds it until the test's later cleanups have run.
func takePorts(t *testing.T) (first int) {
	first = <-ports
	t.Cleanup(func() { ports <- first })
	return first
}
