//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// These rules judge the scenarios that have stories (stories.go), whose hosts log more than others do.

// untroubled says whether nothing was wrong anywhere between two times, or for 11 s before.
func (v *verdict) untroubled(from, to T) bool {
	return v.during(from-11*sec, to, func(f *Fault) bool { return f.Verb != "berth" }) == nil && !slices.ContainsFunc(slices.Collect(maps.Values(v.Lost)), func(at T) bool { return at < to })
}

// indirectSights adds the states that got out in other ways than by a reply. A stream's part and a call between actors follow the saves
// of their actor's earlier writes. What an inner call has answered stays saved, whatever becomes of the outer one.
func (v *verdict) indirectSights(of func(id, key string) *history) {
	see := func(e *Exec, head string, at T, by fmt.Stringer, what string) {
		h := of(e.ID, e.Key)
		h.sights = append(h.sights, &sight{done: at, head: head, by: by})
		v.counts["states shown by "+what]++
	}
	runs := groupBy(v.Execs, func(e *Exec) (int64, bool) { return e.Op, e.Op != 0 })
	for _, a := range v.Attempts {
		if i := slices.IndexFunc(runs[a.Op], func(e *Exec) bool { return e.Head == a.Run }); a.Run != "" && i >= 0 {
			see(runs[a.Op][i], runs[a.Op][i].Parent, a.Done, a, "a stream's parts")
		}
	}
	for _, e := range v.Execs {
		if e.What == "relay" && e.Inner != nil {
			see(e.Inner, e.Inner.Head, e.Ended, e, "the reply to an inner call")
		}
		// The body does not say which run of the outer handler sent it, and a run that was killed is not logged.
		if outer := runs[-e.Op]; e.Op < 0 && len(outer) == 1 && outer[0].At < e.At && outer[0].Inner != nil && outer[0].Inner.Head == e.Head && v.untroubled(outer[0].At, e.At) {
			see(outer[0], outer[0].Parent, e.At, e, "an inner call")
		}
	}
}

// innerRuns counts the bodies with which a relay's inner call had run by the end of an attempt.
func (v *verdict) innerRuns(a *Attempt) int {
	return len(groupBy(v.Execs, func(e *Exec) (string, bool) { return e.Name, e.Op == -a.Op && e.At < a.Done }))
}

// headers checks what answers say of themselves: who created an actor and where, where a move put it, and which run replied.
func (v *verdict) headers(all []*Attempt) {
	for _, a := range all {
		switch e := a.Reply; {
		case !a.ok():
		case a.Kind == "create" && a.Status == 201:
			v.counts["creates that said so"]++
			if i := slices.IndexFunc(all, func(b *Attempt) bool { return b != a && b.ok() && b.ID == a.ID && (b.Status == 201 || b.Done < a.Sent) }); i >= 0 {
				v.fail("K10", "a request says that it created an actor that another did", all[i], a)
			}
			if want := cmp.Or(a.Place, a.DC); a.Home != want && v.Lost[want] == 0 && !slices.ContainsFunc(all, func(m *Attempt) bool { return m.Kind == "move" && m.Sent < a.Done }) {
				v.fail("K7", "an actor was created in the wrong place", a)
			}
		case a.Kind == "move" && len(v.ops[a.Op]) == 1 && a.Home != a.To && v.Lost[a.To] == 0:
			v.fail("A3", "an actor was moved to the wrong place", a)
		case a.call() && a.Garbled == "" && (a.Gen < e.Gen || a.Gen == e.Gen && (a.Host != e.Host || a.Home != e.DC)): // a later generation may hand over a saved reply
			v.fail("X4", "an answer names another generation, host or home than its run: "+e.String(), a)
		case a.Class == "repeated" && a != v.ops[a.Op][0]:
			if first := v.ops[a.Op][0]; v.untroubled(first.Sent, a.Done) {
				if v.counts["reschedules repeated"]++; a.Gen > first.Gen {
					v.fail(v.ifTimed("E8"), "a repeated reschedule raised the generation", first, a) // so does a host that is too slow for its lease
				}
			}
		}
	}
}

