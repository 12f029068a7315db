package home

import (
	"slices"
	"strings"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An actor's hook for waking sets the alarms of its schedules, so one that was created and never called would run none.
// The home therefore lists a new actor of such a kind as due, with no entry in its state, and rings it until it has saved an alarm.

// scheduledKinds knows which kinds have schedules.
type scheduledKinds struct {
	h     *Home
	hosts map[string]int // by kind: how many programs say so
}

func startListing(key string) listing { return listing(lead.Number(0) + key) }

// count adds the methods of a program to the count, or takes them away.
func (k *scheduledKinds) count(methods []string, programs int) {
	for _, method := range methods {
		if kind, ok := strings.CutSuffix(method, "/"+wire.MethodSchedules); ok {
			if k.hosts[kind] += programs; k.hosts[kind] == 0 {
				delete(k.hosts, kind)
			}
		}
	}
}

// mayNeedStart reports whether an actor has no alarm though its kind has schedules. With no host to say so it goes by the catalog.
func (k *scheduledKinds) mayNeedStart(b *wire.Binding) bool {
	h, kind := k.h, wire.KindOf(b.Key)
	scheduled := k.hosts[kind] > 0 || len(h.byKind.of(kind)) == 0 && h.dir.NeedMethod(h.t.DC(), b.Key, wire.MethodSchedules) == nil
	return scheduled && !k.hasAlarm(b)
}

// hasAlarm cannot go by the actor's listing alone, since a task has one too.
func (k *scheduledKinds) hasAlarm(b *wire.Binding) (found bool) {
	if k.h.listingOf(b) != "" {
		k.h.states.Scan(states.Of(b), string(wire.AlarmPrefix), nil, func(_, _ []byte) bool {
			found = true
			return false
		})
	}
	return found
}

// awaitsState reports whether an actor may yet get newer state from a copy or a backup. A schedule's alarm is a write, and would shut that out.
func (k *scheduledKinds) awaitsState(b *wire.Binding) bool {
	h := k.h
	if !h.stateLost(b) {
		return false
	}
	note := h.states.Note(states.Of(b))
	return h.Recovery.Awaits(b) || h.states.Blank(states.Of(b)) || unchanged(note) && !h.dir.Holds().Decided.Releases(note.LostLives)
}

// leftBlank reports whether an actor has lost all its state, and nothing is giving it any. Whatever does will list it again.
func (k *scheduledKinds) leftBlank(b *wire.Binding) bool {
	h := k.h
	return h.stateLost(b) && h.changes[b.Key] == nil && h.awake[b.Key] == nil && !h.Recovery.Awaits(b) && h.states.Blank(states.Of(b))
}

// list is called whenever an actor gets its state here: by a create, a move, a recovery or a restore, or by starting afresh.
func (k *scheduledKinds) list(b *wire.Binding) {
	if k.h.dir.Owns(b) && k.mayNeedStart(b) {
		k.add(startListing(b.Key))
	}
}

func (k *scheduledKinds) add(l listing) {
	k.h.t.Write(kv.Put, lead.Alarms, string(l), nil, nil)
	k.h.t.Then(func() { k.h.onListed(l) })
}

// knownTo reports whether an actor's host has schedules for its kind. In a rolling deploy only some do.
func (k *scheduledKinds) knownTo(a *actor) bool {
	return slices.Contains(a.session.listed, wire.KindOf(a.binding.Key)+"/"+wire.MethodSchedules)
}

// onDueSaved follows each Save that says when an actor is due. It ends the ring for the actor's start, which would go on for ever
// if its schedules had no next time. But a host that lacks them lets their alarms lapse, and they must then be started again.
func (k *scheduledKinds) onDueSaved(a *actor) {
	if k.hosts[wire.KindOf(a.binding.Key)] == 0 {
		return
	}
	if l := startListing(a.binding.Key); !k.knownTo(a) {
		k.add(l) // whether it is left with an alarm shows only once this Save is durable
	} else if k.h.ringer.rings[l] != nil && k.h.listingOf(a.binding) != l { // an alarm for the zero time has the same listing
		k.h.unlist(l)
	}
}
