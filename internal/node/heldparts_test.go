package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// partReader is a client's connection, which notes the seq of each part that it is sent.
type partReader struct {
	mu     sync.Mutex
	closed bool
	seqs   []uint64
}

func (r *partReader) Send(f wire.Frame) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed {
		r.seqs = append(r.seqs, f.Body.(*wire.Part).Seq)
	}
	return !r.closed
}

func (r *partReader) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
}

func (r *partReader) wantAfterAWait(t *testing.T, closed bool, seqs ...uint64) {
	t.Helper()
	time.Sleep(time.Second)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed != closed || !slices.Equal(r.seqs, seqs) {
		t.Errorf("the client has read %v, and closed=%v; want %v and %v", r.seqs, r.closed, seqs, closed)
	}
}

// thawedParts belong to a node whose namespaces have expired.
func thawedParts(t *testing.T) (*heldParts, *partReader, *namespace.Set) {
	namespaces, reader := namespace.NewSet(nil), new(partReader)
	namespaces.ExpireAt(clock.Now())
	gate, err := auth.NewGate("test", cluster.Auth{}, namespaces)
	if err != nil {
		t.Fatal(err)
	}
	return &heldParts{gate: gate, conn: reader, total: new(atomic.Int64)}, reader, namespaces
}

func TestAThawedNodeHoldsAClientsPartsUntilItKnowsWhoIsRevoked(t *testing.T) {
	for revoked, want := range map[bool][]uint64{false: {1, 2, 3}, true: nil} {
		synctest.Test(t, func(t *testing.T) {
			parts, reader, namespaces := thawedParts(t)
			parts.send(t.Context(), 0, &wire.Part{Seq: 1})
			parts.send(t.Context(), 0, &wire.Part{Seq: 2})
			reader.wantAfterAWait(t, false)
			if revoked {
				reader.Close() // as the sweep at the end of a canvass does
			}
			namespaces.ExpireAt(clock.Now() + time.Hour)
			parts.send(t.Context(), 0, &wire.Part{Seq: 3, Kind: wire.Part_END})
			reader.wantAfterAWait(t, revoked, want...)
			if held := parts.total.Load(); held != 0 {
				t.Errorf("%d bytes still count as held", held)
			}
		})
	}
}

func TestHeldPartsAreBoundedAndGoWithTheirClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parts, reader, _ := thawedParts(t)
		connected, hangUp := context.WithCancel(t.Context())
		part := &wire.Part{Body: make([]byte, stream.MaxPart)}
		for range 2 * maxHeldParts / stream.MaxPart {
			parts.send(connected, 0, part)
		}
		reader.wantAfterAWait(t, true)
		if held := parts.total.Load(); held > maxHeldParts {
			t.Errorf("the node holds %d bytes", held)
		}
		hangUp()
		synctest.Wait()
		if held := parts.total.Load(); held != 0 {
			t.Errorf("%d bytes still count as held", held)
		}
	})
}
