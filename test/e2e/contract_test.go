package e2e

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

func TestAnActorsLife(t *testing.T) {
	w := start(t, 3)
	w.do(404, usWest, "GET", "a%2Fb", "")
	w.do(404, usWest, "POST", "a%2Fb/call/add?create=false", "")
	w.do(404, usWest, "DELETE", "a%2Fb", "")

	created := w.do(201, usEast, "PUT", "a%2Fb", `{"home": "eu-west"}`)
	pin := []string{"Berth-Actor-Id", created.ID}
	for i, dc := range everywhere {
		for _, a := range []answer{
			w.do(200, dc, "GET", "a%2Fb?consistent=true", ""), w.do(200, dc, "GET", "a%2Fb", ""),
			w.do(200, dc, "PUT", "a%2Fb", ""), w.add(dc, "a%2Fb", i+1),
		} {
			if a.ID != created.ID || a.Home != euWest {
				t.Fatalf("%s sees %s in %s; want %s in eu-west", dc, a.ID, a.Home, created.ID)
			}
		}
	}

	before := w.once(euWest, "POST", "a%2Fb/call/add", "", "Idempotency-Key", "just once")
	w.do(200, usWest, "POST", "a%2Fb/reschedule", "", pin...)
	rescheduled := w.add(usEast, "a%2Fb", 7)
	if rescheduled.generation() <= before.generation() || rescheduled.Header.Get("Berth-Host") == before.Header.Get("Berth-Host") {
		t.Errorf("a reschedule went from %v to %v", before.Header, rescheduled.Header)
	}

	w.do(200, usWest, "POST", "a%2Fb/move", `{"home": "ap-northeast"}`)
	moved := w.add(usEast, "a%2Fb", 8)
	if moved.ID != created.ID || moved.Home != apNortheast || moved.generation() <= rescheduled.generation() {
		t.Errorf("after a move: %v", moved.Header)
	}
	if again := w.once(apNortheast, "POST", "a%2Fb/call/add", "", "Idempotency-Key", "just once"); again.Count != 6 {
		t.Errorf("a call repeated after a move answered %s; want its first answer, 6", again.Body)
	}

	w.do(200, euCentral, "DELETE", "a%2Fb", "", pin...)
	for _, dc := range everywhere {
		w.do(404, dc, "GET", "a%2Fb?consistent=true", "")
		w.do(409, dc, "POST", "a%2Fb/call/add", "", pin...)
	}
	if next := w.add(usWest, "a%2Fb", 1); next.ID == created.ID || next.Home != usWest {
		t.Errorf("the key's next actor: %v", next.Header)
	}
	w.do(409, usEast, "DELETE", "a%2Fb", "", pin...)
}

func TestBadInputChangesNothing(t *testing.T) {
	w := start(t, 1)
	base := w.processes("node", usEast)[0].URL + "/v1/namespaces/"
	decisions := func() int { return w.events("decided fast") + w.events("decided slowly") }
	before := decisions()
	const k = "default/actors/counter/k"
	for _, c := range []struct {
		code, method, path, body string
		headers                  []string
	}{
		{code: "unknown_namespace", method: "PUT", path: "other/actors/counter/k"},
		{code: "unknown_actor_name", method: "PUT", path: "default/actors/count/k"},
		{code: "unknown_actor_name", method: "POST", path: "default/actors/count/k/call/add"},
		{code: "unknown_method", method: "POST", path: k + "/call/subtract"},
		{code: "unknown_home", method: "PUT", path: k, body: `{"home": "mars"}`},
		{code: "unknown_home", method: "POST", path: k + "/move", body: `{"home": "mars"}`},
		{code: "bad_request", method: "PUT", path: k + strings.Repeat("x", 1024)},
		{code: "bad_request", method: "PUT", path: k + "%ff"},
		{code: "bad_request", method: "PUT", path: k, body: `{"home": `},
		{code: "bad_request", method: "POST", path: k + "/call/add", headers: []string{"Berth-Actor-Id", "42"}},
		{code: "too_large", method: "POST", path: k + "/call/add", body: strings.Repeat("x", 1<<20+1)},
	} {
		a := fetch(c.method, base+c.path, c.body, c.headers...)
		if a.Code != c.code || a.Status/100 != 4 || a.Retryable || a.Executed != "no" {
			t.Errorf("%s %.60s: %d %s; want %s", c.method, c.path, a.Status, a.Body, c.code)
		}
	}
	if n := decisions() - before; n != 0 {
		t.Errorf("bad input led to %d decisions", n)
	}
	w.do(404, usEast, "GET", "k?consistent=true", "")
}

