//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// A doctoring spoils a sound record so that it must break a promise.
type doctoring struct {
	item, name string
	doctor     func(*Record)
}

func requireBroken(t *testing.T, sound func() *Record, cases []doctoring) {
	t.Helper()
	if v := check(sound()); len(v.broken) > 0 {
		t.Fatal(v.broken)
	}
	for _, c := range cases {
		r := sound()
		c.doctor(r)
		if v := check(r); v.broken[c.item] == nil {
			t.Errorf("%s: %s held; %v broke", c.name, c.item, slices.Collect(maps.Keys(v.broken)))
		}
	}
}

// lineOf returns the record of one actor whose writes are w1, w2 and so on, one each second. The sweep reads the last.
func lineOf(key string, writes ...*Exec) *Record {
	r := &Record{Phases: []*Phase{{End: never, Resumes: true}}, Lost: map[string]T{}, Quiet: T(len(writes)+1) * sec}
	head := ""
	for i, e := range append(writes, &Exec{What: "get", Op: 2}) {
		if e.ID, e.Key, e.Host, e.Gen, e.At, e.Parent = "A", key, "h", 1, T(i+1)*sec, head; e.What != "get" {
			head = fmt.Sprint("w", i+1)
		}
		e.Head, r.Execs = head, append(r.Execs, e)
	}
	r.Attempts = []*Attempt{{Order: Order{Op: 1}, Kind: "create", Key: key, Done: ms, Outcome: "ok", ID: "A"},
		{Order: Order{Op: 2}, Kind: "get", Class: "sweep", Key: key, Sent: r.Quiet + 1, Done: r.Quiet + sec, Outcome: "ok", ID: "A", Durability: "local", Reply: r.Execs[len(writes)]}}
	r.Execs[len(writes)].At += ms
	return r
}

// worked has a task of two rounds. Its second step runs twice, and it sleeps and takes an event.
func worked() *Record {
	const result = "p w2 r w4"
	r := lineOf("a/k", &Exec{What: "start", Name: "t", Seq: 2, Due: 100 * ms}, &Exec{What: "transact", Name: "t"}, &Exec{What: "signal", Name: "t", Outcome: "true"},
		&Exec{What: "transact", Name: "t", Seq: 1}, &Exec{What: "ended", Name: "t", Outcome: "completed " + result}, &Exec{What: "add"})
	for i, d := range [][3]string{{"run"}, {"step", "step 0", "p"}, {"result", "step 0", "p"}, {"result", "transact 0", "w2"}, {"sleep"}, {"woke"}, // 0 to 5
		{"result", "event 0", "w3"}, {"step", "step 1", "q"}, {"run"}, {"result", "step 0", "p"}, {"step", "step 1", "r"}, {"result", "step 1", "r"}} { // 6 to 11
		r.Deeds = append(r.Deeds, &Deed{At: sec + T(i)*250*ms, What: d[0], ID: "A", Key: "a/k", Host: "h", Gen: 1, Task: "t", Step: d[1], StepKey: "key of " + d[1], Outcome: d[2]})
	}
	for range 2 {
		reading := &Reading{Key: "a/k", ID: "A", Task: "t", End: "result", Result: result}
		for i, data := range []string{"p 0", "p 1", "p 2", "wrote w2", "q 0", `{"step":"step 1","discard":1}`, "r 0", "r 1", "r 2", "wrote w4"} {
			reading.Events = append(reading.Events, Event{ID: fmt.Sprint(i), Step: fmt.Sprint("step ", i/4), Data: data, Name: map[int]string{5: "retry"}[i]})
		}
		r.Readings = append(r.Readings, reading)
	}
	return r
}

