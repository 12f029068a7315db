package sim

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/sdkcore/attempt"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Workers run tasks. Like agents they have keys of their own, outside the record. They note in their state what each handler
// and transaction has done, and the checks compare what runs with those notes:
//
//   - A task, a step or a transaction starts, and a step is done, only in the current generation and under a lease.
//   - A task runs only once its start has committed, and a step is done only once its outcome has.
//   - A step that has been done never runs again, and has the same outcome and key in every run.
//   - A transaction, a step's call and the hook for a task's end take effect once. No transaction does after a cancel.
//   - No sleep ends early, no event is taken twice, and a waiter gets the other task's own result.
//   - Once the faults have healed, every task ends, with no call. task_readers.go checks their output.
const (
	workerKind = namespace + "/worker"
	// taskSeeds is the bit of a seed that gives it workers, and agents too.
	taskSeeds = 1 << 39
)

type stepKind uint8

const (
	talks stepKind = iota
	transacts
	sleeps
	awaitsEvent
	delegates // and the next step is joins
	joins
)

// job is what a task is asked to do. Its number is the task's input, and starts its result.
type job struct {
	number   int
	key      string
	steps    []stepKind
	failures int // of each step that talks, before it succeeds
	child    *job
}

// workers is what the checks know of them.
type workers struct {
	keys     []string
	jobs     []*job
	started  []*wire.TaskRef
	outcomes map[string]string // by task and step
	stepKeys map[string]string
	takenBy  map[string]string // by event
	sleptAt  map[string]time.Duration
	ids      map[string]bool   // of every worker that has run a handler, or been asked after a task
	actors   map[string]string // the ID of each task's
	readers  []*taskReader
	numbers  int // for tries and events
}

func (w *world) hireWorkers() {
	if w.agents == nil {
		w.hireAgents()
	}
	w.workers = &workers{
		outcomes: map[string]string{}, stepKeys: map[string]string{}, takenBy: map[string]string{}, sleptAt: map[string]time.Duration{},
		ids: map[string]bool{}, actors: map[string]string{},
	}
	for i := range 1 + w.IntN(3) {
		w.workers.keys = append(w.workers.keys, fmt.Sprint(workerKind, "/w", i))
	}
}

func (w *world) workerKind() *hosting.Kind {
	kind := w.counterKind()
	kind.Name, kind.Methods, kind.Tasks, kind.Restores = workerKind, []string{method, wire.TaskMethod}, []string{"work"}, true
	kind.TaskEnds = func(ended hosting.TaskInfo) any {
		return func(c *hosting.Call) []byte {
			w.noteOnce(c, "ended/"+ended.ID)
			return nil
		}
	}
	return kind
}

func isWorker(key string) bool {
	return wire.KindOf(key) == workerKind || wire.KindOf(key) == sentryKind
}

func (w *world) newJob(mayDelegate bool) *job {
	j := &job{number: len(w.workers.jobs), key: pick(w, w.workers.keys...), failures: pick(w, 0, 0, 0, 1)}
	w.workers.jobs = append(w.workers.jobs, j)
	for range 1 + w.IntN(6) {
		j.steps = append(j.steps, pick(w, talks, talks, transacts, transacts, sleeps, awaitsEvent))
	}
	if mayDelegate && w.oneIn(3) {
		j.steps, j.child = append([]stepKind{delegates, joins}, j.steps...), w.newJob(false)
	}
	return j
}

