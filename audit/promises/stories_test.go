//go:build linux

package main

import (
	"slices"
	"testing"
)

// told is the sound record, as a host logs it beside stories.
func told() (*Record, func(head string) *Exec) {
	r := sound()
	r.Scenario = "stories"
	write := func(head string) *Exec {
		return r.Execs[slices.IndexFunc(r.Execs, func(e *Exec) bool { return e.Head == head && e.What != "get" })]
	}
	for _, e := range r.Execs {
		e.Found = map[string]string{}
	}
	for _, a := range r.Attempts {
		a.Host = a.Home
	}
	write("r").Changes = map[string]string{"alarm bell": "r"}
	write("s").Found, write("s").Changes = map[string]string{"alarm bell": "r"}, map[string]string{"alarm bell": ""}
	write("t").Conn, write("t").Changes = "c", map[string]string{"conn c": "w"}
	for _, head := range []string{"u", "v", "z"} {
		write(head).Conn, write(head).Found["conn c"] = "c", "w"
	}
	write("z").Code, write("z").Changes = 1000, map[string]string{"conn c": ""}
	return r, write
}

func TestDoctoredStoriesFail(t *testing.T) {
	if r, _ := told(); len(check(r).broken) > 0 {
		t.Fatal(check(r).broken)
	}
	type writes = func(string) *Exec
	unsaved := func(r *Record, e Exec) {
		e.ID, e.Key, e.Host, e.DC, e.Pid, e.Gen = "B", "a/k", "x", "x", 1, 1
		r.Execs = append(r.Execs, &e)
	}
	again := func(r *Record, of *Attempt) *Attempt {
		a := *of
		a.Sent, a.Wrote, a.Done = of.Done+ms, of.Done+ms, of.Done+2*ms
		r.Attempts = append(r.Attempts, &a)
		return &a
	}
	for _, c := range []struct {
		item, name string
		doctor     func(r *Record, a []*Attempt, write writes)
	}{
		{"K10", "two creators", func(r *Record, a []*Attempt, _ writes) { a[0].Status = 201; again(r, a[0]).Op = 99 }},
		{"K7", "created elsewhere", func(_ *Record, a []*Attempt, _ writes) { a[0].Status, a[0].Place = 201, "y" }},
		{"A3", "moved elsewhere", func(_ *Record, a []*Attempt, _ writes) { a[3].Home = "z" }},
		{"X4", "another host's name", func(_ *Record, a []*Attempt, _ writes) { a[1].Host = "y" }},
		{"E8", "rescheduled twice", func(r *Record, a []*Attempt, _ writes) {
			a[8].Kind, a[8].Class = "reschedule", "repeated"
			again(r, a[8]).Gen++
		}},
		{"E9", "an unanswered call ran on another actor", func(_ *Record, a []*Attempt, _ writes) { a[1].Outcome, a[1].Pin = "maybe", "Z" }},
		{"E5", "an error names another actor", func(_ *Record, a []*Attempt, _ writes) { a[1].Outcome, a[1].ID = "maybe", "Z" }},
		{"E2", "a refused connect is saved", func(r *Record, a []*Attempt, _ writes) {
			b := again(r, a[8])
			b.Op, b.Kind, b.Name, b.Outcome = 99, "connect", "w", "no"
		}},
		{"T6", "an alarm is forgotten", func(_ *Record, _ []*Attempt, write writes) { clear(write("s").Found) }},
		{"T6", "another payload", func(_ *Record, _ []*Attempt, write writes) { write("s").Found["alarm bell"] = "p" }},
		{"T7", "no failure came before", func(_ *Record, _ []*Attempt, write writes) { write("s").Failures = 1 }},
		{"T7", "no back-off", func(r *Record, _ []*Attempt, write writes) {
			unsaved(r, Exec{At: 10 * sec, What: "ring", Name: "bell", Parent: "r", Head: "failed", Found: write("s").Found})
			write("s").Failures = 1
		}},
		{"W15", "an attachment changes", func(_ *Record, _ []*Attempt, write writes) { write("v").Found["conn c"] = "other" }},
		{"W15", "a connection is not listed", func(_ *Record, _ []*Attempt, write writes) { clear(write("u").Found) }},
		{"W16", "the actor's close overtakes", func(r *Record, _ []*Attempt, _ writes) { r.Sockets[0].Code, r.Sockets[0].Reason = kickedCode, "z" }},
		{"W17", "a last message is lost", func(r *Record, _ []*Attempt, _ writes) { r.Sockets[0].Sent++ }},
		{"W17", "another code", func(_ *Record, _ []*Attempt, write writes) { write("z").Code = 1012 }},
		{"W4", "saved after 1011", func(r *Record, _ []*Attempt, _ writes) {
			s := r.Sockets[0]
			s.Code, s.Reason, s.Got, r.Untimed = 1011, "actor_timeout: late", s.Got[:2], true
		}},
		{"W4", "no reason", func(r *Record, _ []*Attempt, _ writes) { r.Sockets[0].Code = 1012 }},
		{"W4", "open after a destroy", func(r *Record, _ []*Attempt, _ writes) {
			r.Sockets = append(r.Sockets, &Socket{Name: "late", Key: "a/k", ID: "A", Opened: 5 * sec, Closed: 11 * sec})
		}},
		{"W14", "a stream outlasts its caller", func(_ *Record, a []*Attempt, _ writes) {
			a[1].Kind, a[1].Class, a[1].Seq, a[1].Outcome, a[1].Code = "stream", "interrupted", 200, "maybe", "(no answer)"
		}},
		{"W6", "a stream runs again after its result", func(r *Record, a []*Attempt, _ writes) {
			a[9].Kind = "stream"
			again(r, a[9])
			unsaved(r, Exec{At: a[9].Done + ms, Op: a[9].Op, What: "stream", Parent: "r", Head: "again"})
		}},
		{"D1", "a part follows an unsaved write", func(r *Record, a []*Attempt, _ writes) {
			b := again(r, a[9])
			b.Op, b.Kind, b.Outcome, b.Code, b.Run, b.Reply = 99, "stream", "maybe", "(no answer)", "streamed", nil
			unsaved(r, Exec{At: b.Sent, What: "add", Parent: "r", Head: "lost"})
			unsaved(r, Exec{At: b.Sent, Op: 99, What: "stream", Parent: "lost", Head: "streamed"})
		}},
		{"D1", "an inner call's write is lost", func(r *Record, _ []*Attempt, _ writes) {
			unsaved(r, Exec{At: 10 * sec, Op: -99, What: "add", Parent: "r", Head: "lost"})
			r.Execs = append(r.Execs, &Exec{At: 10 * sec, Ended: 10*sec + ms, Op: 99, What: "relay", ID: "C", Key: "a/outer", Head: "outer", Inner: r.Execs[len(r.Execs)-1]})
		}},
		{"E7", "refused for a body that had not changed", func(_ *Record, a []*Attempt, _ writes) {
			a[8].Kind, a[8].Varies, a[8].Outcome, a[8].Code = "relay", true, "maybe", "idempotency_key_reused"
		}},
		{"T2", "an alarm waits for the heal", func(r *Record, a []*Attempt, write writes) {
			r.Attempts, r.Faults, write("s").Due = a[7:], []*Fault{{"cut", "links", sec, 20 * sec}}, 7*sec
		}},
		{"W1", "a local echo waits for the heal", func(r *Record, a []*Attempt, _ writes) {
			s := r.Sockets[0]
			r.Attempts, r.Faults, s.DC, s.SentAt, s.Got[2].At = a[7:], []*Fault{{"cut", "links", sec, 20 * sec}}, "x", []T{12 * sec, 13 * sec}, 17*sec
		}},
		{"D8", "a loss is invented", func(r *Record, _ []*Attempt, _ writes) { r.Problems = []string{"warning x: x lost data"} }},
	} {
		r, write := told()
		if c.doctor(r, r.Attempts, write); check(r).broken[c.item] == nil {
			t.Errorf("%s: %s is not among %q", c.name, c.item, check(r).broken)
		}
	}
}

