package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/test/ports"
)

// The suite's wall time is the sum of its clusters' lifetimes, divided by how many run at once.
// Under the race detector a cluster uses about three cores on average, and more while it starts.
const coresPerCluster = 8

// coresFor gives half as many to a cluster of up to five nodes, which uses about a quarter as many.
func coresFor(o dev.Options) int64 {
	if cmp.Or(o.Datacenters, len(everywhere))*cmp.Or(o.NodesPerDC, 3) <= 5 {
		return coresPerCluster / 2
	}
	return coresPerCluster
}

var (
	firstPort = flag.Int("port", 0, "the first of 500 ports for each cluster that runs at once; by default, any that are free")
	clusters  = flag.Int("clusters", max(1, runtime.NumCPU()/coresPerCluster), "how many clusters run at once; two small ones count as one")
	timesPath = flag.String("times", "", "a file to which each cluster adds when it began, how long it took, its cores and its test")

	suiteBegan = time.Now()
	freeCores  *semaphore.Weighted
	// slots has the number of each free range of ports after firstPort.
	slots chan int

	// longestTests get their ports first. If one started last, it would run alone for most of its time.
	longestTests = []string{
		"TestEveryKindOfFaultUnderLoad", "TestGuides",
		"TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes", "TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom",
	}
	longestWait sync.WaitGroup

	// busiestTests use several times the processor time of other clusters of their size.
	busiestTests = []string{"TestConformance", "TestPythonConformance", "TestNodesKeepToTheirMemoryBudget", "TestHostsKeepToTheirMemoryBudget", "TestTldraw"}
)

func allCores() int64 { return int64(*clusters) * coresPerCluster }

// preparePorts must be called after the flags are parsed.
func preparePorts() error {
	freeCores = semaphore.NewWeighted(allCores())
	slots = make(chan int, *clusters)
	for i := range *clusters {
		slots <- i
	}
	// Cores are what limits the tests. With a second limit, those that wait for the longest could keep these from running at all.
	return flag.Set("test.parallel", "1000")
}

// runInParallel makes a test parallel, and returns the first port for its cluster once it is its turn.
func runInParallel(t *testing.T) (port int) { return runOnCores(t, coresPerCluster) }

func runOnCores(t *testing.T, cores int64) (port int) {
	if slices.Contains(busiestTests, t.Name()) {
		cores = min(2*cores, allCores())
	}
	switch {
	case slices.Contains(longestTests, t.Name()):
		cores = coresPerCluster // they are busy, whatever their size
		longestWait.Add(1)
		defer longestWait.Done()
		t.Parallel()
	case strings.Contains(t.Name(), "/"):
		t.Parallel() // if its parent is not parallel, the longest tests cannot start until it has ended
	default:
		t.Parallel()
		longestWait.Wait()
	}
	return takePorts(t, cores)
}

// takePorts waits for some cores and a range of ports, and holds them until the test's later cleanups have run.
func takePorts(t *testing.T, cores int64) (first int) {
	if err := freeCores.Acquire(t.Context(), cores); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	t.Cleanup(func() {
		freeCores.Release(cores)
		recordTime(t, began, cores)
	})
	if *firstPort == 0 {
		return ports.Take(t)
	}
	slot := <-slots
	t.Cleanup(func() { slots <- slot })
	return *firstPort + ports.Size*slot
}

// recordTime notes how long a test held its cores. The time that `go test` reports includes its wait for them.
func recordTime(t *testing.T, began time.Time, cores int64) {
	if *timesPath == "" {
		return
	}
	file, err := os.OpenFile(*timesPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	fmt.Fprintf(file, "%.1f %.1f %d %s\n", began.Sub(suiteBegan).Seconds(), time.Since(began).Seconds(), cores, t.Name())
}
