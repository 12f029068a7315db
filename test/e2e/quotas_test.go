package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/wire"
)

func (w *world) setQuota(name string, limit int64) {
	w.Helper()
	w.until("a quota is set", func() bool {
		_, err := w.berth("", "namespace", "set", "default", "--limit", fmt.Sprint(name, "=", limit))
		return err == nil
	})
}

// awaitUsage waits until every node gives a total that is as wanted.
func (w *world) awaitUsage(what string, wanted func(wire.Use) bool) (last wire.Use) {
	w.Helper()
	for _, node := range w.processes("node", "") {
		w.until(node.Name+" counts "+what, func() bool {
			var n httpapi.Namespace
			a := fetch("GET", node.URL+httpapi.NamespacesPath+"/default", "")
			known := a.Status == http.StatusOK && json.Unmarshal([]byte(a.Body), &n) == nil
			last = n.Usage
			return known && wanted(last)
		})
	}
	return last
}

func (a answer) refusedBy(quota string) bool {
	return a.Code == wire.CodeQuotaExceeded && a.Status == http.StatusForbidden && a.Executed == "no" && !a.Retryable &&
		strings.Contains(a.Body, "berth namespace set default --limit "+quota+"=")
}

func TestTheQuotaOnActorsHoldsAcrossDatacenters(t *testing.T) {
	const limit = 100
	w := start(t, 3)
	w.setQuota("actors", limit)
	var (
		creating sync.WaitGroup
		created  atomic.Int64
	)
	datacenters := w.cluster.Manifest().Datacenters()
	for _, dc := range datacenters {
		creating.Go(func() {
			for i := 0; created.Load() < 2*limit; i++ {
				a := fetch("PUT", fmt.Sprint(w.processes("node", dc)[0].URL, "/v1/namespaces/default/actors/counter/", dc, i), "")
				switch {
				case a.refusedBy("actors"):
					return
				case a.Retryable:
					i--
					time.Sleep(50 * time.Millisecond)
				case a.Status >= http.StatusBadRequest:
					w.Errorf("a create got %s", a.Body)
					return
				default:
					created.Add(1)
				}
			}
		})
	}
	creating.Wait()
	t.Logf("%d actors were created", created.Load())
	if created.Load() < limit || created.Load() > limit+20 {
		t.Fatalf("%d actors were created", created.Load())
	}
	probes := int64(len(w.processes("node", ""))) // starting a cluster leaves a tombstone for each node
	exact := func(u wire.Use) bool { return u.Actors == created.Load() && u.Keys == u.Actors+probes }
	w.awaitUsage("every actor", exact)

	// The counts outlast a crash of every node of a datacenter.
	w.each(w.Kill, w.processes("node", usEast)...)
	w.each(w.Start, w.processes("node", usEast)...)
	w.ready(w.processes("node", usEast)...)
	w.awaitUsage("every actor", exact)
	w.add(usEast, usEast+"0", 1)
	out, err := w.berth("", "namespace", "show", "default")
	if err != nil || !strings.Contains(out, fmt.Sprint(created.Load(), "/", limit)) {
		t.Fatalf("the command line says %q, %v", out, err)
	}
	metrics := fetch("GET", w.processes("node", euWest)[0].URL+"/metrics", "").Body
	if !strings.Contains(metrics, fmt.Sprintf("berth_namespace_actors{namespace=\"default\"} %d\n", created.Load())) {
		t.Error("the metrics lack the number of actors")
	}
	w.setQuota("actors", 2*limit)
	w.until("there is room again", func() bool {
		return fetch("PUT", w.processes("node", usEast)[0].URL+"/v1/namespaces/default/actors/counter/after", "").Status < http.StatusBadRequest
	})
}

func TestQuotasHoldOnBothSidesOfACut(t *testing.T) {
	const large = 100_000
	w := start(t, 1)
	l := buildProbes(t)[0]
	cutOff, rest := &story{world: w, kind: "quotas", dc: euWest}, &story{world: w, kind: "quotas", dc: usEast}
	for _, s := range []*story{cutOff, rest} {
		s.serves(s.host(l, s.dc), s.dc, s.dc)
		s.call(s.dc, "put", entry("a", large), "")
	}
	used := w.awaitUsage("both actors", func(u wire.Use) bool { return u.StateBytes >= 2*large })
	w.setQuota("actors", used.Actors+1)
	w.setQuota("state_bytes", used.StateBytes+large/2)
	w.isolate(euWest)
	w.until("the cut is known", func() bool { return strings.Contains(w.once(euWest, "PUT", "new", "").Body, "reach") })

	// Each side can use the room that was left, and still counts what the other side had.
	for _, s := range []*story{cutOff, rest} {
		s.call(s.dc, "put", entry("b", large/4), "")
		s.refuses("state_bytes", s.dc, large/2)
		s.call(s.dc, "scan", `""`, `"a=100000;b=25000;"`)
	}
	w.do(http.StatusCreated, usEast, "PUT", "last", "")
	w.awaitRefusal(usWest, "actors")

	w.must(w.Heal(w.ctx))
	w.awaitUsage("both sides' growth", func(u wire.Use) bool { return u.StateBytes >= used.StateBytes+large/2 && u.Actors > used.Actors })
	w.awaitRefusal(euWest, "actors")
	cutOff.refuses("state_bytes", euWest, 1000)
	cutOff.call(euWest, "put", `{"a": null}`, "")
}

