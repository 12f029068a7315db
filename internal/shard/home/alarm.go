package home

import (
	"encoding/binary"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Alarms are part of an actor's state, and one entry there says when the earliest is due. The home
// lists that time in an index, in the same batch as the entry. Nothing of it is in memory until it is due.

// listing is a key of the index: when an actor's earliest alarm is due, and then the actor's key.
type listing string

const dueLength = 8

func (l listing) due() uint64 { return binary.BigEndian.Uint64([]byte(l[:dueLength])) }
func (l listing) key() string { return string(l[dueLength:]) }

func (l listing) namespace() string { return wire.NamespaceOf(l.key()) }
func (l listing) kind() string      { return wire.KindOf(l.key()) }

// endOfRun returns what follows all the listings of the same kind that are due at the same time.
func (l listing) endOfRun() listing { return l[:dueLength+len(l.kind())] + listing(rune('/'+1)) }

// listingOf returns where an actor belongs in the index, or "" if it has no alarms.
func (h *Home) listingOf(b *wire.Binding) listing {
	if due, _ := h.states.Read(states.Of(b), wire.DueKey); len(due) == dueLength {
		return listing(string(due) + b.Key)
	}
	return ""
}

func isDue(e *wire.Entry) bool { return string(e.Key) == wire.DueKey }

// saveAlarm brings the index into line with a Save, and reports whether that says when the actor is due.
func (h *Home) saveAlarm(b *wire.Binding, entries []*wire.Entry) bool {
	i := slices.IndexFunc(entries, isDue)
	if i < 0 {
		return false
	}
	h.unlistAlarm(b)
	// Unlike the other entries, this one is read before it is durable.
	if e := entries[i]; e.Deleted || len(e.Value) != dueLength {
		h.states.Delete(states.Of(b), wire.DueKey)
	} else {
		h.states.Put(states.Of(b), wire.DueKey, e.Value)
		h.listAlarm(b)
	}
	return true
}

// listAlarm puts an actor in the index if it has alarms, and reports whether it has.
func (h *Home) listAlarm(b *wire.Binding) bool {
	l := h.listingOf(b)
	if l != "" {
		h.t.Write(kv.Put, lead.Alarms, string(l), nil, nil)
		h.t.Then(func() { h.onListed(l) })
	}
	return l != ""
}

func (h *Home) unlistAlarm(b *wire.Binding) {
	if r := h.ringer.sent[states.Of(b)]; r != nil {
		h.unlist(r.listing)
	} else if l := h.listingOf(b); l != "" {
		h.unlist(l)
	}
}

func (h *Home) unlist(l listing) {
	h.t.Write(kv.Delete, lead.Alarms, string(l), nil, nil)
	if r := h.ringer.rings[l]; r != nil {
		if r.recent() {
			h.ringer.window.onAnswer(h.t.Now - r.firstAt)
		}
		h.endRing(r)
	}
}
