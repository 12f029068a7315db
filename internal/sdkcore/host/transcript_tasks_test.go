package host

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// taskPlayer is what a player remembers for the steps of tasks.txt: the last of each.
type taskPlayer struct {
	run   *TaskRun
	try   *Try
	asked uint64

	dismissed bool
}

func taskID(letter string) string { return strings.Repeat(letter, wire.IDLength) }

func (p *player) RunTask(r *TaskRun) {
	p.run = r
	p.say("task %s runs", r.ID[:1])
}

// playTask takes a step that concerns tasks, and reports whether it is one.
func (p *player) playTask(w []string) bool {
	id, wait := taskID(w[1]), NoTimeout
	if n := max(number(w[2]), number(w[3])); n > 0 {
		wait = time.Duration(n) * time.Millisecond
	}
	begin := func(st *Step) {
		st.Name, st.Wait, st.Done = w[1], wait, func(value []byte, err *wire.Error) { p.say("done %s: %s %s", w[1], value, err.GetCode()) }
		p.shard.Step(p.now, p.run, st)
	}
	switch w[0] {
	case "tasks":
		p.kind.Tasks, p.kind.Methods = []string{"work"}, append(p.kind.Methods, wire.TaskMethod)
		if p.kind.ResumesAfterLoss = w[1] == "resuming"; w[1] == "hooked" {
			p.kind.TaskEnds = func(TaskInfo) any { return true }
		}
		p.hear(&wire.Lease{Term: 1, Session: 1, AskedAt: int64(p.now), Duration: 1, ClusterVersion: wire.Version2})
	case "quota":
		p.hear(&wire.Lease{Term: 1, Session: 1, Quotas: []*wire.Quota{{Namespace: "default", ActorBytes: int64(number(w[1])), Room: 1 << 30}}})
	case "hook-room":
		quota := &wire.Quota{Namespace: "default", ActorBytes: 1 << 30, LimitsHooks: true, HookRoom: int64(number(w[1]))}
		p.hear(&wire.Lease{Term: 1, Session: 1, Quotas: []*wire.Quota{quota}})
	case "receipts-short":
		quota := &wire.Quota{Namespace: "default", ActorBytes: 1 << 30, Room: 1 << 30, FreesReceipts: true}
		p.hear(&wire.Lease{Term: 1, Session: 1, Quotas: []*wire.Quota{quota}})
	case "lazy-quota":
		quota := &wire.Quota{Namespace: "default", ActorBytes: 1, LazyActorBytes: int64(number(w[1])), Room: 1 << 30}
		p.hear(&wire.Lease{Term: 1, Session: 1, Quotas: []*wire.Quota{quota}})
	case "full":
		disk := &wire.DiskLimit{NoGrowth: true, NoWrites: true, Pause: int64(number(w[1])) * int64(time.Millisecond)}
		p.hear(&wire.Lease{Term: 1, Session: 1, Quotas: []*wire.Quota{{Namespace: "default", Disk: disk}}})
	case "ring-ahead":
		p.hear(&wire.Ring{Key: testKey, Id: testID, Generation: p.generation, Now: wire.Millis(p.wall()) + number(w[1])})
	case "older":
		p.disk[wire.OlderKey] = binary.BigEndian.AppendUint64(nil, 1)
	case "show":
		p.showTask(id)
	case "failing":
		beat := new(wire.Heartbeat)
		p.shard.Report(p.shard.now, beat)
		p.say("failing: %d", len(beat.FailingTaskKeys))
	case "ask":
		p.request(wire.TaskMethod, "", wire.Marshal(&wire.TaskCall{Id: id, Waiter: &wire.TaskRef{Key: "default/doc/other", Id: id}}), false)
	case "crowd":
		t := p.shard.actors[testID].tasks.byID[id]
		for i := range number(w[2]) {
			p.shard.actors[testID].tasks.onTaskCall(t, &wire.TaskRef{Key: fmt.Sprint("default/doc/", 10000+i), Id: id})
		}
		p.say("waiters: %d", len(t.Waiters))
	case "untold":
		p.hear(&wire.Reply{Seq: p.asked, Body: wire.Marshal(&wire.TaskOutcome{Untold: true})})
	case "dismissed":
		p.dismissed = true
	case "scheduled":
		p.kind.Schedules = true
	case "starts":
		for i := range number(w[1]) {
			p.shard.StartTask(p.call, fmt.Sprintf("%020d", i), "unknown", nil)
		}
	case "events":
		for range number(w[2]) {
			p.call.SendEvent(id, "go", nil)
		}
	case "nudge":
		p.request(wire.TaskMethod, "", wire.Marshal(&wire.TaskCall{Id: id}), false)
	case "answer":
		p.hear(&wire.Reply{Seq: p.asked, Body: wire.Marshal(&wire.TaskOutcome{Ended: w[1] != "", Result: []byte(w[1])})})

	case "start":
		p.shard.StartTask(p.call, id, "work"+w[2], nil)
	case "cancel":
		p.say("got %v", p.call.CancelTask(id))
	case "event":
		p.call.SendEvent(id, w[2], []byte(w[3]))

	case "step":
		begin(&Step{Run: func(try *Try) {
			p.try = try
			p.say("try %s with the key %.8s", w[1], try.Key)
		}})
	case "atomic":
		begin(&Step{Handler: true})
	case "sleep":
		begin(new(Step))
	case "await":
		begin(&Step{Event: w[2]})
	case "join":
		begin(&Step{Task: &wire.TaskRef{Key: "default/doc/other", Id: taskID("z")}})
	case "end":
		p.shard.FinishTask(p.now, p.run, []byte(w[1]), nil)
	case "throw":
		p.shard.FinishTask(p.now, p.run, nil, wire.Errorf(wire.CodeActorError, "no"))

	case "emit":
		p.shard.EmitFromStep(p.now, p.try, []byte(w[1]), func(*wire.Error) {})
	case "result":
		p.shard.FinishTry(p.now, p.try, []byte(w[1]), nil)
	case "error":
		p.shard.FinishTry(p.now, p.try, nil, wire.Errorf(cmp.Or(w[1], wire.CodeActorError), "no"))
	default:
		return false
	}
	return true
}

// showTask says what is saved of a task, and when the home would ring.
func (p *player) showTask(id string) {
	var record wire.TaskRecord
	status, due, output := "gone", "never", ""
	if saved, ok := p.disk[wire.TaskKey(id)]; ok && record.UnmarshalVT(saved) == nil {
		status = record.Status.Word()
	}
	if d := p.disk[wire.DueKey]; d != nil {
		due = p.timeUntil(binary.BigEndian.Uint64(d))
	}
	if p.save.RingAt != 0 {
		due += " ring=" + p.timeUntil(p.save.RingAt)
	}
	for n := range record.Batches {
		var batch wire.Output
		_ = batch.UnmarshalVT(p.disk[wire.OutputKey(id, n)])
		for _, e := range batch.Events {
			if output += " " + string(e.Data); e.Discard > 0 {
				output += fmt.Sprint("-", e.Discard)
			}
		}
	}
	p.say("disk: %s tries=%d error=%s due=%s bytes=%d %s", status, record.Tries, record.Error.GetCode(), due, p.save.StateBytes, output)
}

func (p *player) timeUntil(due uint64) string {
	if due == wire.NeverDue {
		return "never"
	}
	return fmt.Sprint(max(int64(due-wire.Millis(p.wall())), 0))
}