// A message waits from 11 s until 30 s, behind a handler in x that began at 10 s.
func TestOnlyAHandlersCallAcrossACutExtendsTheWaitForAnEcho(t *testing.T) {
	for _, c := range []struct {
		name, fault, targetRanIn string
		reply                    *Exec
		ended, want              T
	}{
		{"its call fails in a cut", "cut", "y", nil, 14 * sec, 3 * sec},
		{"it outlasts its time", "cut", "y", nil, 29 * sec, 4 * sec},
		{"it had ended", "cut", "y", nil, 10*sec + ms, 0},
		{"its call is answered", "cut", "y", &Exec{}, 14 * sec, 0},
		{"it calls a neighbour", "cut", "x", nil, 14 * sec, 0},
		{"there is no cut", "berth", "y", nil, 14 * sec, 0},
	} {
		v := &verdict{Record: &Record{Faults: []*Fault{{c.fault, "links", sec, 40 * sec}}},
			ops: map[int64][]*Attempt{1: {{Order: Order{Relation: "q/inner"}}}}, runs: map[string][]*Exec{"q/inner": {{DC: c.targetRanIn, At: sec}}}}
		h := &history{verdict: v, execs: []*Exec{{What: "relay", Op: 1, DC: "x", At: 10 * sec, Ended: c.ended, Inner: c.reply}}}
		if got := h.callingAcrossACut(11*sec, 30*sec); got != c.want {
			t.Errorf("%s: %v, want %v", c.name, got, c.want)
		}
	}
}
