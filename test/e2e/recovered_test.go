package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// writer adds to one counter from its first home, one call at a time, and remembers when each was answered.
type writer struct {
	key, durability string
	id              string
	answered        []time.Time // by count, less one
}

// write goes on until it is told to stop. A call that fails is repeated under its key, so at most one is in doubt at the end.
func (r *writer) write(ctx context.Context, url string) {
	for ctx.Err() == nil {
		a := fetch("POST", url+"/v1/namespaces/default/actors/counter/"+r.key+"/call/add", "",
			"Berth-Durability", r.durability, "Idempotency-Key", fmt.Sprint(r.key, "-", len(r.answered)))
		if a.Status == http.StatusOK {
			r.id, r.answered = a.ID, append(r.answered, time.Now())
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// owed returns the count that must survive, given the time up to which the copies are said to be complete.
func (r *writer) owed(copiedUntil time.Time) (count int) {
	for _, at := range r.answered {
		if r.durability == "replicated" || at.Before(copiedUntil) {
			count++
		}
	}
	return count
}

// startWriters returns once each has had an answer. They run until stop returns.
func (w *world) startWriters(dc, name, durability string, count int) (writers []*writer, stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	var running sync.WaitGroup
	url := w.processes("node", dc)[0].URL
	for i := range count {
		r := &writer{key: fmt.Sprint(name, "-", i), durability: durability}
		r.id, r.answered = w.add(dc, r.key, 1).ID, []time.Time{time.Now()}
		writers = append(writers, r)
		running.Go(func() { r.write(ctx, url) })
	}
	stop = func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	return writers, stop
}

// declareLost returns the time up to which the command says that the copies are complete.
func (w *world) declareLost(dc string) time.Time {
	var out string
	w.until(dc+" is declared lost", func() bool {
		var err error
		out, err = w.berth("", "dc", "declare-lost", dc, "--yes", "--json")
		return err == nil
	})
	var declared struct {
		CopiedUntil time.Time `json:"copied_until"`
	}
	w.must(json.Unmarshal([]byte(out), &declared))
	return declared.CopiedUntil
}

// wantRecovered calls each writer's actor from a datacenter.
func (w *world) wantRecovered(from string, copiedUntil time.Time, writers ...*writer) {
	w.Helper()
	for _, r := range writers {
		a := w.do(http.StatusOK, from, "POST", r.key+"/call/get", "")
		if a.ID != r.id || a.Count < r.owed(copiedUntil) || a.Count > len(r.answered)+1 {
			w.Errorf("%s is %s and counts %d; it was %s, had answered %d, and must keep %d", r.key, a.ID, a.Count, r.id, len(r.answered), r.owed(copiedUntil))
		}
	}
}

// The datacenter is destroyed during writes, moves and destroys, just after a cut has healed. One command brings its actors back.
func TestActorsOutliveTheirDatacenter(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Standby: new(true)})
	local, stopLocal := w.startWriters(usEast, "local", "local", 8)
	replicated, stopReplicated := w.startWriters(usEast, "replicated", "replicated", 8)
	const changed = 16
	for i := range changed {
		w.add(usEast, fmt.Sprint("changed-", i), 1)
	}
	alarms := w.remind(w.client(usEast), "orphan", 20*time.Second)
	seededBy := time.Now()
	w.until("the standby has caught up", func() bool {
		return w.once(usEast, "POST", "changed-0/call/get", "", "Berth-Durability", "replicated").Status == http.StatusOK && time.Since(seededBy) > 2*time.Second
	})
	w.isolate(usEast)
	time.Sleep(time.Second)
	w.must(w.Heal(w.ctx))
	w.do(http.StatusOK, usWest, "POST", "changed-0/call/get", "")

	// Some of these end before the loss, some are under way, and some have yet to begin.
	outcomes := make([]answer, changed)
	var changing sync.WaitGroup
	for i := range changed {
		changing.Go(func() {
			time.Sleep(time.Duration(i) * 40 * time.Millisecond)
			if key := fmt.Sprint("changed-", i); i%2 == 0 {
				outcomes[i] = w.once(usEast, "POST", key+"/move", fmt.Sprintf(`{"home":%q}`, []string{usWest, euCentral}[i/2%2]))
			} else {
				outcomes[i] = w.once(usEast, "DELETE", key, "")
			}
		})
	}
	time.Sleep(500 * time.Millisecond)
	w.must(w.Lose(w.ctx, usEast))
	stopLocal()
	stopReplicated()
	changing.Wait()

	w.until("the question says how far the state is copied", func() bool {
		out, _ := w.berth("no\n", "dc", "declare-lost", usEast)
		return strings.Contains(out, "state is copied up to") && strings.Contains(out, "nothing was done")
	})
	copiedUntil := w.declareLost(usEast)
	if copiedUntil.Before(seededBy) {
		t.Fatalf("the copies are said to be complete up to %v, and had caught up after %v", copiedUntil, seededBy)
	}
	w.until("the orphans' alarms have rung with no call", func() (all bool) {
		rung := 0
		for _, dc := range everywhere[1:] {
			rung += alarms.rung(dc)
		}
		return rung == len(alarms.refs)
	})
	w.wantRecovered(apNortheast, copiedUntil, local...)
	w.wantRecovered(euWest, copiedUntil, replicated...)
	for i, outcome := range outcomes {
		var a answer
		w.until("a changed actor answers", func() bool {
			a = w.once(euWest, "POST", fmt.Sprint("changed-", i, "/call/get?create=false"), "")
			return !a.Retryable
		})
		destroyed := i%2 == 1 && a.Status == http.StatusNotFound
		if mustBeGone := i%2 == 1 && outcome.Status == http.StatusOK; !destroyed && (mustBeGone || a.Count != 1) {
			t.Errorf("changed-%d answers %d %s, and its change had been answered %d %s", i, a.Status, a.Body, outcome.Status, outcome.Body)
		}
	}
}

// One datacenter is destroyed before its first copies are made. Another then loses its disks, and needs no command at all.
func TestAHomeTakesItsStateBackAndAnUnseededOneIsHeld(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Standby: new(false)})
	unseeded := w.counters(apNortheast)
	w.isolate(apNortheast)
	w.until("the standby is on", func() bool {
		_, err := w.berth("", "namespace", "set", "default", "--standby", "on", "--dc", usEast)
		return err == nil
	})
	w.must(w.Lose(w.ctx, apNortheast))
	w.must(w.Heal(w.ctx))
	if copiedUntil := w.declareLost(apNortheast); !copiedUntil.IsZero() {
		t.Errorf("copies that were never made are said to be complete up to %v", copiedUntil)
	}
	for key := range unseeded.last {
		w.awaitHeld(usWest, key)
	}

	writers, stop := w.startWriters(usEast, "replicated", "replicated", 8)
	for _, r := range writers {
		w.do(http.StatusOK, usEast, "POST", r.key+"/call/get", "", "Berth-Durability", "replicated")
	}
	nodes := w.processes("node", usEast)
	w.each(w.Wipe, nodes...)
	stop()
	w.each(w.Start, nodes...)
	w.wantRecovered(usEast, time.Time{}, writers...)
}

