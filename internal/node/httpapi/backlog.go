package httpapi

import (
	"sync"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// Each socket may have this much waiting whatever the others do, so one that keeps up with small messages counts for nothing.
	smallUnwritten = 64 << 10
	// maxBacklog bounds the rest, for all of one namespace's sockets.
	maxBacklog = 512 << 20
	// A socket's queue has this much for each message, which unlike the message is its own.
	slotBytes = 16
)

// These serve the whole process, whose memory it is.
var (
	// SocketBacklogs is the memory of all backlogs. A node resizes it to its budget.
	SocketBacklogs = limit.NewPool(maxBacklog)
	backlogs       sync.Map // namespace → *backlog
)

// backlog is the messages that wait for one namespace's slow sockets. Each counts once, however many it is for.
type backlog struct {
	share     *limit.Share
	overdraft chan struct{} // holds a token while a socket has the right that readRest describes

	mu      sync.Mutex
	holders map[*wire.Post]int
}

func newBacklog(pool *limit.Pool) *backlog {
	return &backlog{share: pool.NewShare(), overdraft: make(chan struct{}, 1), holders: map[*wire.Post]int{}}
}

func backlogOf(namespace string) *backlog {
	b, ok := backlogs.Load(namespace)
	if !ok {
		b, _ = backlogs.LoadOrStore(namespace, newBacklog(SocketBacklogs))
	}
	return b.(*backlog)
}

// hold counts a post for one more socket until release, or refuses to.
func (b *backlog) hold(post *wire.Post) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	others := b.holders[post]
	if taken := b.take(post, others); !taken {
		return false
	}
	b.holders[post] = others + 1
	return true
}

// take leaves half of the pool to small messages, which cannot wait for room. But a large one always fits if it is alone.
func (b *backlog) take(post *wire.Post, others int) bool {
	switch {
	case post.Size == 0:
		return b.share.Take(holding(post, others))
	case others == 0:
		return !b.share.Tight() && b.share.TakeAtLeastOnce(b.largeCost(post))
	}
	b.share.Add(slotBytes)
	return true
}

// largeCost is at most half of the pool. On a small node, one message would otherwise leave no room for those behind it.
func (b *backlog) largeCost(post *wire.Post) int {
	return min(int(post.Size), int(b.share.PoolSize()/2))
}

func (b *backlog) release(post *wire.Post) {
	b.mu.Lock()
	defer b.mu.Unlock()
	others := b.holders[post] - 1
	cost := holding(post, others)
	if post.Size > 0 && others == 0 {
		cost = b.largeCost(post)
	}
	if b.share.Return(cost); others == 0 {
		delete(b.holders, post)
	} else {
		b.holders[post] = others
	}
}

// stringBytes is what a decoded string takes beside its text.
const stringBytes = 16

// holding is what it costs for a socket to hold a post that so many others do.
func holding(post *wire.Post, others int) int {
	if others > 0 {
		return slotBytes
	}
	return slotBytes + post.SizeVT() + len(post.Except)*stringBytes + outOverhead
}
