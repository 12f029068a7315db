package main

import (
	"regexp"
	"slices"
	"strconv"
	"time"

	"berth.dev/berth/client"
)

const (
	noWay     = 9 * time.Second  // the documents say that a socket waits about 12 s for a way to its home
	afterHeal = 6 * time.Second  // and that the way may be found so long after
	unheard   = 30 * time.Second // by then a socket has gone on or closed: they say 20 s
)

var codeAndDetail = regexp.MustCompile(`^[a-z_]+:`)

func (c *checker) checkCloseCode(o *op, l *life, homes stays) {
	s := o.Socket
	if s.Code != 0 {
		c.judge(properClose)
		c.checked["closes with "+strconv.Itoa(s.Code)]++
	}
	proper := true
	switch s.Code {
	case 0, kicked:
	case client.CloseDestroyed:
		proper = !slices.ContainsFunc(l.sightings, func(seen *op) bool { return seen.Start > s.Ended }) &&
			slices.ContainsFunc(c.changes[l.key], func(d *op) bool { return d.Kind == destroy && d.Start < s.Ended && (d.ok() || d.Maybe) })
	case client.CloseFailed: // a handler that overruns fails too
		proper = s.Fails != 0 || s.Overruns || !c.timed
	case client.CloseLost, client.CloseBroken:
	default: // these clients never read slowly
		proper = s.Code == client.CloseTooSlow && !c.timed
	}
	if !proper || s.Code != 0 && s.Code != kicked && s.Code != client.CloseBroken && !codeAndDetail.MatchString(s.Reason) {
		c.violate(properClose, o)
	}
	if !c.timed {
		return
	}
	switch {
	case s.Code == client.CloseBroken && !c.heldBadly(o, s.Ended) && !c.fellSilent(o), s.Code == client.CloseLost && !c.mayBreak(o, l, homes, s.Ended):
		c.violate(staysOpen, "none of the documented causes explains this close", o)
	case s.Code != client.CloseBroken && s.Code != client.CloseLost:
		c.judge(staysOpen)
	}
}

// mayHold reports whether the fault may be of the node that holds a socket. The Go client does not say which that is.
func (f *fault) mayHold(o *op) bool {
	return f.strikes(o) || o.Node == "" && f.DC == o.DC && (f.Kind == nodeDown || f.Kind == nodeFroze || f.Kind == churn || f.stops())
}

func (c *checker) heldBadly(o *op, at moment) bool {
	return c.during(max(o.Start, at-failover), at, func(f *fault) bool { return f.mayHold(o) })
}

// fellSilent reports whether a socket's node may have lost power since it was last heard. That closes nothing, so the
// client learns of it only when it next sends or probes.
func (c *checker) fellSilent(o *op) bool {
	s, last := o.Socket, o.Start
	if len(s.Heard) > 0 {
		last = s.Heard[len(s.Heard)-1].At
	}
	return c.during(max(last, s.Ended-stall), s.Ended, func(f *fault) bool {
		// If its first message since was to a machine that was back, it learned then.
		next := slices.IndexFunc(s.Sent, func(sent moment) bool { return sent > f.Start })
		return f.Kind == nodeFroze && f.mayHold(o) && (next < 0 || s.Sent[next] < f.End || s.Ended < s.Sent[next]+failover)
	})
}

// mayBreak reports whether the documents let a socket close with 1012 at some moment.
func (c *checker) mayBreak(o *op, l *life, homes stays, at moment) bool {
	home := func(dc string) bool { return homes.allow(dc, max(o.Start, at-unheard), at) }
	abroad := slices.ContainsFunc(c.dcs, func(dc string) bool { return dc != o.DC && home(dc) })
	return c.heldBadly(o, at) || slices.ContainsFunc(c.Faults, func(f *fault) bool {
		if f.stops() {
			return home(f.DC) && f.overlaps(max(o.Start, at-unheard), at)
		}
		if f.Kind != links || at < f.Start+noWay || at > f.End+afterHeal || f.End-f.Start < noWay {
			return false
		}
		// A caller waits for other actors, and a change may wait for the heal: either takes no message meanwhile.
		if in(l.key, caller) || slices.ContainsFunc(c.changes[l.key], func(change *op) bool { return f.overlaps(change.Start, change.End+briefly) && change.Start < at-noWay }) {
			return true
		}
		return abroad && !c.during(f.Start, f.End, func(exact *fault) bool {
			return exact.Kind == oneLink || exact.Kind == isolate && exact.DC != o.DC && !home(exact.DC)
		})
	})
}

// checkSocketTime checks that a socket went on or closed.
func (c *checker) checkSocketTime(o *op, l *life) {
	s := o.Socket
	troubled := c.during(o.Start, s.Ended, func(f *fault) bool { return f.mayHold(o) })
	if dead := l.dead; dead != nil && dead.End < s.Ended+time.Second && !troubled {
		c.judge(destroyCloses)
		limit := unheard
		if c.tranquil(dead.End, dead.End+briefly) {
			limit = briefly
		}
		if s.Ended > max(dead.End, o.End)+limit {
			c.violate(destroyCloses, dead, o)
		}
	}
	acked := make([]moment, len(s.Sent))
	for _, h := range s.Heard {
		if h.Ack > 0 && h.Ack <= len(acked) {
			acked[h.Ack-1] = h.At
		}
	}
	for i, sent := range s.Sent {
		if acked[i] == 0 {
			acked[i] = s.Ended
		}
		if i > 0 {
			sent = max(sent, acked[i-1]) // it is enough that the actor is taking them
		}
		limit, probe := unheard, &op{DC: o.DC, Node: o.Node, Start: sent, End: sent + briefly}
		if residence(o.Key) == o.DC && !c.disturbed(probe, o.DC) {
			limit = briefly
			if cut := c.within(isolate, probe, rerouting); cut != nil && cut.DC == o.DC {
				c.checked["messages in a cut-off home"]++
			}
		} else if troubled {
			continue
		}
		c.judge(goesOn)
		if acked[i] > sent+limit {
			c.violate(goesOn, "no acknowledgement and no close, for message", i+1, o)
			return
		}
	}
}

// checkLastWords checks that the actor got all that a client sent before it closed.
func (c *checker) checkLastWords(o *op, conn string, l *life, homes stays) {
	s := o.Socket
	for _, e := range c.hooksOf[conn] {
		found, known := c.left(e.Prev).conns[conn]
		if e.Method != closed || c.witness[e] == nil || !s.Polite || s.Fails != 0 || !known || found.closing {
			continue
		}
		excused := false
		// The hook comes first if the socket's node was frozen, so that its client could not be told of the close.
		for at := min(s.Ended, e.At); at < e.At+e.Blur+time.Second && !excused; at += time.Second {
			excused = c.mayBreak(o, l, homes, at) || e.Code == client.CloseFailed && c.disturbed(&op{Start: at, End: at}, e.DC)
		}
		if excused {
			continue
		}
		c.judge(lastWords)
		if found.received != len(s.Sent) || e.Code != 1000 {
			c.violate(lastWords, o, "the messages handled were", found.received, e)
		}
	}
}
