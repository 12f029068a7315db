package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// Each call replaces all 1,024 values of 64 KiB with another mark, so a torn write shows in their sum.
func TestWritesOf64MiBAreAllOrNone(t *testing.T) {
	soak(t)
	languages := buildProbes(t)
	s := &story{world: startWith(t, dev.Options{Datacenters: 3, NodesPerDC: 3}), kind: "large", dc: usEast, firstLanguage: languages[0]}
	s.withLazyKeys("BERTH_HOST_CACHE=")
	order := func(mark int) string { return fmt.Sprintf(`{"keys": 1024, "bytes": 65536, "mark": %d}`, mark) }
	// One handler in Node.js could not be sure to read it all.
	found := func() (mark int) {
		var sums [2]int
		for i := range sums {
			_, err := fmt.Sscanf(s.call("k", "sum", fmt.Sprintf(`{"keys": 512, "reverse": %v}`, i == 1), "").Body, `"512 %d`, &sums[i])
			s.must(err)
		}
		if sums[0] != sums[1] || sums[0]%512 != 0 {
			t.Fatalf("the halves of the state add up to %v", sums)
		}
		return sums[0] / 512
	}
	write := func(mark int, headers ...string) {
		began := time.Now()
		a := s.expect(s.ask("POST", "k/call/fill", order(mark), unique(), headers...), "1024")
		t.Logf("%s wrote 64 MiB in %v %q", a.host(), time.Since(began).Round(time.Millisecond), headers)
	}
	require := func(mark int, after string) {
		if got := found(); got != mark {
			t.Fatalf("after %s the actor has the mark %d, want %d", after, got, mark)
		}
	}
	restart := func(round int) {
		s.first = s.host(languages[round%2], s.dc, "PROBE_LAZY="+[]string{"1", "no"}[round/2%2])
		s.serves(s.first, s.dc, "k")
	}

	for round := 1; round <= 8; round++ {
		write(2 * round)
		answer := make(chan answer)
		go func() { answer <- s.try("k", "fill", order(2*round+1)) }()
		time.Sleep(rand.N(3 * time.Second))
		node := s.processes("node", usEast)[1+round%2]
		s.each(s.Kill, node)
		s.first.kill()
		s.each(s.Start, node)
		restart(round)
		a := <-answer
		if got := found(); got != 2*round+1 && (got != 2*round || a.Status == http.StatusOK) || got != 2*round && a.Executed == "no" {
			t.Fatalf("round %d was answered %d %s, and left the mark %d", round, a.Status, a.Body, got)
		}
	}

	write(100)
	s.first.kill() // which leaves the journal committed, and not in place
	s.dc = usWest
	restart(1)
	s.change("POST", "k/move", `{"home": "us-west"}`)
	require(100, "a move")

	write(101, "Berth-Durability", "replicated")
	s.must(s.Lose(s.ctx, usWest))
	s.dc = euWest
	restart(0)
	s.dc = usEast
	restart(0)
	s.declareLost(usWest)
	require(101, "the loss of its home")
}

var lazyActorMB = flag.Int("lazy-actor-mb", 120, "the size of the actor in TestALargeLazyActorOutlastsEachOperation")

func TestALargeLazyActorOutlastsEachOperation(t *testing.T) {
	soak(t)
	s := &story{world: startWith(t, dev.Options{Datacenters: 3, NodesPerDC: 3}), kind: "large", dc: usEast, firstLanguage: buildProbes(t)[0]}
	s.succeed("namespace", "set", "default", "--limit", "actor_bytes=20000000000", "--limit", "state_bytes=40000000000")
	s.withLazyKeys("BERTH_HOST_CACHE=")
	for _, dc := range []string{usWest, euWest} {
		s.serves(s.host(s.firstLanguage, dc), dc, "k")
	}
	step := func(name string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s took %v", name, time.Since(began).Round(100*time.Millisecond))
		for i := range *lazyActorMB {
			s.call("k", "mark", fmt.Sprintf(`{"from": %d}`, 1000*i+rand.IntN(1000)), fmt.Sprint(i%251))
		}
	}
	answers := func(headers ...string) func() {
		return func() {
			s.until("the actor answers", func() bool { return s.try("k", "get", "", headers...).Status == http.StatusOK })
		}
	}
	file := filepath.Join(t.TempDir(), "backup")

	step("filling", func() {
		for i := range *lazyActorMB {
			s.call("k", "fill", fmt.Sprintf(`{"from": %d, "keys": 1000, "bytes": 1000, "mark": %d}`, 1000*i, i%251), "1000")
		}
	})
	step("the rest of the standby copy", answers("Berth-Durability", "replicated"))
	step("a refill", func() {
		node := s.processes("node", usEast)[2]
		s.each(s.Wipe, node)
		s.each(s.Start, node)
		s.ready(node)
	})
	step("a backup", func() { s.succeed("backup", file, "--dc", usEast) })
	step("a move", func() {
		s.change("POST", "k/move", `{"home": "us-west"}`)
		s.dc = usWest
	})
	step("the next standby copy", answers("Berth-Durability", "replicated"))
	step("a recovery", func() {
		s.must(s.Lose(s.ctx, usWest))
		s.declareLost(usWest)
		s.dc = usEast
		answers()()
		s.dc = s.try("k", "get", "").Home
	})
	step("a restore into another cluster", func() {
		s.must(s.cluster.Stop())
		s.must(os.RemoveAll(s.options.Dir))
		s.options.Datacenters, s.dc = 1, usEast
		s.up()
		s.serves(s.host(s.firstLanguage, usEast), usEast, "k")
		s.succeed("restore", file)
	})
}
