package standby

import (
	"cmp"
	"time"
)

// Each queued actor belongs to one of two streams, which have separate memory and separate windows.
//
// The steady stream has the actors whose copies are current but for their latest Saves. It is part of the cost of a write: it is sent
// at once, and Saves wait if it is full (send_line.go). The backlog has every other actor, and is background work (send_backlog.go).
// If the two shared a queue, a backlog would fill it, current actors' Saves would be dropped, and those actors would join the
// backlog as fast as others left it.
//
// An actor leaves the steady stream as soon as anything but load holds it up: a standby that does not answer, a refusal, a move,
// a recovery. So no fault elsewhere can make this home's writers wait for long. If it was load after all, send_arrears.go applies.
// See journal/two-streams.md.
const (
	// stallAfter is how long the steady stream may go unacknowledged, and so the longest that a cut can delay a Save.
	stallAfter = 900 * time.Millisecond
	// targetLag is what the steady stream's limit aims at while writers outrun it.
	targetLag = 3 * sendEvery
	// The limit stays above this part of the memory. A long round trip is late at any rate of writes.
	leastLimitPart = 16
	// The steady stream may have up to so many times its memory under way. See freeSent.
	roomTimes = 16
)

// usage is the memory that one stream takes.
type usage struct {
	actors int
	bytes  int // of their Saves
}

// steady is an outbound's steady stream.
type steady struct {
	usage
	namespaces int // that have Saves in it

	unansweredSince time.Duration // or 0 if the holder has acknowledged a state since the last delta was sent
	advancedAt      time.Duration // when the holder last acknowledged some of its Saves
	lostAt          time.Duration // when a frame was last found to be lost
	lag             time.Duration // the age of its oldest Save, at the last tick

	// limit is how many bytes it may have before writers wait, or 0 if only its room limits it.
	limit   int
	copied  amount        // in about the last second
	slowest time.Duration // the greatest age of a Save that was acknowledged since the last tick
}

// amount counts Saves and their bytes apart, since either may be what limits a copy.
type amount struct{ saves, bytes int }

func (a *amount) add(saves, bytes int) { a.saves, a.bytes = a.saves+saves, a.bytes+bytes }

func (a amount) exceeds(b amount) bool { return a.saves > b.saves || a.bytes > b.bytes }

// flowing reports whether the holder is taking the steady stream, so that a short wait would make room in it.
func (o *outbound) flowing() bool { return !o.noRoom && (o.answering() || o.onlySlow()) }

func (o *outbound) answering() bool {
	since := o.steady.unansweredSince
	return o.open() && (since == 0 || o.s.t.Now-since < stallAfter)
}

// steadyRoom is how many bytes of the steady stream's Saves may be unacknowledged.
func (o *outbound) steadyRoom() int {
	memory := o.s.queueBytes()
	return max(memory, min(roomTimes*max(minWindow, memory), maxWindow))
}

// freeSent frees the entries of an actor's first Saves, which have been sent, if the steady stream is short of memory.
// Otherwise only a queue's worth could pass in each round trip, and a small queue would refuse writers that the link could carry.
// They still count against its room, so the lag stays bounded. If their frame is lost, the state goes from the store.
func (o *outbound) freeSent(a *queued, saves int) {
	if memory := o.s.queueBytes(); a.behind || o != o.s.main || o.steady.bytes <= memory/2 || o.steadyRoom() == memory {
		return
	}
	for i := saves - 1; i >= 0 && !a.saves[i].freed; i-- {
		a.saves[i].Entries, a.saves[i].freed = nil, true
	}
}

// forgetFreed comes before anything that might send an actor's Saves again, and reports whether any had been freed.
func (o *outbound) forgetFreed(a *queued) bool {
	n := 0
	for n < len(a.saves) && a.saves[n].freed {
		n++
	}
	a.dropped += n
	a.trim(o, n)
	return n > 0
}

func (o *outbound) streamOf(a *queued) *usage {
	if a.behind {
		return &o.backlog.usage
	}
	return &o.steady.usage
}

// hold counts a change in the bytes of an actor's Saves.
func (o *outbound) hold(a *queued, bytes int) {
	a.bytes += bytes
	o.streamOf(a).bytes += bytes
	if ns := a.namespace; !a.behind && o == o.s.main && bytes != 0 {
		if ns.steadyBytes == 0 {
			o.steady.namespaces++
		}
		if ns.steadyBytes += bytes; ns.steadyBytes == 0 {
			o.steady.namespaces--
		}
	}
}

func (o *outbound) setBehind(a *queued, behind bool) {
	bytes := a.bytes
	o.hold(a, -bytes)
	o.streamOf(a).actors--
	a.behind = behind
	o.streamOf(a).actors++
	o.hold(a, bytes)
}

