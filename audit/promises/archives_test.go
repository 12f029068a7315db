//go:build linux

package main

import (
	"slices"
	"testing"
)

// rewound is the record of an actor that writes p, q and r around a pass at 10 s. It is put back to 15 s, and that is undone.
func rewound() *Record {
	r := &Record{Passes: []*Pass{{"x", 10 * sec, 11 * sec}}, Quiet: 25 * sec, Rewound: 40 * sec}
	run := func(at T, what, parent, head string) *Exec {
		e := &Exec{At: at, Turn: at, What: what, ID: "A", Key: "a/k", DC: "x", Gen: 1, Parent: parent, Head: head, Backup: what == "told"}
		if r.Execs = append(r.Execs, e); at < r.Rewound {
			e.Op = int64(len(r.Execs))
			r.Attempts = append(r.Attempts, &Attempt{Order: Order{Op: e.Op}, Kind: what, Key: e.Key, DC: "x", Sent: at, Done: at + ms,
				Outcome: "ok", ID: e.ID, Home: "x", Gen: 1, Durability: "local", Reply: e})
		}
		return e
	}
	run(sec, "add", "", "p")
	run(2*sec, "add", "p", "q")
	run(20*sec, "add", "q", "r")
	run(30*sec, "get", "r", "r")
	run(51*sec, "told", "q", "s")
	run(61*sec, "told", "r", "t")
	r.Rewinds = []*Rewind{
		{Found: map[string]*Exec{"a/k": run(41*sec, "get", "r", "r")}},
		{Sent: 50 * sec, At: 15 * sec, Found: map[string]*Exec{"a/k": run(52*sec, "get", "s", "s")}},
		{Sent: 60 * sec, Undoes: true, Found: map[string]*Exec{"a/k": run(62*sec, "get", "t", "t")}},
	}
	return r
}

func TestDoctoredRewindsFail(t *testing.T) {
	if broken := check(rewound()).broken; len(broken) > 0 {
		t.Fatal(broken)
	}
	for _, c := range []struct {
		item, name string
		doctor     func(r *Record)
	}{
		{"P1", "it has a later state", func(r *Record) { r.Execs[4].Parent = "r" }},
		{"P1", "it lacks a write from before the pass", func(r *Record) { r.Execs[4].Parent = "p" }},
		{"P1", "it is empty", func(r *Record) { r.Execs[4].Parent = "" }},
		{"P1", "it is torn", func(r *Record) { r.Execs[4].Torn = "a row is missing" }},
		{"P1", "it has a write that was never saved", func(r *Record) {
			unsaved := *r.Execs[2]
			unsaved.At, unsaved.Head, unsaved.Op = 12*sec, "u", 0
			r.Execs[4].Parent, r.Execs = "u", append(r.Execs, &unsaved)
		}},
		{"P1", "it does not return to what a restore had left", func(r *Record) { r.Rewinds[2].Undoes, r.Rewinds[2].Like = false, 1 }},
		{"P2", "it is not told", func(r *Record) { r.Execs[4].What = "add" }},
		{"P2", "it has another ID", func(r *Record) { r.Execs[7].ID = "B" }},
		{"P4", "the undoing lacks a write", func(r *Record) { r.Execs[5].Parent = "q" }},
		{"P4", "the undoing leaves an actor that the restore made", func(r *Record) {
			r.Rewinds[0].Found["a/k"], r.Execs[7].ID, r.Execs[8].ID = nil, "B", "B"
		}},
		{"P5", "it is changed though it was named", func(r *Record) { r.Rewinds[1].Failed = map[string]string{"a/k": "a gap"} }},
	} {
		r := rewound()
		if c.doctor(r); check(r).broken[c.item] == nil {
			t.Errorf("%s holds, though %s", c.item, c.name)
		}
	}
}

// emptied is the record of an actor whose only write is lost at 5 s. It is told so at 30 s, and then put back to 15 s, when it had no write.
func emptied() *Record {
	r := rewound()
	p, told, swept, toldAgain := r.Execs[0], r.Execs[2], r.Execs[3], r.Execs[4]
	told.At, told.Turn, told.What, told.Parent, told.Op = 30*sec-ms, 30*sec-ms, "told", "", 0
	toldAgain.Parent = ""
	r.Execs = append([]*Exec{p}, r.Execs[2:]...)
	r.Attempts = slices.DeleteFunc(r.Attempts, func(a *Attempt) bool { return a.Reply != p && a.Reply != swept })
	r.Lost = map[string]T{"x": 5 * sec}
	return r
}

func TestOnlyAnActorThatALossHadEmptiedMayBePutBackEmpty(t *testing.T) {
	if broken := check(emptied()).broken["P1"]; broken != nil {
		t.Fatal(broken)
	}
	for name, doctor := range map[string]func(r *Record){
		"nothing was lost":            func(r *Record) { r.Lost = nil },
		"another home lost its data":  func(r *Record) { r.Lost = map[string]T{"y": 5 * sec} },
		"the loss came after":         func(r *Record) { r.Lost["x"] = 16 * sec },
		"its write outlived the loss": func(r *Record) { r.Execs[1].Parent = "p" },
		"it was never told":           func(r *Record) { r.Execs[1].What = "add" },
		"it is gone":                  func(r *Record) { r.Rewinds[1].Found["a/k"] = nil },
		"it had written again before the pass": func(r *Record) {
			r.Execs[1].At = 7 * sec
			r.Attempts = append(r.Attempts, &Attempt{Kind: "told", Key: "a/k", DC: "x", Sent: 7 * sec, Done: 8 * sec, Outcome: "ok", ID: "A", Reply: r.Execs[1]})
		},
	} {
		r := emptied()
		if doctor(r); check(r).broken["P1"] == nil {
			t.Errorf("P1 holds, though %s", name)
		}
	}
}
