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
	counted := map[string]uint32{}
	if w.agents != nil {
		for _, r := range w.agents.runs {
			if id := r.call.Request.Id; r.wrote && r.saved {
				counted[id] = max(counted[id], r.saw+1)
			}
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
		if whole && parseResult(count).count < counted[a.Id] {
			w.failf("stale backup: the agent %s counts %d, and had saved %d", a.Id, parseResult(count).count, counted[a.Id])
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