func TestDoctoredTasksFail(t *testing.T) {
	without := func(i int) func(*Record) {
		return func(r *Record) {
			r.Readings = r.Readings[:1]
			r.Readings[0].Events = slices.Delete(r.Readings[0].Events, i, i+1)
		}
	}
	requireBroken(t, worked, []doctoring{
		{"J1", "its start was not saved", func(r *Record) { r.Execs[1].Parent = "" }},
		{"J1", "nothing started it", func(r *Record) { r.Deeds[0].Task = "u" }},
		{"J2", "a finished step runs again", func(r *Record) { r.Deeds[9].What = "step" }},
		{"J2", "a replay gives another result", func(r *Record) { r.Deeds[9].Outcome = "z" }},
		{"J3", "a transaction is saved twice", func(r *Record) { r.Execs[3].Seq = 0 }},
		{"J3", "a transaction is lost", func(r *Record) { r.Execs[2].Parent = "w1" }},
		{"J3", "a step's key changes", func(r *Record) { r.Deeds[10].StepKey = "another" }},
		{"J3", "two steps have one key", func(r *Record) { r.Deeds[1].StepKey = r.Deeds[7].StepKey }},
		{"J3", "a step's call is saved twice", func(r *Record) { r.Execs[2].What, r.Execs[2].Name, r.Execs[5].Name = "add", "by t", "by t" }},
		{"J4", "it goes on after a cancel", func(r *Record) { r.Execs[2].What, r.Execs[4].Outcome = "abort", "cancelled" }},
		{"J4", "nobody cancelled it", func(r *Record) { r.Execs[4].Outcome = "cancelled" }},
		{"J5", "it never ends", func(r *Record) { r.Execs[4].What = "add" }},
		{"J5", "it resumes late", func(r *Record) {
			r.Faults = []*Fault{{"kill", "h", r.Deeds[7].At, r.Deeds[7].At}}
			for _, d := range r.Deeds[8:] {
				d.At += 5 * sec
			}
		}},
		{"J6", "it gives up at once", func(r *Record) { r.Execs[4].Outcome = "failed task_failed" }},
		{"J6", "it ends twice", func(r *Record) { r.Execs[5].What, r.Execs[5].Name = "ended", "t" }},
		{"J6", "a failing step is tried for ever", func(r *Record) {
			r.Execs[4].Outcome, r.Deeds[10].Outcome = "failed task_failed", ""
			r.Deeds = append(r.Deeds[:10], slices.Repeat(r.Deeds[10:11], 6)...)
		}},
		{"J7", "a sleep ends early", func(r *Record) { r.Execs[0].Due = sec }},
		{"J7", "an event is taken twice", func(r *Record) { r.Deeds[9].Step, r.Deeds[9].Outcome = "event 1", "w3" }},
		{"J7", "another task's outcome is invented", func(r *Record) { r.Deeds[6].Step = "child" }},
		{"J8", "it goes on with older state", func(r *Record) { r.Execs[2].What = "told" }},
		{"O1", "a reader sees an unsaved write", func(r *Record) { r.Execs[2].Parent = "w1" }},
		{"O2", "readers differ", func(r *Record) { r.Readings[1].Events[4].Data = "z 0" }},
		{"O3", "an event is skipped", without(1)},
		{"O3", "two runs are spliced", without(5)},
		{"O3", "a reset for nothing", func(r *Record) { r.Readings[0].Events[0].Name = "reset" }},
		{"O4", "a reader never hears the end", func(r *Record) { r.Readings[0].End = "" }},
		{"O4", "a reader of a lost task waits for good", func(r *Record) { r.Readings[0].End, r.Execs[4].What = "", "add" }},
		{"O4", "a reader hears another end", func(r *Record) { r.Readings[0].End = "task_cancelled" }},
	})
}

func TestDoctoredAsidesFail(t *testing.T) {
	requireBroken(t, func() *Record {
		r := lineOf("i/k", &Exec{What: "connect", Name: "s"}, &Exec{What: "tick", Seq: 1}, &Exec{What: "tick", Seq: 2}, &Exec{What: "close", Name: "s"})
		r.Sockets = []*Socket{{Name: "s", Key: "i/k", ID: "A", Opened: sec, Closed: 4 * sec, Got: []Heard{{sec, "w1", ""}, {2 * sec, "w2", "w1"}, {3 * sec, "w3", "w2"}},
			Asides: []Aside{{What: "cursor", Head: "w1", After: 1}, {What: "timer", Seq: 1, After: 2, Tick: 1}, {What: "timer", Seq: 2, After: 3, Tick: 2}}}}
		return r
	}, []doctoring{
		{"W10", "an ephemeral message overtakes", func(r *Record) { r.Sockets[0].Asides[0].Head = "w2" }},
		{"W10", "an ephemeral message is overtaken", func(r *Record) { r.Sockets[0].Asides[0].After = 2 }},
		{"W12", "a send overtakes its transaction", func(r *Record) { r.Sockets[0].Asides[2].Tick = 1 }},
		{"W12", "a send is skipped", func(r *Record) { r.Sockets[0].Asides[2].Seq, r.Sockets[0].Asides[2].Tick = 3, 3 }},
		{"W12", "a listener is left waiting", func(r *Record) { r.Sockets[0].Closed = 20 * sec }},
		{"W13", "a message is damaged", func(r *Record) { r.Sockets[0].Asides[0].What = "garbled" }},
		{"W9", "a bound socket outlives its generation", func(r *Record) { r.Execs[2].Gen = 2 }},
		{"W3", "a bound socket closes within its generation", func(r *Record) { r.Sockets[0].Code = 1012 }},
	})
}

func TestDoctoredSchedulesFail(t *testing.T) {
	requireBroken(t, func() *Record {
		return lineOf("c/k", &Exec{What: "beat", Due: sec, Wall: 1000}, &Exec{What: "beat", Due: 2 * sec, Wall: 2000})
	}, []doctoring{
		{"T5", "a run is early", func(r *Record) { r.Execs[1].Due += sec }},
		{"T5", "a run takes effect twice", func(r *Record) { r.Execs[1].Wall = 1000 }},
		{"T5", "a missed run is made up for", func(r *Record) { r.Execs[1].Due = sec / 2 }},
		{"T5", "it never runs", func(r *Record) { r.Execs[0].What, r.Execs[1].What = "add", "add" }},
	})
}