// awaitRefusal creates actors until a quota refuses one.
func (w *world) awaitRefusal(dc, quota string) {
	w.Helper()
	w.until(dc+" refuses a create", func() bool { return w.once(dc, "PUT", unique(), "").refusedBy(quota) })
}

func TestQuotasOnState(t *testing.T) {
	w := start(t, 1)
	probe := filepath.Join(t.TempDir(), "probe")
	run(t, ".", "go", append(append([]string{"build"}, buildFlags...), "-o", probe, "./probe")...)
	languages := []language{
		{"go", []string{probe}},
		{"typescript", []string{"node", filepath.Join(typescript(t), "dist/e2e/probe.js")}},
	}
	for i, l := range languages {
		s := &story{world: w, kind: "quotas-" + l.name, dc: usEast, next: languages[1-i]}
		s.first = s.host(l, usEast)
		s.serves(s.first, usEast, "k", "other")
		tellQuotas(s)
	}
}

func entry(key string, size int) string {
	return fmt.Sprintf(`{%q: %q}`, key, strings.Repeat("x", size))
}

// refuses waits until the host has heard of a quota. Until then it takes back each write that gets through.
func (s *story) refuses(quota, key string, size int) {
	s.Helper()
	s.until(quota+" refuses a write", func() bool {
		a := <-s.begin(key, "put", entry("more", size))
		if a.Status == http.StatusOK {
			s.call(key, "put", `{"more": null}`, "")
		}
		return a.refusedBy(quota)
	})
}

func tellQuotas(s *story) {
	const large = 100_000
	before := s.awaitUsage("anything", func(wire.Use) bool { return true }).StateBytes
	s.call("k", "add", "", "1")
	s.call("k", "put", entry("a", large), "")
	s.call("k", "remind", `{"name": "later", "ms": 3600000}`, "")
	s.call("k", "remind", `{"name": "grow", "ms": 3600000}`, "")
	s.call("other", "put", entry("a", large), "")
	s.setQuota("actor_bytes", large+1000)
	s.refuses("actor_bytes", "k", 1000)

	// A namespace that is over its quota can do all but grow.
	s.setQuota("actor_bytes", 0)
	s.setQuota("state_bytes", large)
	s.refuses("state_bytes", "k", 1)
	s.call("k", "put", entry("a", large), "")
	s.call("k", "add", "", "2")
	s.call("k", "scan", `""`, `"a=100000;"`)
	if a := <-s.begin("k", "remind", `{"name": "another", "ms": 3600000}`); !a.refusedBy("state_bytes") {
		s.Fatalf("a new alarm got %s", a.Body)
	}
	s.call("k", "remind", `{"name": "later", "ms": 7200000}`, "")
	ada := s.visit("ada", 1)
	ada.say("one")
	allHear("ada: one", ada)
	ada.say("grow")
	if _, err := ada.read(); err == nil || !strings.Contains(err.Error(), wire.CodeQuotaExceeded) {
		s.Fatalf("a message that grows its actor got %v", err)
	}
	s.call("k", "remind", `{"name": "grow", "ms": 1}`, "")
	s.first.await("rang grow")
	s.call("k", "scan", `""`, `"a=100000;"`)

	// A host of the other language, in another datacenter, measures the same actor.
	s.serves(s.host(s.next, usWest), usWest, "k")
	s.change("POST", "k/move", `{"home": "`+usWest+`"}`)
	s.refuses("state_bytes", "k", 1)
	s.call("k", "put", `{"a": null}`, "")
	s.change("DELETE", "other", "")
	s.awaitUsage("the freed bytes", func(u wire.Use) bool { return u.StateBytes < before+2000 })
	s.until("there is room again", func() bool { return (<-s.begin("k", "put", entry("b", large/2))).Status == http.StatusOK })
	s.until("the alarm that was refused has run", func() bool { return s.call("k", "scan", `"grown"`, "").Body == `"grown=1000;"` })
	s.setQuota("state_bytes", 0)
	s.change("DELETE", "k", "")
	if caught := s.events("caught a host understating an actor's size"); caught > 0 {
		s.Fatal("a host and its home disagree about a size")
	}
}

func TestStateThatWasRolledBackIsNoLongerCounted(t *testing.T) {
	w := startUncopied(t, 1)
	node := w.processes("node", euWest)[0]
	w.do(201, euWest, "PUT", "k", "")
	w.each(w.Snapshot, node)
	for range 3 { // so that the state is written in a higher term than the old disk will reach
		w.each(w.Kill, node)
		w.each(w.Start, node)
		w.ready(node)
	}
	w.add(euWest, "k", 1)
	w.awaitUsage("the state", func(u wire.Use) bool { return u.StateBytes > 0 })
	w.each(w.Rollback, node)
	w.each(w.Start, node)
	w.ready(node)
	w.awaitUsage("no state", func(u wire.Use) bool { return u.StateBytes == 0 })
}
