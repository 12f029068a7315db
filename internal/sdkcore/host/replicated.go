package host

import (
	"bytes"

	"berth.dev/berth/internal/wire"
)

// An actor of a replicated kind takes neither its state nor the acknowledgement of a Save until the home has confirmed
// that a second datacenter has that state. All that an actor lets out waits for those two already, so nothing else need know.
// The Save itself has been answered, so it holds no room at the leader and none in the bulk window. See journal/replicated-calls.md.

// uncopied is the last page of a State, or a Saved.
type uncopied interface{ GetLastSave() []byte }

// awaitCopy sets a message aside. The actor's open question is then whether its state has been copied.
func (s *Shard) awaitCopy(a *actor, m uncopied) {
	w := a.work
	if w.uncopied == nil {
		w.askAt = 0
	}
	w.uncopied = m
}

func (s *Shard) onCopyConfirmed(m *wire.CopyConfirmed) {
	a := s.find(m.Id, m.Generation)
	if a == nil || a.work.uncopied == nil || !bytes.Equal(a.work.uncopied.GetLastSave(), m.LastSave) {
		return
	}
	waited := a.work.uncopied
	a.work.uncopied, a.work.askAt = nil, 0
	switch waited := waited.(type) {
	case *wire.State:
		s.onState(waited, true)
	case *wire.Saved:
		s.onSaved(waited, true)
	}
}

// showsState reports whether a call's result is its handler's.
func (c *Call) showsState() bool { return c.err == nil || c.err.Code == wire.CodeActorError }
