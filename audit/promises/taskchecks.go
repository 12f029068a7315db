//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// resumeWithin is the 3 s of the promise, and the 2 s that the audit adds to R7's bound too.
const resumeWithin = 5 * sec

// A task is all that the record has of one.
type task struct {
	*history
	name     string
	deeds    []*Deed
	readings []*Reading
	runs     []*Exec // of the handlers, hooks and transactions that name it
	kept     []*Exec // those in the actor's last state, in order
	older    bool    // the actor was told of a loss between the task's start and its end
}

// tasks checks each task against its actor's writes.
func (v *verdict) tasks(histories map[string]*history) {
	slices.SortFunc(v.Deeds, func(a, b *Deed) int { return cmp.Compare(a.At, b.At) })
	all := map[[2]string]*task{}
	of := func(id, name string) *task {
		if all[[2]string{id, name}] == nil {
			all[[2]string{id, name}] = &task{history: cmp.Or(histories[id], &history{verdict: v}), name: name}
		}
		return all[[2]string{id, name}]
	}
	for _, e := range v.Execs {
		if slices.Contains([]string{"start", "abort", "signal", "transact", "ended"}, e.What) && e.Name != "" {
			t := of(e.ID, e.Name)
			if t.runs = append(t.runs, e); t.final != nil && holds(t.final.at, e) {
				t.kept = append(t.kept, e)
			}
		}
	}
	for _, d := range v.Deeds {
		of(d.ID, d.Task).deeds = append(of(d.ID, d.Task).deeds, d)
	}
	for _, r := range v.Readings {
		of(r.ID, r.Task).readings = append(of(r.ID, r.Task).readings, r)
	}
	stepKeys, ends := map[string]*Deed{}, groupBy(v.Execs, func(e *Exec) (string, bool) { return e.Name, e.What == "ended" })
	for _, t := range all {
		if !slices.ContainsFunc(t.runs, is("start")) {
			v.failAt("J1", 0, "no handler started the task "+t.name)
			continue
		}
		end := t.first("ended")
		t.older = !waits(t.runs[0].Key) && slices.ContainsFunc(t.execs, func(e *Exec) bool {
			return e.What == "told" && e.At > t.runs[0].At && (end == nil || e.At < end.At)
		})
		t.transactions()
		t.steps(stepKeys)
		t.sleepsAndWaits(ends)
		t.resumes()
		t.failsOver()
		t.ends()
		for _, r := range t.readings {
			t.output(r)
		}
	}
	v.stepsCalls(histories)
}

func is(what string) func(*Exec) bool { return func(e *Exec) bool { return e.What == what } }

func (t *task) blame(item, why string, witnesses ...any) {
	for _, w := range witnesses {
		why += fmt.Sprint("\n      ", w)
	}
	t.failAt(item, 0, fmt.Sprintf("the task %s of %s %s", t.name, t.runs[0].Key, why))
}

// first returns the task's first write of a sort that the actor's last state has.
func (t *task) first(what string) *Exec {
	if i := slices.IndexFunc(t.kept, is(what)); i >= 0 {
		return t.kept[i]
	}
	return nil
}

// transactions replays the task's saved writes: one start, each transaction once and in order, none after a cancel or a loss, and one end.
func (t *task) transactions() {
	var start, cancel, end *Exec
	next := 0
	for _, e := range t.kept {
		switch {
		case e.What == "start" && start != nil:
			t.blame("J1", "was started twice", start, e)
		case e.What == "start":
			start = e
			t.counts["tasks started"]++
		case e.What == "abort" && e.Outcome == "true":
			cancel = e
		case e.What != "transact" && e.What != "ended":
		case start == nil:
			t.blame("J1", "wrote, though its start was not saved", e)
		case end != nil:
			t.blame("J6", "wrote after the hook for its end", end, e)
		case e.What == "ended":
			end = e
			status, _, _ := strings.Cut(e.Outcome, " ")
			if t.counts["tasks that ended as "+status]++; (status == "cancelled") != (cancel != nil) {
				t.blame("J4", "ended as "+e.Outcome+", which does not fit its cancel", cancel, e)
			} else if status == "completed" && next != start.Seq {
				t.blame("J3", fmt.Sprint("ended with ", next, " transactions saved"), start, e)
			}
		case cancel != nil:
			t.blame("J4", "wrote after it was cancelled", cancel, e)
		default:
			if t.counts["tasks' transactions"]++; e.Seq != next {
				t.blame("J3", fmt.Sprint("should have saved its transaction ", next), e)
			}
			if told := t.toldBetween(start, e); told != nil && t.older {
				t.blame("J8", "went on with older state", told, e)
			}
			next = e.Seq + 1
		}
	}
}

func (t *task) toldBetween(from, to *Exec) *Exec {
	for e := to; e != from && e != nil; e = e.up {
		if e.What == "told" {
			return e
		}
	}
	return nil
}

