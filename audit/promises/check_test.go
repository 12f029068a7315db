//go:build linux

package main

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	protocol "berth.dev/berth/internal/wire"
)

// sound is a short record with nothing wrong in it. Attempt i takes the second half of second i, and its handler runs at its start.
func sound() *Record {
	r := &Record{Phases: []*Phase{{Owed: "R8", End: never}}, Lost: map[string]T{}, Listings: map[string][]string{"x": {"a/k B"}}, Quiet: 40 * sec}
	add := func(kind, id, home string, gen uint64, parent, head string) *Attempt {
		i := len(r.Attempts)
		a := &Attempt{Order: Order{Op: int64(i + 1)}, Kind: kind, Class: "own", Key: "a/k", DC: "x", Node: "x-node-1", To: home, Keyed: true,
			Sent: T(i)*sec + sec/2, Wrote: T(i)*sec + sec/2, Done: T(i+1) * sec, Outcome: "ok", ID: id, Home: home, Gen: gen}
		if a.call() {
			a.Durability = "local"
			a.Reply = &Exec{At: a.Sent, Turn: a.Sent, Op: a.Op, What: kind, ID: id, Key: "a/k", Host: home, DC: home, Pid: int(gen), Gen: gen, Parent: parent, Head: head}
			r.Execs = append(r.Execs, a.Reply)
		}
		r.Attempts = append(r.Attempts, a)
		return a
	}
	hook := func(what, name string, at T, seq int, parent, head string) *Exec {
		r.Execs = append(r.Execs, &Exec{At: at, What: what, ID: "B", Key: "a/k", Host: "x", DC: "x", Pid: 1, Gen: 1, Name: name, Seq: seq, Parent: parent, Head: head})
		return r.Execs[len(r.Execs)-1]
	}
	add("create", "A", "x", 0, "", "")  // 0
	add("add", "A", "x", 1, "", "p")    // 1
	add("add", "A", "x", 1, "p", "q")   // 2
	add("move", "A", "y", 0, "", "")    // 3
	add("get", "A", "y", 2, "q", "q")   // 4
	add("auth", "A", "y", 0, "", "")    // 5
	add("destroy", "A", "y", 0, "", "") // 6
	add("create", "B", "x", 0, "", "")  // 7
	add("lookup", "B", "x", 0, "", "")  // 8
	set := add("set", "B", "x", 1, "", "r").Reply
	set.Name, set.Due = "bell", 10*sec // 9
	hook("ring", "bell", 10*sec+ms, 0, "r", "s").Due = 10 * sec
	hook("connect", "w", 11*sec, 0, "s", "t")
	hook("message", "w", 12*sec, 1, "t", "u")
	hook("message", "w", 13*sec, 2, "u", "v")
	hook("close", "w", 14*sec, 0, "v", "z")
	r.Sockets = []*Socket{{Name: "w", Key: "a/k", ID: "B", Node: "x-node-1", Opened: 11 * sec, Closed: 14 * sec, Sent: 2, Drained: true,
		Got: []Heard{{11*sec + ms, "t", "s"}, {12*sec + ms, "u", "t"}, {13*sec + ms, "v", "u"}}}}
	for _, a := range []*Attempt{add("auth", "B", "x", 0, "", ""), add("get", "B", "x", 1, "z", "z")} { // 10, 11
		a.Class, a.Sent, a.Wrote, a.Done = "sweep", a.Sent+50*sec, a.Wrote+50*sec, a.Done+50*sec
		if a.Reply != nil {
			a.Pin, a.Reply.At = "B", a.Sent
		}
	}
	return r
}

