package httpapi

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// A message counts for this much more than its bytes, in either queue.
	outOverhead, inOverhead = 128, 4 << 10
	// A client with this much waiting for it is dropped. Sockets to one actor share their messages' memory.
	maxUnwritten = 8 << 20
	// Nothing more is read from a client while its actor has this much to handle.
	maxUnhandled = 2 << 20

	// A client that has been silent for one or two of these is pinged.
	pingEvery = 15 * time.Second
	// It then has this long to answer; and as long to read its last messages and its close.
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
	backlog *backlog
	meter   *meter // set before it runs
	// linger, if it is set, counts the socket as one of its caller's connections until its result is called.
	linger func() (release func())
	// awaitCurrent, if it is set, is called before each message, and is false only if its context ends. A node that
	// has been frozen finds messages from after a revocation that it has yet to hear of.
	awaitCurrent func(context.Context) bool
	// lapse is the close for a client that may have no more messages, as when its token has expired.
	lapse atomic.Pointer[wire.Post]

	mu        sync.Mutex
	writable  sync.Cond
	readable  sync.Cond
	queue     []queued // ends with the close, if there is one
	unwritten int
	unhandled int
	reserved  int // of those bytes, in the namespace's account
	closed    bool
	hangUp    *time.Timer // once it runs

	// These decide the answer to a client's close: see awaitAnswer.
	ownClose                          *wire.Post // the node's, once it is being written
	skipped, unwritable, disconnected bool

	// The gateway keeps a socket, and its last messages, after the client has gone. Both stay charged for as long.
	// Otherwise a caller could take any amount of memory by closing each socket that it has filled.
	gone, dropped, ended bool
	stopLingering        func()

	unfinished *time.Timer // the reader's: it runs while a message has partly arrived

	heartbeats bool // the client asked for them; set before it runs
	marksClose bool // the client offered wire.MarkCloses; set before it is opened
}

// fewExceptions is the most with which a post is measured for each socket. One with more is measured once, by the backlog.
const fewExceptions = 8

// queued is a post that waits to be written.
type queued struct {
	*wire.Post
	size int  // what it adds to unwritten
	held bool // in the backlog
}

func newSocket(b *backlog) *socket {
	s := &socket{opened: make(chan *wire.Reply, 1), backlog: b}
	s.writable.L, s.readable.L = &s.mu, &s.mu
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
	unwritten := s.unwritten + size
	held := unwritten > smallUnwritten || !measured
	if s.unwritten >= maxUnwritten || held && !s.backlog.hold(post) {
		s.discard() // so that the close comes sooner
		return false
	}
	s.queue, s.unwritten = append(s.queue, queued{post, size, held}), unwritten
	s.writable.Signal()
	return true
}

func (s *socket) discard() {
	for _, post := range s.queue {
		s.release(post)
	}
	s.queue = nil
}

func (s *socket) release(post queued) {
	if post.held {
		s.backlog.release(post.Post)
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
	s.releaseReserved(s.reserved - max(0, s.unhandled))
	s.readable.Signal()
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
	s.readable.Signal()
}

// run returns once the WebSocket has closed.
func (s *socket) run(conn *websocket.Conn, actor Socket) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s.mu.Lock()
	// The end of a read's context is the one thing that interrupts everything else.
	if s.hangUp = time.AfterFunc(patience, cancel); !s.closed {
		s.hangUp.Stop()
	}
	s.mu.Unlock()
	defer s.hangUp.Stop()
	s.watch(ctx, cancel, conn)

	var writer sync.WaitGroup
	writer.Go(func() { s.write(ctx, conn) })
	code, reason := s.read(ctx, cancel, conn, actor)
	actor.Close(code, reason)
	s.Close(code, reason)
	_ = conn.CloseNow() // it may be closed already
	cancel()
	writer.Wait()
}

// read passes messages on, and returns how they ended.
func (s *socket) read(ctx context.Context, hangUp func(), conn *websocket.Conn, actor Socket) (code uint32, reason string) {
	conn.SetReadLimit(wire.MaxMessage)
	for {
		kind, data, reserved, err := s.readMessage(ctx, hangUp, conn)
		if closed, ok := errors.AsType[websocket.CloseError](err); ok {
			return uint32(closed.Code), strings.ToValidUTF8(closed.Reason, "")
		}
		switch text := kind == websocket.MessageText; {
		case errors.Is(err, websocket.ErrMessageTooBig):
			return uint32(websocket.StatusMessageTooBig), ""
		case errors.Is(err, errNoRoom):
			reason := wire.CloseReason(wire.Errorf(wire.CodeOverloaded, "%v", err))
			s.writeClose(conn, &wire.Post{Code: wire.CloseTryLater, Reason: reason})
			return wire.CloseTryLater, reason
		case err != nil:
			return wire.CloseAbnormal, ""
		case text && !utf8.Valid(data):
			s.meter.account().Release(reserved)
			code, reason := websocket.StatusInvalidFramePayloadData, wire.CloseReason(badRequest("a text message is not UTF-8"))
			s.writeClose(conn, &wire.Post{Code: uint32(code), Reason: reason})
			return uint32(code), reason
		default:
			s.heard.Store(true)
			s.awaitRoom(len(data), reserved)
			actor.Say(data, text)
		}
	}
}

