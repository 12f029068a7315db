package host

import (
	"bytes"
	"slices"
	"strings"

	"berth.dev/berth/internal/wire"
)

// An actor of a replicated kind neither takes its state nor counts a Save as saved until the home has confirmed that a second
// datacenter has that state. All that an actor lets out waits for those two already, so nothing else need know.
// The Save itself has been answered, so it holds no room at the leader and none in the bulk window, and the next may follow it.
// See journal/replicated-calls.md.

// maxUncopiedSaves allows for a commit every 2 ms and a standby that is 250 ms away.
const maxUncopiedSaves = 128

// uncopied is what waits for a second datacenter.
type uncopied struct {
	page  *wire.State    // the last, or nil
	saves []uncopiedSave // those after actor.saved that have committed, in order
	// The Saves after fencesAfter, up to fencesTo, hold only fences.
	fencesAfter, fencesTo uint64
}

// noteFence hears that the Save after the given one holds only a fence.
func (u *uncopied) noteFence(after uint64) {
	if after != u.fencesTo {
		u.fencesAfter = after
	}
	u.fencesTo = after + 1
}

// passesFences reports whether a call that is being held has only read, and would wait only for the copies of other calls' fences.
// Those are no part of what it has seen, so one slow read does not stop the others while the standby is out of reach.
func (c *Call) passesFences() bool {
	a, u := c.actor, &c.actor.work.uncopied
	return c.saves && c.release == u.fencesTo && u.fencesAfter <= a.saved &&
		c.err == nil && !c.effect && !c.fenced && c.stream == nil && len(c.attempts) > 0 && !strings.HasPrefix(c.Request.Method, "$")
}

type uncopiedSave struct {
	seq   uint64
	name  []byte
	bytes int
}

// admits reports whether a Save of so many bytes may follow. The home holds the posts of them all in memory,
// and ends an actor that has too many.
func (u *uncopied) admits(bytes int) bool {
	for _, save := range u.saves {
		bytes += save.bytes
	}
	return len(u.saves) == 0 || len(u.saves) < maxUncopiedSaves && bytes <= maxBacklog
}

func (u *uncopied) any() bool { return u.page != nil || len(u.saves) > 0 }

// askForCopy names the latest state, whose copy stands for all before it.
func (s *Shard) askForCopy(a *actor) {
	u := &a.work.uncopied
	name := u.page.GetLastSave()
	if len(u.saves) > 0 {
		name = u.saves[len(u.saves)-1].name
	}
	s.send(s.leader, &wire.AwaitCopy{Key: a.key, Id: a.id, Generation: a.generation, LastSave: name})
}

// awaitCopyOfState sets the last page aside. The actor's open question is then whether its state has been copied.
func (s *Shard) awaitCopyOfState(a *actor, m *wire.State) {
	w := a.work
	if w.uncopied.page == nil {
		w.askAt, w.pace.copyAsked = 0, s.now
	}
	w.uncopied.page = m
}

// awaitCopyOfSave follows a Save's commit. If the next Save is to be the open question, this one's copy is asked about only once.
func (s *Shard) awaitCopyOfSave(a *actor, m *wire.Saved) {
	w := a.work
	if w.savingStep == clearing { // it has no posts for the home to hold
		w.savingBytes = 0
	}
	w.uncopied.saves, w.askAt = append(w.uncopied.saves, uncopiedSave{m.Seq, m.LastSave, w.savingBytes}), 0
	if s.flush(a); w.saving != nil {
		s.askForCopy(a)
	}
}

func (s *Shard) onCopyConfirmed(m *wire.CopyConfirmed) {
	a := s.find(m.Id, m.Generation)
	if a == nil {
		return
	}
	w, u := a.work, &a.work.uncopied
	if page := u.page; page != nil && bytes.Equal(page.LastSave, m.LastSave) {
		u.page, w.askAt = nil, 0
		s.onState(page, true)
		return
	}
	copied := 1 + slices.IndexFunc(u.saves, func(save uncopiedSave) bool { return bytes.Equal(save.name, m.LastSave) })
	if copied > 0 {
		a.saved = u.saves[copied-1].seq
		u.saves = slices.Delete(u.saves, 0, copied)
		s.advance(a)
	}
}

// showsState reports whether a call's result is its handler's.
func (c *Call) showsState() bool { return c.err == nil || c.err.Code == wire.CodeActorError }

// tooManyAttempts blames a wait for a copy, if there is one, and not the load.
func (c *Call) tooManyAttempts() *wire.Error {
	if c.actor.work.uncopied.any() {
		return &wire.Error{Code: wire.CodeNotReplicated, Detail: "no second datacenter has confirmed a copy of the actor's state", Maybe: true}
	}
	return &wire.Error{Code: wire.CodeOverloaded, Detail: "too many attempts at this call are waiting", Maybe: true}
}
