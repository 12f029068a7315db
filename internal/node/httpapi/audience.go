package httpapi

import (
	"container/list"
	"sync"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/wire"
)

// audience is a sockets.Audience. It frames each broadcast once, at the end of a log in which each subscriber has a position.
//
// The writers go round the subscribers, and give each all that it lacks as one piece. So a busy actor or a short machine
// makes larger writes, and no more of them. A subscriber is given its piece even if its client is not reading. The socket's
// own queue then has it, and the bounds of that apply.
type audience struct {
	mu sync.Mutex
	// A subscriber that is behind takes from the log that has no ephemeral messages.
	all, reliable frameLog
	members       list.List // of *socket, by position. The logs begin at the first one's

	line line // under the writers' lock
}

// position is how many bytes had been added to each log when a subscriber last took from them.
type position struct{ all, reliable int64 }

// frameLog is the frames that some subscriber lacks. Sockets keep parts of it, so no byte is ever overwritten.
type frameLog struct {
	end    int64
	frames []byte
	post   *wire.Post // of those, once asked for. Sockets share it, so that their backlog counts it once
}

func (l *frameLog) add(post *wire.Post) {
	before := len(l.frames)
	l.frames, l.post = appendFrame(l.frames, post), nil
	l.end += int64(len(l.frames) - before)
}

// since returns the frames from a position on.
func (l *frameLog) since(from int64) queued {
	if l.post == nil {
		l.post = &wire.Post{Data: l.frames}
	}
	return queued{Post: l.post, framed: true, had: int32(len(l.frames) - int(l.end-from))}
}

// trim forgets the frames before a position.
func (l *frameLog) trim(from int64) {
	switch kept := int(l.end - from); kept {
	case len(l.frames):
	case 0:
		l.frames, l.post = nil, nil
	default:
		l.frames, l.post = l.frames[len(l.frames)-kept:], nil
	}
}

// Join implements sockets.Client.
func (s *socket) Join(others sockets.Audience) sockets.Audience {
	if s.audience, _ = others.(*audience); s.audience == nil {
		s.audience = new(audience)
	}
	return s.audience
}

// Subscribe implements sockets.Client.
func (s *socket) Subscribe() {
	a := s.audience
	a.mu.Lock()
	defer a.mu.Unlock()
	s.member, s.position = a.members.PushBack(s), a.end()
}

// Unsubscribe implements sockets.Client.
func (s *socket) Unsubscribe() {
	s.audience.mu.Lock()
	defer s.audience.mu.Unlock()
	s.audience.leave(s)
}

// Takes implements sockets.Audience.
func (*audience) Takes(post *wire.Post) bool { return isPlain(post) }

// Deliver implements sockets.Audience.
func (a *audience) Deliver(post *wire.Post) { a.add(post, true) }

// Offer implements sockets.Audience.
func (a *audience) Offer(post *wire.Post) { a.add(post, false) }

func (a *audience) add(post *wire.Post, reliable bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.members.Len() == 0 {
		return
	}
	if a.all.add(post); reliable {
		a.reliable.add(post)
	}
	// Nobody is charged for the log. So if the writers are this far behind, it moves to the sockets' own queues.
	for len(a.all.frames) > smallUnwritten {
		if s := a.serveFirst(); s != nil {
			writers.add(s)
		}
	}
	writers.wake(a)
}

func (a *audience) end() position { return position{a.all.end, a.reliable.end} }

// sweep serves some of the subscribers that are furthest behind. It appends those that the caller must write.
func (a *audience) sweep(due []*socket) []*socket {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := 0; i < socketsInTurn && len(a.all.frames) > 0; i++ {
		if s := a.serveFirst(); s != nil {
			due = append(due, s)
		}
	}
	if len(a.all.frames) > 0 {
		writers.wake(a)
	}
	return due
}

// serveFirst brings the first subscriber up to date, which makes it the last. It returns that if the caller must have it written.
func (a *audience) serveFirst() *socket {
	s := a.members.Front().Value.(*socket)
	due := a.serve(s)
	a.members.MoveToBack(s.member)
	if a.trim(); !due {
		return nil
	}
	return s
}

// leave ends a subscription, if there is one, after all that was broadcast during it.
func (a *audience) leave(s *socket) {
	if s.member == nil {
		return
	}
	if due := a.serve(s); due {
		writers.add(s)
	}
	a.members.Remove(s.member)
	s.member = nil
	a.trim()
}

func (a *audience) trim() {
	from := a.end()
	if first := a.members.Front(); first != nil {
		from = first.Value.(*socket).position
	}
	a.all.trim(from.all)
	a.reliable.trim(from.reliable)
}

// serve queues what a subscriber lacks, and reports whether the caller must have that written.
func (a *audience) serve(s *socket) (due bool) {
	from := s.position
	s.position = a.end()
	reliable := int(a.reliable.end - from.reliable)
	ephemeral := int(a.all.end-from.all) - reliable

	s.mu.Lock()
	defer s.mu.Unlock()
	if ephemeral > 0 {
		all := a.all.since(from.all)
		all.size, all.ephemeral = reliable, ephemeral+outOverhead
		if taken := s.enqueueEphemeral(all); taken {
			return s.claimWriting()
		}
	}
	if reliable > 0 && !s.closed {
		some := a.reliable.since(from.reliable)
		some.size = reliable + outOverhead
		if fits := s.enqueue(some); !fits {
			s.overflow()
		}
	}
	return s.claimWriting()
}