func TestDoctoredRecordsFail(t *testing.T) {
	if v := check(sound()); len(v.broken) > 0 {
		t.Fatal(v.broken)
	}
	delay := func(a *Attempt) { a.Sent, a.Wrote, a.Done = a.Sent+20*sec, a.Wrote+20*sec, a.Done+20*sec }
	refuse := func(a *Attempt, code string) {
		a.Outcome, a.Code, a.Retryable, a.Status = "no", code, statuses[code] < 0, max(statuses[code], -statuses[code])
	}
	write := func(r *Record, head string) *Exec {
		return r.Execs[slices.IndexFunc(r.Execs, func(e *Exec) bool { return e.Head == head && e.What != "get" })]
	}
	read := func(a *Attempt, head string) { a.Reply.Parent, a.Reply.Head = head, head }
	// lose has disks go back to before the write q. If asOf is not 0, the actor is told so at that time, and then answers a[4].
	lose := func(r *Record, at, asOf T) {
		r.Lost["x"], r.Faults = 3*sec, []*Fault{{"rollback", "x-node-2", 3 * sec, 3 * sec}}
		r.Problems = []string{"lost"}
		if read(r.Attempts[4], "p"); asOf != 0 {
			r.Execs = append(r.Execs, &Exec{At: at, What: "told", ID: "A", Key: "a/k", DC: "y", Pid: 2, Gen: 2, Parent: "p", Head: "told", Due: asOf})
			read(r.Attempts[4], "told")
		}
	}
	r := sound()
	if lose(r, 4*sec, 2*sec); len(check(r).broken) > 0 {
		t.Fatal("a loss that was told of in time: ", check(r).broken)
	}
	r = sound()
	r.Losses, r.Attempts[1].Durability = []*Loss{{DC: "x", Since: 2 * sec, At: 3 * sec}}, replicated
	if lose(r, 4*sec, 2*sec); len(check(r).broken) > 0 {
		t.Fatal("a local write of the last second, after a replicated one: ", check(r).broken)
	}
	forget := func(r *Record) { // the actor starts empty
		lose(r, 4*sec, 2*sec)
		write(r, "told").Due, write(r, "told").Parent, r.Faults[0].Verb = 0, "", "lose"
	}
	for _, c := range []struct {
		item, name string
		doctor     func(r *Record, a []*Attempt)
	}{
		{"K1", "a second actor", func(r *Record, a []*Attempt) { a[0].ID = "Z" }},
		{"K1", "a refused destroy took effect", func(r *Record, a []*Attempt) { refuse(a[6], "unavailable") }},
		{"K4", "two histories", func(r *Record, a []*Attempt) {
			a[2].Reply.Parent = ""
			read(a[4], "p")
		}},
		{"K5", "an ID of two keys", func(r *Record, a []*Attempt) { a[5].Key = "b/k" }},
		{"K5", "a successor inherits state", func(r *Record, a []*Attempt) { a[9].Reply.Parent = "q" }},
		{"K6", "an actor that nobody asked for", func(r *Record, a []*Attempt) { a[7].Kind = "auth" }},
		{"K9", "an invented ID", func(r *Record, a []*Attempt) { a[8].ID = "Z" }},
		{"K9", "stale for long", func(r *Record, a []*Attempt) { a[8].ID = "A"; delay(a[8]) }},
		{"K9", "listed twice", func(r *Record, a []*Attempt) { r.Listings["x"] = []string{"a/k B", "a/k B"} }},
		{"A1", "a create is forgotten", func(r *Record, a []*Attempt) { refuse(a[10], "not_found") }},
		{"A3", "a move undone", func(r *Record, a []*Attempt) { a[5].Home = "x" }},
		{"K8", "no ID", func(r *Record, a []*Attempt) { refuse(a[5], "not_found") }},
		{"X2", "a stale read", func(r *Record, a []*Attempt) {
			a[2].Kind, a[2].Reply.What = "get", "get"
			read(a[2], "")
			read(a[4], "p")
		}},
		{"X3", "an old generation ran", func(r *Record, a []*Attempt) {
			r.Execs = append(r.Execs, &Exec{ID: "A", Key: "a/k", What: "get", Gen: 1, Pid: 1, At: 6 * sec, Turn: 6 * sec})
		}},
		{"X3", "an old generation took a call that was sent while its host was paused", func(r *Record, a []*Attempt) {
			r.Faults = append(r.Faults, &Fault{Verb: "pause", Name: "x", From: 3 * sec, To: 6 * sec})
			r.Execs = append(r.Execs, &Exec{ID: "A", Key: "a/k", What: "get", Op: a[4].Op, Host: "x", Gen: 1, Pid: 1, At: 6 * sec})
		}},
		{"X4", "a generation on two hosts", func(r *Record, a []*Attempt) { a[2].Reply.Pid = 9 }},
		{"X4", "a generation went back", func(r *Record, a []*Attempt) { a[1].Reply.Gen = 5 }},
		{"X5", "an inspection lags", func(r *Record, a []*Attempt) { a[5].Kind, a[5].Gen = "inspect", 1 }},
		{"X6", "a generation outlived its move", func(r *Record, a []*Attempt) { a[4].Reply.Gen, a[4].Reply.Pid = 1, 1 }},
		{"X7", "a call after the destroy", func(r *Record, a []*Attempt) { delay(a[4]) }},
		{"X7", "an unseen run after the destroy", func(r *Record, a []*Attempt) {
			r.Execs = append(r.Execs, &Exec{ID: "A", Key: "a/k", What: "get", Gen: 3, At: 8 * sec, Turn: 8 * sec})
		}},
		{"X8", "the old ID", func(r *Record, a []*Attempt) { delay(a[5]) }},
		{"D1", "a write vanishes", func(r *Record, a []*Attempt) { read(a[4], "p") }},
		{"D1", "a write that only a socket heard of vanishes", func(r *Record, a []*Attempt) { read(a[11], "u") }},
		{"D2", "a write from after the loss vanishes", func(r *Record, a []*Attempt) { lose(r, 4*sec, 2*sec); r.Faults[0].From = sec }},
		{"D4-late", "an unwitnessed loss, and then a destroy", func(r *Record, a []*Attempt) { lose(r, 0, 0) }},
		{"D4", "an unwitnessed loss", func(r *Record, a []*Attempt) { r.Lost["x"] = 20 * sec; read(a[11], "u") }},
		{"D4-late", "told only afterwards", func(r *Record, a []*Attempt) {
			lose(r, 5*sec, 2*sec)
			late := *a[4].Reply
			read(a[4], "p")
			late.Op, late.At, a[5].Kind, a[5].Reply = a[5].Op, a[5].Sent, "get", &late
		}},
		{"D4", "never told after a false vouch", func(r *Record, a []*Attempt) { r.Lost["x"], r.Lie = 20*sec, [2]T{20 * sec, 99 * sec}; read(a[11], "u") }},
		{"D5", "told too late a time", func(r *Record, a []*Attempt) { lose(r, 4*sec, 3500*ms) }},
		{"D7", "the status is silent", func(r *Record, a []*Attempt) { lose(r, 4*sec, 2*sec); r.Problems = nil }},
		{"D8", "told with no cause", func(r *Record, a []*Attempt) { lose(r, 4*sec, 2*sec); clear(r.Lost) }},
		{"D9", "torn state", func(r *Record, a []*Attempt) { a[4].Reply.Torn = "an entry is missing" }},
		{"D9", "a failed handler's write", func(r *Record, a []*Attempt) { a[1].Reply.What = "fail" }},
		{"B2", "missed by a backup", func(r *Record, a []*Attempt) {
			lose(r, 4*sec, 2*sec)
			write(r, "told").Due, write(r, "told").Parent, r.Round[0] = 0, "", 2500*ms
		}},
		{"E1", "the wrong status", func(r *Record, a []*Attempt) { refuse(a[8], "unavailable"); a[8].Status = 500 }},
		{"E2", "a refused write was saved", func(r *Record, a []*Attempt) { refuse(a[1], "unavailable") }},
		{"E2", "a refused move took effect", func(r *Record, a []*Attempt) { refuse(a[3], "unavailable") }},
		{"E3", "a hang", func(r *Record, a []*Attempt) { a[8].Done += 13 * sec }},
		{"E4", "a final error", func(r *Record, a []*Attempt) { refuse(a[4], "unknown_method") }},
		{"E5", "one request was saved twice", func(r *Record, a []*Attempt) { write(r, "u").Op = a[9].Op }},
		{"E6", "a repeat was saved", func(r *Record, a []*Attempt) { a[2].Op, a[2].Reply.Op = a[1].Op, a[1].Op }},
		{"E6", "a reply is cut short", func(r *Record, a []*Attempt) { a[2].Pad = 9; a[2].reply([]byte("{}\nq/q")) }},
		{"E18", "a reply has another's bytes", func(r *Record, a []*Attempt) {
			a[2].Cargo, a[2].Pad = 1, 4
			a[2].reply([]byte(`{"Head":"q"}` + "\nq/p/"))
		}},
		{"E18", "another's error", func(r *Record, a []*Attempt) { a[2].Detail = "as ordered by 31." }},
		{"E7", "a key is taken twice", func(r *Record, a []*Attempt) { a[2].Reuses = a[1].Op }},
		{"E9", "a destroy hit the successor", func(r *Record, a []*Attempt) { a[6].Pin = "older" }},
		{"E10", "a late start", func(r *Record, a []*Attempt) { a[11].Timeout = ms; a[11].Reply.At += 2 * sec }},
		{"E10", "served from a frozen node", func(r *Record, a []*Attempt) {
			r.Faults, a[2].Timeout = []*Fault{{"pause", "x-node-1", sec, 4 * sec}}, 100*ms
		}},
		{"C4", "a minority decided", func(r *Record, a []*Attempt) { r.Phases[0].Minority = []string{"x"} }},
		{"C1", "unserved in a cut", func(r *Record, a []*Attempt) {
			r.Phases[0].Owed, r.Phases[0].Minority = "C1", []string{"x"}
			refuse(a[4], "unavailable")
		}},
		{"R8", "slow after a heal", func(r *Record, a []*Attempt) { a[8].Done += 5 * sec }},
		{"R8", "never served again", func(r *Record, a []*Attempt) { refuse(a[11], "unavailable") }},
		{"B6", "held at the end, though it had state", func(r *Record, a []*Attempt) {
			held := *a[11]
			held.Op, held.Sent, held.Wrote, held.Done = 99, held.Sent-2*ms, held.Sent-2*ms, held.Sent-ms
			refuse(&held, "held_for_restore")
			r.Attempts = slices.Insert(r.Attempts, 11, &held)
		}},
		{"T1", "an alarm never rang", func(r *Record, a []*Attempt) { write(r, "s").What = "add" }},
		{"T1", "an alarm waited for a call", func(r *Record, a []*Attempt) { write(r, "s").At = 50 * sec }},
		{"T2", "an early alarm", func(r *Record, a []*Attempt) { write(r, "s").At -= 200 * ms }},
		{"T3", "an alarm rang twice", func(r *Record, a []*Attempt) { e := write(r, "z"); e.What, e.Name, e.Due = "ring", "bell", 10*sec }},
		{"T3", "an alarm rang whose setting was not saved", func(r *Record, a []*Attempt) {
			set := Exec{At: 20 * sec, What: "set", ID: "B", Key: "a/k", Gen: 1, Pid: 1, Name: "bell", Parent: "z", Head: "set"}
			ring := set
			ring.At, ring.What, ring.Parent, ring.Head = 21*sec, "ring", "set", "ring"
			r.Execs = append(r.Execs, &set, &ring)
		}},
		{"W1", "a message was skipped", func(r *Record, a []*Attempt) { write(r, "v").Seq = 3 }},
		{"W2", "a broadcast was skipped", func(r *Record, a []*Attempt) { r.Sockets[0].Got = slices.Delete(r.Sockets[0].Got, 1, 2) }},
		{"W3", "a socket closed for nothing", func(r *Record, a []*Attempt) { r.Sockets[0].Code = 1012 }},
		{"W4", "a live actor's socket closed as destroyed", func(r *Record, a []*Attempt) { r.Sockets[0].Code = 4410 }},
		{"W5", "a close hook's writes were dropped", func(r *Record, a []*Attempt) { read(a[11], "v") }},
		{"W6", "a part was skipped", func(r *Record, a []*Attempt) { a[2].Kind = "stream"; a[2].events("data: q 0\n\ndata: q 2\n\n") }},
		{"H1", "an inner call was saved twice", func(r *Record, a []*Attempt) { write(r, "u").Op, write(r, "v").Op = -1, -1 }},
		{"E13", "a call that was answered by a read wrote later", func(r *Record, a []*Attempt) { write(r, "u").Op = a[11].Op }},
		{"E13", "a first try wrote after its repeat had been answered by a read", func(r *Record, a []*Attempt) {
			a[9].Op, a[9].Reply.Op, a[9].Try, a[4].Try = a[4].Op, a[4].Op, "first", "repeat"
		}},
		{"H6", "a batch got the reply to a shorter one", func(r *Record, a []*Attempt) {
			e := write(r, "s")
			e.What, e.Batch, e.Inner = "flush", []int64{1, 2}, &Exec{Batch: []int64{1}}
		}},
		{"T1", "a push was never flushed", func(r *Record, a []*Attempt) { write(r, "u").What = "push" }},
		{"B7", "started afresh with no release", func(r *Record, a []*Attempt) {
			lose(r, 4*sec, 2*sec)
			write(r, "told").Due, write(r, "told").Parent, r.Held = 0, "", [2]T{3 * sec, 9 * sec}
		}},
		{"D2", "one bad disk after a mended loss", func(r *Record, a []*Attempt) { lose(r, 4*sec, 2*sec); r.Mended = sec }},
		{"D3", "served without a voter", func(r *Record, a []*Attempt) { r.Phases[0].Waits = "x" }},
		{"R5", "a shard that waits left a call in doubt", func(r *Record, a []*Attempt) {
			refuse(a[4], "unavailable")
			r.Phases[0].Waits, a[4].Outcome = "x", "maybe"
		}},
		{"R11", "refused for a disk that is not full", func(r *Record, a []*Attempt) { refuse(a[4], "disk_full") }},
		{"R11", "a refusal in doubt, under another code", func(r *Record, a []*Attempt) {
			refuse(a[4], "unavailable")
			r.Faults, a[4].Outcome, a[4].Detail = []*Fault{{"fill", "y", sec, never}}, "maybe", new(protocol.Space).Refusal().Detail
		}},
		{"D12", "a state that JSON cannot keep", func(r *Record, a []*Attempt) { a[1].Reply.What = "unsavable" }},
		{"Y1", "a replicated write is lost, and the actor told", func(r *Record, a []*Attempt) { lose(r, 4*sec, 2*sec); a[2].Durability = replicated }},
		{"Y1", "a write that a replicated read showed is lost", func(r *Record, a []*Attempt) {
			lose(r, 4*sec, 2*sec)
			a[3].Kind, a[3].Durability, a[3].Reply = "get", replicated, &Exec{Op: a[3].Op, What: "get", ID: "A", Key: "a/k", Gen: 1, Parent: "q", Head: "q"}
		}},
		{"Y2", "a downgrade", func(r *Record, a []*Attempt) { a[1].Replicated = true }},
		{"Y2", "an answer that does not say", func(r *Record, a []*Attempt) { a[1].Durability = "" }},
		{"Y2", "replicated in a cut", func(r *Record, a []*Attempt) { a[1].Durability, r.Phases[0].Minority = replicated, []string{"x"} }},
		{"Y3", "an older write is lost", func(r *Record, a []*Attempt) {
			lose(r, 4*sec, 2*sec)
			r.Losses = []*Loss{{DC: "x", Since: 3001 * ms, At: 4 * sec}}
		}},
		{"Y3", "a copied actor starts empty", func(r *Record, a []*Attempt) {
			forget(r)
			r.Losses = []*Loss{{DC: "x", Since: 2500 * ms, At: 3500 * ms}}
		}},
		{"Y3", "a write from after the loss is lost", func(r *Record, a []*Attempt) { lose(r, 4*sec, 2*sec); r.Losses = []*Loss{{DC: "x", At: sec}} }},
		{"Y14", "a write is lost that the status called copied", func(r *Record, a []*Attempt) {
			lose(r, 4*sec, 2*sec)
			r.Losses = []*Loss{{DC: "x", Since: 2500 * ms, At: 3500 * ms, Shown: 3200 * ms}}
		}},
		{"Y4", "held though copied", func(r *Record, a []*Attempt) {
			refuse(a[4], "held_for_restore")
			r.Losses = []*Loss{{DC: "x", At: sec}}
		}},
		{"R8", "still not served after the wait for receipts", func(r *Record, a []*Attempt) {
			r.Copied, r.Lost["x"], r.Faults = true, 15*sec, []*Fault{{"wipe", "x-node-2", 15 * sec, 15 * sec}}
			a[11].Class, a[11].Done = "own", a[11].Done+5*sec
		}},
		{"Y7", "a local call fails for a copy, under another code", func(r *Record, a []*Attempt) {
			refuse(a[4], "unavailable")
			a[4].Detail = "the actor's home has restarted, and waits to hear whether y has a newer copy of its state"
		}},
		{"Y7", "a local call fails for its copy", func(r *Record, a []*Attempt) { refuse(a[4], "not_replicated") }},
		{"Y8", "a replicated call fails for nothing", func(r *Record, a []*Attempt) {
			refuse(a[4], "not_replicated")
			a[4].Class, a[4].Replicated = "copied", true
		}},
		{"Y9", "an inner call's write is lost", func(r *Record, a []*Attempt) {
			lose(r, 4*sec, 2*sec)
			a[3].Kind, a[3].Durability, a[3].Reply = "relay", replicated, &Exec{Op: a[3].Op, ID: "A", Key: "a/k", Gen: 1, Head: "p", Inner: write(r, "q")}
		}},
		{"Y10", "a kind that waits loses a write", func(r *Record, a []*Attempt) {
			lose(r, 4*sec, 2*sec)
			for _, e := range r.Execs {
				e.Key = "r/k"
			}
			for _, b := range a {
				b.Key = "r/k"
			}
		}},
		{"Y11", "an actor with no copy starts empty before its release", func(r *Record, a []*Attempt) {
			forget(r)
			r.Losses = []*Loss{{DC: "x", Since: 2500 * ms, At: 3500 * ms, Released: 5 * sec}}
		}},
		{"H3", "a lower version", func(r *Record, a []*Attempt) { a[1].Reply.Version = 2 }},
		{"H5", "an innocent is locked out", func(r *Record, a []*Attempt) { refuse(a[4], "unavailable"); a[4].Detail = "the actor is quarantined" }},
	} {
		r := sound()
		c.doctor(r, r.Attempts)
		if v := check(r); v.broken[c.item] == nil {
			t.Errorf("%s: %s held; %v broke", c.name, c.item, slices.Collect(maps.Keys(v.broken)))
		}
	}
}

