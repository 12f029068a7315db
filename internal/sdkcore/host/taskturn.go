package host

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"berth.dev/berth/internal/wire"
)

// taskWrites is what a handler has done with its actor's tasks. Those go on meanwhile, so it holds changes to make when the
// handler has succeeded, and no copies of their records.
type taskWrites struct {
	changes   []func()
	bytes     int
	growth    int64
	started   []*task
	cancelled []*task
	sent      map[*task]*sentToTask
}

// sentToTask is what a handler has added to one task, towards that one's limits.
type sentToTask struct{ events, eventBytes, outputBytes int }

func (w *taskWrites) sentTo(t *task) *sentToTask {
	if w.sent == nil {
		w.sent = map[*task]*sentToTask{}
	}
	if w.sent[t] == nil {
		w.sent[t] = new(sentToTask)
	}
	return w.sent[t]
}

func (c *Call) taskWrites() *taskWrites {
	if c.tasks == nil {
		c.tasks = new(taskWrites)
	}
	return c.tasks
}

// add takes a change by which the actor grows by about so many bytes.
func (w *taskWrites) add(bytes int, change func()) {
	w.changes, w.bytes, w.growth = append(w.changes, change), w.bytes+bytes+entryOverhead, w.growth+int64(bytes)
}

func (w *taskWrites) size() int {
	if w == nil {
		return 0
	}
	return w.bytes
}

// commitTasks follows chargeGrowth. Each change charges exactly, in place of its estimate.
func (c *Call) commitTasks() {
	if w := c.tasks; w != nil {
		c.actor.size.State -= w.growth
		for _, change := range w.changes {
			change()
		}
		c.tasks = nil
	}
}

// TaskInfo describes a task. Nothing in it may be changed.
type TaskInfo struct {
	ID, Name string
	Status   wire.TaskRecord_Status
	Result   []byte
	Error    *wire.Error
}

func (t *task) info() TaskInfo {
	result, _ := t.values.get(wire.TaskResult)
	return TaskInfo{ID: t.id, Name: t.Name, Status: t.Status, Result: result, Error: t.Error}
}

func errCancelled() *wire.Error { return wire.Errorf(wire.CodeTaskCancelled, "the task was cancelled") }

// lookAtTasks returns the actor's tasks, if it has any. From then on none of them ends until the handler has.
func (c *Call) lookAtTasks() *tasks {
	c.taskWrites()
	if c.running() {
		c.actor.tasks.noteTurn()
	}
	return c.actor.tasks
}

func (c *Call) findTask(id string) *task {
	if k := c.lookAtTasks(); k != nil && k.byID[id] != nil {
		return k.byID[id]
	}
	if i := slices.IndexFunc(c.tasks.started, func(t *task) bool { return t.id == id }); i >= 0 {
		return c.tasks.started[i]
	}
	return nil
}

func (c *Call) seesRunning(t *task) bool {
	return t != nil && !t.Ended() && !slices.Contains(c.tasks.cancelled, t)
}

// Task returns one of the actor's tasks, as the call sees it.
func (c *Call) Task(id string) (_ TaskInfo, ok bool) {
	t := c.findTask(id)
	if t == nil {
		return TaskInfo{}, false
	}
	info := t.info()
	if slices.Contains(c.tasks.cancelled, t) {
		info.Status, info.Error = wire.TaskRecord_CANCELLED, errCancelled()
	}
	return info, true
}

// RunningTasks returns those that have not ended, in the order of their starts.
func (c *Call) RunningTasks() (running []TaskInfo) {
	var open []*task
	if k := c.lookAtTasks(); k != nil {
		open = k.open
	}
	for _, t := range slices.Concat(open, c.tasks.started) {
		if c.seesRunning(t) {
			running = append(running, t.info())
		}
	}
	return running
}

