package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/client"
)

// TestFourDatacentersRace is the race in which other engines give one key two actors.
func TestFourDatacentersRace(t *testing.T) {
	const keys = 500
	w := start(t, 3)
	var clients []*client.Client
	for _, dc := range everywhere {
		clients = append(clients, w.client(dc))
	}
	ref := func(dc, key int) client.Ref {
		return clients[dc%len(clients)].Actor("default", "counter", fmt.Sprint("raced-", key))
	}
	forEachKey := func(step func(key int)) {
		var all sync.WaitGroup
		for key := range keys {
			all.Go(func() { step(key) })
		}
		if all.Wait(); t.Failed() {
			t.FailNow()
		}
	}
	race := func(key int) string {
		var ids [4]string
		var racers sync.WaitGroup
		for i := range ids {
			racers.Go(func() {
				time.Sleep(rand.N(200 * time.Millisecond))
				result, err := ref(key+i, key).GetOrCreate(w.ctx)
				if ids[i] = result.ID; err != nil {
					t.Errorf("key %d: %v", key, err)
				}
			})
		}
		if racers.Wait(); ids != [4]string{ids[0], ids[0], ids[0], ids[0]} {
			t.Errorf("key %d has the actors %v", key, ids)
		}
		return ids[0]
	}

	var first [keys]string
	forEachKey(func(key int) { first[key] = race(key) })
	forEachKey(func(key int) {
		for dc := range clients { // leaves a route to the old actor everywhere
			if result, err := ref(dc, key).Call(w.ctx, "add", nil); err != nil || result.ID != first[key] {
				t.Errorf("key %d: a call reached %q, %v", key, result.ID, err)
			}
		}
	})
	forEachKey(func(key int) {
		if result, err := ref(key, key).Destroy(w.ctx); err != nil || result.ID != first[key] {
			t.Errorf("key %d: destroyed %q, %v", key, result.ID, err)
		}
		if race(key) == first[key] {
			t.Errorf("key %d: get-or-create returned the destroyed actor", key)
		}
		for dc := range clients {
			if _, err := ref(dc, key).Pin(first[key]).Call(w.ctx, "add", nil); !errors.Is(err, client.ErrStaleActor) {
				t.Errorf("key %d: a call to the destroyed actor got %v", key, err)
			}
		}
	})
	slow := w.events("decided slowly")
	t.Logf("%d decisions on the fast path; %d, counted at each datacenter that made them, on the slow", w.events("decided fast"), slow)
	if slow == 0 {
		t.Error("no two claims ever met, so this was no race")
	}
}

func TestGetOrCreateOfAKnownKeyIsLocal(t *testing.T) {
	w := start(t, 3)
	w.counters(usEast)
	w.counters(apNortheast)
	// A starved process can miss a renewal and rightly ask a majority, so one clean round is what is required.
	w.until("no datacenter needs a majority", func() bool {
		before := w.events("read from a majority")
		for _, dc := range everywhere {
			for i := range 24 {
				w.do(200, dc, "PUT", fmt.Sprint("us-east-", i), "")
				w.do(200, dc, "PUT", fmt.Sprint("ap-northeast-", i), "")
			}
		}
		return w.events("read from a majority") == before
	})
}
