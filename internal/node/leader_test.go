package node

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// oneBinding is a store that has the binding of one key.
type oneBinding string

func (b oneBinding) Get(key []byte) ([]byte, bool) {
	if string(key) != string(rune(lead.Bindings))+string(b) {
		return nil, false
	}
	return wire.Marshal(&wire.Record{Binding: &wire.Binding{Id: "id", Version: 1}}), true
}

func (b oneBinding) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if key := string(rune(lead.Bindings)) + string(b); string(from) <= key && key < string(to) {
		value, _ := b.Get([]byte(key))
		visit([]byte(key), value)
	}
}

// idleStore runs a store that has no peers, and so elects nobody.
func idleStore(t *testing.T) (*cluster.Config, *store.Store) {
	nodes := []cluster.Node{{Name: "a1"}, {}, {}}
	cfg := &cluster.Config{Name: "a1", Data: t.TempDir(), Cluster: cluster.Cluster{ID: "test", Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: nodes}}}}
	storage := storeConfig(cfg, slog.New(slog.DiscardHandler))
	storage.FS, storage.Send = vfs.NewMem(), func(wire.Addr, *wire.Replication) bool { return false }
	idle, err := store.Open(storage)
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	go func() { stopped <- idle.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := errors.Join(<-stopped, idle.Close()); err != nil {
			t.Error(err)
		}
	})
	return cfg, idle
}

// manualLeader is one whose turns the test takes. Nothing reads beside it.
func manualLeader(cfg *cluster.Config, idle *store.Store) (*node, *leader) {
	n := newNode(cfg, nil, slog.New(slog.DiscardHandler))
	n.store, n.leaders[0].task = idle, loop.Task{Do: func() {}}
	n.readers.stop()
	return n, n.leaders[0]
}

// slowBindings is a store that has the bindings of some keys, and takes a whole turn to read one.
type slowBindings struct{ keys, read []string }

func (b *slowBindings) Get(key []byte) ([]byte, bool) {
	if !slices.Contains(b.keys, string(key[1:])) {
		return nil, false
	}
	b.read = append(b.read, string(key[1:]))
	time.Sleep(loop.Turn)
	return oneBinding(key[1:]).Get(key)
}

func (b *slowBindings) Scan(from, to []byte, visit func(key, value []byte) bool) {
	for _, key := range b.keys {
		oneBinding(key).Scan(from, to, visit)
	}
}

func TestATurnEndsByTheClockAndTheNextGoesOn(t *testing.T) {
	n, l := manualLeader(idleStore(t))
	defer l.stop()
	keys := []string{"default/a/x", "default/a/y", "default/a/z"}
	disk := &slowBindings{keys: keys}
	l.notify(store.Event{Kind: store.Elected, Term: 1, Reader: disk})
	l.takeTurn()
	for _, key := range keys {
		l.post(&n.senders.nodes, wire.Frame{Body: &wire.Inspect{Key: key}})
	}
	for turn, key := range keys {
		disk.read = nil
		if l.takeTurn(); !slices.Equal(slices.Compact(disk.read), []string{key}) {
			t.Fatalf("turn %d read %q", turn, disk.read)
		}
	}
}

// A term may end at any read: as its leader begins, or in the middle of a turn, with a batch in flight and frames unread.
func TestATermThatEndsAtAnyReadLeavesNothingBehind(t *testing.T) {
	cfg, idle := idleStore(t)
	for reads, midTurn := 0, false; ; reads++ {
		n, l := manualLeader(cfg, idle)
		left := reads
		l.notify(store.Event{Kind: store.Elected, Term: 1, Reader: kv.TermReader(oneBinding("default/a/k"), func() bool {
			left--
			return left < 0
		})})
		l.proposed = []proposal{{bytes: 100}, {bytes: 100}}
		l.uncommitted.Add(200)
		for range 2 {
			l.post(&n.senders.nodes, wire.Frame{Body: &wire.Inspect{Key: "default/a/k"}})
		}
		l.takeTurn()
		if left >= 0 { // the turn has no more reads
			l.stop()
			if !midTurn {
				t.Fatal("no term ended after its leader had begun")
			}
			return
		}
		if midTurn = l.term.Load() != 0; l.core != nil {
			t.Fatalf("half changed: the core is kept after its term ended at read %d", reads)
		}
		l.notify(store.Event{Kind: store.Committed, Term: 1})
		l.notify(store.Event{Kind: store.Deposed, Term: 1})
		l.takeTurn()
		if l.broken || l.term.Load() != 0 || l.uncommitted.Held() != 0 || l.inboxLength()+l.agenda.len() != 0 || !l.turn.TryLock() {
			t.Fatalf("left behind, after the term ended at read %d: %+v", reads, l)
		}
	}
}

func TestWorkAsideGoesOnAfterATermEnds(t *testing.T) {
	work, done := make(aside, 2), make(chan struct{})
	work.add(func() { kv.TermReader(oneBinding("default/a/k"), func() bool { return true }).Get(nil) })
	work.add(func() { close(done) })
	go work.run(t.Context())
	<-done
}
