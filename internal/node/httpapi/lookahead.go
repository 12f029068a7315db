package httpapi

import (
	"bytes"

	"berth.dev/berth/internal/wire"
)

const (
	// maxParked bounds the messages that have been read from a client while the gateway had no room for them.
	maxParked = 1 << 20
	// Each counts for this much more than its bytes, which is far less than once it is a call.
	parkedOverhead = 96
)

// received is a client's message, with the memory that was reserved for it.
type received struct {
	data     []byte
	text     bool
	reserved int
}

func (m received) parkedSize() int { return len(m.data) + parkedOverhead }

// parked is the messages that a socket's reader has gone past, so as to reach the tokens and pings behind them.
// While there are any, a goroutine passes them on. The socket's lock guards them.
type parked struct {
	messages []received // the first stays until it has been passed on
	bytes    int
}

// accept gives a message to the actor, in order, or parks it. It waits only if there is room for neither.
func (s *socket) accept(m received, actor Socket) {
	isToken := m.text && bytes.HasPrefix(m.data, []byte(wire.RefreshPrefix))
	s.mu.Lock()
	for !isToken && (len(s.parked.messages) > 0 || !s.takeRoom(m)) {
		if s.park(m, actor) {
			s.mu.Unlock()
			return
		}
		s.pongs.begin()
		s.awaitActor()
		s.pongs.end()
	}
	s.count(m)
	s.mu.Unlock()
	actor.Say(m.data, m.text)
}

func (s *socket) park(m received, actor Socket) bool {
	account, size := s.meter.account(), m.parkedSize()
	if s.parked.bytes+size > maxParked || account.Tight() || !account.TryReserve(size) {
		return false
	}
	m.data = bytes.Clone(m.data) // it may be the start of a much larger buffer
	s.parked.messages, s.parked.bytes = append(s.parked.messages, m), s.parked.bytes+size
	if len(s.parked.messages) == 1 {
		go s.passParked(actor)
	}
	return true
}

func (s *socket) passParked(actor Socket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p := &s.parked; len(p.messages) > 0; s.readable.Broadcast() {
		m := p.messages[0]
		for !s.takeRoom(m) {
			s.readable.Wait()
		}
		s.count(m)
		s.mu.Unlock()
		actor.Say(m.data, m.text)
		s.mu.Lock()
		s.meter.account().Release(m.parkedSize())
		p.messages[0], p.messages, p.bytes = received{}, p.messages[1:], p.bytes-m.parkedSize()
	}
}

// awaitParked returns once the gateway has every message that was read.
func (s *socket) awaitParked() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.parked.messages) > 0 {
		s.awaitActor()
	}
}

// awaitActor blocks the reader, which has the lock, until something has changed.
func (s *socket) awaitActor() {
	s.heard.Store(true) // its answer to a ping would be unread
	s.readable.Wait()
}
