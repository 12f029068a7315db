package host

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A task is a function that runs outside its actor's turn, and is run again from its start until it ends. Its steps' results are
// saved, so a later run skips those that have finished. The home knows nothing of that: a task that needs a host is saved as
// always due, and the home rings for it as for an alarm unless a live generation has said that it need not. That Ring resumes it.
//
// Only a task's transactions take a turn. All else goes straight into the backlog, so a slow handler holds up no output.
//
// This file loads and saves an actor's tasks. tasklife.go starts and ends them, and taskstep.go runs their steps.
// taskcrash.go resumes them. taskwait.go has the steps that wait, taskoutput.go their output, and taskturn.go what handlers do with them.
// See journal/tasks.md.

// tasks is all that one generation knows of its actor's tasks. It is nil until the actor has any.
type tasks struct {
	s     *Shard
	a     *actor
	since time.Duration // when this generation first had any

	byID   map[string]*task
	open   []*task // in the order of their starts
	closed []*task // in the order of their expiry

	// For the next Save.
	writes  writes
	changed []*task
	swept   int

	forSave []waiter // see onceSaved
	forRoom []func() // see whenRoom
	forTurn []func() // see betweenTurns
	callers stepCalls

	reader valueReader

	turnsIn    uint64 // the Save that holds all that a handler may have seen
	rungAt     uint64 // the latest time that both the home's clock and the host's have reached
	idleAt     uint64 // when to see whether the runs that only wait still do
	alarmDue   uint64
	savedDue   uint64
	awaitsRing bool // a task needs a host, and this generation takes it up only at the next Ring
	halted     bool // the generation is ending
}

type task struct {
	*wire.TaskRecord
	id          string
	values      table         // its input, result, steps and events, under what follows the ID in their keys
	unread      *unreadValues // nil once those are in memory
	valueBytes  int
	recordBytes int64 // that the actor is charged
	events      []pendingEvent
	run         *TaskRun
	changed     bool

	output      []*wire.OutputEvent // for the next Save
	outputBytes int                 // of that, and of events that wait for room

	ending  bool // see endLater
	telling bool // its waiters, that it has ended
	hooking bool // its hook is under way

	tellAt uint64 // when to try again the waiters that could not be told, or 0
}

type waiter struct {
	save uint64
	then func()
}

// shardTasks is what a shard keeps for all its actors' tasks.
type shardTasks struct {
	allowed bool // every node knows tasks
	runs    int
	failing []failingActor
}

func (s *Shard) tasksOf(a *actor) *tasks {
	if a.tasks == nil {
		a.tasks = &tasks{s: s, a: a, since: s.now, byID: map[string]*task{}, turnsIn: a.latestSave()}
		a.tasks.noteAlarms()
	}
	return a.tasks
}

// latestSave returns the number of the Save that holds, or will hold, the actor's last write.
func (a *actor) latestSave() uint64 {
	latest := a.saved
	if w := a.work; w != nil {
		latest = a.acknowledged()
		if w.saving != nil {
			latest++
		}
		if !w.backlog.empty() {
			latest += a.journal.ahead() + 1
		}
	}
	return latest
}

// loadTasks takes the entries of a page that are tasks', and returns the others. Records sort before values.
func (s *Shard) loadTasks(a *actor, entries []*wire.Entry) []*wire.Entry {
	const idEnd = 1 + wire.IDLength
	return slices.DeleteFunc(entries, func(e *wire.Entry) bool {
		if len(e.Key) < idEnd || e.Key[0] != wire.TaskPrefix && e.Key[0] != wire.TaskValuePrefix {
			return false
		}
		k, id := s.tasksOf(a), string(e.Key[1:idEnd])
		if e.Key[0] == wire.TaskPrefix {
			k.loadRecord(id, e)
		} else if t := k.byID[id]; t != nil {
			t.loadValue(string(e.Key[idEnd:]), present(e.Value))
		}
		return true
	})
}

func (k *tasks) loadRecord(id string, e *wire.Entry) {
	t := &task{TaskRecord: new(wire.TaskRecord), id: id, recordBytes: wire.SizeOf([]*wire.Entry{e}).State}
	assert(t.UnmarshalVT(e.Value) == nil, "a task reads back as it was saved")
	k.a.size.State += int64(t.OutputBytes) // which is never loaded
	k.byID[id] = t
	if t.Closed {
		k.closed = append(k.closed, t)
	} else {
		k.open = append(k.open, t)
	}
}

// garbledTask is garbled for tasks' entries.
func garbledTask(e *wire.Entry) bool {
	const idEnd = 1 + wire.IDLength
	var record wire.Message
	switch key := e.GetKey(); {
	case len(key) > 0 && key[0] == wire.TaskPrefix:
		t := new(wire.TaskRecord)
		return t.UnmarshalVT(e.Value) != nil || max(t.Batches, t.OutputBytes) > maxCount
	case len(key) <= idEnd || key[0] != wire.TaskValuePrefix:
	case key[idEnd] == wire.TaskStepPrefix[0]:
		record = new(wire.StepRecord)
	case key[idEnd] == wire.TaskEventPrefix[0]:
		if len(key) == idEnd+9 && binary.BigEndian.Uint64(key[idEnd+1:]) > maxCount {
			return true
		}
		record = new(wire.TaskEvent)
	}
	return record != nil && record.UnmarshalVT(e.Value) != nil
}

