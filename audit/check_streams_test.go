package main

import "time"

func (t *tale) stream() (*op, *execution) {
	o, e := t.call(add)
	o.Deeds.Parts, o.Stream = 3, &stream{}
	for i := range o.Deeds.Parts {
		o.Stream.Parts = append(o.Stream.Parts, heard{At: e.At, Run: e.Run, Index: i})
	}
	return o, e
}

// unanswered makes a call that fails with "maybe".
func (t *tale) unanswered() *execution {
	o, e := t.call(add)
	refuse(o, "timeout", true)
	return e
}

// leave makes a long stream, whose handler goes on for a while after its caller has left.
func (t *tale) leave(goesOn time.Duration) {
	o, e := t.stream()
	o.Deeds, o.Stream.Leave, e.Lasted = deeds{Parts: longStream, Gap: time.Second}, 3, goesOn
	refuse(o, canceled, true)
}

// breakUnheard makes a stream that opens after a wait, and breaks after a silence.
func (t *tale) breakUnheard(wait, silence time.Duration) {
	o := t.ask(add)
	o.Stream, o.End = &stream{Opened: o.Start + wait}, o.Start+wait+silence
	refuse(o, "stream_broken", true)
}

func (t *tale) repeatLosingParts(first *op) {
	o := t.ask(add)
	o.Repeats, o.Stream, o.answer = first.N, &stream{}, answer{Code: "parts_lost", ID: t.id}
}

var streamDoctorings = []doctoring{
	{"a stream, and its repeat", "", func(t *tale) { o, _ := t.stream(); t.repeatLosingParts(o) }},
	{"a stream breaks", "", func(t *tale) {
		o, _ := t.stream()
		o.Stream.Parts = o.Stream.Parts[:1]
		refuse(o, "stream_broken", true)
	}},
	{"a blackout kills a handler", "", func(t *tale) { t.leave(0); t.fault(outage, "east", "east-node-1") }},
	{"a caller leaves", "", func(t *tale) { t.leave(time.Second) }},
	{"a stream opens just in time, and loses its host", "", func(t *tale) { t.breakUnheard(9*time.Second, 5*time.Second) }},

	{"a stream opens late", tenSeconds, func(t *tale) { t.breakUnheard(11*time.Second, 0) }},
	{"a stream opens, and hangs", tenSeconds, func(t *tale) { t.breakUnheard(time.Second, 7*time.Second) }},
	{"a part is skipped", partsInOrder, func(t *tale) {
		o, _ := t.stream()
		o.Stream.Parts = o.Stream.Parts[1:]
		refuse(o, "stream_broken", true)
	}},
	{"a part is repeated", partsInOrder, func(t *tale) { o, _ := t.stream(); o.Stream.Parts[2] = o.Stream.Parts[1] }},
	{"a result comes before the last part", partsInOrder, func(t *tale) { o, _ := t.stream(); o.Stream.Parts = o.Stream.Parts[:2] }},
	{"parts are of two runs", partsInOrder, func(t *tale) { o, e := t.stream(); o.Stream.Parts[1].Run = e.Prev }},
	{"a part leaves before an earlier save", partsAfterSaves, func(t *tale) {
		earlier := t.unanswered()
		o, _ := t.stream()
		refuse(o, "stream_broken", true)
		t.state = earlier.Prev
		t.call(get)
	}},
	{"a stream is retried", notRetried, func(t *tale) {
		o, e := t.stream()
		refuse(o, "stream_broken", true)
		t.state, t.now = e.Prev, t.now+time.Second
		t.execute(add, o.N)
	}},
	{"a stream starts twice before its first part", notRetried, func(t *tale) {
		o, e := t.stream()
		t.state = e.Prev
		t.execute(add, o.N).At -= time.Millisecond
	}},
	{"a stream starts twice unheard", notRetried, func(t *tale) {
		o, e := t.stream()
		refuse(o, "timeout", true)
		o.Stream.Parts, t.state = nil, e.Prev
		t.execute(add, o.N).Overdue = true
	}},
	{"parts_lost for a call that failed", partsLostIsTrue, func(t *tale) { e := t.unanswered(); e.Failed = true; t.repeatLosingParts(t.Ops[e.Op-1]) }},
	{"parts_lost for a call that was not saved", partsLostIsTrue, func(t *tale) {
		e := t.unanswered()
		t.repeatLosingParts(t.Ops[e.Op-1])
		t.state = e.Prev
		o, _ := t.call(add)
		o.Repeats, o.Pin = e.Op, t.id
	}},
	{"a handler never ends", streamsCancel, func(t *tale) { t.leave(0) }},
	{"a handler outlives its caller", streamsCancel, func(t *tale) { t.leave(9 * time.Second) }},
}

