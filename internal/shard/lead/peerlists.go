package lead

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// A node keeps so many lists of one sort from a datacenter, and so asks it for no more at once. Its shards' lists seldom differ.
	listsPerPeer = 8
	// If a list has not come in this time, one more shard may ask for it. The last one's peer may have no leader.
	listPatience = time.Second
)

// PeerLists holds the long lists that other datacenters have sent to a node. All its leaders share it, since every shard
// of a datacenter has the same hosts, and a copy for each of a hundred would hold up the link's votes and calls.
type PeerLists struct {
	Methods ListCache[string]
	Newest  ListCache[*wire.Newest]
}

// Locker is sync.Locker.
type Locker interface {
	Lock()
	Unlock()
}

// OneThread is the Locker of leaders that never run at once.
type OneThread struct{}

// Lock does nothing.
func (OneThread) Lock() {}

// Unlock does nothing.
func (OneThread) Unlock() {}

// NewPeerLists returns empty caches.
func NewPeerLists(mu Locker) *PeerLists {
	return &PeerLists{newListCache[string](mu), newListCache[*wire.Newest](mu)}
}

// ListCache has lists of one sort by their checksums. Nobody may change a list that it has.
type ListCache[T any] struct {
	mu     Locker
	byPeer map[wire.DC][]*cachedList[T] // oldest first
	next   map[wire.DC]turn
}

// turn is kept for the shard that has gone longest without one, of those that were refused. Otherwise the shards whose Renews
// come first would take every turn, for as long as their lists kept changing.
type turn struct{ lastAt, keptUntil time.Duration }

type cachedList[T any] struct {
	sum   uint64
	list  []T           // nil until it has come
	dueAt time.Duration // for the last shard that asked
}

func newListCache[T any](mu Locker) ListCache[T] {
	return ListCache[T]{mu, map[wire.DC][]*cachedList[T]{}, map[wire.DC]turn{}}
}

func (c *ListCache[T]) find(from wire.DC, sum uint64) *cachedList[T] {
	for _, l := range c.byPeer[from] {
		if l.sum == sum {
			return l
		}
	}
	return nil
}

// Get returns nil if the list has not come.
func (c *ListCache[T]) Get(from wire.DC, sum uint64) []T {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.find(from, sum); l != nil {
		return l.list
	}
	return nil
}

// Put keeps a list, if it has been asked for.
func (c *ListCache[T]) Put(from wire.DC, sum uint64, list []T) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.find(from, sum); l != nil {
		l.list = list
	}
}

// MayAsk reports whether it is the caller's turn to ask for a list, given when it had its last.
func (c *ListCache[T]) MayAsk(now, lastAt time.Duration, from wire.DC, sum uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.find(from, sum)
	if l == nil {
		if next := c.next[from]; now < next.keptUntil && next.lastAt < lastAt {
			return false
		}
		delete(c.next, from)
		all := c.byPeer[from]
		if len(all) == listsPerPeer {
			i := slices.IndexFunc(all, func(l *cachedList[T]) bool { return l.list != nil || now >= l.dueAt })
			if i < 0 {
				c.next[from] = turn{lastAt, now + listPatience}
				return false
			}
			all = slices.Delete(all, i, i+1)
		}
		l = &cachedList[T]{sum: sum}
		c.byPeer[from] = append(all, l)
	} else if l.list != nil || now < l.dueAt {
		return false
	}
	l.dueAt = now + listPatience
	return true
}
