package node

import (
	"fmt"
	"sync/atomic"
	"testing"

	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// heldDisk lists the test's bindings, and holds up each read of one.
type heldDisk struct {
	slowBindings
	held    atomic.Int32
	release chan struct{}
}

func (d *heldDisk) Get(key []byte) ([]byte, bool) {
	if wire.NamespaceOf(string(key[1:])) == "default" {
		d.held.Add(1)
		<-d.release
		d.held.Add(-1)
	}
	return nil, false
}

// parkLookups has a leader wait for a disk, with so many questions.
func parkLookups(t *testing.T, count int, atDisk func(*heldDisk) int) (*node, *leader, *heldDisk) {
	n, l := manualLeader(idleStore(t))
	disk := &heldDisk{release: make(chan struct{})}
	for i := range count {
		disk.keys = append(disk.keys, fmt.Sprint("default/a/", i))
	}
	n.readers = newReaders(func() int { return atDisk(disk) })
	n.readers.computing = 2
	t.Cleanup(func() { close(disk.release); l.stop(); n.readers.stop() })
	l.notify(store.Event{Kind: store.Elected, Term: 1, Reader: disk})
	l.takeTurn()
	for _, key := range disk.keys {
		l.post(&n.senders.nodes, wire.Frame{Body: &wire.Ask{Op: wire.Op_LOOKUP, Key: key}})
	}
	for l.inboxLength()+l.agenda.len() > 0 {
		l.takeTurn() // it would never return if it made a read itself
	}
	return n, l, disk
}

func TestReadersThatWaitForTheDiskAreJoinedByMore(t *testing.T) {
	n, _, disk := parkLookups(t, 2*maxReaders, func(d *heldDisk) int { return int(d.held.Load()) })
	if !soon(func() bool { n.readers.supervise(); return disk.held.Load() == maxReaders }) {
		t.Errorf("%d reads are at the disk, want %d", disk.held.Load(), maxReaders)
	}
}

func TestReadersThatComputeLeaveCoresForOthers(t *testing.T) {
	n, _, disk := parkLookups(t, 2*maxReaders, func(*heldDisk) int { return 0 })
	soon(func() bool { return disk.held.Load() >= 2 })
	if n.readers.supervise(); len(n.readers.all) != 2 {
		t.Errorf("there are %d readers, want 2", len(n.readers.all))
	}
}

func TestALeaderWhoseReadHangsGivesUpItsShard(t *testing.T) {
	_, l, disk := parkLookups(t, 1, func(*heldDisk) int { return 0 })
	soon(func() bool { return disk.held.Load() == 1 })
	var watch turnWatch
	for range 60 {
		watch.check(l)
	}
	if !watch.hung {
		t.Fatal("after six seconds' checks the shard has not been offered to another node")
	}
	disk.release <- struct{}{}
	if !soon(func() bool { watch.check(l); return !watch.hung }) {
		t.Error("it still counts as hung")
	}
}