// In these stories the datacenter y is cut off from 20 s to 30 s, and is falsely vouched for at 22 s. The actor A was destroyed at 7 s, and B took its key.
func TestAFalseVouchExplainsOnlyItsOwnAnswers(t *testing.T) {
	answer := func(dc, id, home string, sent, done T) *Attempt {
		a := &Attempt{Order: Order{Op: int64(sent)}, Kind: "auth", Key: "a/k", DC: dc, Sent: sent, Done: done, Outcome: "ok", ID: id, Home: home}
		if id == "" {
			a.Outcome, a.Code = "no", "not_found"
		}
		return a
	}
	ranAt := func(at T, a *Attempt) *Attempt { a.Kind, a.Pin, a.Reply = "get", a.ID, &Exec{At: at}; return a }
	destroyed := func(a *Attempt) *Attempt { a.Kind, a.Pin = "destroy", a.ID; return a }
	dead := func(dc, id string, sent T) *Attempt {
		a := answer(dc, "", "", sent, sent+ms)
		a.Kind, a.Pin, a.Code = "get", id, "stale_actor"
		return a
	}
	for _, c := range []struct {
		name, want string
		answers    []*Attempt
	}{
		{"A is back, and B was last seen before the vouch", "", []*Attempt{answer("y", "A", "y", 23*sec, 24*sec)}},
		{"A answers a call that was sent before the vouch", "", []*Attempt{dead("x", "A", 15*sec), ranAt(23*sec, answer("y", "A", "y", 21*sec, 24*sec))}},
		{"A answers another datacenter just after the heal", "", []*Attempt{answer("x", "A", "y", 30*sec, 31*sec)}},
		{"y does not know B", "", []*Attempt{answer("y", "", "", 23*sec, 24*sec), dead("y", "B", 25*sec)}},

		{"A is back before the vouch", "K1", []*Attempt{answer("y", "A", "y", 20*sec, 21*sec)}},
		{"A ran before the vouch, and answered after it", "K1", []*Attempt{ranAt(21*sec, answer("y", "A", "y", 21*sec, 24*sec))}},
		{"A stays once a witness is in reach", "K1", []*Attempt{answer("x", "B", "x", 23*sec, 24*sec), answer("y", "A", "y", 39*sec, 40*sec)}},
		{"A is back beyond the cut", "K1", []*Attempt{answer("x", "A", "y", 23*sec, 24*sec), answer("x", "B", "x", 25*sec, 26*sec)}},
		{"A is back in another home", "X8", []*Attempt{answer("x", "A", "x", 31*sec, 32*sec)}},
		{"B outlives a destroy that y acknowledged just after the heal", "X8", []*Attempt{destroyed(answer("y", "B", "x", 31*sec, 32*sec)), answer("x", "B", "x", 50*sec, 51*sec)}},
		{"B is unknown beyond the cut", "A1", []*Attempt{answer("x", "", "", 23*sec, 24*sec)}},
		{"B is called dead beyond the cut", "A1", []*Attempt{dead("x", "B", 23*sec)}},
		{"B was last seen after the vouch, and is gone for good", "A1", []*Attempt{answer("y", "B", "x", 31*sec, 32*sec), answer("x", "", "", 50*sec, 51*sec)}},
	} {
		r := sound()
		r.Attempts, r.Phases, r.Listings, r.Quiet = append(r.Attempts[:10], c.answers...), nil, nil, 0
		r.Lost["y"], r.Lie, r.Faults = 20*sec, [2]T{22 * sec, 38 * sec}, []*Fault{{"cut", "links", 20 * sec, 30 * sec}}
		v := &verdict{Record: r, broken: map[string][]string{}, counts: map[string]int{}}
		v.ops = groupBy(r.Attempts, func(a *Attempt) (int64, bool) { return a.Op, true })
		v.bindings(r.Attempts)
		found := slices.Sorted(maps.Keys(v.broken))
		onlyNotes := len(found) > 0 && !slices.ContainsFunc(found, func(item string) bool { return item[0] != '(' })
		if c.want == "" && !onlyNotes || c.want != "" && v.broken[c.want] == nil {
			t.Errorf("%s: want %s, and got %v", c.name, cmp.Or(c.want, "only notes"), found)
		}
	}
}

