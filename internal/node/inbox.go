package node

import (
	"sync"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// maxWaiting bounds one sender's frames at one leader. Heartbeats may go as far again, so that Saves cannot cost a lease.
	maxWaiting = 1 << 15
	// Nobody's frame waits behind more than this many of any other sender's.
	maxAhead = 4 * maxTaken
	// maxWaitingBytes bounds one namespace's hosts' frames at all of a node's leaders together, until the node's budget replaces it.
	maxWaitingBytes = 256 << 20
	// A frame takes about this much more memory than its Size.
	frameOverhead = 256
	// A Renew and its Grant may each wait this long before a failover lease is in danger.
	leasePatience = time.Second
)

// sender is whose frames count together at a node: those of one namespace's hosts, or those of all nodes.
type sender struct {
	lines []line // by shard, each under that leader's lock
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
	return &senders{nodes: sender{lines: make([]line, shards), bulk: pool.NewShare()}, pool: pool, methods: new(limit.Pool)}
}

func (s *senders) hostsOf(namespace string) *sender {
	from, _ := s.hosts.LoadOrStore(namespace, &sender{
		lines: make([]line, len(s.nodes.lines)), work: s.pool.NewShare(), heartbeats: s.pool.NewShare(), methods: s.methods.NewShare(),
	})
	return from.(*sender)
}

// weigh estimates the memory of a host's frame. A heartbeat that was given the methods of an earlier one has that one's Size too.
func weigh(f wire.Frame) int { return frameOverhead + int(f.Size) }

// line is one sender's letters in one inbox.
type line struct {
	ahead  int   // how many are in the inbox's own queue: at most maxAhead
	behind queue // the rest, of which one moves up each time that one of those is taken
}

func (l *line) len() int { return l.ahead + l.behind.len() }

// inbox holds a leader's letters in the order in which they came, except that a sender with
// a backlog takes turns with the others. Each sender's own keep their order, but see overtakes. Its owner locks it.
type inbox struct {
	shard  wire.Shard
	next   queue
	length int
	leases line // the letters that overtake
}

// overtakes reports whether a node's letter is about a lease, and passes the others. Claims from abroad come at the pace of the quickest
// majority, so they can bury a slower leader for as long as they last. Its actors would then fail over though nothing had failed.
// It waits its turn while it can, since a Grant that passes the feed extends no freshness lease.
func (in *inbox) overtakes(m letter) bool {
	switch m.Body.(type) {
	case *wire.Renew, *wire.Grant:
		return m.line.len() >= maxWaiting || in.length > 0 && m.at-in.next.first().at >= leasePatience
	}
	return false
}

// put reports whether the sender had room for a letter.
func (in *inbox) put(from *sender, m letter) bool {
	m.line, m.share = &from.lines[in.shard], from.work
	room := maxWaiting
	_, heartbeat := m.Body.(*wire.Heartbeat)
	witness, _ := m.Body.(*wire.Witness) // a host's heartbeats stop counting unless its answer to a beat gets through
	if heartbeat || witness.GetKept() != 0 {
		room, m.share = 2*maxWaiting, from.heartbeats
	}
	if from.bulk != nil && m.Bulk() {
		m.share, m.Size = from.bulk, uint32(m.Body.SizeVT())
	}
	if from.bulk != nil && in.overtakes(m) {
		m.line = &in.leases
	}
	if m.line.len() >= room {
		return false
	}
	if m.share != nil {
		if m.weight = weigh(m.Frame); !m.share.Take(m.weight) {
			return false
		}
	}
	if in.length++; m.line.ahead < maxAhead {
		m.line.ahead++
		in.next.push(m)
	} else {
		m.line.behind.push(m)
	}
	return true
}

// take appends one turn's letters to taken, up to the given number.
func (in *inbox) take(taken []letter, most int) []letter {
	for range min(in.length, most) {
		m := in.next.pop()
		if m.line.behind.len() > 0 {
			in.next.push(m.line.behind.pop())
		} else {
			m.line.ahead--
		}
		if m.share != nil {
			m.share.Return(m.weight)
		}
		in.length--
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

func (q *queue) first() *letter { return &q.letters[q.popped] }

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
