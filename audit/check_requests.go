package main

import (
	"cmp"
	"slices"
	"time"
)

// onTheWay allows for all that may delay the enforced deadline: the latency to the home, and a busy process.
const onTheWay = 500 * time.Millisecond

func (o *op) deadline() moment {
	return max(o.Start, o.Written) + cmp.Or(o.Timeout, 10*time.Second) + onTheWay
}

// checkDeadline checks that a handler did not start after the deadline of its request.
func (c *checker) checkDeadline(e *execution, o *op) {
	if e.From != "" || o.Stream != nil || !o.Expires && (!c.timed || o.Node != "" && o.Written == 0) {
		return
	}
	c.judge(startsInTime)
	deadline := o.deadline()
	if e.after(deadline) && o.Keyed {
		// A repeat may join a call that is still waiting, which then runs on the repeat's time.
		for _, repeat := range c.byKey[o.Key] {
			if repeat.first() == o.first() && repeat.Start < e.At+e.Blur {
				deadline = max(deadline, repeat.deadline())
			}
		}
	}
	// A host that is frozen just after giving a handler its turn runs it on thawing.
	admitted := slices.ContainsFunc(c.Faults, func(f *fault) bool {
		return f.Kind == hostFroze && f.Process == e.Host && o.Start < f.Start+100*time.Millisecond && e.At < f.End+time.Second && c.witness[e] == nil
	})
	if o.Expires || e.after(deadline) && !admitted {
		c.violate(startsInTime, o, e)
	}
}

// checkBorrowedKey checks a call that has the idempotency key of a different call, which succeeded.
func (c *checker) checkBorrowedKey(o *op) {
	first := c.op(o.Borrows)
	switch {
	case o.Subject != first.Subject:
		c.judge(keysAreOwn)
		if o.Code == keyReused || o.ok() && o.Run == first.Run {
			c.violate(keysAreOwn, first, o)
		}
	// An actor that loses its state forgets its keys.
	case !c.during(first.Start, o.End, func(f *fault) bool { return f.Kind == dataLoss || f.Kind == lost }):
		c.judge(reuseRefused)
		if o.ok() {
			c.violate(reuseRefused, first, o)
		}
	}
}

// checkFailedSocket checks that a socket which closed with 1011 had heard the acknowledgement of every message that was ever saved.
func (c *checker) checkFailedSocket(o *op, conn string) {
	c.judge(nothingAfter1011)
	acked := 0
	for _, h := range o.Socket.Heard {
		acked = max(acked, h.Ack)
	}
	for _, e := range c.hooksOf[conn] {
		if e.Method == message && e.Number > acked && c.witness[e] != nil {
			c.violate(nothingAfter1011, o, e, c.witness[e])
			return
		}
	}
}

// checkEmigrant checks that the alarm of an actor which moved out of a lost datacenter did not wait for the last reading to wake it.
func (c *checker) checkEmigrant(l *life) {
	reading := slices.IndexFunc(c.byKey[l.key], func(o *op) bool { return o.Final })
	ring := slices.IndexFunc(l.executions, func(e *execution) bool { return e.Rang != nil })
	if !c.timed || reading < 0 || ring < 0 {
		return
	}
	c.judge(movedAlarmRings)
	if l.executions[ring].At > c.byKey[l.key][reading].Start {
		c.violate(movedAlarmRings, c.changes[l.key], l.executions[ring])
	}
}
