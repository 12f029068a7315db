package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// taskReader follows a task's output as a node does, but from another node each time, and often starts afresh from its last event.
// What it has left after the retries must be exactly what the tries that succeeded have emitted, in order.
type taskReader struct {
	task   *wire.TaskRef
	seq    uint64
	output *stream.Output
	last   stream.Position
	kept   []*wire.OutputEvent
	ended  bool
}

func (w *world) readTask(task *wire.TaskRef) {
	r := &taskReader{task: task, seq: uint64(len(w.workers.readers)), output: stream.ResumeOutput(stream.Position{})}
	w.workers.readers = append(w.workers.readers, r)
	var again func()
	again = func() {
		if w.oneIn(4) {
			r.output = stream.ResumeOutput(r.last)
		}
		if w.askForOutput(r); !r.ended {
			w.after(w.upTo(2*time.Second), again)
		}
	}
	again()
}

func (w *world) askForOutput(r *taskReader) {
	b, n := w.latest[r.task.Key], pick(w, pick(w, w.datacenters...).nodes...)
	if r.ended = r.ended || !b.Live(); !r.ended {
		m := r.output.Ask(&wire.Tail{Seq: r.seq, Key: b.Key, Id: b.Id, Task: r.task.Id})
		n.after(wakeTime, func() {
			n.transmit(wire.Frame{From: n.addr, To: wire.LeaderAddr(b.Home), Shard: wire.ShardOf(b.Key, w.cluster.Shards), Body: m})
		})
	}
}

func (w *world) takeOutput(m *wire.Tailed) {
	r := w.workers.readers[m.Seq]
	if r.ended || m.Error != nil {
		r.ended = r.ended || m.Error.Code == wire.CodeNotFound
		return
	}
	r.output.Take(m, func(e stream.Event) { w.inspectOutput(r, e) })
	if r.ended = r.output.Outcome != nil; r.ended {
		w.inspectOutcome(r, r.output.Outcome)
	} else if r.output.Stalled {
		w.askForOutput(r)
	}
}

func (w *world) inspectOutput(r *taskReader, e stream.Event) {
	switch r.last = e.Position; {
	case e.OutputEvent == nil && !w.mayLoseState():
		w.failf("false reset: a reader of %s is told that its events are lost", r.task.Id)
	case e.OutputEvent == nil:
		r.kept = nil
	case e.Discard > 0:
		w.note("sim: a task's reader discarded a try's events")
		before := len(r.kept)
		if r.kept = slices.DeleteFunc(r.kept, func(other *wire.OutputEvent) bool { return other.Step == e.Step }); before-len(r.kept) != int(e.Discard) {
			w.failf("wrong output: a reader is to discard %d events of %s, and has %d", e.Discard, e.Step, before-len(r.kept))
		}
	default:
		r.kept = append(r.kept, e.OutputEvent)
	}
}

func (w *world) inspectOutcome(r *taskReader, outcome *wire.TaskOutcome) {
	values := strings.Fields(string(outcome.Result))
	if outcome.Error != nil || slices.Contains(values, wire.CodeStepFailed) {
		return // a last try that has failed leaves its events
	}
	var got, want []string
	for _, e := range r.kept {
		got = append(got, string(e.Data))
	}
	for _, value := range values {
		if strings.HasPrefix(value, "did/") {
			want = append(want, value)
		}
		for i := 0; i < wordsPerTalk && strings.HasPrefix(value, "said/"); i++ {
			want = append(want, fmt.Sprint(value, "/", i))
		}
	}
	if w.note("sim: a task's reader got its result"); !slices.Equal(got, want) {
		w.failf("wrong output: a reader of %s has %q, and its steps emitted %q", r.task.Id, got, want)
	}
}

// inspectTailed requires that a replicated kind's output leaves its home only once a second datacenter has it.
func (w *world) inspectTailed(g *group, m *wire.Tailed) {
	task := w.workers.readers[m.Seq].task
	b := g.data.binding(task.Key)
	if !b.Live() || w.workers.actors[task.Id] != b.Id {
		return
	}
	for _, saved := range m.Batches {
		var batch wire.Output
		if batch.UnmarshalVT(saved) != nil {
			w.failf("wrong output: a batch of %s cannot be read", task.Id)
		}
		for _, e := range slices.DeleteFunc(batch.Events, func(e *wire.OutputEvent) bool { return e.Step != "" }) {
			w.requireCopied("output", task.Key, b.Id, string(e.Data), func(note []byte) bool { return note != nil })
		}
	}
}