// fallBehind moves an actor to the backlog, where it keeps its place in the queue and its Saves only if there is room.
// A detour has no backlog, since it has only the actors for which someone waits.
func (o *outbound) fallBehind(a *queued) {
	if a.behind || a.removed() || o != o.s.main {
		return
	}
	o.forgetFreed(a)
	hasPlace := o.backlogHasPlace()
	o.setBehind(a, true)
	a.surplus, a.owed = a.surplus || !hasPlace, a.owed || a.dropped+len(a.saves) > 0 && o.owesSaves(a.namespace)
	switch {
	case !hasPlace && len(a.waiters) == 0 && !a.expected && !a.awaitsAnswer():
		o.evict(a)
	case !o.keeps(a, 0):
		o.dropSaves(a)
	}
}

// rejoinSteady moves an actor that has just been acknowledged back to the steady stream, if it lacks only recent Saves.
// A busy actor is never caught up, and so would never leave the backlog otherwise.
func (o *outbound) rejoinSteady(a *queued) {
	recent := len(a.saves) > 0 && a.start() == a.acked.number && o.s.t.Now-a.saves[0].written.at < targetLag
	if a.behind && recent && !a.whole && a.upload == nil && o.flowing() && o.steadyHasPlace() && o.steady.bytes+a.bytes <= o.steadyRoom() {
		o.setBehind(a, false)
		a.surplus, a.wasWellBehind, a.owed = false, false, false
		o.list(a)
	}
}

func (o *outbound) steadyHasPlace() bool { return o.steady.actors < o.maxActors() }

// keeps reports whether an actor's stream has room for so many more bytes of its Saves. Nothing makes the writers of a backlog
// or a detour wait for room. So there one actor may take only half, or it could have all the others sent whole.
func (o *outbound) keeps(a *queued, bytes int) bool {
	if !a.behind && o == o.s.main {
		return o.steady.bytes+bytes <= o.steadyRoom()
	}
	room := o.s.queueBytes()
	if a.behind && o.backlog.bytes+o.backlog.stale.packed+bytes > o.backlogRoom() {
		return false
	}
	return o.streamOf(a).bytes+bytes <= room && a.bytes+bytes <= room/2
}

// steadyLimit is how many bytes the steady stream may have before writers wait.
func (o *outbound) steadyLimit() int {
	most := o.highestLimit()
	if o.strain.pressing(o.s.t.Now) {
		return min(o.strainedLimit(), most)
	}
	return min(cmp.Or(o.steady.limit, most), most)
}

// highestLimit leaves an eighth of the room to the namespaces that write little, and to actors that come back from the backlog.
// Room beyond the memory is used only as far as the link has lately carried that much in time, or a burst would lie seconds behind.
func (o *outbound) highestLimit() int {
	proven := int(float64(o.steady.copied.bytes) * targetLag.Seconds())
	return min(o.steadyRoom(), max(o.s.queueBytes(), minWindow, proven)) * 7 / 8
}

func (o *outbound) leastLimit() int { return o.s.queueBytes() / leastLimitPart }

// crowded reports whether the steady stream is so full that its Saves should no longer gather.
func (o *outbound) crowded() bool {
	return o.steady.bytes >= min(o.steadyLimit(), o.s.queueBytes())/4 || o.steady.actors >= o.maxActors()/4
}

// lacksRoom reports whether a namespace's Save of so many bytes must wait for the steady stream.
func (o *outbound) lacksRoom(ns *namespace, bytes int) bool {
	k := &o.steady
	if k.bytes == 0 {
		return false
	}
	full := k.bytes >= o.steadyLimit() || k.actors >= o.maxActors()*7/8
	heavy := 2*ns.steadyBytes*k.namespaces >= k.bytes
	return full && heavy || k.bytes+bytes > o.steadyRoom() || !o.steadyHasPlace()
}

// noteCopied follows the acknowledgement of some of the steady stream's Saves.
func (k *steady) noteCopied(now time.Duration, saves []queuedSave) {
	for _, save := range saves {
		k.copied.add(1, save.bytes)
		k.advancedAt, k.slowest = now, max(k.slowest, now-save.written.at)
	}
}

// reviewSteady runs at each tick. It empties a stream that has stalled, and keeps any other to what is copied within targetLag.
// The room alone would allow a lag of several round trips, which take seconds on a home that is short of CPU.
func (o *outbound) reviewSteady() {
	k, flowing := &o.steady, o.flowing()
	k.lag = 0
	for i := len(o.all) - 1; i >= 0 && k.actors > 0; i-- { // backward, since a removal moves the last actor
		switch a := o.all[i]; {
		case a.behind:
		case !flowing:
			o.fallBehind(a)
		case len(a.saves) > 0:
			k.lag = max(k.lag, o.s.t.Now-a.saves[0].written.at)
		}
	}
	switch {
	case !flowing || k.limit >= o.steadyRoom():
		k.limit = 0
	case k.slowest > targetLag:
		k.limit = max(o.leastLimit(), int(float64(k.copied.bytes)*targetLag.Seconds()))
	case k.slowest > 0 || k.bytes == 0:
		k.limit = int(float64(k.limit) * float64(targetLag) / float64(max(k.slowest, targetLag/2)))
	}
	const kept = int(time.Second/sendEvery) - 1
	k.slowest, k.copied = 0, amount{k.copied.saves * kept / (kept + 1), k.copied.bytes * kept / (kept + 1)}
}
