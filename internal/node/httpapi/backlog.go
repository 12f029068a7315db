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
	large   largeRoom
}

func newBacklog(pool *limit.Pool) *backlog {
	share := pool.NewShare()
	return &backlog{share: share, overdraft: make(chan struct{}, 1), holders: map[*wire.Post]int{}, large: newLargeRoom(share)}
}

func backlogOf(namespace string) *backlog {
	b, ok := backlogs.Load(namespace)
	if !ok {
		b, _ = backlogs.LoadOrStore(namespace, newBacklog(SocketBacklogs))
	}
	return b.(*backlog)
}

// hold counts a post for one more socket until release, or refuses to.
func (b *backlog) hold(post *wire.Post, by recipient) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	others := b.holders[post]
	if post.Size == 0 && !b.share.Take(holding(post, others)) || post.Size > 0 && !b.large.take(post, by, others) {
		return false
	}
	b.holders[post] = others + 1
	return true
}

func (b *backlog) release(post *wire.Post, by recipient) {
	b.mu.Lock()
	defer b.mu.Unlock()
	others := b.holders[post] - 1
	if post.Size == 0 {
		b.share.Return(holding(post, others))
	} else {
		b.large.giveBack(post, by, others)
	}
	if b.holders[post] = others; others == 0 {
		delete(b.holders, post)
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