// A second copy answers with the generation 900 after a false vouch. The true one, last seen with 2, is rescheduled once a witness is in reach.
func TestEachCopyIsHeldToItsOwnGenerations(t *testing.T) {
	for gen, outlived := range map[uint64]bool{2: true, 3: false, 900: true} {
		r := sound()
		r.Lost["x"], r.Lie = 20*sec, [2]T{22 * sec, 38 * sec}
		r.Attempts, r.Execs = append(r.Attempts[:6],
			&Attempt{Order: Order{Op: 20}, Kind: "get", Key: "a/k", DC: "x", Sent: 23 * sec, Done: 24 * sec, Outcome: "ok", ID: "A", Home: "x",
				Reply: &Exec{At: 23 * sec, Op: 20, What: "get", ID: "A", Key: "a/k", Gen: 900, Parent: "q", Head: "q"}},
			&Attempt{Order: Order{Op: 21}, Kind: "reschedule", Key: "a/k", DC: "y", Sent: 40 * sec, Done: 41 * sec, Outcome: "ok", ID: "A", Home: "y"},
		), append(r.Execs[:3], &Exec{At: 23 * sec, What: "get", ID: "A", Key: "a/k", Gen: 900, Pid: 900, Parent: "q", Head: "q"},
			&Exec{At: 43 * sec, Turn: 43 * sec, What: "get", ID: "A", Key: "a/k", Gen: gen, Pid: int(gen), Parent: "q", Head: "q"})
		if got := check(r).broken["X6"]; (got != nil) != outlived {
			t.Errorf("a run of the generation %d after the reschedule: X6 has %q", gen, got)
		}
	}
}