// inner enters a call that an actor is to make.
func (t *tale) inner(key string) *op {
	o := t.ask(add)
	o.Key, o.answer = key, answer{Code: unseen, Maybe: true}
	return o
}

// reach runs an inner call on the actor L, after the run prev, and hands its reply to the outer run.
func (t *tale) reach(outer *execution, o *op, prev string) *execution {
	state := t.state
	e := t.execute(add, o.N)
	e.Key, e.ID, e.Prev, e.From, t.state = o.Key, "L", prev, outer.Run, state
	outer.Inner = append(outer.Inner, innerAnswer{o.N, answer{Run: e.Run}})
	return e
}

// callBack has the actor call a ledger, which calls it back and is answered a.
func (t *tale) callBack(a answer) (back *op, middle *execution) {
	o, back := t.inner(aLedger), t.inner(board)
	_, outer := t.call(add)
	middle = t.reach(outer, o, "")
	middle.Inner = []innerAnswer{{back.N, a}}
	return back, middle
}

// displace has a handler run twice, and its second run's call be refused because the first's has its place.
func (t *tale) displace(sameBody bool) {
	o, first := t.inner(aLedger), t.unanswered()
	once := t.reach(first, o, "")
	t.state = first.Prev
	second := t.execute(add, first.Op)
	again := t.reach(second, o, once.Run)
	second.Inner[0].answer = answer{Code: keyReused, Maybe: true, Detail: "this run sent another body in its place"}
	if t.state = first.Prev; sameBody {
		once.From, again.From = anyRun, anyRun
	}
}

const aLedger = hooked + "/ledger"

var innerDoctorings = []doctoring{
	{"a second run gets the first's reply", "", func(t *tale) {
		o, first := t.inner(aLedger), t.unanswered()
		t.reach(first, o, "").From = anyRun
		t.state = first.Prev
		t.execute(add, first.Op).Inner = first.Inner
	}},
	{"a second run writes another body", "", func(t *tale) {
		o, first := t.inner(aLedger), t.unanswered()
		once := t.reach(first, o, "")
		t.state = first.Prev
		t.reach(t.execute(add, first.Op), o, once.Run)
	}},
	{"a second run is refused for another body", "", func(t *tale) { t.displace(false) }},
	{"a cycle is refused", "", func(t *tale) { t.callBack(answer{Code: "call_cycle"}) }},

	{"a second run is refused for the same body", properError, func(t *tale) { t.displace(true) }},
	{"a second run writes again", innerOnce, func(t *tale) {
		o, first := t.inner(aLedger), t.unanswered()
		once := t.reach(first, o, "")
		t.state = first.Prev
		once.From, t.reach(t.execute(add, first.Op), o, once.Run).From = anyRun, anyRun
	}},
	{"another body gets the first's reply", innerReply, func(t *tale) {
		o, first := t.inner(aLedger), t.unanswered()
		t.reach(first, o, "")
		t.state = first.Prev
		t.execute(add, first.Op).Inner = first.Inner
	}},
	{"the second call gets the first's reply", innerReply, func(t *tale) {
		o, next := t.inner(aLedger), t.inner(aLedger)
		_, outer := t.call(add)
		outer.Inner = append(outer.Inner, innerAnswer{next.N, answer{Run: t.reach(outer, o, "").Run}})
	}},
	{"an inner write is undone with the outer", innerStays, func(t *tale) {
		t.reach(t.unanswered(), t.inner(aLedger), "")
		o, e := t.call(get)
		o.Key, o.ID, e.Key, e.ID, e.Prev = aLedger, "L", aLedger, "L", ""
	}},
	{"a call leaves before an earlier save", callsAfterSaves, func(t *tale) {
		o, earlier := t.inner(aLedger), t.unanswered()
		t.reach(t.unanswered(), o, "")
		t.state = earlier.Prev
		t.call(get)
	}},
	{"a cycle waits", cycleFails, func(t *tale) { _, middle := t.callBack(answer{Code: noAnswer, Maybe: true}); middle.Lasted = innerWait }},
	{"a cycle waits, and is then called overload", cycleFails, func(t *tale) {
		_, middle := t.callBack(answer{Code: "overloaded", Retryable: true})
		middle.Lasted = innerWait
	}},
	{"a cycle runs", cycleFails, func(t *tale) {
		back, middle := t.callBack(answer{Code: "call_cycle"})
		t.execute(add, back.N).From = middle.Run
	}},
}
