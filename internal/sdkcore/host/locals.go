package host

import "slices"

// local is something that an actor keeps in memory. It lasts until its generation ends, or a call that used
// any of the actor's locals fails: that call's writes are undone, and whatever it did to the local cannot be.
type local struct {
	key, value any
	drop       func()
	used       bool // by the running handler
}

// Local returns what the actor keeps in memory under a key. A handler whose turn is over finds nothing.
func (s *Shard) Local(c *Call, key any) (value any, ok bool) {
	if c.active() {
		for _, l := range s.locals[c.actor] {
			if l.key == key {
				l.used = true
				return l.value, true
			}
		}
	}
	return nil, false
}

// Keep adds a local, unless the handler's turn is over, and reports whether it did. drop must not block or call the Shard.
func (s *Shard) Keep(c *Call, key, value any, drop func()) bool {
	if c.active() {
		s.locals[c.actor] = append(s.locals[c.actor], &local{key, value, drop, true})
	}
	return c.active()
}

// settleLocals drops all of the locals or none, since one may hold another, as a view holds its document.
// A document that was kept would have what a failed call did through the view, and a view that was kept would have the old document.
func (s *Shard) settleLocals(a *actor, failed bool) {
	if failed && s.usesLocals(a) {
		s.dropLocals(a)
	}
	for _, l := range s.locals[a] {
		l.used = false
	}
}

// usesLocals reports whether the running handler has got a local, or the instance.
func (s *Shard) usesLocals(a *actor) bool {
	return slices.ContainsFunc(s.locals[a], func(l *local) bool { return l.used })
}

func (s *Shard) dropLocals(a *actor) {
	for _, l := range s.locals[a] {
		l.drop()
	}
	delete(s.locals, a)
}