// stories checks one actor's runs against the requests and sockets behind them.
func (h *history) stories() {
	for _, e := range h.execs {
		h.found(e)
		if e.What == "ring" && e.Failures > 0 {
			h.backOff(e)
		} else if e.What == "ring" {
			h.prompt(e)
		}
		all := h.ops[e.Op]
		if len(all) == 1 && all[0].Pin != "" && all[0].Pin != e.ID {
			h.fail("E9", "a pinned request ran on another actor: "+e.String(), all[0])
		}
		if h.saved[e] == 0 {
			continue
		}
		if len(all) == 1 && all[0].Outcome == "maybe" && all[0].ID != "" && all[0].ID != e.ID {
			h.fail("E5", "an error names another actor than has the write, so a pinned repeat would not be safe: "+e.String(), all[0])
		}
		if all != nil && all[0].Kind == "relay" && all[0].Fails || e.What == "ring" && e.Name == "failing" && e.Failures < 2 {
			h.failAt("D9", e.At, "a failed handler's write was saved: "+e.String())
		}
		if e.What == "connect" && slices.ContainsFunc(h.all, func(a *Attempt) bool {
			return a.Name == e.Name && (a.Outcome == "no" || strings.HasPrefix(a.Name, unwanted))
		}) {
			h.failAt("E2", e.At, "a refused connect was saved: "+e.String())
		}
		if all != nil && all[0].Class == "interrupted" {
			h.outlasted(e, all[0])
		}
	}
	for _, s := range h.Sockets {
		if s.ID == h.id {
			h.ending(s)
			h.echoes(s)
		}
	}
}

// found checks that a run found the alarms and connections that the write before it left. That holds for every run, even one that is never saved.
func (h *history) found(e *Exec) {
	if e.Found == nil || e.up.Found == nil && e.Parent != "" || e.What == "told" { // a loss ends the connections
		return
	}
	want := map[string]string{}
	maps.Copy(want, e.up.Found)
	maps.Copy(want, e.up.Changes)
	maps.DeleteFunc(want, func(_, value string) bool { return value == "" })
	got := maps.Clone(e.Found)
	if own := "conn " + e.Conn; e.What == "close" && want[own] == "" { // one that the actor has closed is no longer listed
		delete(got, own)
	}
	entries := maps.Clone(want)
	maps.Copy(entries, got)
	for entry := range entries {
		sort, name, _ := strings.Cut(entry, " ")
		if h.counts["handlers that were shown: "+sort]++; got[entry] == want[entry] {
			continue
		}
		item := map[string]string{"alarm": "T6", "conn": "W15"}[sort]
		if got[entry] == "" && slices.ContainsFunc(h.execs, func(x *Exec) bool { return x.What == "close" && x.Conn == name && x.At < e.At }) {
			item = h.ifTimed("W5") // its close hook overran
		}
		h.failAt(item, e.At, fmt.Sprintf("%s should be %q, and is %q\n      %v\n      %v", entry, want[entry], got[entry], e.up, e))
	}
}

// runsAtHome says whether nothing but a cut can have kept the actor from running between two times.
func (h *history) runsAtHome(from, to T) bool {
	if h.untroubled(from, to) {
		return !slices.ContainsFunc(h.all, func(a *Attempt) bool {
			return a.change() && a.Sent < to && (a.Outcome == "maybe" || from < a.Done+atOnce)
		})
	}
	onlyCuts := len(h.Lost) == 0 && h.during(from-11*sec, to, func(f *Fault) bool { return f.Verb != "berth" && f.Verb != "cut" }) == nil
	// A change that met a cut may stop the actor until the heal.
	return onlyCuts && !waits(h.execs[0].Key) && !slices.ContainsFunc(h.all, func(a *Attempt) bool {
		return a.change() && a.Sent < to && (a.Outcome == "maybe" || h.during(a.Sent, a.Done+atOnce, func(f *Fault) bool { return from < f.To+6*sec }) != nil || from < a.Done+atOnce)
	})
}

