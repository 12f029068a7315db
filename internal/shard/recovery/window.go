package recovery

import "time"

const minWindow, maxWindow = 32, 1024

// window bounds the actors that the sweep, or callers, have under way. It grows until they begin to wait in queues, wherever those are.
// A fixed limit on their time would let it fill all that the round trips leave of that.
type window struct {
	size  int
	begun map[string]work
	// queueing is how much longer than the quickest an actor may take to be adopted and found. That is over some ten queues and
	// commits, each of which a call to a survivor's own actor may have to share.
	queueing time.Duration
	// quickest is by whether the actor had to be adopted first, which takes a round trip more.
	quickest map[bool]time.Duration
}

type work struct {
	since  time.Duration
	orphan bool
}

func newWindow(size int, queueing time.Duration) window {
	return window{size: size, queueing: queueing, begun: map[string]work{}, quickest: map[bool]time.Duration{}}
}

func (w *window) full() bool { return len(w.begun) >= w.size }

// found is told when every datacenter has answered for an actor. Fetching its state is not timed, since that goes by its size.
func (w *window) found(key string, now time.Duration) {
	work, ok := w.begun[key]
	if !ok {
		return
	}
	took := now - work.since
	if quickest, timed := w.quickest[work.orphan]; !timed || took < quickest {
		w.quickest[work.orphan] = took
	}
	if took < w.quickest[work.orphan]+w.queueing {
		w.size = min(maxWindow, w.size+1)
	} else {
		w.size = max(minWindow, w.size-1)
	}
	if w.size == minWindow { // the queue is not this work's, or the way has become longer
		w.quickest[work.orphan] += (took - w.quickest[work.orphan]) / maxWindow
	}
}

// ended makes room, if this window began the work on that actor.
func (w *window) ended(key string) { delete(w.begun, key) }
