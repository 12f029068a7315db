package home

import (
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// An actor with a task at work is saved as always due, so a leader that knows no better rings it, and that resumes the task.
// Each Save of a generation that runs its tasks says when it really needs a Ring, and the leader holds its rings back until then,
// or until that generation or its host is gone. So work costs no rings, and to forget all this costs only one for each actor.
// See journal/tasks-at-work.md.
const (
	// heartbeatEvery is added to a lease, so that a pause which is shorter than that costs nothing, wherever it falls.
	heartbeatEvery = 500 * time.Millisecond
	// An actor that has saved nothing for this long is rung all the same, in case its host has dropped it unnoticed.
	longestHold = time.Minute
)

// workingActors has the awake actors whose rings may be held back, by key.
type workingActors struct {
	h     *Home
	byKey map[string]*workingActor
}

type workingActor struct {
	actor   *actor
	ringAt  uint64 // as its last Save said
	savedAt time.Duration
	held    bool
	check   timer.Timer
}

func atWorkListing(key string) listing { return listing(lead.Number(wire.DueAtWork) + key) }

func (k *workingActors) holds(l listing) bool {
	w := k.byKey[l.key()]
	return w != nil && w.held && l.due() == wire.DueAtWork
}

func (k *workingActors) onSave(a *actor, ringAt uint64) {
	h, key := k.h, a.binding.Key
	if ringAt == 0 {
		k.forget(key)
		return
	}
	w := k.byKey[key]
	if w == nil {
		w = new(workingActor)
		w.check.Fire = func() { k.check(w) }
		k.byKey[key] = w
	}
	// While the same time is overdue, its ring goes on and backs off. To begin it anew would ring a slow hook at every Save.
	now := wire.Millis(h.t.Wall())
	if w.savedAt = h.t.Now; w.actor == a && w.ringAt == ringAt && (w.held || ringAt <= now) {
		return
	}
	w.actor, w.ringAt, w.held = a, ringAt, true
	if r := h.ringer.rings[atWorkListing(key)]; r != nil {
		h.endRing(r)
	}
	h.t.Timers.Set(&w.check, h.t.Now)
}

// check lets an actor be rung if the time has come, and looks again within a second, since the wall clock may step.
func (k *workingActors) check(w *workingActor) {
	h, a, now := k.h, w.actor, wire.Millis(k.h.t.Wall())
	silentAt := a.session.heardAt + min(heartbeatEvery+a.session.lease, clock.Outlast(sessionLength))
	wait := glanceEvery
	switch {
	case h.awake[a.binding.Key] != a || a.refused:
		k.forget(a.binding.Key)
		return
	case h.t.Now >= silentAt:
		h.t.Note("missed the host of a task at work")
		h.NoteUnreachable(a.binding, a.generation)
		k.forget(a.binding.Key)
		return
	case w.ringAt <= now || h.t.Now >= w.savedAt+longestHold:
		k.release(w)
	default:
		wait = time.Duration(min(w.ringAt-now, uint64(wait.Milliseconds()))) * time.Millisecond
	}
	h.t.Timers.Set(&w.check, min(h.t.Now+wait, silentAt))
}

// onDismissed records that a host's tasks were stopped through no fault of their own, since it can no longer save that.
func (k *workingActors) onDismissed(s *session) {
	for _, a := range s.actors {
		var p wire.Placement
		if key, t := a.binding.Key, k.h.t; k.byKey[key] != nil && t.Unproposed() < maxSuspectBytes && t.Get(lead.Placements, key, &p) && !p.Dismissed {
			p.Dismissed = true
			t.Put(lead.Placements, key, &p) // putPlacement would also say that the state needs no mark for a loss
		}
	}
}

// forget is called when an actor's generation has ended, or no longer runs its tasks.
func (k *workingActors) forget(key string) {
	if w := k.byKey[key]; w != nil {
		delete(k.byKey, key)
		k.h.t.Timers.Stop(&w.check)
		k.release(w)
	}
}

func (k *workingActors) release(w *workingActor) {
	if w.held {
		w.held = false
		// As for any listing, nothing is rung before the Save that asks for it is durable.
		l := atWorkListing(w.actor.binding.Key)
		k.h.t.Once(lead.Alarms, string(l), func() { k.h.onListed(l) })
	}
}
