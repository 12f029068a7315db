package node

import (
	"sync"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/shard"
	"berth.dev/berth/internal/wire"
)

const (
	// maxWaiting bounds one sender's frames at one leader. Those that keep a lease may go as far again, so that Saves cannot cost one.
	maxWaiting = 1 << 15
	// Nobody's frame waits behind more than this many of any other sender's.
	maxAhead = 4 * maxTaken
	// maxWaitingBytes bounds one namespace's hosts' frames at all of a node's leaders together, until the node's budget replaces it.
	maxWaitingBytes = 256 << 20
	// A frame takes about this much more memory than its Size.
	frameOverhead = 256
)

// sender is whose frames count together at a node: those of one namespace's hosts, or those of all nodes.
type sender struct {
	lines      []line // by shard, each under that leader's lock
	leaseLines []line // likewise
	// Hosts have the first two. Nodes have only the last, so that no vote is dropped for lack of memory.
	work, heartbeats, bulk *limit.Share
	// methods is what its hosts have announced, for as long as they are connected.
	methods *limit.Share
}

// senders has each namespace that has had a host here.
type senders struct {
	nodes   sender
	pool    *limit.Pool
	methods *limit.Pool // the node's budget gives it a size
	hosts   sync.Map    // string → *sender
}

func newSenders(shards int) *senders {
	pool := limit.NewPool(maxWaitingBytes)
	return &senders{nodes: sender{lines: make([]line, shards), leaseLines: make([]line, shards), bulk: pool.NewShare()}, pool: pool, methods: new(limit.Pool)}
}

func (s *senders) hostsOf(namespace string) *sender {
	from, _ := s.hosts.LoadOrStore(namespace, &sender{
		lines: make([]line, len(s.nodes.lines)), leaseLines: make([]line, len(s.nodes.lines)),
		work: s.pool.NewShare(), heartbeats: s.pool.NewShare(), methods: s.methods.NewShare(),
	})
	return from.(*sender)
}

// weigh estimates the memory of a host's frame. A heartbeat that was given the methods of an earlier one has that one's Size too.
func weigh(f wire.Frame) int { return frameOverhead + int(f.Size) }

// line is one sender's letters in one fairQueue.
type line struct {
	ahead  int   // how many are in that queue's own: at most maxAhead
	behind queue // the rest, of which one moves up each time that one of those is taken
}

func (l *line) len() int { return l.ahead + l.behind.len() }

// inbox holds a leader's letters. Those that keep a lease have a queue of their own: see agenda. Its owner locks it.
type inbox struct {
	shard         wire.Shard
	calls, leases fairQueue
}

func (in *inbox) len() int { return in.calls.length + in.leases.length }

// put reports whether the sender had room for a letter.
func (in *inbox) put(from *sender, m letter) bool {
	q, room := &in.calls, maxWaiting
	m.line, m.share = &from.lines[in.shard], from.work
	if shard.KeepsALease(m.Body) {
		room, m.share = 2*maxWaiting, from.heartbeats
		// A host's last heartbeat ends its session, and so must follow its last Saves.
		if heartbeat, _ := m.Body.(*wire.Heartbeat); !heartbeat.GetGone() {
			q, m.line = &in.leases, &from.leaseLines[in.shard]
		}
	}
	if from.bulk != nil && m.Bulk() {
		m.share, m.Size = from.bulk, uint32(m.Body.SizeVT())
	}
	return m.line.len() < room && q.put(m)
}

// fairQueue holds letters in the order in which they came, except that a sender with
// a backlog takes turns with the others. Each sender's own keep their order.
type fairQueue struct {
	next   queue
	length int
}

// put reports whether there was memory for a letter.
func (q *fairQueue) put(m letter) bool {
	if m.share != nil {
		if m.weight = weigh(m.Frame); !m.share.Take(m.weight) {
			return false
		}
	}
	if q.length++; m.line.ahead < maxAhead {
		m.line.ahead++
		q.next.push(m)
	} else {
		m.line.behind.push(m)
	}
	return true
}

// take appends letters to taken, until that has maxTaken.
func (q *fairQueue) take(taken []letter) []letter {
	for range min(q.length, maxTaken-len(taken)) {
		m := q.next.pop()
		if m.line.behind.len() > 0 {
			q.next.push(m.line.behind.pop())
		} else {
			m.line.ahead--
		}
		if m.share != nil {
			m.share.Return(m.weight)
		}
		q.length--
		taken = append(taken, m)
	}
	return taken
}

// queue is first in, first out. It keeps its memory for the next letters, unless a backlog made that large.
type queue struct {
	letters []letter
	popped  int
}

func (q *queue) len() int { return len(q.letters) - q.popped }

func (q *queue) push(m letter) { q.letters = append(q.letters, m) }

func (q *queue) pop() letter {
	m := q.letters[q.popped]
	q.letters[q.popped] = letter{}
	switch q.popped++; {
	case q.len() == 0 && cap(q.letters) > 4*maxAhead:
		*q = queue{}
	case q.len() <= q.popped:
		left := copy(q.letters, q.letters[q.popped:])
		clear(q.letters[q.popped:])
		q.letters, q.popped = q.letters[:left], 0
	}
	return m
}
