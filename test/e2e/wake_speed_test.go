package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

var (
	wakeSizes  = flag.String("wake-mb", "", "TestTimeLazyKinds times actors of these sizes in MB, such as 1,50,1000")
	wakeCrowd  = flag.Int("wake-crowd", 0, "it also keeps so many actors of 2 MB awake on a host of 256 MiB")
	wakeWhole  = flag.Bool("wake-whole", false, "it times a kind that is not lazy")
	wakeRounds = flag.Int("wake-rounds", 100, "it wakes each actor so many times")
)

// Each megabyte is 1,000 keys.
const megabyteOrder = `{"from": %d, "keys": 1000, "bytes": 1000, "mark": 7}`

// TestTimeLazyKinds measures over HTTP, and checks every answer.
func TestTimeLazyKinds(t *testing.T) {
	if *wakeSizes == "" {
		t.Skip("it only measures: see the flag -wake-mb")
	}
	w := startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 3, HostsPerDC: 1})
	_, err := w.berth("", "namespace", "set", "default", "--limit", "actor_bytes=20000000000", "--limit", "state_bytes=40000000000")
	w.must(err)
	s := &story{world: w, kind: "large", dc: usEast}
	sleepy := []string{"PROBE_SLEEP_MS=1", "BERTH_HOST_CACHE=", map[bool]string{false: "PROBE_LAZY=1", true: "PROBE_LAZY=no"}[*wakeWhole]}
	languages := buildProbes(t)
	eachSize := func(do func(key string, megabytes int)) {
		for size := range strings.SplitSeq(*wakeSizes, ",") {
			megabytes, err := strconv.Atoi(size)
			s.must(err)
			do(size, megabytes)
		}
	}
	for i, l := range languages {
		s.firstLanguage = l
		if i == 0 { // a wake loads the receipts of the last 30 s in which the actor was awake
			s.withLazyKeys("BERTH_HOST_CACHE=")
			eachSize(s.fillMegabytes)
			time.Sleep(32 * time.Second)
		}
		s.withLazyKeys(sleepy...)
		eachSize(s.timeWakes)
	}
	for i, l := range languages {
		s.firstLanguage = l
		s.withLazyKeys("PROBE_SLEEP_MS=600000", "BERTH_HOST_MEMORY=256MiB", "BERTH_HOST_CACHE=")
		eachSize(s.timeAwake)
		s.timeCrowd(i == 0)
		s.withLazyKeys(sleepy...)
		key := "1,000 receipts and 1"
		for n := 0; i == 0 && n < 1000; n++ {
			s.expect(s.admitted(key, "fill", fmt.Sprintf(`{"from": %d, "keys": 1, "bytes": 1000, "mark": 7}`, n)), "1")
		}
		s.timeWakes(key, 1)
	}
}

func (s *story) fillMegabytes(key string, megabytes int) {
	for i := range megabytes {
		s.expect(s.admitted(key, "fill", fmt.Sprintf(megabyteOrder, 1000*i)), "1000")
	}
}

func (s *story) timed(took *[]time.Duration, key, method, body, want string) answer {
	began := time.Now()
	a := s.expect(s.try(key, method, body), want)
	*took = append(*took, time.Since(began))
	return a
}

func (s *story) report(what string, took []time.Duration) {
	slices.Sort(took)
	at := func(percent int) float64 { return took[len(took)*percent/100].Seconds() * 1000 }
	fmt.Printf("%-10s %-28s p50 %7.2f p99 %7.2f ms\n", s.firstLanguage.name, what, at(50), at(99))
}

func (s *story) timeWakes(key string, megabytes int) {
	var took []time.Duration
	for generation := s.call(key, "get", "", "").generation(); len(took) < *wakeRounds; {
		time.Sleep(350 * time.Millisecond) // for a tick, the sleep's commit and the word to the gateways
		a := s.timed(&took, key, "mark", fmt.Sprintf(`{"from": %d}`, rand.IntN(1000*megabytes)), "7")
		if a.generation() == generation {
			took = took[:len(took)-1]
		}
		generation = a.generation()
	}
	s.report(key+" MB: wake and read", took)
}

func (s *story) timeAwake(key string, megabytes int) {
	var idle, reads, writes, scans []time.Duration
	s.call(key, "get", "", "")
	scanned := 1000 * min(megabytes, 20)
	s.timed(&scans, key, "sum", fmt.Sprintf(`{"keys": %d}`, scanned), fmt.Sprintf(`"%d %d %08d"`, scanned, 7*scanned, scanned-1))
	for range 1000 {
		s.timed(&idle, key, "get", "", "")
		s.timed(&reads, key, "mark", fmt.Sprintf(`{"from": %d}`, rand.IntN(1000*megabytes)), "7")
		s.timed(&writes, key, "fill", fmt.Sprintf(`{"from": %d, "keys": 1, "bytes": 1000, "mark": 7}`, rand.IntN(1000*megabytes)), "1")
	}
	s.report(key+" MB: no read", idle)
	s.report(key+" MB: read any key", reads)
	s.report(key+" MB: write any key", writes)
	s.report(fmt.Sprintf("%s MB: scan %d MB", key, scanned/1000), scans)
}

// timeCrowd scans actors that together are many times as large as their host's memory, and some far more often than others.
func (s *story) timeCrowd(fill bool) {
	const callers = 8
	var all sync.WaitGroup
	generations := make([]int, *wakeCrowd)
	for caller := range min(callers, *wakeCrowd) {
		all.Go(func() {
			for i := caller; i < *wakeCrowd; i += callers {
				if fill {
					s.fillMegabytes(fmt.Sprint("crowd-", i), 2)
				}
				generations[i] = s.call(fmt.Sprint("crowd-", i), "sum", "{}", `"2000 14000 00001999"`).generation()
				s.call(fmt.Sprint("crowd-", caller), "sum", "{}", `"2000 14000 00001999"`)
			}
		})
	}
	all.Wait()
	slept := 0
	for i, generation := range generations {
		if s.call(fmt.Sprint("crowd-", i), "mark", "{}", "7").generation() != generation {
			slept++
		}
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.first.command.Process.Pid))
	fmt.Printf("%-10s %d actors of 2 MB: %d slept, %s\n", s.firstLanguage.name, *wakeCrowd, slept, regexp.MustCompile(`VmHWM.*`).Find(status))
}