// The survivors of a power cut cannot finish rejoining until the datacenter that stays dark is declared lost.
// They must say how far its state is copied both before that, when the operator decides, and straight after.
func TestCopiesAreReportedAfterAPowerCutEverywhere(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Standby: new(false)})
	if out, err := w.berth("", "namespace", "set", "default", "--standby", "on"); err != nil { // so the founding setting is wrong
		t.Fatal(err, out)
	}
	writers, stop := w.startWriters(usEast, "local", "local", 8)
	time.Sleep(5 * time.Second) // for every shard's first watermark
	stop()
	w.each(w.Kill, w.processes("", "")...)
	cutAt := time.Now()
	for _, dc := range everywhere[1:] {
		w.each(w.Start, w.processes("", dc)...)
	}
	w.until("the operator is told what a declaration would keep", func() bool {
		asked, _ := w.berth("no\n", "dc", "declare-lost", usEast)
		return strings.Contains(asked, "is copied up to")
	})
	copiedUntil := w.declareLost(usEast)
	if copiedUntil.IsZero() || copiedUntil.After(cutAt) {
		t.Fatalf("the copies are said to be complete up to %v, and the power was cut at %v", copiedUntil, cutAt)
	}
	w.wantRecovered(euWest, copiedUntil, writers...)
}
