package e2e

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
)

var (
	orphans        = flag.Int("orphans", 100_000, "how many actors TestHowLongRecoveryTakes loses")
	orphansNodes   = flag.Int("orphans-nodes", 3, "its nodes in each datacenter")
	orphansCallers = flag.Int("orphans-callers", 4096, "how many calls it has under way")
)

// callAll calls each counter once, from the clients in turn, requires a count of 1, and returns how long each took, in order.
func (w *world) callAll(clients []*client.Client, method string, numbers []int, callers int, options ...client.Option) []time.Duration {
	var (
		next atomic.Int64
		all  sync.WaitGroup

		failures struct {
			sync.Mutex
			byText map[string]int
		}
	)
	failures.byText = map[string]int{}
	took := make([]time.Duration, len(numbers))
	for range callers {
		all.Go(func() {
			for i := int(next.Add(1) - 1); i < len(numbers) && !w.Failed(); i = int(next.Add(1) - 1) {
				ref, began := clients[i%len(clients)].Actor("default", "counter", fmt.Sprint(numbers[i])), time.Now()
				result, err := ref.Call(w.ctx, method, nil, options...)
				for ; err != nil && time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
					failures.Lock()
					failures.byText[err.Error()]++
					failures.Unlock()
					result, err = ref.Call(w.ctx, method, nil, options...)
				}
				if took[i] = time.Since(began); err != nil || string(result.Body) != `{"count":1}` {
					w.Errorf("%s of counter %d: %s, %v", method, numbers[i], result.Body, err)
				}
			}
		})
	}
	all.Wait()
	for text, count := range failures.byText {
		w.Logf("%d calls were repeated after: %s", count, text)
	}
	slices.Sort(took)
	return took
}

// It checks every count, and only reports the times. Either all the actors are called at once, or a few while the sweep does the rest.
func TestHowLongRecoveryTakes(t *testing.T) {
	soak(t)
	for _, called := range []string{"all", "few"} {
		t.Run(called, func(t *testing.T) {
			w := startWith(t, dev.Options{NodesPerDC: *orphansNodes})
			var numbers, few []int
			for i := range *orphans {
				if numbers = append(numbers, i); i%max(1, *orphans/200) == 0 {
					few = append(few, i)
				}
			}
			began := time.Now()
			w.callAll([]*client.Client{w.client(usEast)}, "add", numbers, *orphansCallers/4, client.IdempotencyKey("once"))
			t.Logf("%d actors were created in %v", *orphans, time.Since(began))
			var survivors []*client.Client
			for _, dc := range everywhere[1:] {
				survivors = append(survivors, w.client(dc))
			}
			time.Sleep(5 * time.Second) // for the last copies
			w.must(w.Lose(w.ctx, usEast))
			time.Sleep(wire.BriefReceiptLife)

			w.until("it is declared lost", func() bool {
				return fetch("POST", w.processes("node", euWest)[0].URL+"/v1/admin/declare-lost", `{"name": "us-east"}`,
					"Authorization", "Bearer "+w.cluster.Manifest().Token).Status == 200
			})
			began = time.Now()
			var took []time.Duration
			if called == "all" {
				took = w.callAll(survivors, "get", numbers, *orphansCallers)
			} else {
				took = w.callAll(survivors, "get", few, 8)
				for w.events("recovered an actor from a copy") < *orphans && time.Since(began) < 10*patience {
					time.Sleep(250 * time.Millisecond)
				}
			}
			t.Logf("all were recovered in %v; a call took %v at the median, %v at p99 and %v at most",
				time.Since(began), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
			for _, event := range []string{"decided fast", "decided slowly", "recovered a hung version", "adopted an orphan that nobody had called"} {
				t.Logf("%s: %d", event, w.events(event))
			}
			w.callAll(survivors, "get", few, len(few))
		})
	}
}
