package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

// directoryLock is a lock. A take that finds it held writes nothing, and says so.
var directoryLock = actor.Spec[string]{Name: "lock", Methods: actor.Methods[string]{
	"take": func(_ *actor.Context, holder *string, who []byte) ([]byte, error) {
		if *holder != "" {
			return []byte("busy"), nil
		}
		*holder = string(who)
		return []byte("taken"), nil
	},
	"release": func(_ *actor.Context, holder *string, _ []byte) ([]byte, error) {
		*holder = ""
		return nil, nil
	},
	"holder": func(_ *actor.Context, holder *string, _ []byte) ([]byte, error) { return []byte(*holder), nil },
}}

// directoryLocks returns enough locks to be spread over most shards. Each is homed in the client's datacenter, and held by alice.
func directoryLocks(w *world, c *client.Client) (locks []client.Ref) {
	for i := range 24 {
		locks = append(locks, c.Actor("default", "lock", fmt.Sprint(i)))
		_, err := w.call(locks[i], "take", []byte("alice"))
		w.must(err)
	}
	return locks
}

// directoryRace has bob try each lock once, during a fault that ends after the given time. As soon as bob has been told
// that a lock is busy, alice releases it. Nobody asks for it again, so it must stay free.
func directoryRace(w *world, locks []client.Ref, bobTakes func(i int) string, lasts time.Duration, endFault func()) {
	var callers sync.WaitGroup
	told := make([]string, len(locks))
	for i, lock := range locks {
		callers.Go(func() {
			if told[i] = bobTakes(i); told[i] == "busy" {
				if _, err := lock.Call(w.ctx, "release", nil); err != nil {
					w.Error(err)
				}
			}
		})
	}
	time.Sleep(lasts)
	endFault()
	callers.Wait()
	directoryWantFree(w, locks, told)
}

// directoryWantFree requires that bob holds no lock that he was told was busy.
func directoryWantFree(w *world, locks []client.Ref, told []string) {
	w.Helper()
	time.Sleep(3 * time.Second)
	refused, wrong := 0, 0
	for i, lock := range locks {
		result, err := lock.Call(w.ctx, "holder", nil)
		w.must(err)
		if told[i] == "busy" {
			refused++
			if string(result.Body) == "bob" {
				wrong++
			}
		}
	}
	if wrong > 0 {
		w.Errorf("bob was told that %d locks were busy, and now holds %d of them", refused, wrong)
	}
}

// The Go client gives up on a frozen node and repeats its call through another. The first attempt arrives after the answer.
func TestAnAnsweredCallDoesNotWriteWhenANodeThaws(t *testing.T) {
	w := start(t, 3)
	w.host(usEast, directoryLock)
	locks := directoryLocks(w, w.client(usEast))
	time.Sleep(2 * time.Second) // for the client to learn who leads what
	frozen := w.processes("node", usEast)[0]
	w.each(w.Pause, frozen)
	directoryRace(w, locks, func(i int) string {
		result, _ := locks[i].Call(w.ctx, "take", []byte("bob"))
		return string(result.Body)
	}, 2500*time.Millisecond, func() { w.each(w.Resume, frozen) })
}

// One HTTP request, with an idempotency key. Its gateway repeats it round a dead link, which then delivers the first attempt.
func TestAnAnsweredCallDoesNotWriteWhenALinkHeals(t *testing.T) {
	soak(t)
	w := start(t, 3)
	w.host(usEast, directoryLock)
	locks := directoryLocks(w, w.client(usEast))
	url := func(i int, method string) string {
		return fmt.Sprint(w.processes("node", euWest)[0].URL, "/v1/namespaces/default/actors/lock/", i, "/call/", method)
	}
	for i := range locks {
		w.until("eu-west knows the lock", func() bool { return fetch("POST", url(i, "holder"), "").Status == http.StatusOK })
	}
	w.must(w.Cut(w.ctx, []string{euWest}, []string{usEast}, false))
	directoryRace(w, locks, func(i int) string {
		return fetch("POST", url(i, "take"), "bob", "Idempotency-Key", "bob-1").Body
	}, 2500*time.Millisecond, func() { w.must(w.Heal(w.ctx)) })
}

// No fault at all. A gateway repeats a call abroad after 2.5 s, and the first attempt's reply crosses the repeat on the way.
func TestAnAnsweredCallDoesNotWriteAfterASlowReply(t *testing.T) {
	soak(t)
	w := start(t, 3)
	slow := directoryLock
	slow.Methods = maps.Clone(slow.Methods)
	slow.Methods["take-slowly"] = func(ctx *actor.Context, holder *string, wait []byte) ([]byte, error) {
		d, _ := time.ParseDuration(string(wait))
		time.Sleep(d) // as for a call to some other service
		return directoryLock.Methods["take"](ctx, holder, []byte("bob"))
	}
	w.host(usEast, slow)
	locks := directoryLocks(w, w.client(usEast))
	url := func(i int, method string) string {
		return fmt.Sprint(w.processes("node", apNortheast)[0].URL, "/v1/namespaces/default/actors/lock/", i, "/call/", method)
	}
	var callers sync.WaitGroup
	told := make([]string, len(locks))
	for i, lock := range locks {
		w.until("ap-northeast knows the lock", func() bool { return fetch("POST", url(i, "holder"), "").Status == http.StatusOK })
		callers.Go(func() {
			wait := 2300*time.Millisecond + time.Duration(i)*10*time.Millisecond
			told[i] = fetch("POST", url(i, "take-slowly"), wait.String(), "Idempotency-Key", "bob-1").Body
		})
		callers.Go(func() {
			time.Sleep(time.Second) // so it runs just after bob's call
			if _, err := lock.Call(w.ctx, "release", nil); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	directoryWantFree(w, locks, told)
}
