package sidecar

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
)

// The package is tested with its other end, by sdk/python/tests and by test/e2e. These are the parts that those cannot reach.

func TestATagNeverStandsForTwoStates(t *testing.T) {
	var tags stateTags
	state := func(fill byte) []byte { return bytes.Repeat([]byte{fill}, 1<<20) }
	meanings := map[uint64]string{}
	tag := func(id string, fill byte) uint64 {
		got, meaning := tags.tag(id, state(fill)), fmt.Sprint(id, " ", fill)
		if was, used := meanings[got]; used && was != meaning {
			t.Fatalf("the tag %d stands for %s and for %s", got, was, meaning)
		}
		meanings[got] = meaning
		return got
	}
	first := tag("busy", 1)
	for i := range 3 * taggedBytes >> 20 {
		if tag(fmt.Sprint(i), 1); tag("busy", 1) != first {
			t.Fatal("a state that is in use has lost its tag")
		}
	}
	if kept := len(tags.recent) + len(tags.older); kept > 2*(taggedBytes>>20+1) {
		t.Errorf("%d states are kept", kept)
	}

	tags.remember("busy", state(2), writtenTag(7))
	if tag("busy", 2) != writtenTag(7) {
		t.Error("the child would be asked to fetch what it has just written")
	}
	tags.remember("busy", state(3), writtenTag(8))
	if tag("busy", 2) == writtenTag(8) {
		t.Error("a write that was not saved is taken for the state")
	}
}

func TestFramesOfManySendersArriveWholeAndInOrder(t *testing.T) {
	const senders, frames = 8, 200
	ours, theirs := net.Pipe()
	defer ours.Close()
	out, in := newLink(ours), newLink(theirs)
	var sending sync.WaitGroup
	for sender := range uint64(senders) {
		sending.Go(func() {
			for n := range uint64(frames) {
				out.send(notice{Scope: sender, Ask: n}, nil, bytes.Repeat([]byte{byte(n)}, int(n*n)))
			}
		})
	}
	var next [senders]uint64
	for range senders * frames {
		r, err := in.read()
		if err != nil {
			t.Fatal(err)
		}
		if n := next[r.Scope]; r.Ask != n || len(r.part(0)) != 0 || !bytes.Equal(r.part(1), bytes.Repeat([]byte{byte(n)}, int(n*n))) {
			t.Fatalf("frame %d of sender %d came as %d, with %d bytes", n, r.Scope, r.Ask, len(r.part(1)))
		}
		next[r.Scope]++
	}
	sending.Wait()
}

func TestWhatIsNotAFrameIsRefused(t *testing.T) {
	for _, sent := range []string{"Hello, world\n", "\x00\x00\x00\x00", "\x00\x00\x00\x05\x00\x00\x00\x09{", "\x00\x00\x00\x05\x00\x00\x00\x01{"} {
		ours, theirs := net.Pipe()
		go func() { _, _ = theirs.Write([]byte(sent)) }()
		if _, err := newLink(ours).read(); !errors.Is(err, errGarbled) {
			t.Errorf("%q gives %v", sent, err)
		}
		ours.Close()
	}
}
