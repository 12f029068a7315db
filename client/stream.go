package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"berth.dev/berth/internal/sdkcore/payload"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
	"berth.dev/berth/internal/wire/stream/inbox"
)

// Stream is a call whose reply comes in parts. Range over [Stream.Parts], and then ask for [Stream.Result]:
//
//	answer := agent.Stream(ctx, "ask", question)
//	for token := range answer.Parts() {
//		os.Stdout.Write(token)
//	}
//	result, err := answer.Result()
//
// Parts come in order, and none is ever skipped or repeated. They are provisional: only a Result without
// an error says that they are all there and that the call's writes are saved. A Stream is for one goroutine.
type Stream struct {
	ctx   context.Context
	inbox *inbox.Inbox // nil once the stream is over
	stop  func() bool
	maybe bool // another attempt may take effect, whatever becomes of this one

	reply *wire.Reply
	cause error
	err   error // that is not Berth's
}

// Stream starts a call, and returns once its stream has opened or it has failed. Until then it is retried like any
// request, for up to ten seconds. From then on it lasts as long as ctx and the actor allow, and is never retried:
// if it is cut off, it ends with [ErrStreamBroken]. Ending ctx cancels the handler.
//
// The caller must read the stream to its end, leave the loop over its parts, or end ctx.
func (r Ref) Stream(ctx context.Context, method string, body []byte, options ...Option) *Stream {
	intent, err := r.intent(with(Request{Op: OpCall, Method: method, Body: body}, options))
	if err != nil {
		return &Stream{err: err}
	}
	intent.Stream = true
	pending := r.client.await(ctx, intent)
	s := &Stream{ctx: ctx, reply: pending.result, cause: pending.cause, maybe: pending.plan.InDoubt()}
	if s.reply.Opened {
		open := r.client.streams.claim(s.reply.Seq)
		s.inbox, s.stop = open, context.AfterFunc(ctx, open.Close)
	}
	return s
}

// Parts yields the parts that have not yet been taken. Leaving the loop early cancels the call.
func (s *Stream) Parts() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for s.inbox != nil {
			if err := s.ctx.Err(); err != nil {
				s.giveUp(err)
				return
			}
			switch part := s.inbox.Take(); {
			case part == nil:
				s.inbox.Wait(s.ctx)
			case part.Kind == wire.Part_END && s.ctx.Err() == nil:
				s.end(part)
			case part.Kind == wire.Part_DATA && !yield(part.Body):
				s.giveUp(context.Canceled)
			}
		}
	}
}

// Result waits for the end of the stream, passing over any parts that are left, and returns the call's outcome.
func (s *Stream) Result() (Result, error) {
	s.Parts()(func([]byte) bool { return true })
	if s.err != nil {
		return Result{}, s.err
	}
	return outcome(s.reply, s.cause)
}

// JSONParts is [Stream.Parts] with each decoded. One that does not decode cancels the call, and Result says why.
func JSONParts[Part any](s *Stream) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for body := range s.Parts() {
			var part Part
			if err := payload.Unmarshal(body, &part); err != nil {
				s.err = fmt.Errorf("berth: decoding a part: %w", err)
				return
			}
			if !yield(part) {
				return
			}
		}
	}
}

func (s *Stream) giveUp(cause error) {
	err := &wire.Error{Code: ErrCanceled.Code, Detail: "the caller left the stream", Maybe: true}
	if errors.Is(cause, context.DeadlineExceeded) {
		err.Code = wire.CodeTimeout
	}
	s.cause = cause
	s.end(&wire.Part{Error: err})
}

func (s *Stream) end(last *wire.Part) {
	if s.inbox == nil {
		return
	}
	s.stop()
	s.inbox.Close()
	if s.inbox, s.reply.Body, s.reply.Error = nil, last.Body, last.Error; last.Error != nil && s.maybe {
		last.Error.Maybe = true
	}
}

// streams is a client's open streams, by the Seq of the attempt that opened each.
type streams struct {
	mu        sync.Mutex
	open      map[uint64]openStream
	unclaimed map[uint64]*inbox.Inbox // a short stream may end before its caller has woken
}

type openStream struct {
	*inbox.Inbox
	link *link
}

// add runs on the goroutine that reads the link, and so before the stream's first part.
func (ss *streams) add(l *link, shard wire.Shard, seq uint64) {
	in := inbox.New(func(m *wire.Flow) {
		if m.Seq = seq; m.Cancel {
			ss.remove(seq)
		}
		l.conn.Send(wire.Frame{Shard: shard, Body: m})
	})
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.open == nil {
		ss.open, ss.unclaimed = map[uint64]openStream{}, map[uint64]*inbox.Inbox{}
	}
	ss.open[seq], ss.unclaimed[seq] = openStream{in, l}, in
}

func (ss *streams) claim(seq uint64) *inbox.Inbox {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	defer delete(ss.unclaimed, seq)
	return ss.unclaimed[seq]
}

func (ss *streams) remove(seq uint64) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	delete(ss.open, seq)
}

func (ss *streams) receive(m *wire.Part) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s, ok := ss.open[m.Seq]; ok {
		if s.Receive(m); m.Kind == wire.Part_END {
			delete(ss.open, m.Seq)
		}
	}
}

// lose breaks the streams of a connection that has ended.
func (ss *streams) lose(l *link) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for seq, s := range ss.open {
		if s.link == l {
			s.Receive(stream.Broken("lost touch with " + l.address))
			delete(ss.open, seq)
		}
	}
}