func (w *world) offerTasks() {
	if !w.turmoil {
		return
	}
	w.after(w.upTo(600*time.Millisecond), w.offerTasks)
	all, dc := w.workers, pick(w, w.datacenters...)
	if dc.loss != nil {
		return
	}
	call := func(key, body string, succeeded func(reply []byte)) {
		answered := w.want(key, dc)
		dc.client.seek(attempt.Intent{Op: wire.Op_CALL, Key: key, Method: method, Body: []byte(body)}, func(reply *wire.Reply, _ bool) {
			if answered(reply); reply.Error == nil {
				succeeded(reply.Body)
			}
		})
	}
	switch choice := w.IntN(10); {
	case choice < 2:
		intent := attempt.Intent{Op: pick(w, wire.Op_DESTROY, wire.Op_MOVE, wire.Op_MOVE, wire.Op_RESCHEDULE, wire.Op_RESCHEDULE), Key: pick(w, all.keys...)}
		if intent.Op == wire.Op_MOVE {
			intent.Home = pick(w, w.datacenters...).name
		}
		dc.client.seek(intent, func(*wire.Reply, bool) {})
	case choice < 6 && len(all.started) > 0:
		task := pick(w, all.started[max(0, len(all.started)-3):]...)
		all.numbers++
		call(task.Key, fmt.Sprint(pick(w, "cancel ", "send ", "send "), task.Id, " ", all.numbers), func([]byte) {})
	default:
		j := w.newJob(true)
		call(j.key, fmt.Sprint("start ", j.number), func(id []byte) {
			task := &wire.TaskRef{Key: j.key, Id: string(id)}
			all.started = append(all.started, task)
			w.readTask(task)
			w.after(w.spread(5*time.Second), func() { w.readTask(task) })
		})
	}
}

// noteOnce has a handler write a note, which must not be there yet.
func (w *world) noteOnce(c *hosting.Call, note string) {
	if _, again := c.Get(note); again {
		w.failf("took effect twice: %s of %s", note, c.Request.Id)
	}
	c.Put(note, []byte{1})
}

func (h *host) runWorker(c *hosting.Call, shard *hosting.Shard) {
	w, words := h.w, strings.Fields(string(c.Request.Body))
	w.workers.ids[c.Request.Id] = true
	var reply []byte
	switch {
	case c.Hook:
		c.Put(counterKey, result{count: uint32(w.Uint64())}.encode())
	case c.Transaction() != nil:
		reply = c.Transaction().Handler.(func(*hosting.Call) []byte)(c)
	case words[0] == "start":
		reply = []byte(wire.NewID(w.Uint64))
		w.workers.actors[string(reply)] = c.Request.Id
		w.noteOnce(c, "job/"+words[1])
		c.Put("started/"+string(reply), []byte{1})
		w.restock(c)
		shard.StartTask(c, string(reply), "work", []byte(words[1]))
	case words[0] == "send":
		c.SendEvent(words[1], "go", []byte(words[2]))
	case c.CancelTask(words[1]):
		w.noteOnce(c, "cancelled/"+words[1])
	}
	var err *wire.Error
	if w.turmoil && !c.Hook && w.oneIn(12) {
		err = wire.Errorf(wire.CodeActorError, "as asked")
	}
	h.after(w.spread(pick[time.Duration](w, 5, 5, 100)*time.Millisecond), func() { h.finish(shard, c, reply, err) })
}

// taskRun is one run of a job.
type taskRun struct {
	*host
	*hosting.TaskRun
	shard  *hosting.Shard
	job    *job
	values []string // of the steps that are done
}

// RunTask implements host.TaskDriver.
func (h *host) RunTask(run *hosting.TaskRun) {
	number, _ := strconv.Atoi(string(run.Input))
	r := &taskRun{host: h, TaskRun: run, shard: h.shards[wire.ShardOf(run.ActorKey, len(h.shards))], job: h.w.workers.jobs[number]}
	h.logf("runs the task %s of %s at generation %d: %+v", run.ID, run.ActorID, run.Generation, *r.job)
	r.requireSaved(string(wire.UserPrefix) + "started/" + run.ID)
	h.after(wakeTime, r.proceed)
}

// requireSaved requires that the run may act now, and that its home has committed an entry.
func (r *taskRun) requireSaved(entry string) {
	r.w.inspectRun(r.host, r.ActorKey, r.ActorID, r.Generation)
	g := r.dc.groups[wire.ShardOf(r.ActorKey, len(r.dc.groups))]
	if !g.intact() {
		return
	}
	prefix := string(lead.States) + statePrefix(g.data.binding(r.ActorKey))
	_, saved := g.data.Get([]byte(prefix + entry))
	if entry[0] == wire.UserPrefix {
		_, saved = g.data.handlersValue(prefix, entry[1:])
	}
	if !saved {
		r.w.failf("released before it was saved: the task %s goes on, and its home lacks %q", r.ID, entry)
	}
}

