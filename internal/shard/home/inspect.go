package home

import (
	"bytes"
	"cmp"
	"slices"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// maxShowing bounds the memory of the inspections that have been read and may not leave yet. Namespaces share it.
// Their callers repeat them, so a host that does not answer could otherwise have the leader keep gigabytes.
const maxShowing = 8 << 20

// MayInspect reports whether a key's namespace has room for another inspection.
func (h *Home) MayInspect(key string) bool {
	return h.showing.Admits(wire.NamespaceOf(key), maxShowing)
}

// Show sends an inspection once the lead has been proved, and the actor's host is a witness of all that it shows.
func (h *Home) Show(to wire.Addr, key string, m *wire.Inspected) {
	const answerBytes, entryBytes = 512, 128
	namespace, weight := wire.NamespaceOf(key), m.SizeVT()+answerBytes+len(m.Entries)*entryBytes
	h.showing.Add(namespace, weight)
	b := h.dir.Binding(key)
	send := func() {
		h.Replicated.onceInspectable(b, func(err *wire.Error) {
			if h.showing.Add(namespace, -weight); err != nil {
				m = &wire.Inspected{Seq: m.Seq, Error: err}
			}
			h.t.SendNow(to, m)
		})
	}
	h.t.Confirm(func() { h.onceWitnessed(key, send) })
}

// Inspect describes a live actor of this home, with a page of its durable state. It writes nothing, and wakes nothing.
// The answer must leave through Show.
func (h *Home) Inspect(b *wire.Binding, from []byte, limit uint32) *wire.Inspected {
	p, _ := h.readPlacement(b.Key)
	if h.sessions[p.Session] == nil { // after a loss of data, callers may have seen generations that these disks have forgotten
		floor, _ := h.dir.Generations(b)
		p.Generation = max(p.Generation, floor)
	}
	// An earlier leader's reservation has almost never started. But callers may have seen its generation, so that is shown.
	if p.ReservedIn != 0 {
		p.Session = 0
	}
	m := &wire.Inspected{
		Id: b.Id, Home: h.t.Cluster.Datacenters[b.Home].Name, Generation: p.Generation,
		StateLost: h.stateLost(b) && h.states.Blank(states.Of(b)),
	}
	if s := h.sessions[p.Session]; s != nil {
		m.Awake, m.Host = true, s.name
	}
	if m.StateLost {
		return m
	}
	m.StateAsOf = h.olderTime(b)
	if loss := unmarkedLoss(h.losses, b, h.t.Get); loss != nil {
		m.StateAsOf = markFor(loss, m.StateAsOf)
	}
	if len(from) == 0 {
		m.Tasks, m.Alarms, m.Sockets = inspectTasks(h.states, b), inspectAlarms(h.states, b), countSockets(h.states, b)
	}
	// One Save may commit between the reading of a journal and that of the keys, but no second.
	last := h.states.StoredLast(b.Id)
	if m.Entries, m.Next = inspectKeys(h.states, b, from, limit); h.states.StoredLast(b.Id) != last {
		m.Entries, m.Next = inspectKeys(h.states, b, from, limit)
	}
	return m
}

func inspectKeys(table *states.Table, b *wire.Binding, from []byte, limit uint32) (entries []*wire.Entry, next []byte) {
	room, atDatabase := wire.PageBytes, false
	visit := func(key, value []byte) bool {
		if atDatabase = wire.InDatabase(string(key)); atDatabase {
			return false
		}
		if len(key) > 0 { // the typed state is not one of the entries that were asked for
			if room <= 0 || limit == 0 {
				next = bytes.Clone(key)
				return false
			}
			limit--
		}
		entry := &wire.Entry{Key: bytes.Clone(key), Value: bytes.Clone(value)}
		entries = append(entries, entry)
		room -= entry.SizeVT()
		return true
	}
	cut := scanKeys(table, b, from, visit)
	if atDatabase {
		cut = scanKeys(table, b, []byte(wire.DatabaseEnd), visit)
	}
	if cut != nil {
		return entries, cut
	}
	return entries, next
}

const maxInspectedAlarms, maxCountedSockets = 20, 1000

// inspectAlarms returns the earliest of the alarms in one page.
func inspectAlarms(table *states.Table, b *wire.Binding) (alarms []*wire.Entry) {
	room, due := wire.PageBytes, map[*wire.Entry]uint64{}
	table.Scan(states.Of(b), string(wire.AlarmPrefix), nil, func(name, value []byte) bool {
		if saved := new(wire.Alarm); saved.UnmarshalVT(value) == nil {
			shown := &wire.Alarm{Due: saved.Due, Failures: saved.Failures}
			shown.SetError(saved.Error) // a host can save any text
			e := &wire.Entry{Key: bytes.Clone(name), Value: wire.Marshal(shown)}
			alarms, due[e] = append(alarms, e), saved.Due
		}
		room -= len(name) + len(value) + wire.EntryCharge
		return room > 0
	})
	slices.SortStableFunc(alarms, func(x, y *wire.Entry) int { return cmp.Compare(due[x], due[y]) })
	return alarms[:min(len(alarms), maxInspectedAlarms)]
}

func countSockets(table *states.Table, b *wire.Binding) (count uint32) {
	table.Scan(states.Of(b), string(wire.ConnectionPrefix), nil, func(_, _ []byte) bool {
		count++
		return count < maxCountedSockets
	})
	return count
}
