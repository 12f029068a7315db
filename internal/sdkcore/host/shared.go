package host

import "berth.dev/berth/internal/wire"

// An actor's list of shared values says where its typed state holds one value twice. The host saves it and never reads it.
// It counts as receipts do, which is how every release of the home weighs an entry that is not a handler's.

// Shared returns the list as it was before the call, which must not be changed. It is empty if there is none.
func (c *Call) Shared() []byte {
	if c.actor.shared == nil {
		return nil
	}
	return *c.actor.shared
}

// SetShared replaces the list, if the call succeeds. An empty one deletes it.
func (c *Call) SetShared(list []byte) {
	if c.running() {
		c.shared = &list
		c.checkWrites()
	}
}

func (c *Call) sharedBytes() int {
	if c.shared == nil {
		return 0
	}
	return len(*c.shared) + entryOverhead
}

// sharedAdvice explains a call's being too large if its list is to blame, since the program has not written that itself.
func (c *Call) sharedAdvice() string {
	if c.written()-c.keyWrites()-c.sharedBytes() > MaxWrites {
		return ""
	}
	return ", with the list of places at which its state holds one value: give the kind CopySharedValues"
}

func (a *actor) loadShared(own []*wire.Entry) {
	for _, e := range own {
		if string(e.Key) == wire.SharedKey {
			a.shared = new(e.Value)
		}
	}
}

// commitShared makes a successful call's list the actor's own.
func (c *Call) commitShared() {
	a := c.actor
	if c.shared == nil || a.work.unsaved { // a Save that is yet to leave must not show what a later hook could not save
		return
	}
	if a.shared != nil {
		a.size.Receipts -= wire.EntrySize(len(wire.SharedKey), len(*a.shared))
	}
	if a.shared = nil; len(*c.shared) > 0 {
		a.shared = c.shared
		a.size.Receipts += wire.EntrySize(len(wire.SharedKey), len(*a.shared))
	}
	a.work.backlog.sharedBytes = c.sharedBytes()
}

func (a *actor) saveShared(m *wire.Save) {
	if a.work.backlog.sharedBytes == 0 {
		return
	}
	e := &wire.Entry{Key: []byte(wire.SharedKey), Deleted: a.shared == nil}
	if a.shared != nil {
		e.Value = *a.shared
	}
	m.Entries = append(m.Entries, e)
}
