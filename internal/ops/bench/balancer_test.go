package bench

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestTheBalancerLeavesAFrozenNodeUntilItThaws(t *testing.T) {
	var frozen [2]atomic.Bool
	var urls []string
	for i := range frozen {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if frozen[i].Load() {
				<-r.Context().Done()
			}
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	b := newBalancer(t.Context(), urls, 100*time.Millisecond)
	await := func(when string, want ...string) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !slices.Equal([]string{b.choose(0), b.choose(1)}, want); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s, it never chose %v", when, want)
			}
		}
	}
	frozen[0].Store(true)
	await("with the first node frozen", urls[1], urls[1])
	frozen[1].Store(true)
	await("with both frozen", urls...)
	frozen[0].Store(false)
	await("after the first had thawed", urls[0], urls[0])
}
