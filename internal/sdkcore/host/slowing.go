package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// slowing is the home's word that a namespace writes faster than it is copied. A call must be refused before its handler runs,
// when nobody knows whether it will write. So it goes by what the last call of the same method did.
type slowing struct {
	until   time.Duration
	writers map[kindMethod]bool // nil until the first pause
}

type kindMethod struct{ kind, method string }

func (w slowing) paused(now, pause time.Duration) slowing {
	if w.until = now + pause; pause > 0 && w.writers == nil {
		w.writers = map[kindMethod]bool{}
	}
	return w
}

// noteWriter remembers whether a call that has succeeded wrote, other than to delete.
func (all quotas) noteWriter(c *Call, growth int64, reply []byte) {
	q := all.of(c.actor)
	if q == nil || q.slowing.writers == nil {
		return
	}
	if method := c.Request.GetMethod(); method != "" && method[0] != '$' { // Berth's own, such as those of sockets, are never refused
		q.slowing.writers[kindMethod{wire.KindOf(c.actor.key), method}] = c.wrote() && !c.deletes(growth, reply) && !c.relievesDatabase()
	}
}

// refuseWriter returns an error if a new call must give way to the copy. One that has a receipt writes nothing more.
// Request.Repeat would not do, since many first attempts have it too.
func (all quotas) refuseWriter(now time.Duration, a *actor, m *wire.Request) *wire.Error {
	q := all.of(a)
	if q == nil || now >= q.slowing.until || !q.slowing.writers[kindMethod{wire.KindOf(a.key), m.Method}] {
		return nil
	}
	if _, done := a.receipts.find(m.IdempotencyKey, now); done {
		return nil
	}
	return wire.Errorf(wire.CodeOverloaded, "the namespace writes faster than its standby's copy can follow")
}
