package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// A message counts for this much more than its bytes, in either queue.
	outOverhead, inOverhead = 128, 4 << 10
	// A client with this much waiting for it is dropped. Sockets to one actor share their messages' memory.
	maxUnwritten = 8 << 20
	// Large messages are counted apart, and so are ephemeral ones, which must never cost a client its socket.
	maxUnwrittenLarge, maxUnwrittenEphemeral = 2 * wire.MaxMessage, 256 << 10
	// No more of a client's messages go to the gateway while its actor has this much to handle.
	maxUnhandled = 2 << 20

	// A client that has been silent for one or two of these is pinged.
	pingEvery = 15 * time.Second
	// A silent one then has this long to answer; and as long to read its last messages and its close.
	patience = 30 * time.Second
	// maxMessageTime is how long a client has to finish a message that it has begun, however it answers pings.
	maxMessageTime = 30 * time.Second
	// framingBytes is the longest header of a WebSocket frame.
	framingBytes = 14
)

// socket is a sockets.Client. One goroutine reads its WebSocket and another writes it, so nothing waits for a client.
type socket struct {
	opened  chan *wire.Reply
	heard   atomic.Bool
	leaving atomic.Bool // the client's close has come, and nothing after it is read
	pinging atomic.Bool // a ping is being written
	pong    chan struct{}
	pongs   pongs
	// tookPiece is like heard, for a piece of a large message that has been written.
	tookPiece atomic.Bool
	draining  draining // the watch's
	backlog   *backlog
	recipient recipient // set before it is opened
	meter     *meter    // set before it runs
	// linger, if it is set, counts the socket as one of its caller's connections until its result is called.
	linger func() (release func())
	// awaitCurrent, if it is set, is called before each message, and is false only if its context ends. A node that
	// has been frozen finds messages from after a revocation that it has yet to hear of.
	awaitCurrent func(context.Context) bool
	// lapse is the close for a client that may have no more messages, as when its token has expired.
	lapse atomic.Pointer[wire.Post]

	mu               sync.Mutex
	writable         sync.Cond
	readable         sync.Cond
	queue            []queued // ends with the close, if there is one
	unwritten        int
	large, ephemeral int // the bytes of such messages in the queue
	writingLarge     bool
	overdrawn        bool // see readRest
	unhandled        int
	parked           parked
	reserved         int // of those bytes, in the namespace's account
	closed           bool
	hangUp           *time.Timer // once it runs

	// These decide the answer to a client's close: see awaitAnswer.
	ownClose                          *wire.Post // the node's, once it is being written
	skipped, unwritable, disconnected bool

	// The gateway keeps a socket, and its last messages, after the client has gone. Both stay charged for as long.
	// Otherwise a caller could take any amount of memory by closing each socket that it has filled.
	gone, dropped, ended bool
	stopLingering        func()

	unfinished *time.Timer // the reader's: it runs while a message has partly arrived

	heartbeats  bool // the client asked for them; set before it runs
	takesPieces bool // the client offered protocolPieces; set before it runs
	marksClose  bool // the client offered wire.MarkCloses; set before it is opened
}

// fewExceptions is the most with which a post is measured for each socket. One with more is measured once, by the backlog.
const fewExceptions = 8

// queued is a post that waits to be written.
type queued struct {
	*wire.Post
	size      int  // what it adds to unwritten
	held      bool // in the backlog
	ephemeral int  // what it adds to that
}

func newSocket(b *backlog) *socket {
	s := &socket{opened: make(chan *wire.Reply, 1), pong: make(chan struct{}, 1), backlog: b}
	s.writable.L, s.readable.L = &s.mu, &s.mu
	s.recipient.socket = s
	return s
}

// Opened implements sockets.Client.
func (s *socket) Opened(reply *wire.Reply) { s.opened <- reply }

// Deliver implements sockets.Client.
func (s *socket) Deliver(post *wire.Post) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return true // it would come after the close
	}
	size, measured := len(post.Data)+outOverhead, len(post.Except) <= fewExceptions
	if measured {
		size = post.SizeVT() + outOverhead // a host also chooses how long the rest of it is
	}
	if post.Size > 0 {
		size, measured = outOverhead, false
		s.large += int(post.Size)
	}
	unwritten := s.unwritten + size
	held := unwritten > smallUnwritten || !measured
	if s.large > maxUnwrittenLarge || s.unwritten >= maxUnwritten || held && !s.backlog.hold(post, s.recipient) {
		s.discard() // so that the close comes sooner
		return false
	}
	s.queue, s.unwritten = append(s.queue, queued{Post: post, size: size, held: held}), unwritten
	s.writable.Signal()
	return true
}

// Offer implements sockets.Client.
func (s *socket) Offer(post *wire.Post) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := len(post.Data) + outOverhead
	held := s.ephemeral+size > smallUnwritten
	if s.closed || s.unwritten+s.large+s.ephemeral >= maxUnwrittenEphemeral || held && (s.backlog.share.Tight() || !s.backlog.hold(post, s.recipient)) {
		return
	}
	s.queue, s.ephemeral = append(s.queue, queued{Post: post, ephemeral: size, held: held}), s.ephemeral+size
	s.writable.Signal()
}

func (s *socket) discard() {
	for _, post := range s.queue {
		s.release(post)
	}
	s.queue = nil
}

func (s *socket) release(post queued) {
	if post.held {
		s.backlog.release(post.Post, s.recipient)
	}
}

// end gives up what was never written. The writer must have returned, if there was one.
func (s *socket) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed, s.gone = true, true
	s.discard()
	if !s.ended && s.linger != nil {
		s.stopLingering = s.linger()
	}
	s.settle()
}

// Dropped implements sockets.Client.
func (s *socket) Dropped() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped = true
	s.settle()
}

// Ended implements sockets.Client.
func (s *socket) Ended() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped, s.ended = true, true
	s.settle()
	if s.stopLingering != nil {
		s.stopLingering()
		s.stopLingering = nil
	}
}

// settle gives back the memory of the last messages, once neither the reader nor the gateway can have any.
func (s *socket) settle() {
	if s.gone && s.dropped {
		s.releaseReserved(s.reserved)
		s.repay()
	}
}

func (s *socket) releaseReserved(bytes int) {
	if bytes > 0 {
		s.reserved -= bytes
		s.meter.account().Release(bytes)
	}
}

// Handled implements sockets.Client.
func (s *socket) Handled(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unhandled -= bytes + inOverhead
	if bytes > wire.MaxPost {
		s.repay()
	}
	s.releaseReserved(s.reserved - max(0, s.unhandled))
	s.readable.Broadcast()
}

// Skipped implements sockets.Client.
func (s *socket) Skipped() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.skipped = true
}

// Close implements sockets.Client.
func (s *socket) Close(code uint32, reason string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	if s.marksClose && len(reason) < wire.MaxReason {
		reason = wire.CloseMark + reason
	}
	s.closed, s.queue = true, append(s.queue, queued{Post: &wire.Post{Code: code, Reason: reason}})
	if s.hangUp != nil {
		s.hangUp.Reset(patience)
	}
	s.writable.Signal()
	s.readable.Broadcast()
}