// The namespace names x and y. x is lost at 10 s, its declaration ends at 20 s, and the actor is told in y at 30 s.
func TestOnlyARequestThatMayHavePickedTheLostHomeExplainsATelling(t *testing.T) {
	for _, c := range []struct {
		name, outcome        string
		sent, done, firstRun T
		explains             bool
	}{
		{"answered after the declaration", "ok", 12 * sec, 31 * sec, 30 * sec, true},
		{"in doubt before the loss", "maybe", 2 * sec, 3 * sec, 30 * sec, true},
		{"refused before the loss", "no", 2 * sec, 3 * sec, 30 * sec, false},
		{"answered before the loss", "ok", 2 * sec, 3 * sec, 3 * sec, false},
		{"sent once the actor had run in y", "ok", 12 * sec, 13 * sec, 5 * sec, false},
		{"sent after the declaration", "ok", 21 * sec, 31 * sec, 30 * sec, false},
	} {
		r := &Record{Allowed: []string{"x", "y"}, Lost: map[string]T{"x": 10 * sec}, Faults: []*Fault{{"berth", "dc declare-lost x --yes", 19 * sec, 20 * sec}}}
		h := &history{verdict: &verdict{Record: r, broken: map[string][]string{}, counts: map[string]int{}}, id: "A",
			all:   []*Attempt{{Kind: "add", DC: "z", Sent: c.sent, Done: c.done, Outcome: c.outcome}},
			execs: []*Exec{{What: "get", DC: "y", At: c.firstRun}, {What: "told", DC: "y", At: 30 * sec}}}
		if h.told(); (h.broken["D8"] == nil) != c.explains {
			t.Errorf("%s: D8 has %q", c.name, h.broken["D8"])
		}
	}
}