// StartTask starts a task, if the call succeeds. Its ID is one that nobody can guess: see wire.NewID. The input must not change.
func (s *Shard) StartTask(c *Call, id, name string, input []byte) {
	k := c.lookAtTasks()
	w, open := c.tasks, len(c.tasks.started)
	if k != nil {
		for _, t := range k.open {
			// One that only has waiters out of reach takes no place, or a cut would keep the actor from starting any.
			if !slices.Contains(w.cancelled, t) && (t.tellAt == 0 || t.HookOwed) {
				open++
			}
		}
	}
	switch err := checkTaskValue("a task's input", input); {
	case !c.running():
	case !s.tasks.allowed:
		c.reject(wire.Errorf(wire.CodeNotUpgraded, "tasks need a later version of the cluster: upgrade every node, and run `berth upgrade finish`"))
	case open >= MaxTasks:
		c.reject(wire.Errorf(wire.CodeTooLarge, "an actor has at most %d unfinished tasks", MaxTasks))
	case err != nil:
		c.reject(err)
	default:
		// If the start is lost with the home's last writes, and the call is repeated, its steps' calls must not take effect again.
		key := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s\x00%s\x00%d\x00%x", c.actor.key, c.outerKey(), name, len(w.started), sha256.Sum256(input)))
		t := &task{id: id, TaskRecord: &wire.TaskRecord{Name: name, Key: hex.EncodeToString(key[:16]), StartedAt: wire.Millis(s.cfg.Wall())}}
		w.started = append(w.started, t)
		w.add(len(input)+t.SizeVT(), func() {
			k := s.tasksOf(c.actor)
			if n := len(k.open); n > 0 { // the next generation has only this to order them by
				t.StartedAt = max(t.StartedAt, k.open[n-1].StartedAt+1)
			}
			k.byID[id], k.open = t, append(k.open, t)
			k.put(t, wire.TaskInput, present(input))
			k.start(t)
		})
		c.checkWrites()
	}
}

// CancelTask ends a task, if the call succeeds, and reports whether it was unfinished.
func (c *Call) CancelTask(id string) bool {
	t := c.findTask(id)
	if !c.seesRunning(t) {
		return false
	}
	c.tasks.cancelled = append(c.tasks.cancelled, t)
	c.tasks.add(0, func() { c.actor.tasks.end(t, wire.TaskRecord_CANCELLED, errCancelled()) })
	c.tasks.growth-- // its input and steps are deleted, so no quota or full disk refuses it
	return true
}

// SendEvent keeps an event for a task, if the call succeeds, and reports whether the task is unfinished. The payload must not change.
func (c *Call) SendEvent(id, name string, payload []byte) bool {
	t := c.findTask(id)
	if !c.seesRunning(t) {
		return false
	}
	sent := c.tasks.sentTo(t)
	switch err := t.checkValue("an event", payload, sent.eventBytes); {
	case c.err != nil:
	case err != nil:
		c.reject(err)
	case !wire.ValidStepName(name):
		c.reject(wire.Errorf(wire.CodeBadRequest, "an event's name is 1 to %d bytes of UTF-8, on one line", wire.MaxStepName))
	case len(t.events)+sent.events >= MaxTaskEvents:
		c.reject(wire.Errorf(wire.CodeTooLarge, "a task keeps at most %d events that it has not taken", MaxTaskEvents))
	default:
		sent.events, sent.eventBytes = sent.events+1, sent.eventBytes+len(name)+len(payload)+entryOverhead
		c.tasks.add(len(name)+len(payload), func() { c.actor.tasks.deliverEvent(t, &wire.TaskEvent{Name: name, Payload: payload}) })
		c.checkWrites()
	}
	return true
}

// EmitTo adds an event to a task's output, if the call succeeds, and reports whether the task is unfinished. The data must not change.
func (c *Call) EmitTo(id string, data []byte) bool {
	t := c.findTask(id)
	if !c.seesRunning(t) {
		return false
	}
	e := &wire.OutputEvent{Data: data}
	sent := c.tasks.sentTo(t)
	if err := t.checkOutput(e, sent.outputBytes); err != nil {
		c.reject(err)
	} else if c.err == nil {
		sent.outputBytes += eventSize(e)
		c.tasks.add(eventSize(e), func() { c.actor.tasks.emit(t, e) })
		c.checkWrites()
	}
	return true
}
