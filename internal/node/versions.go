package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// A node keeps two numbers in its disk's label: its floor and the cluster's active version (see wire.Versions). Both only rise,
// so they need no consensus: each node takes the highest that it hears of. Only `berth upgrade finish` or a new cluster's
// configuration ever starts a rise, so no mistake with one folder can upgrade a cluster. See journal/cluster-version.md.

// saveVersionsAgainAfter paces the attempts on a disk that cannot be written.
const saveVersionsAgainAfter = time.Second

// labelledDisk is where the versions are saved.
type labelledDisk interface {
	Versions() *wire.Versions
	RaiseVersions(*wire.Versions) error
}

// versions is safe for concurrent use.
type versions struct {
	saved atomic.Pointer[wire.Versions] // what it points to never changes
	news  chan *wire.Versions           // heard, and yet to be saved

	mu    sync.Mutex // held while saving
	disk  labelledDisk
	links map[*transport.Conn]*wire.Versions // the peer's, as it greeted
}

func newVersions(foundedAt uint32) *versions {
	v := &versions{news: make(chan *wire.Versions, 1), links: map[*transport.Conn]*wire.Versions{}}
	foundedAt = max(foundedAt, wire.Version1)
	v.saved.Store(&wire.Versions{Newest: wire.NewestVersion, Floor: foundedAt, Active: foundedAt})
	return v
}

// open must come before the store runs. It raises the label of an empty disk to the version that the cluster began at.
func (v *versions) open(disk labelledDisk) error {
	v.disk = disk
	founded := v.saved.Swap(disk.Versions())
	_, err := v.raise(founded)
	return err
}

func (v *versions) get() *wire.Versions { return v.saved.Load() }

// allow reports whether a peer's release can run beside this node.
func (v *versions) allow(theirs *wire.Versions) bool {
	return theirs.OrFirst().Newest >= max(v.get().Floor, wire.OldestPeer)
}

// raise saves whatever is higher in to, and closes the links that the new floor rules out. It waits for the disk.
func (v *versions) raise(to *wire.Versions) (rose bool, _ error) {
	if v.get().Covers(to) {
		return false, nil
	}
	if needed := max(to.Floor, to.Active); needed > wire.NewestVersion {
		return false, fmt.Errorf("the cluster has gone on to version %d, and this release of Berth runs only up to %d: upgrade this node", needed, wire.NewestVersion)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.get().Covers(to) {
		return false, nil
	}
	if err := v.disk.RaiseVersions(to); err != nil {
		return false, fmt.Errorf("cannot save the cluster's version: %w", err)
	}
	raised := v.disk.Versions()
	for conn, theirs := range v.links {
		if theirs.OrFirst().Newest < raised.Floor {
			conn.Close()
		}
	}
	v.saved.Store(raised)
	return true, nil
}

// hear takes in a peer's versions. It does not block.
func (v *versions) hear(theirs *wire.Versions) {
	if !v.get().Covers(theirs) {
		select {
		case v.news <- theirs:
		default: // every Status repeats it
		}
	}
}

// track has a connection closed if the floor rises above its peer's release, until leave is called. It fails if that has happened.
func (v *versions) track(conn *transport.Conn, theirs *wire.Versions) (leave func(), ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.allow(theirs) {
		return nil, false
	}
	v.links[conn] = theirs
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		delete(v.links, conn)
	}, true
}

func (n *node) raiseVersions(to *wire.Versions) error {
	rose, err := n.versions.raise(to)
	if now := n.versions.get(); rose {
		n.log.Info("the cluster's version has risen", "floor", now.Floor, "active", now.Active)
	}
	return err
}

// keepVersions saves what the node hears, until ctx ends.
func (n *node) keepVersions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case theirs := <-n.versions.news:
			if err := n.raiseVersions(theirs); err != nil {
				n.forgeries.Do(func() { n.log.Error("cannot follow the cluster's upgrade", "error", err) })
				select {
				case <-ctx.Done():
				case <-time.After(saveVersionsAgainAfter):
				}
			}
		}
	}
}

// enterLink comes before a link's first frame. An old or empty disk takes up its peer's floor here. Otherwise it could store
// what only this release reads, under a label that the last release accepts.
func (n *node) enterLink(conn *transport.Conn, theirs *wire.Versions) (leave func(), ok bool) {
	if err := n.raiseVersions(theirs); err != nil && n.versions.get().Floor < theirs.GetFloor() {
		n.forgeries.Do(func() { n.log.Error("cannot link with a node that is further upgraded", "error", err) })
		return nil, false
	}
	return n.versions.track(conn, theirs)
}
