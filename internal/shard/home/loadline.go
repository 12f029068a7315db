package home

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A host loads only a few large states of a shard at a time, and the others wait in a line there. Gateways cannot see that
// line: it counts as time at the actor, and calls to other actors do not meet it. So a host whose line is long counts as
// full, and gets no more actors. Otherwise wakes would be admitted until their calls timed out in the line.
const (
	// longLoadLine is as long a burst as a gateway queues. It is over doubtAfter, so that a frozen host is in doubt
	// before it seems full, and calls wait for another host and are not refused.
	longLoadLine = 2 * time.Second
	// With fewer in the line, the wait comes from a few huge states and not from overload.
	minLoadLine = 8
)

// loadLine is the actors whose host has been sent the first page of their state, and has yet to ask for the second.
// The oldest is first.
type loadLine []waitingLoad

type waitingLoad struct {
	actor *actor
	since time.Duration
}

func (l *loadLine) add(now time.Duration, a *actor) {
	l.expire(now)
	*l = append(*l, waitingLoad{a, now})
}

// remove also drops those ahead of the actor. A host asks in order, so it has stopped those, or never got their first page.
func (l *loadLine) remove(a *actor) {
	l.drop(1 + slices.IndexFunc(*l, func(w waitingLoad) bool { return w.actor == a }))
}

// expire keeps pages that were lost from making a host seem full for good.
func (l *loadLine) expire(now time.Duration) {
	for len(*l) > 0 && now-(*l)[0].since > wire.MaxTimeout {
		l.drop(1)
	}
}

func (l *loadLine) drop(n int) {
	clear((*l)[:n])
	*l = (*l)[n:]
}

func (l *loadLine) long(now time.Duration) bool {
	l.expire(now)
	return len(*l) >= minLoadLine && now-(*l)[0].since > longLoadLine
}
