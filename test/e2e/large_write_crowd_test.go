package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// The requests are tiny, so no gateway holds any back. If all ended together, a host that is a little too slow would serve none.
func TestACrowdOfLargeWritesEndsOneAfterAnother(t *testing.T) {
	soak(t)
	for _, language := range buildProbes(t) {
		t.Run(language.name, func(t *testing.T) {
			s := &story{world: startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 3, Shards: 1}), kind: "large", dc: usEast, firstLanguage: language}
			s.withLazyKeys("BERTH_HOST_CACHE=")
			var (
				answers [48]answer
				took    [len(answers)]time.Duration
				calling sync.WaitGroup
			)
			began := time.Now()
			for i := range answers {
				calling.Go(func() {
					answers[i] = s.try(fmt.Sprint("k", i), "fill", `{"keys": 256, "bytes": 65536, "mark": 1}`)
					took[i] = time.Since(began).Round(100 * time.Millisecond)
				})
			}
			calling.Wait()
			var served []time.Duration
			failed := map[string]int{}
			for i, a := range answers {
				if a.Status == http.StatusOK {
					served = append(served, took[i])
				} else {
					failed[fmt.Sprint(a.Code, " after ", took[i])]++
				}
			}
			slices.Sort(served)
			t.Logf("%d were served, after %v; failed: %v", len(served), served, failed)
			if len(served) == 0 || served[0] > slices.Max(took[:])/2 {
				t.Error("none was served in the first half of the time")
			}
		})
	}
}