// host runs a host of the test's own until the test ends.
func (w *world) host(dc string, kind actor.Kind) {
	ctx, stop := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		cfg := actor.Config{Nodes: w.addresses(dc), CAFile: w.cluster.Manifest().CA, Log: slog.New(slog.DiscardHandler)}
		if err := actor.Serve(ctx, cfg, kind); err != nil {
			w.Error(err)
		}
	})
	w.Cleanup(func() { stop(); serving.Wait() })
}

// call calls an actor of a kind whose host may not have been heard of yet.
func (w *world) call(ref client.Ref, method string, body []byte) (result client.Result, err error) {
	w.Helper()
	w.until("the kind is known", func() bool {
		result, err = ref.Call(w.ctx, method, body)
		return !errors.Is(err, client.ErrUnknownName)
	})
	return result, err
}

func TestAFailedHandlerSavesNothing(t *testing.T) {
	w := start(t, 3)
	after := func(end func(*actor.Context) error) actor.Method[int] {
		return func(ctx *actor.Context, n *int, _ []byte) ([]byte, error) {
			*n++
			return fmt.Append(nil, *n), end(ctx)
		}
	}
	w.host(usEast, actor.Spec[int]{Name: "fickle", CallTimeout: time.Second, Methods: actor.Methods[int]{
		"add":   after(func(*actor.Context) error { return nil }),
		"fail":  after(func(*actor.Context) error { return errors.New("no") }),
		"panic": after(func(*actor.Context) error { panic("no") }),
		"hang":  after(func(ctx *actor.Context) error { <-ctx.Done(); return nil }),
	}})
	ref := w.client(usEast).Actor("default", "fickle", "k")
	count := 0
	for method, want := range map[string]error{"fail": client.ErrActor, "panic": client.ErrActorPanic, "hang": client.ErrActorTimeout} {
		if _, err := w.call(ref, method, nil); !errors.Is(err, want) {
			t.Errorf("%s: %v; want %v", method, err, want)
		}
		count++
		if result, err := ref.Call(w.ctx, "add", nil); err != nil || string(result.Body) != fmt.Sprint(count) {
			t.Errorf("after %s: %s, %v; want %d", method, result.Body, err, count)
		}
	}
}

func TestMegabytesOfStateSurviveSleepAndMove(t *testing.T) {
	w := start(t, 3)
	kind := actor.Spec[actor.NoState]{Name: "hoard", SleepAfter: 200 * time.Millisecond, Methods: actor.Methods[actor.NoState]{
		"keep": func(ctx *actor.Context, _ *actor.NoState, body []byte) ([]byte, error) {
			if len(body) > 0 {
				ctx.Put(string(body[:1]), body)
			}
			size := 0
			for _, value := range ctx.Scan("") {
				size += len(value)
			}
			return fmt.Append(nil, size), nil
		},
	}}
	w.host(usEast, kind)
	w.host(euWest, kind)
	_, err := w.call(w.client(euWest).Actor("default", "hoard", "other"), "keep", nil)
	w.must(err)
	ref := w.client(usEast).Actor("default", "hoard", "k")
	var last client.Result
	for _, letter := range "abcdefgh" {
		last, err = w.call(ref, "keep", []byte(strings.Repeat(string(letter), 700_000)))
		w.must(err)
	}
	check := func() client.Result {
		result, err := ref.Call(w.ctx, "keep", nil)
		if err != nil || string(result.Body) != "5600000" {
			t.Fatalf("the actor holds %s bytes, %v", result.Body, err)
		}
		return result
	}
	w.until("it has slept", func() bool {
		time.Sleep(2 * kind.SleepAfter) // being idle is the point
		return check().Generation > last.Generation
	})
	w.until("it has moved", func() bool {
		_, err = ref.Move(w.ctx, euWest)
		return !errors.Is(err, client.ErrUnknownName)
	})
	w.must(err)
	if home := check().Home; home != euWest {
		t.Errorf("it runs in %s", home)
	}
}

func TestResumeKeepsEverything(t *testing.T) {
	w := start(t, 3)
	c := w.counters(euCentral)
	w.must(w.cluster.Stop())
	w.up()
	c.add(euWest)
	w.do(http.StatusOK, usEast, "DELETE", "eu-central-0", "")
}
