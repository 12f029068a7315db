package wan

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/ops/punctual"
)

const (
	// window bounds what one direction of a connection holds, as TCP's does; then the sender is made to wait.
	// Over a 75 ms delay it allows 440 MB/s.
	window = 32 << 20
	// segmentCost is charged to the window for each segment, so that tiny ones are bounded too.
	segmentCost = 64
	blockSize   = 64 << 10
	// longestSleep bounds how late a pipe notices that its link has become faster.
	longestSleep = 100 * time.Millisecond
)

// socket is one end of a connection.
type socket interface {
	// read also says when the last of the bytes was sent, or some later time.
	read(buf []byte) (n int, sent time.Time, err error)
	write(data []byte) error
}

// block is memory that consecutive reads share, so that nothing is copied or allocated.
type block [blockSize]byte

var blocks = sync.Pool{New: func() any { return new(block) }}

// segment is the result of one read. One with no data is the end of the stream.
type segment struct {
	data []byte
	sent time.Time
	last *block // set on the last segment of a block
}

// pipe is one direction of one connection: fill puts segments in, and drain lets them out when they are due.
type pipe struct {
	link  *Link
	ended chan struct{} // closed once the sender has closed

	held          atomic.Int64 // of the window
	filled, freed bell

	mu    sync.Mutex
	queue []segment // that drain has not taken yet
}

func newPipe(link *Link) *pipe {
	return &pipe{link: link, ended: make(chan struct{}), filled: make(bell, 1), freed: make(bell, 1)}
}

func (p *pipe) fill(ctx context.Context, from socket) {
	b, used := blocks.Get().(*block), 0
	for {
		for p.held.Load() >= window {
			if !wait(ctx, p.freed) {
				return
			}
		}
		n, sent, err := from.read(b[used:])
		if n > 0 {
			s := segment{data: b[used : used+n], sent: sent}
			if used += n; used == blockSize {
				s.last, b, used = b, blocks.Get().(*block), 0
			}
			p.push(s)
		}
		if err != nil {
			p.push(segment{sent: time.Now(), last: b})
			close(p.ended)
			return
		}
	}
}

func (p *pipe) push(s segment) {
	p.held.Add(int64(len(s.data) + segmentCost))
	p.mu.Lock()
	p.queue = append(p.queue, s)
	p.mu.Unlock()
	p.filled.ring()
}

// drain returns when it has passed on the end of the stream, or can pass on nothing more.
// What was sent before the connection was made counts as sent then.
func (p *pipe) drain(ctx context.Context, to *net.TCPConn, connected time.Time) {
	defer func() { _ = to.CloseWrite() }()
	out := newSocket(to)
	var taken []segment
	for wait(ctx, p.filled) {
		p.mu.Lock()
		taken, p.queue = p.queue, taken[:0]
		p.mu.Unlock()
		for i := 0; i < len(taken) && taken[i].sent.Before(connected); i++ {
			taken[i].sent = connected
		}
		for rest := taken; len(rest) > 0; {
			n := p.awaitDue(ctx, rest)
			if n == 0 {
				return
			}
			if deliver(out, rest[:n]) != nil || rest[n-1].data == nil {
				return
			}
			p.free(rest[:n])
			rest = rest[n:]
		}
	}
}

// deliver writes the segments of one block together, since each starts where the last ended.
func deliver(to socket, segments []segment) error {
	var run []byte
	for i, s := range segments {
		if run == nil {
			run = s.data
		} else {
			run = run[:len(run)+len(s.data)]
		}
		if s.last != nil || i == len(segments)-1 {
			if err := to.write(run); err != nil {
				return err
			}
			run = nil
		}
	}
	return nil
}

// awaitDue waits for the first segment to fall due, and returns how many have; 0 if ctx ended.
func (p *pipe) awaitDue(ctx context.Context, segments []segment) int {
	for ctx.Err() == nil {
		c := p.link.current.Load()
		if c.cuts > 0 {
			wait(ctx, c.replaced)
			continue
		}
		now, n := time.Now(), 0
		for n < len(segments) && !p.link.arrival(c, segments[n].sent).After(now) {
			n++
		}
		due := p.link.arrival(c, segments[0].sent)
		if n > 0 {
			p.link.tally.add(now.Sub(due))
			return n
		}
		punctual.Sleep(min(due.Sub(now), longestSleep))
	}
	return 0
}

func (p *pipe) free(segments []segment) {
	size := 0
	for _, s := range segments {
		size += len(s.data) + segmentCost
		if s.last != nil {
			blocks.Put(s.last)
		}
	}
	clear(segments)
	p.held.Add(-int64(size))
	p.freed.ring()
}

// bell wakes one waiter, and remembers one ring if nobody is waiting.
type bell chan struct{}

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait reports whether the event came before ctx ended.
func wait(ctx context.Context, event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-ctx.Done():
		return false
	}
}
