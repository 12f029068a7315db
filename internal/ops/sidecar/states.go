package sidecar

import (
	"bytes"
	"sync"
)

const (
	// largeState is the size past which the child keeps a typed state, and is sent only a tag for it.
	// It asks for the state if it has none under that tag, so either side may forget any.
	largeState = 4 << 10
	// taggedBytes bounds each of the two generations of states whose tags are remembered.
	taggedBytes = 16 << 20
)

// stateTags names large states. One tag is only ever given to one actor and one sequence of bytes,
// so it does not matter whether the call that wrote those was saved, or where the actor has been since.
type stateTags struct {
	mu            sync.Mutex
	recent, older map[string]tagged // by the actor's ID
	bytes         int               // in recent
	given         uint64
}

type tagged struct {
	state []byte
	tag   uint64
}

// writtenTag is that of the state which a scope has written. It is even, and the child works it out by itself. The others are odd.
func writtenTag(scope uint64) uint64 { return 2 * scope }

// tag usually compares a slice with itself, which takes no time.
func (t *stateTags) tag(id string, state []byte) uint64 {
	t.mu.Lock()
	known, ok := t.recent[id]
	if !ok {
		known = t.older[id]
	}
	if !bytes.Equal(known.state, state) {
		t.given++
		known.tag = 2*t.given + 1
	}
	t.mu.Unlock()
	t.remember(id, state, known.tag)
	return known.tag
}

func (t *stateTags) remember(id string, state []byte, tag uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.recent == nil || t.bytes > taggedBytes {
		t.recent, t.older, t.bytes = map[string]tagged{}, t.recent, 0
	}
	t.bytes += len(state) - len(t.recent[id].state)
	t.recent[id] = tagged{state, tag}
}
