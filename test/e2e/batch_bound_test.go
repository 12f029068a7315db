package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/node"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
)

// phaseOf returns how far the clocks of a datacenter's nodes are ahead of the test's.
func phaseOf(dc string) time.Duration { return node.Phase(wire.DC(slices.Index(everywhere, dc))) }

// storeBurst prepares get-or-creates of new keys of 1 KB, which all belong to one shard. The function that it returns makes them at once.
func storeBurst(w *world, dc, name string, creates int) (fire func()) {
	var (
		callers sync.WaitGroup
		clients []*client.Client
		now     = make(chan struct{})
	)
	for range 8 {
		clients = append(clients, w.client(dc))
	}
	for i := 0; creates > 0; i++ {
		key := fmt.Sprint(strings.Repeat("k", 1000), name, "-", i)
		if wire.ShardOf(wire.JoinKey("default", "counter", key), cluster.FewShards(3)) != 1 {
			continue
		}
		creates--
		ref := clients[creates%len(clients)].Actor("default", "counter", key)
		callers.Go(func() {
			<-now
			ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
			defer cancel()
			_, _ = ref.GetOrCreate(ctx) // it may well be refused
		})
	}
	return func() {
		close(now)
		callers.Wait()
		for _, c := range clients {
			_ = c.Close()
		}
	}
}

func storeNodesDown(w *world) (down []dev.Process) {
	for _, node := range w.processes("node", "") {
		if node.State == "down" {
			down = append(down, node)
		}
	}
	return down
}

// storeSupervise restarts each node that ends, as its systemd unit does, and counts the ends by datacenter.
func storeSupervise(w *world, period time.Duration) map[string]int {
	ends := map[string]int{}
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(time.Second) {
		for _, node := range storeNodesDown(w) {
			ends[node.DC]++
			_ = w.Start(w.ctx, node.Name)
		}
	}
	return ends
}

func storeBatchPanics(w *world) (panics int) {
	for _, node := range w.processes("node", "") {
		log, _ := os.ReadFile(filepath.Join(w.options.Dir, "logs", node.Name+".log"))
		panics += strings.Count(string(log), "panic: store: a batch of")
	}
	return panics
}

// P5: a cut-off datacenter serves its own actors. A burst of creates arrives just as the cut begins.
func TestABurstOfCreatesAtACutCrashesNoNode(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{HostsPerDC: 1})
	storeBurst(w, usEast, "decided", 1)()
	fire := storeBurst(w, usEast, "hung", 12_000)
	w.isolate(usEast)
	fire()
	inCut := storeSupervise(w, 15*time.Second)
	w.must(w.Heal(w.ctx))
	afterHeal, later := storeSupervise(w, 30*time.Second), storeSupervise(w, 30*time.Second)
	if len(inCut)+len(afterHeal)+len(later) > 0 {
		t.Errorf("nodes ended in the cut: %v; in the 30 s after the heal: %v; in the next 30 s: %v; %d panics say that a batch is too large",
			inCut, afterHeal, later, storeBatchPanics(w))
	}
}

// There is no fault here, only one caller's bursts, which Berth may refuse. They are timed to precede the sweeps of votes,
// which come at multiples of ten seconds. That only shortens the test: bursts that follow each other meet a sweep too.
func TestBurstsOfCreatesCrashNoNode(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{HostsPerDC: 1})
	bursts := 0
	for ; bursts < 12 && len(storeNodesDown(w)) == 0; bursts++ {
		fire := storeBurst(w, apNortheast, fmt.Sprint(bursts), 20_000)
		ahead := time.Duration(800+400*(bursts%4)) * time.Millisecond
		now := clock.Now() + phaseOf(apNortheast)
		time.Sleep((now + ahead).Truncate(10*time.Second) + 10*time.Second - ahead - now)
		fire()
	}
	if len(storeNodesDown(w)) > 0 {
		first, second := storeSupervise(w, 30*time.Second), storeSupervise(w, 30*time.Second)
		t.Errorf("after %d bursts and with no more requests, nodes ended in the first 30 s: %v; in the next: %v; %d panics say that a batch is too large",
			bursts, first, second, storeBatchPanics(w))
	}
}
