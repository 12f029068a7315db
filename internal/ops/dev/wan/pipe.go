package wan

import (
	"sync"
	"time"
)

const (
	// window bounds what one direction of a connection holds, as TCP's does; then the sender is made to wait.
	// Over a 75 ms delay it allows 440 MB/s.
	window = 32 << 20
	// segmentCost is charged to the window for each segment, so that tiny ones are bounded too.
	segmentCost = 64
	blockSize   = 64 << 10
	// blocksPerTurn keeps a pipe that has much to move from making the others late.
	blocksPerTurn = 4
	// retryFull is how soon a write is tried again after the socket had no room.
	retryFull = time.Millisecond
)

// source is the sender's end of a connection.
type source interface {
	// read does not wait. It also says when the last of the bytes was sent, or some later time.
	read(buf []byte) (n int, sent time.Time, err error)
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
// Neither waits. Only its courier uses it.
type pipe struct {
	link     *Link
	from, to *socket
	ended    chan struct{} // closed once the sender has closed
	drained  chan struct{} // and once that has been passed on, or nothing more can be

	block *block
	used  int // of the block
	queue []segment
	held  int // of the window

	connected time.Time // what was sent before counts as sent then
	retryAt   time.Time
	timed     bool // the lateness of the first segment has been counted

	atEnd, done     bool // these follow ended and drained
	watched, listed bool // by the courier
}

func newPipe(link *Link) *pipe {
	return &pipe{link: link, ended: make(chan struct{}), drained: make(chan struct{})}
}

func (p *pipe) hasRoom() bool { return !p.atEnd && p.held < window }

func (p *pipe) hasWork() bool { return len(p.queue) > 0 && p.to != nil && !p.done }

// fill reports whether it has read anything.
func (p *pipe) fill(from source) bool {
	for turn := 0; turn < blocksPerTurn && p.hasRoom(); turn++ {
		if p.block == nil {
			p.block, p.used = blocks.Get().(*block), 0
		}
		n, sent, err := from.read(p.block[p.used:])
		if err != nil {
			p.push(segment{sent: time.Now(), last: p.block})
			p.atEnd = true
			close(p.ended)
		}
		if n == 0 {
			return turn > 0
		}
		s := segment{data: p.block[p.used : p.used+n], sent: sent}
		if p.used += n; p.used == blockSize {
			s.last, p.block = p.block, nil
		}
		if p.push(s); s.last == nil {
			break // the socket had no more
		}
	}
	return true
}

func (p *pipe) push(s segment) {
	p.held += len(s.data) + segmentCost
	p.queue = append(p.queue, s)
}

// drain passes on what is due, and returns when to call it again. That is the zero time if only a change can give it work.
func (p *pipe) drain(now time.Time) time.Time {
	for turn := 0; p.hasWork(); turn++ {
		c := p.link.current.Load()
		due := p.due(c, p.queue[0])
		switch {
		case c.cuts > 0:
			return time.Time{}
		case due.After(now) || turn == blocksPerTurn:
			return due
		case p.retryAt.After(now):
			return p.retryAt
		case !p.timed:
			p.timed = true
			p.link.tally.add(time.Since(due))
		}
		p.deliver(c, now)
	}
	return time.Time{}
}

func (p *pipe) due(c *condition, s segment) time.Time {
	if s.sent.Before(p.connected) {
		return p.link.arrival(c, p.connected)
	}
	return p.link.arrival(c, s.sent)
}

// deliver writes the segments of one block that are due together, since each starts where the last ended.
func (p *pipe) deliver(c *condition, now time.Time) {
	run := p.queue[0].data
	if run == nil {
		p.finish()
		return
	}
	for i := 1; i < len(p.queue) && p.queue[i-1].last == nil && !p.due(c, p.queue[i]).After(now); i++ {
		run = run[:len(run)+len(p.queue[i].data)]
	}
	n, err := p.to.write(run)
	if err != nil {
		p.finish()
		return
	}
	if n < len(run) {
		p.retryAt = now.Add(retryFull)
	}
	p.free(n)
}

// free drops so many bytes from the front of the queue.
func (p *pipe) free(n int) {
	for p.held -= n; n > 0; {
		s := &p.queue[0]
		if n < len(s.data) {
			s.data = s.data[n:]
			return
		}
		if s.last != nil {
			blocks.Put(s.last)
		}
		n, *s = n-len(s.data), segment{}
		p.queue, p.held, p.timed = p.queue[1:], p.held-segmentCost, false
	}
}

func (p *pipe) finish() {
	p.done = true
	p.to.closeWrite()
	close(p.drained)
}