// steps checks what the task's own code saw. A loss excuses nothing, unless it took the start too and a repeat of that call started the task again.
func (t *task) steps(keys map[string]*Deed) {
	if len(t.deeds) > 0 && t.swept && !t.older && t.first("start") == nil {
		t.blame("J1", "ran, though its start was not saved", t.deeds[0])
	}
	finished, ran, made := map[string]*Deed{}, map[string]*Deed{}, map[string]bool{}
	for _, d := range t.deeds {
		before := finished[d.Step]
		if before != nil && t.older && slices.ContainsFunc(t.runs, func(e *Exec) bool { return e.What == "start" && before.At < e.At && e.At < d.At }) {
			before = nil
		}
		switch d.What {
		case "step":
			if t.counts["runs of steps"]++; before != nil {
				t.blame("J2", "ran a step that had finished", before, d)
			}
			if other := cmp.Or(ran[d.Step], keys[d.StepKey]); other != nil {
				if t.counts["steps that ran again"]++; other.StepKey != d.StepKey || other.Task != d.Task || other.Step != d.Step {
					t.blame("J3", "does not have one key for each step", other, d)
				}
			}
			ran[d.Step], keys[d.StepKey], made[d.Step+d.Outcome] = d, d, true
		case "result":
			if before == nil {
				finished[d.Step] = d
			} else if t.counts["finished steps replayed"]++; before.Outcome != d.Outcome {
				t.blame("J2", "got two results from one step", before, d)
			}
			t.result(d, made[d.Step+d.Outcome])
		}
	}
}

// result checks that what a task was given is what its step returned, or its transaction saved.
func (t *task) result(d *Deed, made bool) {
	if strings.HasPrefix(d.Step, "step") && !made {
		t.blame("J2", "got a result that no run of its step had returned", d)
	}
	if w := t.writes[d.Outcome]; strings.HasPrefix(d.Step, "transact") && (w == nil || t.swept && !t.older && !holds(t.final.at, w)) {
		t.blame("J3", "was given the result of a transaction that is not saved", d)
	}
	i := slices.IndexFunc(t.deeds, func(run *Deed) bool { return run.What == "step" && run.Outcome == d.Outcome })
	for _, e := range t.kept {
		if i >= 0 && e.What == "abort" && e.Outcome == "true" && t.saved[e] < t.deeds[i].At {
			t.blame("J4", "finished a step that began after its cancel was acknowledged", e, t.deeds[i])
		}
	}
}

// sleepsAndWaits checks that no sleep ends early, that events come once and in order, and that a waiter gets the other task's outcome.
func (t *task) sleepsAndWaits(ends map[string][]*Exec) {
	var asleep *Deed
	var sent []string
	for _, e := range t.kept {
		if e.What == "signal" && e.Outcome == "true" {
			sent = append(sent, e.Head)
		}
	}
	judged := map[string]bool{}
	for _, d := range t.deeds {
		switch {
		case d.What == "sleep":
			asleep = cmp.Or(asleep, d)
		case d.What == "woke":
			if t.counts["sleeps of tasks"]++; d.At < asleep.At+t.runs[0].Due-5*ms {
				t.blame("J7", fmt.Sprint("slept for less than ", t.runs[0].Due), asleep, d)
			}
		case d.What != "result" || d.Outcome == "" || judged[d.Step]:
		case d.Step == "child":
			child, result, _ := strings.Cut(d.Outcome, " ")
			if t.counts["waits for other tasks"]++; len(t.Lost) == 0 && !slices.ContainsFunc(ends[child], func(e *Exec) bool { return e.Outcome == "completed "+result }) {
				t.blame("J7", "got an outcome that the other task did not have", d, ends[child])
			}
		case strings.HasPrefix(d.Step, "event") && t.swept && !t.older:
			if t.counts["events taken by tasks"]++; len(sent) == 0 || sent[0] != d.Outcome {
				t.blame("J7", fmt.Sprint("should have taken the first of the events ", sent), d)
				return
			}
			sent, judged[d.Step] = sent[1:], true
		}
	}
}

// resumes checks how soon a step that was under way in a host that died ran again.
func (t *task) resumes() {
	for i := 1; i < len(t.deeds); i++ {
		last, d := t.deeds[i-1], t.deeds[i]
		death := t.during(last.At, min(d.At, last.At+sec), named(last.Host))
		if d.What != "run" || last.What != "step" || last.Outcome == "" || death == nil || !t.phaseOf(&Attempt{Sent: death.From}).Resumes {
			continue
		}
		if t.counts["tasks resumed after one death"]++; d.At > death.From+resumeWithin && !t.changing(death.From, d.At) {
			t.blame(t.timely("J5", death.From, d.At), fmt.Sprint("resumed ", d.At-death.From, " after its host's death"), last, d)
		} else if !t.changing(death.From, d.At) {
			t.slowestResume = max(t.slowestResume, d.At-death.From)
		}
	}
}

// changing says whether the actor may have been stopped for a move or destroy, which P5 lets wait for a heal.
func (t *task) changing(from, to T) bool {
	return slices.ContainsFunc(t.all, func(a *Attempt) bool {
		return (a.Kind == "move" || a.Kind == "destroy") && a.Outcome != "no" && a.Sent < to && a.Done > from
	})
}

