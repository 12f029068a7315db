package evacuation

import (
	"fmt"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/residency"
	"berth.dev/berth/internal/wire"
)

const (
	// Moves begin in batches, which share their marks' round trip and each of their commits.
	batchEvery, batchMoves = 100 * time.Millisecond, 256

	// The window grows while moves take less than quickMove, and otherwise shrinks. An actor is stopped for only part of its move,
	// so no queue that the evacuation builds pauses one for a second.
	minWindow, maxWindow = 32, 768
	quickMove            = 700 * time.Millisecond
)

// window is the moves that are under way, and the next batch.
type window struct {
	t      *lead.Term
	dir    *directory.Directory
	keeper *residency.Keeper

	next    []string
	readAll bool // no more will be added in this pass
	batchAt time.Duration
	moving  map[string]move
	bytes   int64
	size    int

	obstacle   string
	obstructed bool // in this pass
}

type move struct {
	since time.Duration
	bytes int64
}

func newWindow(t *lead.Term, dir *directory.Directory, keeper *residency.Keeper) window {
	return window{t: t, dir: dir, keeper: keeper, moving: map[string]move{}, size: 2 * minWindow}
}

func (w *window) beginPass() {
	if !w.obstructed {
		w.obstacle = ""
	}
	w.readAll, w.obstructed = false, false
}

func (w *window) forget() { *w = newWindow(w.t, w.dir, w.keeper) }

func (w *window) wantsMore() bool { return len(w.next) < batchMoves }

// add reports whether the batch has room for more.
func (w *window) add(key string) bool {
	w.next = append(w.next, key)
	return w.wantsMore()
}

func (w *window) idle() bool { return len(w.next)+len(w.moving) == 0 }

// advance begins a batch, if one is due.
func (w *window) advance() {
	if w.t.Now < w.batchAt {
		return
	}
	w.batchAt = w.t.Now + batchEvery
	w.t.Remember()
	for key := range w.moving {
		if !w.keeper.Moving(key) { // it has failed, and the next pass finds it
			w.remove(key)
		}
	}
	for ; len(w.next) > 0 && len(w.moving) < w.size; w.next = w.next[1:] {
		b := w.dir.Binding(w.next[0]) // the scan does not see what is yet to commit
		if !w.dir.Owns(b) {
			continue
		}
		bytes := residency.StoppedBytes(w.t, b)
		if len(w.moving) > 0 && w.bytes+bytes > residency.MaxStoppedBytes || !w.begin(b) {
			return
		}
		w.moving[b.Key], w.bytes = move{w.t.Now, bytes}, w.bytes+bytes
		w.t.FlushIfFull()
	}
}

// begin reports false if it must be called again.
func (w *window) begin(b *wire.Binding) bool {
	w.t.Note("began to move an actor out of an evacuated datacenter")
	return w.keeper.Move(b, func(err *wire.Error) { w.obstruct(b, err) })
}

func (w *window) obstruct(b *wire.Binding, err *wire.Error) {
	w.obstacle, w.obstructed = fmt.Sprintf("for %.100q, %s", b.Key, err.Detail), true
}

// decided is told of every new binding.
func (w *window) decided(key string) {
	m, ok := w.moving[key]
	switch {
	case !ok:
		return
	case w.t.Now-m.since < quickMove:
		w.size = min(maxWindow, w.size+1)
	default:
		w.size = max(minWindow, w.size-1)
	}
	w.remove(key)
}

func (w *window) remove(key string) {
	w.bytes -= w.moving[key].bytes
	delete(w.moving, key)
}
