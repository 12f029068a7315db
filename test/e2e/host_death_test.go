package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// homeProbe builds the Go host of the conformance suite.
func homeProbe(t *testing.T) language {
	probe := filepath.Join(t.TempDir(), "probe")
	run(t, ".", "go", append(append([]string{"build"}, buildFlags...), "-o", probe, "./probe")...)
	return language{"go", []string{probe}}
}

// One tenant's host dies, twice, while some thousands of its actors, which have long keys, each have a slow call under way.
// No node may crash, and another kind's actors must go on being served. The world fails the test for any panic in a log.
func TestAHostsDeathCrashesNoNode(t *testing.T) {
	soak(t)
	const actors = 7600
	w := start(t, 3)
	s, probe := &story{world: w, kind: "long", dc: usEast}, homeProbe(t)
	w.add(usEast, "bystander", 1)
	var keys []string
	for i := 0; len(keys) < actors; i++ {
		if key := fmt.Sprintf("%08d%s", i, strings.Repeat("k", wire.MaxKey-8)); s.shardOf(key) == s.shardOf("k") {
			keys = append(keys, key)
		}
	}
	c := w.client(s.dc)
	for range 2 {
		h := s.host(probe, s.dc)
		s.serves(h, s.dc, "k")
		var (
			calls       sync.WaitGroup
			next, woken atomic.Int64
		)
		for range 128 {
			calls.Go(func() {
				for i := next.Add(1); i <= actors; i = next.Add(1) {
					if _, err := c.Actor("default", s.kind, keys[i-1]).Call(w.ctx, "get", nil); err == nil {
						woken.Add(1)
					}
				}
			})
		}
		calls.Wait()
		t.Logf("woke %d actors", woken.Load())

		for i, key := range keys {
			calls.Go(func() { _, _ = c.Actor("default", s.kind, key).Call(w.ctx, "pause", []byte("8000")) })
			if i%100 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(2 * time.Second)
		h.kill()
		calls.Wait()
		time.Sleep(5 * time.Second)
	}

	for _, node := range w.processes("node", usEast) {
		if node.State != "running" {
			t.Errorf("%s is %s", node.Name, node.State)
		}
	}
	if a := w.once(usEast, "POST", "bystander/call/add", ""); a.Count != 2 {
		t.Errorf("another kind's actor answers %d %s", a.Status, a.Body)
	}
}
