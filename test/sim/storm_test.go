package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// The storms of workloads/storm-calls.json: 5,000 requests for one key within 200 ms, from four datacenters.
// Half of them are calls, and three calls in ten write.
const (
	stormRequests = 5000
	stormLength   = 200 * time.Millisecond
	stormHandler  = 10 * time.Microsecond
)

// The workloads' datacenters: us-east, us-west, eu-west, eu-central and ap-northeast.
var (
	stormRoundTripsMS = [5][5]time.Duration{
		{0, 65, 75, 90, 150},
		{65, 0, 130, 145, 100},
		{75, 130, 0, 40, 150},
		{90, 145, 40, 0, 150},
		{150, 100, 150, 150, 0},
	}
	stormRanks = [5]int{4, 1, 3, 2, 0}
)

// newStormWorld starts the workloads' cluster, with no faults. A commit takes the given time on average.
func newStormWorld(seed uint64, commit time.Duration) *world {
	w := newWorld(seed, nil)
	w.plan = plan{
		datacenters: 5, nodes: 3, hosts: 2, shards: 1, commitTime: 2 * commit,
		sleepAfter: time.Second, callTimeout: wire.MaxTimeout,
	}
	w.found()
	for a, row := range stormRoundTripsMS {
		w.cluster.Datacenters[a].Rank = stormRanks[a]
		for b, ms := range row {
			w.network.delay[a][b] = ms * time.Millisecond / 2 * 32 / 33 // the network adds 1/32 on average
		}
	}
	w.runFor(3 * warmUp)
	return w
}

// runStorm returns the latency of the slowest request. The storm comes from the datacenter first, and the three after it.
func (w *world) runStorm(first int, asleep bool) (slowest time.Duration) {
	k := w.newKey()
	if asleep {
		w.require(func(e errands) { e.do(w.datacenters[first], k, wire.Op_CALL) })
		w.runFor(3 * w.plan.sleepAfter)
	}
	answered := 0
	for i := range stormRequests {
		w.after(w.upTo(stormLength), func() {
			dc := w.datacenters[(first+w.IntN(4))%len(w.datacenters)]
			op := w.newOperation(dc, k, []wire.Op{wire.Op_CALL, wire.Op_GET_OR_CREATE}[i%2])
			op.takes = stormHandler
			if op.Kind == check.Call && w.IntN(10) < 3 {
				op.Flags |= check.Write
			}
			w.perform(op, func(reply *wire.Reply) {
				if reply.Error != nil {
					w.failf("operation %d of a storm failed: %v", op.Number, reply.Error)
				}
				answered++
				slowest = max(slowest, op.Answered-op.Sent)
			})
		})
	}
	w.runFor(2 * time.Second)
	if answered != stormRequests {
		w.failf("only %d requests of a storm were answered", answered)
	}
	return slowest
}

// With commits of 6 ms, the worst storm on a new key took over 400 ms before calls were sent to candidates and a burst
// was given extra places. The time is simulated, so a busy machine does not change it.
func TestAStormOfCallsOnANewKey(t *testing.T) {
	t.Parallel()
	const usWest = 1
	slowest := newStormWorld(0, 6*time.Millisecond).runStorm(usWest, false)
	if slowest > 320*time.Millisecond {
		t.Errorf("the slowest request took %v", slowest)
	}
}

// A key has only one first version, so an ordinary seed sends few calls to candidates. These seeds add a stream of new keys.
func TestContestedNewKeys(t *testing.T) {
	for seed := *first; seed < *first+cmp.Or(*count, 24); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			defer w.closeStores()
			w.every(400*time.Millisecond, w.contestNewKey)
			err := w.play()
			if errors.Is(err, errUnwitnessed) {
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			result := check.Check(w.history)
			if !result.OK() {
				t.Fatal(result.String())
			}
		})
	}
}

// contestNewKey calls a new key from every datacenter at about the same time. It then tries to destroy or move the actor,
// and calls again, before all of them can have heard of the decision.
func (w *world) contestNewKey() {
	if !w.turmoil {
		return
	}
	k := w.newKey()
	for _, dc := range w.datacenters {
		w.after(w.spread(longestDelay), func() { w.offer(dc, k, wire.Op_CALL) })
	}
	for _, op := range []wire.Op{pick(w, wire.Op_DESTROY, wire.Op_DESTROY, wire.Op_MOVE), wire.Op_CALL} {
		w.after(w.upTo(8*longestDelay), func() { w.offer(pick(w, w.datacenters...), k, op) })
	}
}

// BenchmarkStorms prints the table in journal/storms.md. Its figures are simulated time, and so the same on any machine.
//
//	go test ./test/sim -run - -bench Storms
func BenchmarkStorms(b *testing.B) {
	const seeds = 2
	for _, key := range []string{"new", "sleeping"} {
		for _, commit := range []time.Duration{time.Millisecond, 6 * time.Millisecond, 12 * time.Millisecond, 24 * time.Millisecond} {
			var slowest [5][seeds]time.Duration
			var storms sync.WaitGroup
			for first := range slowest {
				for seed := range seeds {
					storms.Go(func() { slowest[first][seed] = newStormWorld(uint64(seed), commit).runStorm(first, key == "sleeping") })
				}
			}
			storms.Wait()
			var row []int64
			for _, runs := range slowest {
				row = append(row, slices.Max(runs[:]).Milliseconds())
			}
			fmt.Printf("%s key, commits of %v: slowest request of each storm, ms: %v\n", key, commit, row)
		}
	}
	b.SkipNow() // once is enough
}
