package sim

import (
	"slices"
	"strings"

	"berth.dev/berth/internal/wire"
)

// expectWorkBackedUp is called as a backup begins, and returns its check of an agent or a worker.
// These keep no note of a loss, so a backup is held to their earlier writes only while their shard has lost nothing anywhere.
func (w *world) expectWorkBackedUp() func(*wire.ActorState) {
	var started []*wire.TaskRef
	if w.workers != nil {
		started = w.workers.started
	}
	var runs []run // as they are now
	if w.agents != nil {
		for _, r := range w.agents.runs {
			runs = append(runs, *r)
		}
	}
	return func(a *wire.ActorState) {
		if !isAgent(a.Key) && !isWorker(a.Key) {
			return
		}
		entries := map[string][]byte{}
		for _, e := range a.Entries {
			entries[string(e.Key)] = e.Value
		}
		state, whole := diskOf(entries), w.lastLoss(a.Key) == 0
		hasStarted := func(task string) bool {
			_, has := state.handlersValue("", "started/"+task)
			return has
		}
		count, _ := state.handlersValue("", counterKey)
		if least := w.leastCount(a.Id, runs); whole && parseResult(count).count < least {
			w.failf("stale backup: the agent %s counts %d, and had saved %d", a.Id, parseResult(count).count, least)
		}
		if whole && slices.ContainsFunc(started, func(task *wire.TaskRef) bool { return w.workers.actors[task.Id] == a.Id && !hasStarted(task.Id) }) {
			w.failf("stale backup: %s lacks a task whose start had been answered", a.Id)
		}
		for _, e := range a.Entries {
			if task, ok := strings.CutPrefix(string(e.Key), wire.TaskKey("")); ok && !hasStarted(task) {
				w.failf("torn backup: %s has the task %s, and not the write that started it", a.Id, task)
			}
		}
	}
}

// leastCount returns the count that an agent has let out, or has saved since it last failed over. A failover may leave behind a write
// that nobody has been shown, since only what leaves the host waits for the second datacenter.
func (w *world) leastCount(id string, runs []run) (least uint32) {
	for _, r := range runs {
		if m := r.call.Request; m.Id == id {
			if least = max(least, r.shown); r.wrote && r.saved && m.Generation > w.failovers.adopted[id] {
				least = max(least, r.saw+1)
			}
		}
	}
	return least
}
