//go:build linux

package main

import "testing"

// failedOver is the record of an actor whose home, x, is cut off from 10 s to 30 s. It writes there at 1 s and 9 s, and is read in y at 14 s, 25 s and 50 s.
func failedOver() *Record {
	r := &Record{Outages: []*Outage{{DC: "x", From: 10 * sec, To: 30 * sec, Total: [2]T{10 * sec, 30 * sec}, Owed: true}}}
	call := func(at T, kind, home string, gen uint64, parent, head string) {
		op := int64(len(r.Attempts) + 1)
		e := &Exec{At: at, Turn: at, Op: op, What: kind, ID: "A", Key: "o/k", Host: home, DC: home, Pid: int(gen), Gen: gen, Parent: parent, Head: head}
		r.Execs = append(r.Execs, e)
		r.Attempts = append(r.Attempts, &Attempt{Order: Order{Op: op}, Kind: kind, Class: "mover", Key: e.Key, DC: "z", To: "x", Sent: at, Done: at + ms,
			Outcome: "ok", ID: e.ID, Home: home, Gen: gen, Durability: replicated, Reply: e})
	}
	call(sec, "add", "x", 1, "", "p")
	call(9*sec, "add", "x", 1, "p", "q")
	for _, at := range []T{14 * sec, 25 * sec, 50 * sec} {
		call(at, "get", "y", 2, "q", "q")
	}
	return r
}

func TestDoctoredFailoversEvacuationsAndImportsFail(t *testing.T) {
	run := func(r *Record, at T, what, dc string, gen uint64) {
		r.Execs = append(r.Execs, &Exec{At: at, Turn: at, What: what, ID: "A", Key: "o/k", DC: dc, Pid: int(gen), Gen: gen, Parent: "q", Head: "r"})
	}
	export := func(r *Record, what, head string) *Import {
		r.Imports = []*Import{{ID: "A", Sent: 20 * sec, Runs: []*Exec{{What: what, ID: "B", Parent: head, Head: "new"}}}}
		return r.Imports[0]
	}
	socket := func(r *Record, opened, closed T) {
		r.Sockets = append(r.Sockets, &Socket{Key: "o/k", ID: "A", DC: "z", Node: "z-node-1", Opened: opened, Closed: closed, Code: 1012})
	}
	sound := failedOver()
	socket(sound, 2*sec, 14*sec)
	run(sound, 12*sec, "get", "x", 1)
	if export(sound, "told", "q"); len(check(sound).broken) > 0 {
		t.Fatal(check(sound).broken)
	}
	for _, c := range []struct {
		item, name string
		doctor     func(r *Record)
	}{
		{"F1", "unserved after 10 s", func(r *Record) { r.Attempts[3].Outcome = "no" }},
		{"F1", "an early call waits too long", func(r *Record) { r.Attempts[2].Done = 21 * sec }},
		{"Y10", "a write is lost", func(r *Record) { r.Execs[2].Head = "p" }},
		{"Y10", "the old home answers a write at the heal", func(r *Record) {
			run(r, 11*sec, "add", "x", 1)
			late := *r.Attempts[1]
			late.Op, late.Sent, late.Done, late.Reply = 9, 11*sec, 30*sec, r.Execs[len(r.Execs)-1]
			late.Reply.Op, r.Attempts = late.Op, append(r.Attempts, &late)
		}},
		{"F2", "it is told of a loss", func(r *Record) { run(r, 60*sec, "told", "y", 2) }},
		{"F3", "the old home reads on", func(r *Record) { run(r, 13500*ms, "get", "x", 1) }},
		{"X3", "the old copy runs after the heal", func(r *Record) { run(r, 31*sec, "get", "x", 1) }},
		{"F5", "it fails back", func(r *Record) { run(r, 60*sec, "get", "x", 3) }},
		{"F5", "another home was out", func(r *Record) { r.Outages[0].DC = "w" }},
		{"F6", "a false loss", func(r *Record) { r.Problems = []string{"x lost data in shard 1"} }},
		{"W3", "a socket closes long after the outage", func(r *Record) { socket(r, 2*sec, 42*sec) }},
		{"W3", "a socket closes for the outage of a former home", func(r *Record) { socket(r, 15*sec, 20*sec) }},
		{"W3", "a socket closes for a cut between others", func(r *Record) {
			socket(r, 50*sec, 60*sec)
			r.Faults = []*Fault{{"cut", "links [v] to [w]", 50 * sec, 70 * sec}}
		}},
		{"V1", "it runs in an empty datacenter", func(r *Record) { r.Evacuations = []*Evacuation{{DC: "y", Done: 40 * sec, Opening: never}} }},
		{"I1", "an old export", func(r *Record) { export(r, "told", "p") }},
		{"I1", "an empty import", func(r *Record) { export(r, "told", "") }},
		{"I2", "an import runs untold", func(r *Record) { export(r, "add", "q") }},
		{"I2", "an import's alarm is silent", func(r *Record) { export(r, "told", "q").Alarm = true }},
	} {
		r := failedOver()
		if c.doctor(r); check(r).broken[c.item] == nil {
			t.Errorf("%s does not break %s", c.name, c.item)
		}
	}
}

func TestAnAlarmMayWaitOnlyForARelayToAnActorInRecovery(t *testing.T) {
	for _, c := range []struct {
		name, target string
		relayEnds    T
		excused      bool
	}{
		{"its target waited for receipts", "told", 130 * sec, true},
		{"its target had lost nothing", "add", 130 * sec, false},
		{"the relay had long ended", "told", 127 * sec, false},
	} {
		v := &verdict{Record: &Record{Lost: map[string]T{"x": 100 * sec}, Faults: []*Fault{{"rollback", "x-node-1", 100 * sec, 100 * sec}}},
			ops:  map[int64][]*Attempt{1: {{Order: Order{Relation: "q/inner"}, Sent: 125 * sec, Done: c.relayEnds}}},
			runs: map[string][]*Exec{"a/k": {{What: "relay", Op: 1, At: 125 * sec}}, "q/inner": {{What: "add", At: 99 * sec}, {What: c.target, At: 130 * sec}}}}
		if v.behindARecovery(&Exec{Key: "a/k", At: 130 * sec}, 126*sec) != c.excused {
			t.Errorf("%s: whether the alarm may wait is not %t", c.name, c.excused)
		}
	}
}