// loaded follows the last page. Older state may lack steps that have finished, or a cancel, so its tasks must not go on.
// A replicated kind has let out nothing that its newest copy lacks.
func (k *tasks) loaded(lastPage *wire.State) {
	if k == nil {
		return
	}
	slices.SortStableFunc(k.open, func(x, y *task) int { return cmp.Compare(x.StartedAt, y.StartedAt) })
	slices.SortStableFunc(k.closed, func(x, y *task) int { return cmp.Compare(x.Due, y.Due) })
	k.noteAlarms()
	k.awaitsRing = k.needHost()
	if lastPage.AfterDismissal {
		k.excuseDismissal()
	}
	if k.a.stateAsOf == 0 || k.a.kind.ResumesAfterLoss || k.a.kind.Replicated && lastPage.NewestCopy {
		return
	}
	for _, t := range k.open {
		if !t.Ended() {
			// This starts no Save, since an actor that has saved anything can no longer be restored.
			k.markEnded(t, wire.TaskRecord_FAILED, wire.Errorf(wire.CodeStateLost, "the actor went back to an older state while the task was unfinished"))
		}
	}
}

// touch has the next Save include the tasks' writes, of which there are so many more bytes.
func (k *tasks) touch(bytes int) { k.s.engage(k.a).backlog.taskBytes += bytes + 1 }

// change has a task's record saved.
func (k *tasks) change(t *task) {
	if !t.changed {
		t.changed, k.changed = true, append(k.changed, t)
		k.touch(t.SizeVT())
	}
}

// put sets one of a task's values, or deletes it if the value is nil.
func (k *tasks) put(t *task, name string, value []byte) {
	if old, ok := t.values.get(name); ok {
		t.valueBytes -= len(old)
		k.a.size.State -= wire.EntrySize(wire.IDLength+len(name), len(old))
	}
	if value == nil {
		t.values.delete(name)
	} else {
		t.values.put(name, value)
		t.valueBytes += len(value)
		k.a.size.State += wire.EntrySize(wire.IDLength+len(name), len(value))
	}
	k.write(wire.TaskValueKey(t.id, name), value)
}

func (k *tasks) write(key string, value []byte) {
	k.writes.set(key, value)
	k.touch(len(key) + len(value) + entryOverhead)
}

// mayGrow takes room for a write that is part of no turn, or returns the quota that refuses it.
func (k *tasks) mayGrow(bytes int) *wire.Error {
	namespace, growth := wire.NamespaceOf(k.a.key), wire.EntrySize(wire.IDLength, bytes)
	switch q := k.s.quotas[namespace]; {
	case q == nil:
	case q.disk != nil && q.lacksSpace(k.s.now, growth):
		return &wire.Error{Code: wire.CodeDiskFull, Detail: q.disk.Detail}
	case k.a.size.State+growth > q.limitOf(k.a):
		return wire.QuotaExceeded(namespace, "actor_bytes", q.limitOf(k.a))
	case growth > q.room:
		return wire.QuotaExceeded(namespace, "state_bytes", q.stateBytes)
	default:
		q.room -= growth
	}
	return nil
}

// save adds the tasks' writes to a Save, and with them when the earliest task or alarm is due.
func (k *tasks) save(m *wire.Save) {
	if k == nil {
		return
	}
	for _, t := range k.changed {
		if t.changed = false; k.byID[t.id] != t {
			continue
		}
		k.saveOutput(t)
		record := &wire.Entry{Key: []byte(wire.TaskKey(t.id)), Value: wire.Marshal(t.TaskRecord)}
		bytes := wire.SizeOf([]*wire.Entry{record}).State
		k.a.size.State += bytes - t.recordBytes
		m.Entries, t.recordBytes = append(m.Entries, record), bytes
	}
	for key, value := range k.writes.all() {
		m.Entries = append(m.Entries, &wire.Entry{Key: []byte(key), Value: value, Deleted: value == nil})
	}
	if k.keepAwake() {
		k.a.lastUsed = k.s.now
	}
	due := k.due()
	if k.keepAwake() && !k.awaitsRing {
		m.RingAt = due
	}
	if k.needHost() {
		due = wire.DueAtWork
	}
	if due != k.savedDue {
		k.savedDue = due
		e := &wire.Entry{Key: []byte(wire.DueKey), Deleted: due == wire.NeverDue}
		if !e.Deleted {
			e.Value = binary.BigEndian.AppendUint64(nil, due)
		}
		m.Entries = append(m.Entries, e)
	}
	k.writes, k.changed, k.swept = writes{}, nil, 0
}