// pause blocks the reader for some time, or until the socket is closed.
func (s *socket) pause(wait time.Duration) (open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	over := false
	timer := time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		over = true
		s.readable.Broadcast()
	})
	defer timer.Stop()
	for !over && !s.closed {
		s.readable.Wait()
	}
	return !s.closed
}

// readMessage waits for as long as it takes a message to begin, and hangs up if that is not finished in time.
func (s *socket) readMessage(ctx context.Context, hangUp func(), conn *websocket.Conn) (
	kind websocket.MessageType, data []byte, reserved int, err error,
) {
	kind, message, err := conn.Reader(ctx)
	if err != nil {
		return 0, nil, 0, err
	}
	if s.unfinished == nil {
		s.unfinished = time.AfterFunc(maxMessageTime, hangUp)
	} else {
		s.unfinished.Reset(maxMessageTime)
	}
	defer s.unfinished.Stop()
	data, reserved, err = readPayload(s.meter, message, wire.MaxMessage)
	s.meter.used(framingBytes)
	return kind, data, reserved, err
}

// awaitRoom counts a message until it is Handled. A large one brings its reservation with it.
func (s *socket) awaitRoom(bytes, reserved int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && (s.unhandled >= maxUnhandled || reserved == 0 && !s.readAhead(bytes)) {
		s.readable.Wait()
	}
	s.unhandled, s.reserved = s.unhandled+bytes+inOverhead, s.reserved+reserved
}

// readAhead reports whether one more small message may wait for the actor. Past the first few, the namespace's account
// must have room to spare: each socket's own bound is not enough, since one token may open thousands.
func (s *socket) readAhead(bytes int) bool {
	if s.unhandled < limit.Small {
		return true
	}
	account := s.meter.account()
	if account.Tight() || !account.TryReserve(bytes+inOverhead) {
		return false
	}
	s.reserved += bytes + inOverhead
	return true
}

// write ends with the close, or at the first failure, which the reader sees too.
func (s *socket) write(ctx context.Context, conn *websocket.Conn) {
	send := func(kind websocket.MessageType, data []byte) error {
		return conn.Write(context.Background(), kind, data)
	}
	if s.heartbeats {
		beating := startHeartbeats(send)
		defer beating.stop()
		send = beating.send
	}
	for {
		post, kind := s.next(), websocket.MessageBinary
		if post.Code != 0 {
			s.writeClose(conn, post.Post)
			return
		}
		// Once a message is withheld, no close from the queue may follow: the actor's would say that nothing was lost.
		if s.awaitCurrent != nil && !s.awaitCurrent(ctx) {
			s.release(post)
			return
		}
		if lapse := s.lapse.Load(); lapse != nil {
			s.release(post)
			s.writeClose(conn, lapse)
			return
		}
		if post.Text {
			kind = websocket.MessageText
		}
		err := send(kind, post.Data)
		if s.release(post); err != nil {
			s.tellReader(func() { s.unwritable = true })
			return
		}
	}
}

func (s *socket) writeClose(conn *websocket.Conn, post *wire.Post) {
	s.tellReader(func() { s.ownClose = cmp.Or(s.ownClose, post) })
	_ = conn.Close(websocket.StatusCode(post.Code), post.Reason) // a failure means that the client has gone
}

func (s *socket) next() queued {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) == 0 {
		s.writable.Wait()
	}
	post := s.queue[0]
	s.queue[0], s.queue, s.unwritten = queued{}, s.queue[1:], s.unwritten-post.size
	return post
}

// watch pings a silent client until ctx ends, and hangs up on one that stays silent.
// One that has sent its close cannot answer. Its wait ends when the gateway has passed on its messages, or given up.
func (s *socket) watch(ctx context.Context, hangUp func(), conn *websocket.Conn) {
	time.AfterFunc(pingEvery, func() {
		if ctx.Err() == nil && (s.heard.Swap(false) || s.leaving.Load() || answers(ctx, conn) || s.heard.Load() || s.leaving.Load()) {
			s.watch(ctx, hangUp, conn)
		} else {
			hangUp()
		}
	})
}

func answers(ctx context.Context, conn *websocket.Conn) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		// A ping gives up early if it is stuck behind a message.
		if err := conn.Ping(ctx); ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err == nil
		}
	}
}
