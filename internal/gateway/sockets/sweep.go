package sockets

import (
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// A sweep has up to so many calls under way, so that one Save carries many closes.
	maxSweepWindow = 64
	// It gains one with each that is answered within this, and loses one with each that is not. Slow hooks must not crowd out callers.
	quickSweep = time.Second
)

// sweep closes the connections of a party that is gone, one with each call. If all its calls fail, its leader asks again.
type sweep struct {
	s         *Sockets
	namespace string
	of        *wire.Sweep
	inFlight  int
}

func (w *sweep) call() {
	s, sentAt := w.s, w.s.Now()
	event := &wire.SocketEvent{
		Kind: wire.SocketEvent_SWEEP, Connection: w.of.Party, Code: wire.CloseLost,
		Reason: wire.CloseReason(wire.Errorf(wire.CodeUnavailable, "the actor's home lost touch with the socket's node")),
	}
	w.inFlight++
	s.Call(request(w.of.Key, w.of.Id, event), func(reply *wire.Reply) {
		if len(reply.Body) > 0 {
			s.Note("swept a connection")
			w.goOn(s.Now()-sentAt < quickSweep)
		}
		if w.inFlight--; w.inFlight > 0 {
			return
		}
		if delete(s.sweeping[w.namespace], w.of.Party); len(s.sweeping[w.namespace]) == 0 {
			delete(s.sweeping, w.namespace)
		}
	})
}

// goOn follows a call that has closed a connection, and still counts as under way.
func (w *sweep) goOn(quick bool) {
	if quick || w.inFlight == 1 {
		w.call()
	}
	if quick && w.inFlight <= maxSweepWindow {
		w.call()
	}
}