// noteAlarms is called whenever the actor's alarms have changed. The next Save names the due time anew, which ends the home's Ring.
func (k *tasks) noteAlarms() {
	k.alarmDue, k.savedDue = wire.NeverDue, 0
	if _, first := k.s.alarms[k.a].earliest(); first != nil {
		k.alarmDue = max(first.Due, 1)
	}
}

// due returns when this generation next has something to do at a Ring.
func (k *tasks) due() uint64 {
	due := k.alarmDue
	for _, t := range k.open {
		if t.needsHost() {
			due = min(due, t.run.due(), t.probationEnd())
		}
		if t.Due == 0 && t.run != nil && t.run.onlyWaits() {
			if k.idleAt <= k.after(0) {
				k.idleAt = k.after(2 * idleAfter)
			}
			due = min(due, k.idleAt)
		}
		if t.Due != 0 {
			due = min(due, t.Due)
		}
		if t.tellAt != 0 && !t.telling {
			due = min(due, t.tellAt)
		}
	}
	if len(k.closed) > 0 {
		due = min(due, k.closed[0].Due)
	}
	return due
}

func (t *task) needsHost() bool {
	return t.Due == 0 || t.Ended() && (len(t.Waiters) > 0 || t.leftover() != "" || t.unread != nil)
}

func (k *tasks) needHost() bool { return slices.ContainsFunc(k.open, (*task).needsHost) }

func millis(d time.Duration) uint64 { return uint64(max(d, 0).Milliseconds()) }

// after returns the time on the host's wall clock once d has passed, rounded up.
func (k *tasks) after(d time.Duration) uint64 {
	return max(wire.Millis(k.s.cfg.Wall().Add(d).Add(time.Millisecond-1)), 1)
}

// onceSaved calls then once every write so far is saved, under a lease. It is to tasks what release is to calls.
func (k *tasks) onceSaved(then func()) {
	k.s.engage(k.a)
	k.forSave = append(k.forSave, waiter{k.a.latestSave(), then})
}

// whenRoom calls write, in order, once the backlog has room for it. That bounds a Save, however many steps finish at once.
func (k *tasks) whenRoom(write func()) {
	k.s.engage(k.a)
	k.forRoom = append(k.forRoom, write)
}

// betweenTurns is whenRoom, but also waits for a running handler that has looked at the tasks. Otherwise that handler could be
// told that it has cancelled a task, which then completes.
func (k *tasks) betweenTurns(write func()) {
	k.s.engage(k.a)
	k.forTurn = append(k.forTurn, write)
}

// beforeTurn makes a write that waits to come between turns, and reports whether there was one. Steady calls would leave it no other time.
func (k *tasks) beforeTurn() bool {
	if k == nil || len(k.forTurn) == 0 {
		return false
	}
	write := k.forTurn[0]
	k.forTurn[0], k.forTurn = nil, k.forTurn[1:]
	write()
	return true
}

// advanceTasks does all that an actor's tasks can do now. It comes after the calls, or output could keep the backlog too full for those.
func (s *Shard) advanceTasks(a *actor) {
	for k, again := a.tasks, true; again; {
		again = false
		k.pursueCalls()
		for next := k.next(); next != nil; next = k.next() {
			next()
			again = true
		}
		if k.hasRoom() && k.serving() {
			k.sweep()
		}
		s.flush(a)
		for s.startNext(a) {
			s.release(a)
			again = true
		}
	}
}

func (k *tasks) next() (do func()) {
	switch running := k.a.work.running; {
	case len(k.forSave) > 0 && k.forSave[0].save <= k.a.saved && k.s.leasedFor(k.a):
		do, k.forSave[0].then, k.forSave = k.forSave[0].then, nil, k.forSave[1:]
	case !k.hasRoom():
	case len(k.forRoom) > 0:
		do, k.forRoom[0], k.forRoom = k.forRoom[0], nil, k.forRoom[1:]
	case len(k.forTurn) > 0 && (running == nil || running.tasks == nil):
		do, k.forTurn[0], k.forTurn = k.forTurn[0], nil, k.forTurn[1:]
	}
	return do
}

// hasRoom leaves half of the backlog to handlers.
func (k *tasks) hasRoom() bool { return k.a.work.backlog.size() < maxBacklog/2 }

func (k *tasks) serving() bool { return k.a.phase == serving && !k.halted && !k.a.lost && !k.a.garbled }

// quiet reports whether the tasks need no ticks.
func (k *tasks) quiet() bool {
	return k == nil || len(k.forSave)+len(k.forRoom)+len(k.forTurn)+len(k.callers.all) == 0 && k.reader.page == nil
}

// noteTurn is called when a handler may have seen every write so far.
func (k *tasks) noteTurn() {
	if k != nil {
		k.turnsIn = k.a.latestSave()
	}
}