// prompt checks that an alarm was first tried within 2 s of its time, also in a home that is cut off.
func (h *history) prompt(e *Exec) {
	same := func(x *Exec) bool { return x.Name == e.Name && x.Wall == e.Wall }
	if h.execs[slices.IndexFunc(h.execs, func(x *Exec) bool { return x.What == "ring" && same(x) })] != e || !h.runsAtHome(e.Due, e.Due+2*sec) {
		return
	}
	if h.counts["alarms held to 2 s"+map[bool]string{false: ", in a cut"}[h.untroubled(e.Due, e.Due+2*sec)]]++; e.At > e.Due+2*sec {
		h.failAt(h.timely("T2", e.Due, e.At), e.At, "an alarm was late: "+e.String())
	}
}

// echoes checks that a socket went on or closed: within 30 s of each message, or 3 s if its actor could run in the socket's own datacenter.
func (h *history) echoes(s *Socket) {
	if s.is(overrun) || h.during(s.Opened-11*sec, s.Closed, named(s.Node)) != nil {
		return
	}
	heard, home := map[int]T{}, map[int]string{}
	for _, m := range s.Got {
		if e := h.writes[m.Head]; e != nil && e.Name == s.Name && e.What != "close" {
			heard[e.Seq], home[e.Seq] = m.At, e.DC
		}
	}
	for i, sent := range s.SentAt {
		from, until, limit := max(sent, heard[i]), cmp.Or(heard[i+1], s.Closed), 30*sec // it is enough that the actor is taking them
		if home[i] == s.DC && h.runsAtHome(heard[i], from+atOnce) {
			h.counts["messages held to 3 s"]++
			limit = atOnce + h.callingAcrossACut(from, until)
		}
		if until > from+limit && (!s.is(hasty) || heard[i+1] != 0) {
			h.failAt(h.timely("W1", from, until), from, fmt.Sprint("no echo and no close, for message ", i+1, " of ", s))
			return
		}
	}
}

// callingAcrossACut returns for how long, between two times, the actor's own handlers kept its turn for a call that a cut made fail.
// The actor that they called must never have run in their datacenter, and each counts for no more than a handler's time.
func (h *history) callingAcrossACut(from, to T) (held T) {
	const handlersTime = 5 * sec
	for _, e := range h.execs {
		if e.What != "relay" || e.Inner != nil || h.ops[e.Op] == nil || h.during(e.At, e.Ended, func(f *Fault) bool { return f.Verb == "cut" }) == nil {
			continue
		}
		if !slices.ContainsFunc(h.runs[h.ops[e.Op][0].Relation], func(x *Exec) bool { return x.DC == e.DC && x.At < e.At }) {
			held += max(0, min(to, e.Ended, e.At+handlersTime)-max(from, e.At))
		}
	}
	return held
}

// backOff checks that an alarm whose hook failed waited for 1 s, and then twice as long each time.
func (h *history) backOff(e *Exec) {
	i := slices.IndexFunc(h.execs, func(x *Exec) bool {
		return x.What == "ring" && x.Name == e.Name && x.Wall == e.Wall && x.Failures == e.Failures-1
	})
	switch h.counts["alarms tried again"]++; {
	case i < 0 && e.Key[0] != 'h': // a hook for waking that overruns counts as the alarm's failure
		h.failAt("T7", e.At, "an alarm is said to have failed, and had not: "+e.String())
	case i >= 0 && h.execs[i].Found != nil && e.At-h.execs[i].At < sec<<(e.Failures-1)-2*ms:
		h.failAt("T7", e.At, fmt.Sprintf("an alarm was tried again too soon\n      %v\n      %v", h.execs[i], e))
	}
}

