package node

import (
	"log/slog"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/kv"
	"berth.dev/berth/internal/loop"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

type emptyStore struct{}

func (emptyStore) Get([]byte) ([]byte, bool)                  { return nil, false }
func (emptyStore) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}

// A term may end at any read: as its leader begins, or in the middle of a turn, with a batch in flight and frames unread.
func TestATermThatEndsAtAnyReadLeavesNothingBehind(t *testing.T) {
	nodes := []cluster.Node{{Name: "a1"}}
	cfg := &cluster.Config{Name: "a1", Cluster: cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: nodes}}}}
	for reads, began := 0, false; !began; reads++ {
		n := newNode(cfg, nil, slog.New(slog.DiscardHandler))
		l, left := n.leaders[0], reads
		l.task = loop.Task{Do: func() {}} // the test takes the turns
		l.notify(store.Event{Kind: store.Elected, Term: 1, Reader: kv.TermReader(emptyStore{}, func() bool {
			left--
			return left < 0
		})})
		l.proposed = []proposal{{bytes: 100}, {bytes: 100}}
		l.uncommitted.Add(200)
		for range 2 {
			l.post(&n.senders.nodes, wire.Frame{Body: &wire.Inspect{Key: "default/a/k"}})
		}
		l.takeTurn()
		if began = l.term.Load() != 0; l.core != nil {
			t.Fatalf("half changed: the core is kept after its term ended at read %d", reads)
		}
		l.notify(store.Event{Kind: store.Committed, Term: 1})
		l.notify(store.Event{Kind: store.Deposed, Term: 1})
		l.takeTurn()
		if l.broken || l.term.Load() != 0 || l.uncommitted.Held() != 0 || l.inboxLength() != 0 || !l.turn.TryLock() {
			t.Fatalf("left behind, after the term ended at read %d: %+v", reads, l)
		}
	}
}

func TestWorkAsideGoesOnAfterATermEnds(t *testing.T) {
	work, done := make(aside, 2), make(chan struct{})
	work.add(func() { kv.TermReader(emptyStore{}, func() bool { return true }).Get(nil) })
	work.add(func() { close(done) })
	go work.run(t.Context())
	<-done
}
