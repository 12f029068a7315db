package e2e

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

var (
	largeActorMB = flag.Int("large-actor-mb", 8, "the size of each actor in TestLargeActorsAreCopiedThroughFaults")
	largeCut     = flag.Duration("large-actor-cut", 4*time.Second, "the length of that test's cut")
)

// shelf is a kind with many entries of 16 KiB. Each write replaces one and deletes another, and its state counts those.
func shelf(entries int) actor.Spec[int] {
	put := func(c *actor.Context, i int) {
		value := make([]byte, 16<<10)
		_, _ = rand.Read(value) // it never fails
		c.Put(fmt.Sprint(i%entries), value)
	}
	return actor.Spec[int]{Name: "shelf", Methods: actor.Methods[int]{
		"fill": func(c *actor.Context, n *int, _ []byte) ([]byte, error) {
			for range 64 {
				*n++
				put(c, *n)
			}
			return nil, nil
		},
		"write": func(c *actor.Context, n *int, _ []byte) ([]byte, error) {
			*n++
			put(c, *n)
			c.Delete(fmt.Sprint((*n + 1) % entries))
			return nil, nil
		},
		"sum": func(c *actor.Context, n *int, _ []byte) ([]byte, error) {
			sum := sha256.New()
			for i := range entries {
				value, _ := c.Get(fmt.Sprint(i))
				sum.Write(value)
			}
			return fmt.Appendf(nil, "%d writes, %x", *n, sum.Sum(nil)), nil
		},
	}}
}

// The actors never stop writing while they are seeded, their leaders die and their home is cut off. That is then destroyed.
func TestLargeActorsAreCopiedThroughFaults(t *testing.T) {
	const home, survivor, actors = euWest, euCentral, 3
	w := startUncopied(t, 3)
	kind := shelf(*largeActorMB * 64)
	w.host(home, kind)
	w.host(survivor, kind)
	ref := func(c *client.Client, i int) client.Ref { return c.Actor("default", "shelf", fmt.Sprint(i)) }
	local := w.client(home)
	writing, stop := context.WithCancel(w.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for i := range actors {
		for range *largeActorMB {
			_, err := w.call(ref(local, i), "fill", nil)
			w.must(err)
		}
		writers.Go(func() {
			for ; writing.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, _ = ref(local, i).Call(w.ctx, "write", nil) // whether it took effect shows in the sum
			}
		})
	}
	caughtUp := func(after string) {
		began := time.Now()
		w.until("the standby has caught up after "+after, func() bool {
			s := w.status(home)
			d := s.Named(home)
			return d.State == "ok" && d.Standby != nil && d.Standby.SeededPercent == nil && d.Standby.LagSeconds < 1
		})
		t.Logf("the lag was under 1 s again %v after %s", time.Since(began).Round(100*time.Millisecond), after)
	}

	w.succeed("namespace", "set", "default", "--standby", "on")
	caughtUp("turning it on")
	w.isolate(home)
	node := w.processes("node", home)[0]
	w.each(w.Kill, node)
	time.Sleep(*largeCut)
	w.each(w.Start, node)
	w.must(w.Heal(w.ctx))
	caughtUp("a cut with elections")

	stop()
	writers.Wait()
	sums := make([]string, actors)
	for i := range sums {
		w.until("the actor's sum is in two datacenters", func() bool {
			result, err := ref(local, i).Call(w.ctx, "sum", nil, client.Replicated())
			sums[i] = string(result.Body)
			return err == nil
		})
	}
	w.must(w.Lose(w.ctx, home))
	w.declareLost(home)
	remote := w.client(survivor)
	for i, want := range sums {
		var result client.Result
		w.until("the actor is recovered", func() bool {
			var err error
			result, err = ref(remote, i).Call(w.ctx, "sum", nil)
			return err == nil
		})
		if string(result.Body) != want {
			t.Errorf("actor %d had %s, and has come back with %s", i, want, result.Body)
		}
	}
}
