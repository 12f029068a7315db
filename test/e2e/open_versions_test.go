package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// directoryLongKeys returns valid keys of about 1 KiB that all belong to the first shard.
func directoryLongKeys(namespace, name, tag string, count int) (keys []string) {
	padding := strings.Repeat("k", wire.MaxKey-24)
	for i := 0; len(keys) < count; i++ {
		key := fmt.Sprintf("%s%s-%d", padding, tag, i)
		if wire.ShardOf(wire.JoinKey(namespace, name, key), cluster.FewShards(3)) == 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// directoryBurst sends one get-or-create for each key, all at once, and waits for the answers. Refusals are fine.
func directoryBurst(ctx context.Context, c *client.Client, namespace, name string, keys []string) {
	var requests sync.WaitGroup
	for _, key := range keys {
		requests.Go(func() { _, _ = c.Actor(namespace, name, key).GetOrCreate(ctx) })
	}
	requests.Wait()
}

// directoryPanics returns the first line of each panic in the nodes' logs.
func directoryPanics(w *world) (lines []string) {
	for _, p := range w.processes("node", "") {
		log, _ := os.ReadFile(filepath.Join(w.options.Dir, "logs", p.Name+".log"))
		for line := range bytes.Lines(log) {
			if bytes.HasPrefix(line, []byte("panic: ")) {
				lines = append(lines, p.Name+": "+strings.TrimSpace(string(line)))
			}
		}
	}
	return lines
}

// directoryWantNoPanic fails the test if a node has panicked. It then shows whether starting the nodes again helps.
func directoryWantNoPanic(w *world) {
	w.Helper()
	seen := directoryPanics(w)
	if len(seen) == 0 {
		return
	}
	w.Errorf("nodes panicked:\n%s", strings.Join(seen, "\n"))
	for round := range 3 {
		manifest, err := w.Manifest(w.ctx)
		w.must(err)
		for _, p := range manifest.Processes {
			if p.Role == "node" && p.State != "running" {
				w.must(w.Start(w.ctx, p.Name))
			}
		}
		time.Sleep(12 * time.Second)
		before := len(seen)
		seen = directoryPanics(w)
		w.Logf("restart %d, with no load and no fault: %d more panics", round+1, len(seen)-before)
	}
	w.FailNow()
}

// A tenant with an ordinary token and the default limits sends one burst of creates. Nothing else is wrong.
// Leaders rewrite all their votes at each multiple of 10 s on their machine's clock, so the burst comes just before one.
func TestNodesSurviveATenantsBurstOfCreates(t *testing.T) {
	soak(t)
	const createsEach, sweepEvery = 5000, 10 * time.Second
	w := start(t, 3)
	others := w.counters(usEast)
	w.succeed("namespace", "create", "acme")
	token := w.sign(w.cluster.Manifest(), "backend", auth.Scope{Role: auth.RoleClient, Namespace: "acme"}, time.Hour)

	var bursts sync.WaitGroup
	begin := make(chan struct{})
	for _, dc := range everywhere {
		w.hostRooms(dc)
		c, err := client.Dial(w.ctx, client.Config{
			Nodes: w.addresses(dc), CAFile: w.cluster.Manifest().CA,
			Token: func(context.Context) (string, error) { return token, nil },
		})
		w.must(err)
		w.Cleanup(func() { _ = c.Close() })
		keys := directoryLongKeys("acme", "room", dc, 1+createsEach)
		_, err = c.Actor("acme", "room", keys[0]).GetOrCreate(w.ctx)
		w.must(err)
		bursts.Go(func() {
			<-begin
			time.Sleep(phaseOf(apNortheast) - phaseOf(dc)) // each burst is as far ahead of its own datacenter's sweep
			directoryBurst(w.ctx, c, "acme", "room", keys[1:])
		})
	}
	time.Sleep(sweepEvery - (clock.Now()+phaseOf(apNortheast)+500*time.Millisecond)%sweepEvery)
	close(begin)
	bursts.Wait()
	time.Sleep(sweepEvery)
	directoryWantNoPanic(w)
	others.add(usEast)
}

// A datacenter goes on making claims for the first seconds of a cut, and they stay in flight until the heal.
func TestACutOffDatacenterSurvivesABurstOfCreates(t *testing.T) {
	soak(t)
	w := start(t, 3)
	own := w.counters(usEast)
	keys, c := directoryLongKeys("default", "counter", "a", 9000), w.client(usEast)

	w.must(w.Cut(w.ctx, []string{usEast}, nil, false))
	directoryBurst(w.ctx, c, "default", "counter", keys)
	time.Sleep(5 * time.Second)
	w.must(w.Heal(w.ctx))
	time.Sleep(5 * time.Second)
	directoryWantNoPanic(w)
	own.add(usEast)
}