// The disks of x go back at 100 s, and a probe is refused at 120 s.
func TestOnlyABusyActorOfADamagedShardWaitsForReceipts(t *testing.T) {
	for _, c := range []struct {
		name, next string
		wrote      T
		waits      bool
	}{
		{"it wrote just before the loss", "told", 99 * sec, true},
		{"it was idle", "told", 60 * sec, false},
		{"its shard lost nothing", "add", 99 * sec, false},
	} {
		v := &verdict{Record: &Record{Lost: map[string]T{"x": 100 * sec}, Faults: []*Fault{{"rollback", "x-node-1", 100 * sec, 100 * sec}}},
			runs: map[string][]*Exec{"a/k": {{What: "add", At: c.wrote}, {What: c.next, At: 130 * sec}}}}
		if v.awaitsReceipts(&Attempt{Class: "own", Key: "a/k", To: "x", Sent: 120 * sec, Done: 121 * sec}) != c.waits {
			t.Errorf("%s: whether it may wait is not %t", c.name, c.waits)
		}
	}
}

// The reads are sent together, in this order, and x is lost at 5 s and z at 8 s.
func TestAnAnswerFromANewHomeNeedsALossBeforeIt(t *testing.T) {
	read := func(home string, second int) *Attempt {
		return &Attempt{Kind: "get", Done: T(second) * sec, Outcome: "ok", ID: "A", Home: home}
	}
	for _, c := range []struct {
		reads     []*Attempt
		explained bool
	}{
		{[]*Attempt{read("y", 9), read("x", 3)}, true},
		{[]*Attempt{read("x", 3), read("y", 9)}, true},
		{[]*Attempt{read("y", 4), read("x", 3)}, false},
		{[]*Attempt{read("y", 3), read("x", 9)}, false},
		{[]*Attempt{read("y", 9), read("x", 3), read("y", 4)}, false},
		{[]*Attempt{read("y", 9), read("x", 3), read("z", 6)}, true},
		{[]*Attempt{read("y", 9), read("x", 3), read("z", 6), read("y", 7)}, false},
	} {
		v := &verdict{Record: &Record{Declared: true, Lost: map[string]T{"x": 5 * sec, "z": 8 * sec}}, broken: map[string][]string{}}
		if v.moves(c.reads); (v.broken["E2"] == nil) != c.explained {
			t.Errorf("%v: E2 has %q", c.reads, v.broken["E2"])
		}
	}
}

