package main

import (
	"time"

	"berth.dev/berth/client"
)

// borrow makes a call with the idempotency key of the tale's last write.
func (t *tale) borrow(subject string) *op {
	t.Ops[2].Subject = "alice"
	o, _ := t.call(get)
	o.Subject, o.Borrows = subject, 3
	return o
}

// hurry makes a call with a timeout of 300 ms, which gets no answer in time and whose handler starts after some delay.
func (t *tale) hurry(delay time.Duration) *op {
	o, e := t.call(get)
	o.Node, o.Timeout, o.Written, e.At = "n1", 300*time.Millisecond, o.Start, o.Start+delay
	refuse(o, "timeout", true)
	return o
}

var requestDoctorings = []doctoring{
	{"a hurried call starts in time", "", func(t *tale) { t.hurry(200 * time.Millisecond) }},
	{"another subject's call runs", "", func(t *tale) { t.borrow("bob") }},

	{"a call starts after its deadline", startsInTime, func(t *tale) { t.hurry(time.Second) }},
	{"a call that expired in a frozen node starts", startsInTime, func(t *tale) { t.hurry(0).Expires = true }},
	{"a call that expired in a frozen node revives its key", unasked, func(t *tale) {
		o := t.ask(add)
		refuse(o, "timeout", false)
		o.Expires = true
		t.destroy()
		t.id = "B"
		t.ask(consistent)
	}},
	{"one subject's key gets in another's way", keysAreOwn, func(t *tale) {
		o := t.borrow("bob")
		refuse(o, keyReused, false)
		o.Retryable = false
	}},
	{"a key is used for two requests", reuseRefused, func(t *tale) { t.borrow("alice") }},
	{"a message is saved after 1011", nothingAfter1011, func(t *tale) {
		t.open()
		t.say()
		s := t.socket.Socket
		s.Heard, s.Overruns, s.Code, s.Reason = s.Heard[:len(s.Heard)-1], true, client.CloseFailed, "actor_timeout: too slow"
		t.call(get)
	}},
	{"a moved actor's alarm waits for a call", movedAlarmRings, func(t *tale) {
		t.key, t.id, t.state = hooked+"/"+emigrant, "B", ""
		t.fault(outage, "east", "its shards")
		s := t.set("a", 1)
		t.ask(consistent).Final = true
		t.ring(s)
		t.call(get)
	}},
}