func (r *taskRun) proceed() {
	w, i := r.w, len(r.values)
	if i == len(r.job.steps) {
		r.shard.FinishTask(r.clock(), r.TaskRun, fmt.Appendf(nil, "%d %s", r.job.number, strings.Join(r.values, " ")), nil)
		return
	}
	name := fmt.Sprint(r.ID, "/", i)
	// Berth is not given the task's ID. If a loss has the task started again, its steps must have the same keys, and its child only one start.
	step := &hosting.Step{Name: path.Base(name), Done: func(value []byte, err *wire.Error) { r.done(name, r.job.steps[i], string(value), err) }}
	switch r.job.steps[i] {
	case talks:
		step.Run = r.tries(name, func(try *hosting.Try) {
			w.workers.numbers++
			r.talk(try, fmt.Sprint("said/", w.workers.numbers), 0)
		})
	case transacts:
		step.Handler = func(c *hosting.Call) []byte {
			r.requireUndone(name)
			if _, cancelled := c.Get("cancelled/" + r.ID); cancelled {
				w.failf("not cancelled: the transaction %s runs", name)
			}
			w.noteOnce(c, "did/"+name)
			c.EmitTo(r.ID, []byte("did/"+name))
			return []byte("did/" + name)
		}
	case sleeps:
		if step.Wait = r.job.nap(); w.workers.sleptAt[name] == 0 {
			w.workers.sleptAt[name] = w.now
		}
	case awaitsEvent:
		step.Event, step.Wait = "go", r.job.nap()
	case delegates:
		step.Run = r.tries(name, r.delegate)
	case joins:
		step.Task, step.Wait = &wire.TaskRef{Key: r.job.child.key, Id: r.values[i-1]}, hosting.NoTimeout
	}
	r.shard.Step(r.clock(), r.TaskRun, step)
}

func (j *job) nap() time.Duration {
	return [...]time.Duration{30, 700, 4000}[j.number%3] * time.Millisecond
}

func (r *taskRun) requireUndone(step string) {
	if outcome, done := r.w.workers.outcomes[step]; done && r.remembers() {
		r.w.failf("ran again: the step %s, which was done with %q", step, outcome)
	}
}

// remembers is false while the home's disks have gone back and it has yet to find that out.
func (r *taskRun) remembers() bool {
	return r.dc.groups[wire.ShardOf(r.ActorKey, len(r.dc.groups))].intact()
}

func (r *taskRun) tries(step string, work func(*hosting.Try)) func(*hosting.Try) {
	w := r.w
	return func(try *hosting.Try) {
		w.inspectRun(r.host, r.ActorKey, r.ActorID, r.Generation)
		r.requireUndone(step)
		if key, again := w.workers.stepKeys[step]; again && key != try.Key {
			w.failf("two keys: the step %s had %s, and has %s", step, key, try.Key)
		}
		w.workers.stepKeys[step] = try.Key
		r.after(wakeTime, func() { work(try) })
	}
}

// wordsPerTalk is how many events a try emits before it succeeds or fails.
const wordsPerTalk = 4

func (r *taskRun) talk(try *hosting.Try, said string, words int) {
	switch {
	case words < wordsPerTalk:
		r.shard.EmitFromStep(r.clock(), try, fmt.Appendf(nil, "%s/%d", said, words), func(*wire.Error) {
			r.after(r.w.spread(600*time.Millisecond), func() { r.talk(try, said, words+1) })
		})
	case try.Failures < r.job.failures:
		r.shard.FinishTry(r.clock(), try, nil, wire.Errorf(wire.CodeActorError, "as asked"))
	default:
		r.shard.FinishTry(r.clock(), try, []byte(said), nil)
	}
}

func (r *taskRun) delegate(try *hosting.Try) {
	child := r.job.child
	answered := r.w.want(child.key, r.dc)
	r.shard.CallFromStep(r.clock(), try, child.key, method, fmt.Append(nil, "start ", child.number), func(reply *wire.Reply) {
		answered(reply)
		r.after(wakeTime, func() {
			if reply.Error != nil {
				r.shard.FinishTry(r.clock(), try, nil, wire.Errorf(wire.CodeActorError, "%s", reply.Error.Code))
			} else {
				r.shard.FinishTry(r.clock(), try, reply.Body, nil)
			}
		})
	})
}

