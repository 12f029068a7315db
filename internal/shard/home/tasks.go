package home

import (
	"cmp"
	"slices"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Hosts run tasks, and the home rings for them as for alarms. This is the little else that it must know of them.

// withoutOutput ends a load where tasks' output begins. Only readers need that, and it may be far larger than the rest.
func withoutOutput(entries []*wire.Entry, next []byte) ([]*wire.Entry, []byte) {
	isOutput := func(key []byte) bool { return len(key) > 0 && key[0] == wire.OutputPrefix }
	if i := slices.IndexFunc(entries, func(e *wire.Entry) bool { return isOutput(e.Key) }); i >= 0 {
		return entries[:i], nil
	}
	if isOutput(next) {
		return entries, nil
	}
	return entries, next
}

// onlyOutput reports whether a Save has a little of tasks' output, and nothing that a caller or a step waits for.
// One that has more comes from a task that emits as fast as it can, and would only be slowed by a wait.
func onlyOutput(m *wire.Save) (only bool) {
	if m.RingAt == 0 || m.Outbox != nil {
		return false
	}
	for _, e := range m.Entries {
		if len(e.Key) == 0 || e.Key[0] != wire.TaskPrefix && e.Key[0] != wire.OutputPrefix || len(e.Value) > 4<<10 {
			return false
		}
		only = only || e.Key[0] == wire.OutputPrefix
	}
	return only
}

// cancelsTask reports whether a Save has a handler's cancel, whose entries are those of a host's bookkeeping.
func cancelsTask(table *states.Table, b *wire.Binding, entries []*wire.Entry) bool {
	cancelled := func(saved []byte) bool { return parseTask(saved).GetStatus() == wire.TaskRecord_CANCELLED }
	return slices.ContainsFunc(entries, func(e *wire.Entry) bool {
		if e.Key[0] != wire.TaskPrefix || !cancelled(e.Value) {
			return false
		}
		before, _ := table.StoredValue(states.Of(b), string(e.Key))
		return !cancelled(before)
	})
}

// maxInspectedTasks bounds the ended tasks that an inspection shows.
const maxInspectedTasks = 20

// inspectTasks reads an actor's tasks. A host may have saved anything, so it bounds what it reads, and skips what is garbled.
func inspectTasks(table *states.Table, b *wire.Binding) (tasks []*wire.InspectedTask) {
	room, ended := wire.PageBytes, []*wire.InspectedTask(nil)
	table.Scan(states.Of(b), string(wire.TaskPrefix), nil, func(id, value []byte) bool {
		t := &wire.InspectedTask{Id: string(id), Record: new(wire.TaskRecord)}
		if room -= len(value) + wire.EntryCharge; room < 0 || !wire.ValidID(t.Id) || t.Record.UnmarshalVT(value) != nil {
			return room > 0
		}
		if t.Record.Closed {
			ended = append(ended, t)
		} else {
			tasks = append(tasks, t)
		}
		return true
	})
	latestFirst := func(x, y *wire.InspectedTask) int { return cmp.Compare(y.Record.StartedAt, x.Record.StartedAt) }
	slices.SortStableFunc(tasks, latestFirst)
	slices.SortStableFunc(ended, latestFirst)
	return append(tasks, ended[:min(len(ended), maxInspectedTasks)]...)
}
