//go:build linux

package main

import "testing"

// twiceOverwritten is the record of an actor whose file has its write p. An overwrite at 10 s is killed, and one at 30 s succeeds.
func twiceOverwritten() *Record {
	r := &Record{Overwrites: []*Overwrite{{ID: "A", Head: "p", Sent: 10 * sec, Done: 11 * sec}, {ID: "A", Head: "p", Sent: 30 * sec, Done: 31 * sec, Finished: true}}}
	run := func(at T, what, parent, head string) {
		e := &Exec{At: at, Turn: at, What: what, ID: "A", Key: "a/k", DC: "x", Gen: 1, Parent: parent, Head: head, Backup: what == "told"}
		if r.Execs = append(r.Execs, e); what != "told" {
			e.Op = int64(len(r.Execs))
			r.Attempts = append(r.Attempts, &Attempt{Order: Order{Op: e.Op}, Kind: what, Key: e.Key, DC: "x", Sent: at, Done: at + ms,
				Outcome: "ok", ID: e.ID, Home: "x", Gen: 1, Durability: "local", Reply: e})
		}
	}
	run(sec, "add", "", "p")
	run(2*sec, "add", "p", "q")
	run(20*sec, "get", "q", "q")
	run(32*sec, "told", "p", "r")
	run(33*sec, "get", "r", "r")
	return r
}

func TestDoctoredOverwritesFail(t *testing.T) {
	if broken := check(twiceOverwritten()).broken; len(broken) > 0 {
		t.Fatal(broken)
	}
	for name, doctor := range map[string]func(r *Record){
		"it is held after the kill":       func(r *Record) { r.Attempts[2].Outcome, r.Attempts[2].Code = "no", "held_for_restore" },
		"it is empty after the kill":      func(r *Record) { r.Execs[2].Head = "" },
		"it has the file's state, untold": func(r *Record) { r.Execs[2].Head = "p" },
		"it is told of another state":     func(r *Record) { r.Execs[3].Parent = "q" },
		"a success changes nothing":       func(r *Record) { r.Overwrites[0].Finished = true },
		"one command takes effect twice": func(r *Record) {
			again := *r.Execs[3]
			again.At, again.Head = 19*sec, "s"
			r.Execs[2].Head, r.Execs, r.Overwrites = "s", append(r.Execs, &again), r.Overwrites[:1]
		},
	} {
		r := twiceOverwritten()
		if doctor(r); check(r).broken["B15"] == nil {
			t.Errorf("B15 holds, though %s", name)
		}
	}
}