// outlasted judges a long stream that ran to its end, though its caller left or its actor was to stop.
func (h *history) outlasted(e *Exec, a *Attempt) {
	end := e.At + T(a.Seq)*partGap
	left := map[bool]T{true: a.Done, false: never}[a.Code == "(no answer)"]
	stopped := never
	if i := slices.IndexFunc(h.all, func(b *Attempt) bool { return b.change() && b.ok() && b.Sent > e.At }); i >= 0 {
		stopped = h.all[i].Sent
	}
	if end-6*sec > left || end-atOnce > min(left, stopped) && h.untroubled(e.At, end) {
		h.fail(h.timely("W14", e.At, end), "a stream's handler was not cancelled: "+e.String(), a)
	}
}

// streams checks repeats of a stream. Once one run's write is known to be saved, no other starts.
func (v *verdict) streams(all []*Attempt, runs, saved []*Exec) {
	if len(v.Lost) > 0 { // its receipt may be lost
		return
	}
	for _, a := range all {
		if a.Code == "parts_lost" {
			if v.counts["repeated streams whose parts were lost"]++; saved == nil {
				v.fail("W6", "no run of this stream was saved", a)
			}
		}
		if (a.ok() || a.Code == "parts_lost") && slices.ContainsFunc(runs, func(e *Exec) bool { return e.At > a.Done }) {
			v.fail("W6", "a stream that had written ran again", all...)
		}
	}
}

var codeAndDetail = regexp.MustCompile(`^[a-z_]+:`)

// ending checks how a socket closed.
func (h *history) ending(s *Socket) {
	fail := func(item, why string) { h.failAt(item, s.Closed, why+": "+s.String()) }
	if s.is(unwanted) {
		fail("E2", "a socket opened, though the hook for its connect failed")
	}
	if s.Code != 0 && s.Code != 1006 && s.Code != kickedCode && !codeAndDetail.MatchString(s.Reason) {
		fail("W4", "the reason is not an error's code and its detail")
	}
	if s.Code == kickedCode && (len(s.Got) == 0 || s.Got[len(s.Got)-1].Head != s.Reason) ||
		slices.ContainsFunc(s.Asides, func(m Aside) bool {
			return m.Seq == kickedCode && h.writes[m.Head] != nil && h.writes[m.Head].Name == s.Name
		}) {
		fail("W16", "the actor's close did not come after all that it had sent before, and ahead of the rest")
	}
	for _, d := range h.all {
		if d.Kind == "destroy" && d.ok() && d.ID == s.ID && h.during(s.Opened-11*sec, s.Closed, named(s.Node)) == nil {
			if from := max(d.Done, s.Opened); s.Closed > from+30*sec || s.Closed > from+atOnce && h.untroubled(from, from+atOnce) {
				fail(h.timely("W4", from, s.Closed), "a socket stayed open after "+d.String())
			}
		}
	}
	if len(s.Got) == 0 || h.writes[s.Got[0].Head] == nil {
		return
	}
	greeting := h.writes[s.Got[0].Head]
	if greeting.What != "connect" || greeting.Name != s.Name {
		fail("W2", "the first message is not the socket's own greeting")
		return
	}
	for e := range h.saved {
		switch {
		case e.Conn != greeting.Conn:
		case e.What == "message" && s.Code == 1011 && !slices.ContainsFunc(s.Got, func(m Heard) bool { return m.Head == e.Head }):
			fail("W4", "a message was saved, and never echoed before a close with 1011: "+e.String())
		case e.What == "close" && s.Code == 0:
			last := e.up
			for last.up != nil && last.Conn != e.Conn {
				last = last.up
			}
			if h.counts["sockets that their clients closed"]++; e.Code == 1000 && last.Seq != s.Sent {
				fail("W17", "the close hook ran before the last message: "+e.String())
			} else if e.Code != 1000 && h.untroubled(s.Opened, e.At) && !s.is(overrun) {
				fail(h.timely("W17", s.Closed, e.At), fmt.Sprint("the close hook was given ", e.Code, " for the client's 1000"))
			}
		}
	}
}
