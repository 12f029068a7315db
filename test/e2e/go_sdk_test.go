package e2e

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
)

// sdkServe hosts a kind in us-east, and returns a function that ends that host in good order.
func sdkServe(w *world, version uint64, kind actor.Kind) (stop func()) {
	w.Helper()
	ctx, cancel := context.WithCancel(w.ctx)
	ready, ended := make(chan struct{}), make(chan error, 1)
	cfg := actor.Config{
		Name: "program", Nodes: w.addresses(usEast), CAFile: w.cluster.Manifest().CA, Version: version,
		Ready: func() { close(ready) }, Log: slog.New(slog.DiscardHandler),
	}
	go func() { ended <- actor.Serve(ctx, cfg, kind) }()
	select {
	case <-ready:
	case err := <-ended:
		w.Fatal(err)
	}
	return func() {
		cancel()
		w.must(<-ended)
	}
}

// A deploy adds a field to the state, is rolled back as the documents say, and is then made again.
func TestACallThatOnlyReadsWritesNothing(t *testing.T) {
	type older struct{ Name string }
	type newer struct{ Name, Email string }
	olderKind := actor.Spec[older]{Name: "profile", Methods: actor.Methods[older]{
		"get": actor.JSON(func(_ *actor.Context, p *older, _ any) (older, error) { return *p, nil }),
	}}
	newerKind := actor.Spec[newer]{Name: "profile", Methods: actor.Methods[newer]{
		"get": actor.JSON(func(_ *actor.Context, p *newer, _ any) (newer, error) { return *p, nil }),
		"set": actor.JSON(func(_ *actor.Context, p *newer, in newer) (any, error) { *p = in; return nil, nil }),
	}}
	w := startWith(t, dev.Options{NodesPerDC: 1, HostsPerDC: 1})
	c, want := w.client(usEast), newer{"Ada", "ada@example.com"}
	untouched, read := c.Actor("default", "profile", "untouched"), c.Actor("default", "profile", "read")

	stop := sdkServe(w, 2, newerKind)
	w.must(untouched.CallJSON(w.ctx, "set", want, nil))
	w.must(read.CallJSON(w.ctx, "set", want, nil))
	stop()

	stop = sdkServe(w, 3, olderKind)
	w.must(read.CallJSON(w.ctx, "get", nil, nil))
	stop()

	defer sdkServe(w, 4, newerKind)()
	for name, ref := range map[string]client.Ref{"was left alone": untouched, "was only read": read} {
		var got newer
		w.must(ref.CallJSON(w.ctx, "get", nil, &got))
		if got != want {
			t.Errorf("the actor that %s during the rollback has %+v; want %+v", name, got, want)
		}
	}
}

// IdempotencyKey "lets the caller repeat a request later, even from another process, and get the first answer".
func TestARepeatedDestroySparesTheKeysNextActor(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, HostsPerDC: 1})
	ref := w.client(usEast).Actor("default", "counter", "board")
	w.add(usEast, "board", 1)
	first, err := ref.Destroy(w.ctx, client.IdempotencyKey("job-17"))
	w.must(err)

	next := w.add(usEast, "board", 1)
	repeat, err := ref.Destroy(w.ctx, client.IdempotencyKey("job-17"))
	if _, gone := ref.LookupAuthoritative(w.ctx); errors.Is(gone, client.ErrNotFound) {
		t.Errorf("the destroy of %s was repeated, and destroyed the key's next actor %s: it answered %q, %v", first.ID, next.ID, repeat.ID, err)
	}

	// It is remembered through a move, another destroy and a third actor.
	w.do(http.StatusOK, usEast, "POST", "board/move", `{"home": "eu-west"}`)
	_, err = ref.Destroy(w.ctx)
	w.must(err)
	third := w.add(usEast, "board", 1)
	if repeat, err = ref.Destroy(w.ctx, client.IdempotencyKey("job-17")); err != nil || repeat.ID != first.ID {
		t.Errorf("a repeat got %q, %v; want %s", repeat.ID, err, first.ID)
	}
	url := w.processes("node", usEast)[0].URL + "/v1/namespaces/default/actors/counter/board"
	if a := fetch("DELETE", url, "", "Idempotency-Key", "job-17"); a.Status != http.StatusOK || a.ID != first.ID {
		t.Errorf("a repeat over HTTP got %+v", a)
	}
	if a := fetch("DELETE", url, "", "Idempotency-Key", "job-17", "Berth-Actor-Id", third.ID); a.Code != "idempotency_key_reused" {
		t.Errorf("a destroy of the third actor under that key got %+v", a)
	}
	w.add(usEast, "board", 2)
}
