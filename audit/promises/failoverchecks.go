//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// regainsWithin is how long after an outage its datacenter may still lack a majority, as for every other heal.
const regainsWithin = 11 * sec

// wasOut says whether a datacenter may have lacked a majority at some time between two.
func (r *Record) wasOut(dc string, from, to T) bool {
	return slices.ContainsFunc(r.Outages, func(o *Outage) bool { return (o.DC == "" || o.DC == dc) && o.From < to && from-regainsWithin < o.To })
}

// homesOf lists where a socket's actor may have been from some time until the socket closed: where it had last run,
// where it ran afterwards, and where a move may have taken it since.
func (v *verdict) homesOf(s *Socket, from T, all []*Attempt) (homes []string) {
	var last T
	for _, e := range v.runs[s.Key] {
		switch {
		case e.ID != s.ID || e.At > s.Closed:
		case e.At < from:
			homes, last = []string{e.DC}, e.At
		default:
			homes = append(homes, e.DC)
		}
	}
	for _, a := range all {
		if a.Kind == "move" && a.Sent < s.Closed && (a.Outcome == "maybe" || a.ok() && a.Done > last) {
			homes = append(homes, a.To)
		}
	}
	return homes
}

// lostItsHome says whether a socket's actor fails over, and its own home may have lacked a majority when the socket closed.
func (v *verdict) lostItsHome(s *Socket, all []*Attempt) bool {
	return failsOver(s.Key) && slices.ContainsFunc(v.Outages, func(o *Outage) bool {
		return o.From < s.Closed && s.Closed-regainsWithin < o.To && (o.DC == "" || slices.Contains(v.homesOf(s, max(o.From, s.Opened), all), o.DC))
	})
}

// hadNoHost says whether a socket closed because its actor had taken no message for 20 s, in which every host of one of its homes was dead.
func (v *verdict) hadNoHost(s *Socket, homes []string) bool {
	return strings.Contains(s.Reason, "has not taken a message") && slices.ContainsFunc(homes, func(dc string) bool {
		return !slices.ContainsFunc(hostsOf(dc), func(host string) bool {
			return v.during(s.Closed-19*sec, s.Closed-19*sec, func(f *Fault) bool { return f.Name == host && f.To > s.Closed-atOnce }) == nil
		})
	})
}

// rehomes says whether Berth may by itself have taken a key's actor out of a datacenter between two times.
func (r *Record) rehomes(key, dc string, from, to T) bool {
	return follows(key) || failsOver(key) && r.wasOut(dc, from, to) || r.wasClosed(dc, from, to)
}

// failovers checks that each outage stopped the kind that fails over, and that it was then served elsewhere.
func (v *verdict) failovers() {
	for _, o := range v.Outages {
		if o.Total[0] == 0 {
			continue
		}
		var last T
		for _, e := range v.Execs {
			if failsOver(e.Key) && e.DC == o.DC && o.Total[0] < e.At && e.At < o.Total[1] {
				if last = max(last, e.At-o.Total[0]); e.At > o.Total[0]+stopsWithin {
					v.failAt("F3", 0, fmt.Sprintf("a handler started %v after its home had lost its majority: %v", e.At-o.Total[0], e))
				}
			}
		}
		if v.counts["outages of a home with actors that fail over"]++; o.Owed {
			first, all := v.takeover(o)
			v.table = append(v.table, fmt.Sprintf("%.3f %s last ran a handler after %v; another first answered after %v, and all was well after %v",
				o.Total[0].Seconds(), o.DC, last.Round(ms), first.Round(ms), all.Round(ms)))
		}
	}
	if i := slices.IndexFunc(v.Problems, func(p string) bool { return strings.Contains(p, "lost data") }); i >= 0 && v.Outages != nil && len(v.Lost) == 0 {
		v.fail("F6", "no disk was lost, and the status says: "+v.Problems[i])
	}
}

// takeover judges the probes of a flock from other datacenters. It returns when the first was served, and from when all were.
func (v *verdict) takeover(o *Outage) (first, all T) {
	start, due := o.Total[0], o.Total[0]+failsOverWithin
	first = never
	var late []*Attempt
	for _, a := range v.Attempts {
		if a.Class != "mover" || a.To != o.DC || a.DC == o.DC || a.Sent < start || a.Sent > o.Total[1]-sec {
			continue
		}
		if a.Sent > due {
			v.counts["requests owed under F1"]++
		}
		switch {
		case !a.ok():
			all = max(all, a.Sent-start)
		case a.Done-a.Sent > sec:
			all = max(all, a.Done-start)
		}
		if a.ok() {
			first = min(first, a.Done-start)
		}
		if !a.ok() && a.Sent > due || a.ok() && a.Done > max(due, a.Sent+tooSlow) {
			late = append(late, a)
		}
	}
	if late != nil {
		v.fail(v.timely("F1", start, late[0].Done), fmt.Sprintf("%d calls were not served, %v after %s had lost its majority", len(late), failsOverWithin, o.DC), late[0], late[len(late)-1])
	}
	return first, max(first, all)
}

// wanders checks, by the hosts' logs, that an actor left a home only for a reason. So it neither left in a blip, nor went back by itself.
func (h *history) wanders() {
	if h.Outages == nil && h.Evacuations == nil || h.execs == nil {
		return
	}
	last := h.execs[0]
	for _, e := range h.execs {
		if e.Gen < last.Gen {
			continue
		}
		forced := func(dc string) bool { return h.rehomes(e.Key, dc, last.At, e.At) || h.orphanedBy(dc, e.At) }
		switch {
		case e.DC == last.DC:
		case forced(last.DC):
			h.counts["actors that Berth took to another home"]++
		case !slices.ContainsFunc(h.all, func(m *Attempt) bool {
			return m.Kind == "move" && m.Outcome != "no" && m.Sent < e.At && (m.To == e.DC || forced(m.To))
		}):
			h.failAt(h.timely(map[bool]string{true: "F5", false: "E2"}[failsOver(e.Key)], last.At, e.At), 0, fmt.Sprintf("an actor left a home that was well\n      %v\n      %v", last, e))
		}
		last = e
	}
}

// failsOver checks that a task which was in a step when its home lost its majority went on elsewhere. Nobody calls those that are alone.
func (t *task) failsOver() {
	for _, o := range t.Outages {
		start, due := o.Total[0], o.Total[0]+failsOverWithin
		next := slices.IndexFunc(t.deeds, func(d *Deed) bool { return d.At > start && !strings.HasPrefix(d.Host, o.DC) || d.At > o.Total[1] })
		if !o.Owed || !failsOver(t.runs[0].Key) || next < 1 || t.changing(start-tooSlow, due) {
			continue
		}
		if last := t.deeds[next-1]; last.What == "step" && last.Outcome != "" && last.At > start-sec && strings.HasPrefix(last.Host, o.DC) {
			if t.counts["tasks that failed over in a step"]++; t.deeds[next].At > due {
				t.blame(t.timely("F7", start, due), fmt.Sprint("resumed ", t.deeds[next].At-start, " after its home had lost its majority"), last, t.deeds[next])
			}
		}
	}
}