// z takes no actors from 1 s on, and x is the nearest to it. The actor is told in y at 30 s.
func TestOnlyARequestThatMayHaveBeenSentOnToTheLostHomeExplainsATelling(t *testing.T) {
	for _, c := range []struct {
		name, outcome, from, lost string
		sent, firstRun            T
		explains                  bool
	}{
		{"in doubt at a closed datacenter", "maybe", "z", "x", 5 * sec, 30 * sec, true},
		{"refused", "no", "z", "x", 5 * sec, 30 * sec, false},
		{"answered", "ok", "z", "x", 5 * sec, 30 * sec, false},
		{"at an open datacenter", "maybe", "y", "x", 5 * sec, 30 * sec, false},
		{"a farther one was lost", "maybe", "z", "w", 5 * sec, 30 * sec, false},
		{"sent after the loss", "maybe", "z", "x", 11 * sec, 30 * sec, false},
		{"it had run in y before the loss", "maybe", "z", "x", 5 * sec, 6 * sec, false},
	} {
		trips := map[string]int{"x": 10, "w": 20}
		r := &Record{Lost: map[string]T{c.lost: 10 * sec}, RTT: map[string]map[string]int{"y": trips, "z": trips}, Evacuations: []*Evacuation{{DC: "z", From: sec, To: never}}}
		h := &history{verdict: &verdict{Record: r, broken: map[string][]string{}, counts: map[string]int{}}, id: "A",
			all:   []*Attempt{{Kind: "add", DC: c.from, Sent: c.sent, Done: c.sent + sec, Outcome: c.outcome}},
			execs: []*Exec{{What: "get", DC: "y", At: c.firstRun}, {What: "told", DC: "y", At: 30 * sec}}}
		if h.told(); (h.broken["D8"] == nil) != c.explains {
			t.Errorf("%s: D8 has %q", c.name, h.broken["D8"])
		}
	}
}
