package httpapi

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/tenant/auth"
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

// socket is a sockets.Client. It queues what it is given, so nothing waits for a client.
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
	// gate, if it is set, must be current before each write. A node that has been frozen finds messages from after
	// a revocation that it has yet to hear of.
	gate *auth.Gate
	// lapse is the close for a client that may have no more messages, as when its token has expired.
	lapse atomic.Pointer[wire.Post]

	// These are set as it begins to run, and the first two under its lock.
	conn              *websocket.Conn
	actor             Socket
	running           context.Context // ends when the node hangs up
	stopRunning, done func()
	idler             idler

	audience *audience     // set before it is opened. Its lock comes before the socket's, and guards the next two
	member   *list.Element // nil unless it subscribes
	position position

	mu               sync.Mutex
	writer           writer
	readable         sync.Cond
	queue            []queued  // ends with the close, if there is one
	short            [1]queued // its memory while the client keeps up, which spares an allocation for each write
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
	ephemeral int  // what it adds to that
	held      bool // in the backlog
	// A post from the audience has whole frames for its data, of which the socket has had so many bytes.
	framed bool
	had    int32
}

func newSocket(b *backlog) *socket {
	s := &socket{opened: make(chan *wire.Reply, 1), pong: make(chan struct{}, 1), backlog: b}
	s.readable.L = &s.mu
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
	fits := s.enqueue(queued{Post: post, size: size, held: !measured})
	s.startWriting()
	return fits
}

// enqueue adds a message that the client must get, or gives up all that wait and reports that the client is too far behind.
func (s *socket) enqueue(post queued) bool {
	post.held = post.held || s.unwritten+post.size > smallUnwritten
	if s.large > maxUnwrittenLarge || s.unwritten >= maxUnwritten || post.held && !s.backlog.hold(post.Post, s.recipient) {
		s.discard() // so that the close comes sooner
		return false
	}
	s.queue, s.unwritten = append(s.queue, post), s.unwritten+post.size
	return true
}

// Offer implements sockets.Client.
func (s *socket) Offer(post *wire.Post) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enqueueEphemeral(queued{Post: post, ephemeral: len(post.Data) + outOverhead})
	s.startWriting()
}

// enqueueEphemeral adds something that has ephemeral messages in it, unless the client is behind.
func (s *socket) enqueueEphemeral(post queued) bool {
	post.held = s.ephemeral+post.ephemeral > smallUnwritten || post.size > 0 && s.unwritten+post.size > smallUnwritten
	if s.closed || s.unwritten+s.large+s.ephemeral >= maxUnwrittenEphemeral || post.held && (s.backlog.share.Tight() || !s.backlog.hold(post.Post, s.recipient)) {
		return false
	}
	s.queue, s.unwritten, s.ephemeral = append(s.queue, post), s.unwritten+post.size, s.ephemeral+post.ephemeral
	return true
}

func (s *socket) discard() {
	for _, post := range s.queue {
		s.release(post)
	}
	s.queue, s.short = nil, [1]queued{}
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
	if a := s.audience; a != nil {
		a.mu.Lock() // until the socket has closed, or it could miss a broadcast and then take a later message
		defer a.mu.Unlock()
		a.leave(s)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enqueueClose(code, reason)
	s.startWriting()
}

// overflow closes a socket that has had to give up its audience's messages. The gateway hears of that later.
func (s *socket) overflow() {
	s.enqueueClose(wire.CloseTryLater, sockets.SlowReason)
	if s.actor != nil { // else it is told once the client has answered the close
		go s.actor.Drop()
	}
}

func (s *socket) enqueueClose(code uint32, reason string) {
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
	s.readable.Broadcast()
}
