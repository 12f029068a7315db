package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
)

// The clocks start 83 ms apart and drift by 2 ms a minute. For one minute every answer is held up in a queue.
func TestAFollowedClockStaysWithinItsStatedUncertainty(t *testing.T) {
	const oneWay = 75 * time.Millisecond
	remote := func(local time.Duration) time.Duration { return local + 83*time.Millisecond + local/30_000 }
	c, r := clockFollower{plannedTrip: 2 * oneWay}, rand.New(rand.NewPCG(1, 2))
	jitter := func() time.Duration { return time.Duration(r.ExpFloat64() * float64(3*time.Millisecond)) }
	var worst time.Duration
	for now := time.Duration(0); now < 30*time.Minute; now += pingEvery {
		sent, arrived := now, now+oneWay+jitter()
		now = arrived + oneWay + jitter()
		if now/time.Minute == 10 {
			now += 400 * time.Millisecond
		}
		c.observe(sent, remote(arrived), now)
		c.running = c.readings >= 10
		if c.running {
			worst = max(worst, (now + c.offset - remote(now)).Abs())
		}
	}
	if worst > c.worst || c.worst > 12*time.Millisecond {
		t.Errorf("the clock was wrong by up to %v, and claims %v", worst, c.worst)
	}
}

func TestMachinesMustAgreeOnTheRun(t *testing.T) {
	c := newCoordinator([]string{"a", "b"}, func(error) {})
	for range 2 { // as when an answer is lost
		if b, err := c.arrive("a", "joined", arrival{Agreement: "scale 1"}); err != nil || b.release.Run != "" {
			t.Fatalf("the barrier opened for one machine of two, or failed: %v", err)
		}
	}
	if _, err := c.arrive("b", "joined", arrival{Agreement: "scale 2"}); err == nil {
		t.Error("machines with different scales met")
	}
	if b, err := c.arrive("b", "joined", arrival{Agreement: "scale 1"}); err != nil || b.release.Run == "" {
		t.Errorf("the barrier did not open: %v", err)
	}
}

func TestEveryMachineHearsThatOneSaidYes(t *testing.T) {
	c := newCoordinator([]string{"a", "b"}, func(error) {})
	for name, yes := range map[string]bool{"first": true, "second": false} {
		if _, err := c.arrive("a", name, arrival{Yes: yes}); err != nil {
			t.Fatal(err)
		}
		if b, err := c.arrive("b", name, arrival{}); err != nil || b.release.AnyYes != yes {
			t.Errorf("the %s barrier did not pass on %v, or failed: %v", name, yes, err)
		}
	}
}

func TestASilentMachineFailsTheRun(t *testing.T) {
	ctx, fail := context.WithCancelCause(t.Context())
	c := newCoordinator([]string{"a", "b"}, fail)
	c.deadlines["b"] = time.Now()
	c.watch(ctx)
	if got := fmt.Sprint(context.Cause(ctx)); got != "nothing was heard from [b]" {
		t.Errorf("the run ended with %q", got)
	}
}

func TestCatchUpHitsTwoDifferentNodes(t *testing.T) {
	w, err := workload.Load("../../../workloads/catch-up.json")
	if err != nil {
		t.Fatal(err)
	}
	nodes := []dev.Process{{Name: "0", Role: "node", DC: "eu-west"}, {Name: "1", Role: "node", DC: "eu-west"}}
	for len(nodes) < 4 {
		nodes = append(nodes, dev.Process{Name: fmt.Sprint(len(nodes)), Role: "node", DC: "eu-west"})
		if victims := plannedVictims(nodes, w); victims[0][0] == victims[1][0] {
			t.Errorf("of %d nodes, the same one is killed and wiped", len(nodes))
		}
	}
}

func TestAFoldersSizeCountsBlocksOnce(t *testing.T) {
	dir := t.TempDir()
	empty, file, noise := allocatedBytes(dir), filepath.Join(dir, "table"), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
	for _, err := range []error{os.WriteFile(file, noise, 0o600), os.Truncate(file, 1<<30), os.Link(file, file+".link")} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if got := allocatedBytes(dir) - empty; got < 1<<20 || got >= 2<<20 {
		t.Errorf("a megabyte with a hole after it and two names takes %d bytes", got)
	}
}

func TestTheNextRunOfASeriesCannotJoinThisOne(t *testing.T) {
	routes := newCoordinator([]string{"a"}, func(error) {}).routes(t.Context())
	for _, c := range []struct {
		process string
		status  int
	}{{"first", http.StatusOK}, {"next", http.StatusServiceUnavailable}, {"first", http.StatusOK}} {
		w := httptest.NewRecorder()
		routes.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/a/"+c.process+"/clock", nil))
		if w.Code != c.status {
			t.Errorf("the %s process got status %d, want %d", c.process, w.Code, c.status)
		}
	}
}

func TestThrottlesShareMachinesOnlyWithOtherFaults(t *testing.T) {
	w, err := workload.Load("../../../workloads/uneven-steady.json")
	if err != nil {
		t.Fatal(err)
	}
	w.Faults = append(w.Faults, workload.Fault{AtS: 9, ForS: 1, Do: workload.Kill, On: workload.OnServer, In: []workload.DC{0}})
	var nodes []dev.Process
	for i := range 4 {
		nodes = append(nodes, dev.Process{Name: fmt.Sprint(i), Role: "node", DC: "us-east"})
	}
	victims := plannedVictims(nodes, w)
	if freezing, others, killed := victims[0], victims[1], victims[2]; len(freezing) != 1 || len(others) != 3 || len(killed) != 1 || slices.Contains(others, freezing[0]) {
		t.Errorf("%v freeze, %v are only short of cores, and %v are killed", freezing, others, killed)
	}
}
