package limit

import (
	"container/heap"
	"container/list"
	"context"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxStrangers = 8 << 10
	// acceptsPerCore paces new connections, each of which costs some CPU time even if it never sends a byte.
	acceptsPerCore, acceptBurst = 2500, 256
	// firstCredit is paid along with the handshake, and covers an ordinary greeting or request with its token.
	// So an honest newcomer waits for the budget only once.
	firstCredit = TokenPrice + RefusalPrice + 4<<10*ParsedBytePrice
	// laterCredit is added to each later payment, so that one small request does not wait several times.
	laterCredit = 2 * RefusalPrice
	// maxStrangersReserved bounds the memory of all strangers' large headers together.
	maxStrangersReserved = 32 << 20
	// peersPlaces is how many connections from a peer's address do not count when the pre-auth pool picks one to close.
	peersPlaces = 64
)

// Strangers returns the pre-auth pool that all listeners of this process share.
var Strangers = sync.OnceValue(func() *PreAuthPool {
	return newPreAuthPool(func() int { return min(maxStrangers, openFiles()/4) }, quarterOfTheCores())
})

func newPreAuthPool(size func() int, budget *Budget) *PreAuthPool {
	return &PreAuthPool{
		size:    size,
		accepts: rate.NewLimiter(rate.Limit(acceptsPerCore*runtime.GOMAXPROCS(0)), acceptBurst),
		account: NewAccount(NewPool(maxStrangersReserved), budget),
		sources: map[netip.Prefix]*source{},
		peers:   map[netip.Prefix]bool{},
	}
}

// PreAuthPool bounds the connections that have yet to show whose they are, and the CPU time that they take together.
// All that it knows of them is their source address, so that is what it shares both by.
//
// A full pre-auth pool neither refuses newcomers nor makes them wait: either would let a few thousand silent connections shut
// the node. It closes a connection of the source that has most, and of those the one that has made no progress for longest.
type PreAuthPool struct {
	size    func() int
	accepts *rate.Limiter
	account *Account

	mu      sync.Mutex
	count   int
	sources map[netip.Prefix]*source
	largest sourceHeap
	peers   map[netip.Prefix]bool // only the holder of a node's certificate can add to it
}

// NotePeer says that another node of the cluster has proved itself at an address. From then on connections from there do
// not queue with strangers', or a flood from a few hundred addresses could keep the node's own links from coming back.
func (l *PreAuthPool) NotePeer(remote net.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.peers[prefixOf(remote)] = true
}

// source is an IPv4 address, or an IPv6 network, since whoever has one address of that has them all.
type source struct {
	prefix    netip.Prefix
	strangers list.List // the one that has made no progress for longest is first
	index     int       // in the heap
	peer      bool
}

// weight says which source loses a connection first.
func (s *source) weight() int {
	if s.peer {
		return s.strangers.Len() - peersPlaces
	}
	return s.strangers.Len()
}

func prefixOf(remote net.Addr) netip.Prefix {
	tcp, _ := remote.(*net.TCPAddr)
	address := tcp.AddrPort().Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // that length is always valid
	return prefix
}

// Stranger is a connection's place in a PreAuthPool.
type Stranger struct {
	preAuthPool *PreAuthPool
	conn        io.Closer
	source      *source
	timeout     time.Duration
	present     context.Context // ends when it leaves
	left        context.CancelFunc

	// These are under the pre-auth pool's lock.
	place         *list.Element // nil once it has left
	entry, credit time.Duration // what it has yet to pay to begin, and what it has paid for and not used
}

// payerKey keeps a source's newcomers apart from its connections that have used up their credit. Otherwise a few
// connections that pipeline requests would delay every new caller behind the same load balancer.
type payerKey struct {
	source   netip.Prefix
	newcomer bool
}

// Enter gives a place to a connection that has just been accepted. It may sleep for a moment, to pace the listener.
// The connection's first payment includes the price of its handshake, if it has one. None waits for longer than patience.
func (l *PreAuthPool) Enter(conn net.Conn, handshake, timeout time.Duration) *Stranger {
	time.Sleep(l.accepts.Reserve().Delay())
	s := &Stranger{preAuthPool: l, conn: conn, timeout: timeout, entry: handshake + firstCredit}
	s.present, s.left = context.WithCancel(context.Background())
	evicted := l.add(s, prefixOf(conn.RemoteAddr()))
	if evicted != nil {
		evicted.Leave()
		go evicted.conn.Close() // which may block, if it is under TLS
	}
	return s
}

// add returns the stranger that must make way, if one must.
func (l *PreAuthPool) add(s *Stranger, prefix netip.Prefix) (evicted *Stranger) {
	size := l.size()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count >= size {
		evicted = l.largest[0].strangers.Front().Value.(*Stranger)
		l.remove(evicted)
	}
	if s.source = l.sources[prefix]; s.source == nil {
		s.source = &source{prefix: prefix, peer: l.peers[prefix]}
		l.sources[prefix] = s.source
		heap.Push(&l.largest, s.source)
	}
	l.count++
	s.place = s.source.strangers.PushBack(s)
	heap.Fix(&l.largest, s.source.index)
	return evicted
}

func (l *PreAuthPool) remove(s *Stranger) {
	if s.place == nil {
		return
	}
	s.source.strangers.Remove(s.place)
	s.place, l.count = nil, l.count-1
	if s.source.strangers.Len() > 0 {
		heap.Fix(&l.largest, s.source.index)
	} else {
		heap.Remove(&l.largest, s.source.index)
		delete(l.sources, s.source.prefix)
	}
}

// Leave gives up the place, because the connection has closed or shown whose it is. It may be repeated.
func (s *Stranger) Leave() {
	s.left()
	s.preAuthPool.mu.Lock()
	defer s.preAuthPool.mu.Unlock()
	s.preAuthPool.remove(s)
	s.preAuthPool.account.budget.refund(s.credit)
	s.credit = 0
}

// Account is where all strangers reserve memory.
func (s *Stranger) Account() *Account { return s.preAuthPool.account }

// Pay must precede any work for the stranger. If it fails, the connection should be closed.
func (s *Stranger) Pay(price time.Duration) error {
	l := s.preAuthPool
	l.mu.Lock()
	entry := s.entry
	if entry > 0 {
		s.entry, s.credit = 0, firstCredit
	}
	covered := min(price, s.credit)
	credit := s.credit - covered
	s.credit = 0 // until it has been paid for, or Leave could refund what never was
	l.mu.Unlock()

	due := entry + price - covered
	if covered < price {
		due, credit = due+laterCredit, laterCredit
	}
	if due > 0 {
		ctx, cancel := context.WithTimeout(s.present, s.timeout)
		defer cancel()
		// If thousands have just connected from one address, the next need not wait for them all. Those who have
		// waited longest are also the likeliest to have given up. So in a long queue the newest newcomer goes first.
		newcomer := entry > 0
		q := queueing{mayOvertake: newcomer, preferred: s.source.peer}
		if err := l.account.budget.pay(ctx, payerKey{s.source.prefix, newcomer}, due, q); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.credit += credit
	if s.place != nil && due > 0 { // what is only taken from the credit is no progress, or a byte at a time would do
		s.source.strangers.MoveToBack(s.place)
	}
	return nil
}

// sourceHeap has the source with the most strangers first.
type sourceHeap []*source

func (h sourceHeap) Len() int           { return len(h) }
func (h sourceHeap) Less(i, j int) bool { return h[i].weight() > h[j].weight() }

func (h sourceHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *sourceHeap) Push(x any) {
	s := x.(*source)
	s.index, *h = len(*h), append(*h, s)
}

func (h *sourceHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return s
}
