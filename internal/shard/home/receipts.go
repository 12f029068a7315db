package home

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Receipts expire only while their actor is awake, so those of sleepers would in the end fill their namespace's room for good.
// Once that room is short, the home wakes such actors a few at a time, and their hosts keep them awake until the receipts have gone.
// No receipt lasts less long than is promised, and no wall clock is trusted. See journal/bugs/sleepers-keep-receipts.md.
const (
	sweepReceiptsEvery, betweenReceiptPasses = 100 * time.Millisecond, 5 * time.Second
	receiptSweepPage                         = 512
	// These bound the actors that a shard has awake for this, and their size. One may always be woken.
	maxSweptActors, maxSweptBytes = 256, 16 << 20
	// sweptFor is longer than any receipt lasts. An actor that is awake after it is so for other reasons.
	sweptFor = 11 * time.Minute
)

// receiptSweep wakes the sleepers that hold receipts.
type receiptSweep struct {
	h     *Home
	job   lead.Job
	turns []string          // the namespaces that are short of room
	next  map[string][]byte // for each of those, where its pass goes on
	woken map[string]sweptActor
}

type sweptActor struct {
	bytes int64
	until time.Duration
}

// receiptsShort comes before half of the room is taken, from which hosts forget calls that change nothing.
func receiptsShort(s wire.Standing) bool {
	return s.Used.ReceiptBytes >= (s.Quotas.StateBytes+receiptAllowance)/5*2
}

func (w *receiptSweep) open(h *Home) {
	w.h, w.next, w.woken, w.job.Step = h, map[string][]byte{}, map[string]sweptActor{}, w.step
	h.t.Every(time.Second, w.watch)
}

// watch includes the namespaces that have hosts, and are short of room.
func (w *receiptSweep) watch() {
	if w.h.t.Elsewhere == nil {
		return
	}
	var short []string
	for _, p := range w.h.programs.byDigest {
		for _, namespace := range p.namespaces {
			if receiptsShort(w.h.t.Standing(namespace)) {
				short = append(short, namespace)
			}
		}
	}
	for _, namespace := range distinct(short) {
		w.include(namespace)
	}
}

func (w *receiptSweep) include(namespace string) {
	if _, included := w.next[namespace]; included {
		return
	}
	if w.next[namespace], w.turns = nil, append(w.turns, namespace); len(w.turns) == 1 {
		w.h.t.Background(&w.job, time.Second) // by when the hosts know too
	}
}

func (w *receiptSweep) step() {
	h, namespace, wait := w.h, w.turns[0], betweenReceiptPasses
	maps.DeleteFunc(w.woken, func(key string, a sweptActor) bool { return h.awake[key] == nil || h.t.Now >= a.until })
	if w.turns = w.turns[1:]; !receiptsShort(h.t.Standing(namespace)) {
		delete(w.next, namespace)
	} else if w.turns = append(w.turns, namespace); w.mayWake() {
		if w.next[namespace] = w.readPage(namespace); w.next[namespace] != nil {
			wait = sweepReceiptsEvery
		}
	}
	if len(w.turns) > 0 {
		h.t.Background(&w.job, wait)
	}
}

// mayWake is false while these disks may yet turn out to be old. A Save could then outrank a newer copy.
func (w *receiptSweep) mayWake() bool {
	_, unsurveyed := w.h.dir.Unsurveyed()
	return w.h.dir.Serving() && !unsurveyed
}

// readPage returns where the pass goes on, or nil at its end.
func (w *receiptSweep) readPage(namespace string) (next []byte) {
	var keys []string
	read := 0
	w.h.t.Scan(lead.Placements, namespace+"/", w.next[namespace], func(key, value []byte) bool {
		if read++; read > receiptSweepPage {
			next = slices.Clone(key)
		} else if p := new(wire.Placement); p.UnmarshalVT(value) == nil && p.ReceiptBytes >= wire.ReceiptStep {
			keys = append(keys, string(key))
		}
		return next == nil
	})
	for _, key := range keys {
		if !w.hasRoom() {
			return []byte(key)
		}
		w.wake(namespace + "/" + key)
	}
	return next
}

func (w *receiptSweep) hasRoom() bool {
	var bytes int64
	for _, a := range w.woken {
		bytes += a.bytes
	}
	return len(w.woken) < maxSweptActors && bytes < maxSweptBytes
}

// wake does so only where a call would.
func (w *receiptSweep) wake(key string) {
	h := w.h
	b := h.dir.Binding(key)
	if !h.dir.Owns(b) || h.awake[key] != nil || h.dir.InFlight(key) || h.changes[key] != nil {
		return
	}
	if route, err := h.wake(b, nil, 0); err == nil && route.Woke {
		size := h.awake[key].size
		w.woken[key] = sweptActor{size.State + size.Receipts, h.t.Now + sweptFor}
	}
}