// ends checks that the task ended with no call, and that it failed only when it had used up its tries.
func (t *task) ends() {
	start, end := t.first("start"), t.first("ended")
	if start == nil || !t.swept {
		return
	}
	if end == nil || end.At > t.Quiet {
		t.blame("J5", "had not ended by itself, long after the faults", start, t.deeds[max(0, len(t.deeds)-1):])
		return
	}
	generations, failures := map[uint64]bool{}, 0
	for _, d := range t.deeds {
		if generations[d.Gen] = true; d.What == "step" && d.Outcome == "" {
			failures++
		}
	}
	deaths := 0 // each may have cost a try before the task could log its run
	for _, f := range t.Faults {
		if f.From < end.At && f.To > start.At && f.Verb != "berth" && f.Verb != "cut" {
			deaths++
		}
	}
	switch failed := strings.HasPrefix(end.Outcome, "failed"); {
	case failures >= taskTries+len(generations):
		t.blame("J6", fmt.Sprint("ran a failing step ", failures, " times"), end)
	case failures > 0 && strings.HasPrefix(end.Outcome, "completed"):
		t.blame("J6", "has completed, though its step fails", end)
	case failed && !t.older && (failures+deaths < taskTries || strings.Contains(end.Outcome, "state_lost")):
		t.blame("J6", "gave up with tries left", end)
	}
}

// stepsCalls checks that each step's call to another actor took effect once.
func (v *verdict) stepsCalls(histories map[string]*history) {
	saved := map[string]*Exec{}
	for _, e := range v.Execs {
		if h := histories[e.ID]; e.What == "add" && strings.HasPrefix(e.Name, "by ") && h.swept && holds(h.final.at, e) {
			if v.counts["steps' calls saved"]++; saved[e.Name] != nil {
				v.failAt("J3", 0, fmt.Sprintf("a step's call took effect twice\n      %v\n      %v", saved[e.Name], e))
			}
			saved[e.Name] = e
		}
	}
}

// output checks one reader: against the others, against the actor's writes, and against the results that the task was given.
func (t *task) output(r *Reading) {
	t.counts["readers of output"]++
	t.counts["readers' reconnections"] += r.Connections - 1
	t.counts["events of output read"] += len(r.Events)
	for i, e := range r.Events {
		if other := t.readings[0].Events; !t.older && i < len(other) && (other[i].ID != e.ID || other[i].Name != e.Name || e.Name == "" && other[i].Data != e.Data) {
			t.blame("O2", "gave two readers different events", other[i], e)
			return
		}
		if e.Name == "reset" && !t.older {
			t.blame("O3", "reset its output, though no state was lost", e)
		}
		head, wrote := strings.CutPrefix(unquoted(e.Data), "wrote ")
		if w := t.writes[head]; wrote && (w == nil || t.swept && !t.older && !holds(t.final.at, w)) {
			t.blame("O1", "showed a reader a write that is not saved", e)
		}
	}
	if r.End == "" { // even if the task was lost, or its actor destroyed
		t.blame("O4", "kept a reader waiting for good. Its last error was: "+r.Result)
		return
	}
	end := t.first("ended")
	if end == nil || !t.swept {
		return
	}
	status, result, _ := strings.Cut(end.Outcome, " ")
	switch want := map[string]string{"completed": "result", "cancelled": "task_cancelled", "failed": "task_failed"}[status]; {
	case !t.older && (r.End != want || status == "completed" && unquoted(r.Result) != result):
		t.blame("O4", fmt.Sprintf("told a reader %q %s", r.End, r.Result), end)
	case r.End == "result":
		if got, want := r.standing(), outputOf(unquoted(r.Result)); !slices.Equal(got, want) {
			t.blame("O3", "gave a reader other output than that of its finished steps", got, want)
		}
	}
}

// standing returns the events that no retry or reset has made void.
func (r *Reading) standing() (data []string) {
	var events []Event
	for _, e := range r.Events {
		switch e.Name {
		case "reset":
			events = nil
		case "retry":
			var retry struct {
				Step    string
				Discard int
			}
			_ = json.Unmarshal([]byte(e.Data), &retry)
			for i := len(events) - 1; i >= 0 && retry.Discard > 0; i-- {
				if events[i].Step == retry.Step {
					events, retry.Discard = slices.Delete(events, i, i+1), retry.Discard-1
				}
			}
			if retry.Discard > 0 {
				events = append(events, e) // it voids more than there was, so the comparison fails
			}
		default:
			events = append(events, e)
		}
	}
	for _, e := range events {
		data = append(data, unquoted(e.Data))
	}
	return data
}

// outputOf returns what a task with this result has emitted. The result has each step's result and each transaction's write, in turn.
func outputOf(result string) (data []string) {
	for i, word := range strings.Fields(result) {
		for part := 0; i%2 == 0 && part < partsOfAStep; part++ {
			data = append(data, fmt.Sprint(word, " ", part))
		}
		if i%2 == 1 {
			data = append(data, "wrote "+word)
		}
	}
	return data
}