func (r *taskRun) done(step string, kind stepKind, value string, err *wire.Error) {
	w, all, outcome := r.w, r.w.workers, value+err.GetCode()
	r.requireSaved(wire.TaskValueKey(r.ID, wire.TaskStepPrefix+path.Base(step)))
	first, again := all.outcomes[step]
	switch {
	case again && first != outcome && r.remembers():
		w.failf("two outcomes: the step %s was done with %q, and is with %q", step, first, outcome)
	case again:
		w.note("sim: a task skipped a finished step")
	case err != nil:
	case kind == transacts:
		w.requireCopied("a transaction's result", r.ActorKey, r.ActorID, value, func(note []byte) bool { return note != nil })
	case kind == sleeps && w.now < all.sleptAt[step]+r.job.nap() && !w.alarms.on: // with alarms, the clock that began it may be behind
		w.failf("early sleep: %s began at %v", step, all.sleptAt[step])
	case kind == awaitsEvent && all.takenBy[value] != "" && r.remembers():
		w.failf("taken twice: the event %s, by %s and by %s", value, all.takenBy[value], step)
	case kind == awaitsEvent:
		w.note("sim: a task took an event")
		all.takenBy[value] = step
	case kind == joins && !strings.HasPrefix(value, fmt.Sprint(r.job.child.number, " ")):
		w.failf("wrong result: %s waited for job %d, and got %q", step, r.job.child.number, value)
	case kind == joins:
		w.note("sim: a task got another's result")
	}
	all.outcomes[step], r.values = outcome, append(r.values, strings.Split(outcome, " ")[0]) // of another task's result, its job
	if w.turmoil && w.oneIn(60) {
		w.after(w.spread(20*time.Millisecond), func() { w.strike(pick(w, w.plan.faults...), r.process) })
	}
	r.after(w.spread(5*time.Millisecond), r.proceed)
}

// dismissWorkers requires that every task and reader ends, and leaves the workers to be destroyed with the agents.
// A waiter that was not told of the other task's end asks again only once its wait has doubled.
func (w *world) dismissWorkers(alive []*datacenter) {
	w.await(3*recoveryTime+w.now, "lost task", func() string {
		for _, dc := range alive {
			if i := slices.IndexFunc(w.workers.keys, dc.hasOpenTask); i >= 0 {
				return dc.name + " has not ended a task of " + w.workers.keys[i]
			}
		}
		for _, r := range w.workers.readers {
			if b := w.latest[r.task.Key]; !r.ended && slices.Contains(alive, w.datacenters[b.Home]) && w.datacenters[b.Home].serves(w.workerKey(b.Key)) {
				return "a reader of " + r.task.Id + " has not ended"
			}
		}
		return ""
	})
	w.agents.keys = append(w.agents.keys, w.workers.keys...)
}

func (w *world) workerKey(name string) *key {
	return &key{name: name, shard: wire.ShardOf(name, w.cluster.Shards)}
}

func (dc *datacenter) hasOpenTask(name string) bool {
	k := dc.client.w.workerKey(name)
	if !dc.serves(k) {
		return false
	}
	data, open := dc.groups[k.shard].data, false
	prefix := string(lead.States) + statePrefix(data.binding(name))
	data.Scan([]byte(prefix+string(wire.TaskPrefix)), []byte(prefix+string(wire.TaskPrefix+1)), func(_, value []byte) bool {
		var record wire.TaskRecord
		lead.Decode(value, &record)
		open = !record.Closed
		return !open
	})
	return open
}

// concernsWorker reports whether a host's frame is one that only the checks here understand.
func (w *world) concernsWorker(body wire.Message) bool {
	if m, ok := body.(*wire.Request); ok {
		return isWorker(m.Key)
	}
	reply, ok := body.(*wire.Reply)
	return ok && w.workers != nil && w.workers.ids[reply.Id]
}
