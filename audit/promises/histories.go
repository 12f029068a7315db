//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
)

// A sight is a state that somebody outside was shown. If sent is not 0, it must have all that was acknowledged before then.
type sight struct {
	sent, done T
	head       string
	by         fmt.Stringer
	at         *Exec
	copied     string // the promise under which it survives a datacenter, if any
}

// A history is the tree of all the writes that hosts made to one ID, whether or not they were saved.
type history struct {
	*verdict
	id     string
	all    []*Attempt // of its key
	execs  []*Exec
	sights []*sight
	writes map[string]*Exec
	saved  map[*Exec]T // when it, or one that follows it, was first shown
	final  *sight      // the last that had to be fresh
	swept  bool
}

// holds says whether the state after b includes the write a.
func holds(b, a *Exec) bool { return a.enter <= b.enter && b.exit <= a.exit }

// rising reports each b that was sent after some a was answered, and yet has a lower generation.
func (v *verdict) rising(as, bs []*Attempt, report func(a, b *Attempt)) {
	as = slices.SortedFunc(slices.Values(as), func(a, b *Attempt) int { return cmp.Compare(a.Done, b.Done) })
	most := slices.Clone(as)
	for i := 1; i < len(as); i++ {
		if most[i-1].Reply.Gen > as[i].Reply.Gen {
			most[i] = most[i-1]
		}
	}
	for _, b := range bs {
		gen := b.Gen
		if b.Reply != nil {
			gen = b.Reply.Gen
		}
		if i := sort.Search(len(as), func(i int) bool { return as[i].Done >= v.opSent(b) }); i > 0 && most[i-1].Reply.Gen > gen {
			report(most[i-1], b)
		}
	}
}

// actors checks the calls to each ID, against each other and against the hosts' logs.
func (v *verdict) actors(keys map[string][]*Attempt) {
	slices.SortFunc(v.Execs, func(a, b *Exec) int { return cmp.Compare(a.At, b.At) })
	v.runs = groupBy(v.Execs, func(e *Exec) (string, bool) { return e.Key, true })
	histories := map[string]*history{}
	of := func(id, key string) *history {
		if histories[id] == nil {
			histories[id] = &history{verdict: v, id: id, all: keys[key]}
		}
		return histories[id]
	}
	for _, e := range v.Execs {
		h := of(e.ID, e.Key)
		h.execs = append(h.execs, e)
	}
	owners := map[string]*Attempt{}
	for _, a := range v.Attempts {
		if !a.ok() {
			continue
		}
		if owners[a.ID] == nil {
			owners[a.ID] = a
		}
		if e := a.Reply; owners[a.ID].Key != a.Key || e != nil && a.Garbled == "" && (e.ID != a.ID || e.Op != a.Op || e.Key != a.Key) {
			v.fail("K5", "an ID or a reply is shared", owners[a.ID], a)
			continue
		}
		for e := a.Reply; e != nil && a.Garbled == ""; e = e.Inner {
			h := of(e.ID, e.Key)
			h.sights = append(h.sights, &sight{sent: v.opSent(a), done: a.Done, head: e.Head, by: a, copied: a.promisesCopy(e)})
		}
	}
	for _, s := range v.Sockets {
		v.socket(s, keys[s.Key])
		for _, got := range s.Got {
			h := of(s.ID, s.Key)
			h.sights = append(h.sights, &sight{done: got.At, head: got.Head, by: s, copied: map[bool]string{true: "Y10"}[waits(s.Key)]})
		}
	}
	if hasStories(v.Scenario) {
		v.indirectSights(of)
	}
	saved := map[int64][]*Exec{}
	for _, h := range histories {
		h.grow()
		h.generations()
		if all := v.overwritesOf(h.id); len(all) > 0 {
			h.overwrites(all)
		} else {
			h.losses()
			h.copies()
			h.told()
		}
		h.walk()
		h.wanders()
		if h.schedule(); hasStories(v.Scenario) {
			h.stories()
		}
		for e := range h.saved {
			if e.Op != 0 {
				saved[e.Op] = append(saved[e.Op], e)
			}
		}
	}
	for _, h := range histories {
		h.flushes(histories)
	}
	v.tasks(histories)
	v.imports(histories)
	v.rewinds(histories)
	v.once(saved)
	v.deadlines()
}

func (h *history) grow() {
	root := &Exec{}
	h.writes, h.saved = map[string]*Exec{"": root}, map[*Exec]T{}
	for _, e := range h.execs {
		if e.What != "get" {
			h.writes[e.Head] = e
		}
		if e.Torn != "" {
			h.failAt("D9", e.At, e.Torn+": "+e.String())
		}
	}
	children := map[*Exec][]*Exec{}
	for _, e := range h.execs {
		if e.up = h.writes[e.Parent]; e.up == nil {
			h.failAt("K5", e.At, "a state holds a write that no host made to this actor: "+e.String())
			e.up = root
		}
		if e.What != "get" {
			children[e.up] = append(children[e.up], e)
		}
	}
	clock := 0
	var number func(*Exec)
	number = func(e *Exec) {
		clock++
		e.enter = clock
		for _, child := range children[e] {
			number(child)
		}
		e.exit = clock
	}
	number(root)
	slices.SortFunc(h.sights, func(a, b *sight) int { return cmp.Compare(a.done, b.done) })
	h.sights = slices.DeleteFunc(h.sights, func(s *sight) bool {
		if s.at = h.writes[s.head]; s.at == nil {
			h.failAt("K5", s.done, fmt.Sprint("a state was shown that no host made: ", s.by))
		}
		return s.at == nil
	})
	for _, s := range h.sights {
		for e := s.at; e != root && h.saved[e] == 0; e = e.up {
			h.saved[e] = s.done
		}
		if s.sent != 0 && (h.final == nil || s.sent > h.final.sent) {
			h.final = s
		}
	}
	h.swept = h.final != nil && h.Quiet != 0 && h.final.sent > h.Quiet
	h.counts["writes known to be saved"] += len(h.saved)
}

// warned says whether the actor, by the state after b, has been told of a loss since it wrote w; and whether what it was told covers w.
func (h *history) warned(b, w *Exec) (told *Exec, covered bool) {
	for e := b; !holds(w, e); e = e.up {
		if e.What == "told" && e.At > w.At {
			told = e
			if asOf := max(e.Due, map[bool]T{true: h.Round[0]}[e.Backup]); asOf <= h.saved[w]+2*ms {
				return e, true
			}
		}
	}
	return told, false
}

// losses checks that each answer has every write that was shown before it was asked for, unless the actor has been told. Nothing else excuses a gap.
func (h *history) losses() {
	asks := slices.DeleteFunc(slices.Clone(h.sights), func(s *sight) bool { return s.sent == 0 })
	slices.SortFunc(asks, func(a, b *sight) int { return cmp.Compare(a.sent, b.sent) })
	h.counts["answers held to all earlier writes"] += len(asks)
	var tips []*sight
	judged, next := map[*Exec]int{}, 0 // by the first write of a missing branch: 1 if it was told of, 2 if reported
	for i, b := range asks {
		for ; next < len(h.sights) && h.sights[next].done < b.sent; next++ {
			if s := h.sights[next]; !slices.ContainsFunc(tips, func(t *sight) bool { return holds(t.at, s.at) }) {
				tips = append(slices.DeleteFunc(tips, func(t *sight) bool { return holds(s.at, t.at) }), s)
			}
		}
		for _, tip := range tips {
			if holds(b.at, tip.at) {
				continue
			}
			first, missing := tip.at, 1
			for ; !holds(b.at, first.up); first = first.up {
				missing++
			}
			if judged[first] == 2 {
				continue
			}
			why := fmt.Sprintf("%d acknowledged writes are missing, the first acknowledged at %.3f\n      %v\n      %v", missing, h.saved[first].Seconds(), tip.by, b.by)
			told, covered := h.warned(b.at, first)
			if covered {
				if judged[first] == 0 {
					judged[first] = 1
					h.counts["acknowledged writes lost, and told of in time"] += missing
					h.cause(tip.at, told, why)
					h.recent(first, told, why)
				}
				continue
			}
			judged[first] = 2
			_, atLast := h.warned(h.final.at, first)
			item, late := "D4", "D4-late"
			if len(h.Lost) == 0 {
				item, late = "D1", "D1"
			}
			switch {
			case slices.ContainsFunc(asks[i:], func(c *sight) bool { return c.sent > b.done && holds(c.at, first) }):
				h.failAt(map[bool]string{true: "X2", false: "K4"}[holds(first, b.at)], h.when(b.sent, b.done), "an answer came from the past, or from a second copy: "+why)
			case told != nil:
				h.failAt("D5", h.when(b.sent, b.done), "the actor was told too late a time: "+why+"\n      "+told.String())
			case atLast:
				h.counts["acknowledged writes lost, and told of only after the actor had run without them"] += missing
				h.failAt(late, h.when(b.sent, b.done), "the actor ran before it was told that "+why)
			case !h.swept:
				h.counts["acknowledged writes lost by actors that ran on untold until they were destroyed"] += missing
				h.failAt(late, h.when(b.sent, b.done), "the actor ran on, and was destroyed before it was told that "+why)
			default:
				h.counts["acknowledged writes lost, and never told of"] += missing
				h.failAt(item, 0, "the actor was never told that "+why)
			}
		}
	}
}

// cause checks that disks which held a lost write did fail after it.
func (h *history) cause(last, told *Exec, why string) {
	homes := []string{last.DC}
	for _, a := range h.all {
		if a.Kind == "move" && a.Outcome != "no" && a.Sent < told.At && (!a.ok() || a.Done > last.At) {
			homes = append(homes, a.To)
		}
	}
	if !slices.ContainsFunc(h.Faults, func(f *Fault) bool {
		return slices.Contains([]string{"wipe", "rollback", "lose"}, f.Verb) && f.From+sec > last.At && (h.Mended == 0 || f.From < h.Mended) &&
			slices.ContainsFunc(homes, func(dc string) bool { return h.Lost[dc] != 0 && strings.HasPrefix(f.Name, dc) })
	}) {
		h.failAt(map[bool]string{true: "B4", false: "D2"}[told.Backup], last.At, "no disk that had them failed, and yet "+why+"\n      "+told.String())
	}
}

// mayHavePicked says whether a request from outside the namespace's datacenters may have created the actor in one that was lost.
// Its answer does not show that: a request that picks a home which is already dead but unnoticed is answered by the standby, after the declaration.
func (h *history) mayHavePicked(a *Attempt, lost func(dc string) bool) bool {
	return a.creates() && !slices.Contains(h.Allowed, a.DC) && a.Sent < h.execs[0].At && slices.ContainsFunc(h.Allowed, func(dc string) bool {
		return lost(dc) && a.Sent < h.declaredBy(dc) && (a.Done > h.Lost[dc] || a.Outcome == "maybe")
	})
}

// mayHaveSentOn says whether a request that ended in doubt, at a datacenter that took no new actors, may have created the actor in the nearest one, and that was lost.
func (h *history) mayHaveSentOn(a *Attempt, lost func(dc string) bool) bool {
	if !a.creates() || a.Outcome != "maybe" || a.Place != "" || a.Sent > h.execs[0].At || !h.wasClosed(a.DC, a.Sent, a.Done) {
		return false
	}
	trips := h.RTT[a.DC]
	nearest := slices.MinFunc(slices.Sorted(maps.Keys(trips)), func(x, y string) int { return trips[x] - trips[y] })
	return lost(nearest) && a.Sent < h.Lost[nearest] && h.execs[0].At > h.Lost[nearest]
}

// declaredBy returns when the last command that declared a datacenter lost ended, or 0.
func (r *Record) declaredBy(dc string) (end T) {
	for _, f := range r.Faults {
		if f.Verb == "berth" && strings.HasPrefix(f.Name, "dc declare-lost "+dc+" ") {
			end = f.To
		}
	}
	return end
}

// told checks each run of the hook for lost state.
func (h *history) told() {
	for _, e := range h.execs {
		if e.What != "told" {
			continue
		}
		h.counts["actors told of a loss, with "+map[bool]string{true: "no state", false: map[bool]string{true: "a backup", false: "older state"}[e.Backup]}[e.Due == 0]]++
		lost := func(dc string) bool { return h.Lost[dc] != 0 && h.Lost[dc] < e.At }
		if !slices.ContainsFunc(h.execs, func(x *Exec) bool { return lost(x.DC) }) && !slices.ContainsFunc(h.all, func(a *Attempt) bool {
			return h.mayHavePicked(a, lost) || h.mayHaveSentOn(a, lost) || a.ID == h.id && lost(a.Home) || a.Kind == "move" && lost(a.To) || a.creates() && lost(cmp.Or(a.Place, a.DC))
		}) && (!strings.Contains(e.Key, "/inner-") || len(h.Lost) == 0) {
			h.failAt("D8", e.At, "an actor was told of a loss, though none of its homes had lost more than one disk: "+e.String())
		}
		if failsOver(e.Key) && h.during(0, e.At, func(f *Fault) bool { return strings.HasPrefix(f.Name, "dc declare-lost") }) == nil {
			h.failAt("F2", 0, "an actor that fails over was told of a loss, though nobody had declared one: "+e.String())
		}
		if hasStories(h.Scenario) && e.Found == nil && h.saved[e] == 0 { // it was given up on, and is shown no time
			continue
		}
		if h.Held[0] < e.At && e.At < h.Held[1] && e.Due == 0 {
			h.failAt("B7", 0, "an actor started afresh before an operator had released it: "+e.String())
		}
		if e.Due == 0 && e.Parent != "" {
			h.failAt("D5", e.At, "an actor with older state was not given its time: "+e.String())
		}
		if len(h.sights) == 0 || e.Due != 0 {
			continue
		}
		if i := slices.IndexFunc(h.sights, func(s *sight) bool { return s.head != "" }); i >= 0 && h.sights[i].done < h.Round[0] {
			h.failAt("B2", e.At, "an actor that had saved state before a whole round of backups started afresh: "+e.String())
		}
		if strings.Contains(e.Key, "/own-") && h.during(0, e.At, func(f *Fault) bool { return f.Verb == "wipe" || f.Verb == "lose" }) == nil {
			h.failAt("D6", e.At, "state that was merely older was erased: "+e.String())
		}
	}
}

// generations checks the replies' generations, and the hosts' own logs, which show runs that no caller heard of.
func (h *history) generations() {
	var calls, inspections, restarts []*Attempt
	var destroy *Attempt
	for _, a := range h.all {
		switch {
		case !a.ok() || a.ID != h.id:
		case a.call() && a.Garbled == "":
			calls = append(calls, a)
		case a.Kind == "inspect":
			inspections = append(inspections, a)
		case a.Kind == "reschedule" || a.Kind == "move" && a.Keyed:
			restarts = append(restarts, a)
		case a.Kind == "destroy" && (destroy == nil || a.Done < destroy.Done):
			destroy = a
		}
	}
	h.rising(calls, calls, func(a, b *Attempt) { h.fail("X4", "a generation went back", a, b) })
	h.rising(calls, inspections, func(a, b *Attempt) {
		h.fail("X5", "an inspection shows a lower generation than a caller had seen", a, b)
	})
	// A process may be frozen between giving a handler its turn and running it. No design can prevent that, so it is only noted.
	late := func(item string, e *Exec, since T, why string) {
		frozen := h.during(e.At-sec, e.At, named(e.Host))
		if e.At > since && e.Turn == 0 && frozen != nil { // a TypeScript host cannot say when the turn began, but it starts one handler at a time
			if !slices.Contains(h.thawed[frozen], e) {
				h.thawed[frozen] = append(h.thawed[frozen], e)
			}
		}
		// A request that was first sent well into the pause cannot have had its turn before that, whatever its host says.
		sentMeanwhile := frozen != nil && h.ops[e.Op] != nil && h.ops[e.Op][0].Sent > frozen.From+sec/2
		if e.Turn > since+20*ms || e.At > since && sentMeanwhile || e.At > since+sec && frozen == nil || e.At > since && len(h.thawed[frozen]) > 2 {
			h.failAt(item, h.either(since, e.At), why+": "+e.String())
		} else if e.At > since {
			h.failAt("("+item+",admitted-earlier)", e.At, why+": "+e.String())
		}
	}
	for _, m := range restarts {
		h.counts["reschedules and keyed moves acknowledged"]++
		// A false vouch may run a second copy, whose generations are far above the true one's. That is for X4 to judge:
		// a generation that is lower only than such a copy's is an earlier one if it had already run.
		var before, ofAnyCopy uint64
		for _, a := range calls {
			if a.Done < h.opSent(m) {
				if ofAnyCopy = max(ofAnyCopy, a.Reply.Gen); !h.misled(a) {
					before = max(before, a.Reply.Gen)
				}
			}
		}
		hadRun := map[uint64]bool{}
		for _, e := range h.execs {
			if e.At < h.opSent(m) {
				hadRun[e.Gen] = true
			}
			if e.At > m.Done && (e.Gen <= before || e.Gen <= ofAnyCopy && hadRun[e.Gen]) {
				late("X6", e, m.Done, "a generation outlived "+m.String())
				break
			}
		}
	}
	firsts, top, hooked := map[uint64]*Exec{}, &Exec{}, false
	for _, e := range h.execs {
		if firsts[e.Gen] == nil {
			firsts[e.Gen] = e
		}
		if first := firsts[e.Gen]; first.Pid != e.Pid || e.Gen >= 1<<53 {
			h.failAt("X4", e.At, fmt.Sprintf("one generation ran on two hosts\n      %v\n      %v", first, e))
			firsts[e.Gen] = e
		}
		if e.Gen < top.Gen {
			late("X3", e, top.At, "a handler started after "+top.String())
		} else if e.Gen > top.Gen {
			if e.Version < top.Version && len(h.Lost) == 0 {
				h.failAt("H3", e.At, fmt.Sprintf("version %d ran after %d: %v", e.Version, top.Version, e))
			}
			top = e
		}
		if destroy != nil {
			late("X7", e, destroy.Done, "a handler started after "+destroy.String())
		}
		if e.Key[0] == 'h' && e.What != "wake" && e.What != "told" {
			if h.counts["runs after a hook for waking"]++; e.up.Gen != e.Gen {
				h.failAt("H2", e.At, "a handler ran without what its generation's hook for waking wrote: "+e.String())
			}
		}
		hooked = hooked || e.What == "destroy"
	}
	if h.counts["generations"] += len(firsts); destroy != nil && destroy.Key[0] == 'h' && !hooked && len(h.Lost) == 0 &&
		h.during(h.opSent(destroy)-10*sec, destroy.Done, func(f *Fault) bool { return strings.Contains(f.Name, "-audit-") }) == nil {
		h.fail(h.ifTimed("H2"), "an actor was destroyed without its hook", destroy)
	}
}

// walk replays the last state's writes, for alarms and sockets.
func (h *history) walk() {
	for _, e := range h.execs {
		if e.What == "ring" && e.At < e.Due-h.limit(100*ms, ms) {
			h.failAt("T2", e.At, "an alarm rang early: "+e.String())
		}
		if e.What == "ring" && h.swept && len(h.Lost) == 0 { // even a run that was not saved may have acted outside Berth
			set := e.up
			for set.up != nil && (set.What != "set" || set.Name != e.Name) {
				set = set.up
			}
			if set.up != nil && h.saved[set] == 0 {
				h.failAt("T3", e.At, fmt.Sprintf("an alarm rang whose setting was never saved\n      %v\n      %v", set, e))
			}
		}
	}
	if h.final == nil {
		return
	}
	var chain []*Exec
	for e := h.final.at; e.up != nil; e = e.up {
		chain = append(chain, e)
	}
	alarms, conns, seqs := map[string]*Exec{}, map[string]*Exec{}, map[string]int{}
	for _, e := range slices.Backward(chain) {
		switch e.What {
		case "set":
			alarms[e.Name] = e
		case "cancel":
			delete(alarms, e.Name)
		case "ring":
			h.counts["alarms rung"]++
			due := e.Due
			if set := alarms[e.Name]; set == nil || set.Wall != e.Wall {
				h.failAt("T3", e.At, "an alarm rang that was not set, or had rung: "+e.String())
			} else {
				due = max(due, set.Due) // they differ if the wall clock was set meanwhile
			}
			delete(alarms, e.Name)
			for _, other := range alarms {
				if other.Wall < e.Wall {
					h.failAt("T4", e.At, fmt.Sprintf("an alarm rang ahead of an earlier one\n      %v\n      %v", other, e))
				}
			}
			if h.Quiet != 0 && e.At > h.Quiet && due < h.Quiet-5*sec {
				h.failAt(h.ifTimed("T1"), 0, "an alarm rang only once its actor was called: "+e.String())
			} else if e.At > due+3*sec+(sec<<e.Failures-sec) && h.during(due-25*sec, e.At, func(*Fault) bool { return true }) == nil && !h.behindARecovery(e, due) {
				h.failAt(h.timely("T2", due, e.At), e.At, "an alarm was late, with no fault: "+e.String())
			}
		case "told":
			clear(conns)
		case "connect":
			conns[e.Name] = e
		case "close":
			if h.counts["close hooks"]++; conns[e.Name] == nil {
				h.failAt("W5", e.At, "a close hook ran for a connection that was not open: "+e.String())
			}
			delete(conns, e.Name)
		case "message":
			if e.Pad > plainMessage {
				h.counts["large messages broadcast"]++
			}
			if seqs[e.Name]++; seqs[e.Name] != e.Seq || conns[e.Name] == nil {
				h.failAt("W1", e.At, fmt.Sprint("message ", seqs[e.Name], " of an open socket was due: ", e))
				seqs[e.Name] = e.Seq
			}
		}
	}
	if !h.swept {
		return
	}
	for _, set := range alarms {
		if set.Due < h.Quiet-5*sec {
			h.failAt("T1", 0, "an alarm never rang: "+set.String())
		}
	}
	for name, e := range conns {
		closed := e.At + patience
		if i := slices.IndexFunc(h.Sockets, func(s *Socket) bool { return s.Name == name }); i >= 0 {
			closed = h.Sockets[i].Closed
		}
		i := slices.IndexFunc(h.execs, func(x *Exec) bool { return x.What == "close" && x.Name == name && x.At < h.Quiet })
		if i >= 0 && h.execs[i].At < h.final.sent-15*sec {
			h.failAt(h.ifTimed("W5"), 0, "a close hook's writes were dropped, and it did not run again: "+h.execs[i].String())
		} else if closed < h.final.sent-40*sec {
			h.failAt("W5", 0, fmt.Sprintf("no close hook ran, though the socket had closed by %.3f: %v", closed.Seconds(), e))
		}
	}
}

// flushes checks that each batch which an alarm has seen taken is in the state of its target, and that no push is left behind.
func (h *history) flushes(histories map[string]*history) {
	if !h.swept {
		return
	}
	flushed := false
	for e := h.final.at; e.up != nil; e = e.up {
		switch {
		case e.What == "push" && !flushed && e.At < h.Quiet-5*sec:
			h.failAt("T1", 0, "an alarm never flushed this: "+e.String())
			return
		case e.What != "flush":
		case e.Inner == nil || !slices.Equal(e.Batch, e.Inner.Batch):
			flushed = true
			h.failAt("H6", e.At, fmt.Sprintf("a call between actors succeeded with the reply to another body\n      %v\n      %v", e, e.Inner))
		default:
			flushed = true
			h.counts["batches flushed"]++
			if sink := histories[e.Inner.ID]; sink != nil && sink.swept && (sink.writes[e.Inner.Head] == nil || !holds(sink.final.at, sink.writes[e.Inner.Head])) {
				h.failAt("H6", e.At, fmt.Sprintf("a call between actors succeeded, and its write is gone\n      %v\n      %v", e, e.Inner))
			}
		}
	}
}

// socket checks what one client saw.
func (v *verdict) socket(s *Socket, all []*Attempt) {
	v.counts["sockets"]++
	v.counts["sockets' messages received"] += len(s.Got)
	for i := 1; i < len(s.Got); i++ {
		if s.Got[i].Parent != s.Got[i-1].Head {
			v.failAt("W2", s.Got[i].At, fmt.Sprintf("a socket got %+v and then %+v: %v", s.Got[i-1], s.Got[i], s))
			break
		}
	}
	if v.asides(s); s.Starved {
		v.failAt(v.ifTimed("W1"), s.Closed, "a socket stayed open for 45 s without its last message being echoed: "+s.String())
	}
	if s.Code == 0 {
		return
	}
	v.counts[fmt.Sprint("sockets closed with ", s.Code)]++
	own := v.during(s.Opened-3*sec, s.Closed, named(s.Node)) != nil ||
		v.during(0, s.Closed, func(f *Fault) bool { return f.Verb == "spoil" && strings.HasPrefix(f.Name, s.Node) }) != nil
	ends := append(v.homesOf(s, s.Opened, all), s.DC)
	cut := v.during(s.Closed-15*sec, s.Closed, func(f *Fault) bool {
		return (f.Verb == "cut" && f.To-f.From > 3*sec || f.Verb == "lose") && slices.ContainsFunc(ends, func(dc string) bool { return strings.Contains(f.Name, dc) })
	}) != nil
	rejoined := v.during(s.Opened-15*sec, s.Closed, func(f *Fault) bool { // two nodes of one datacenter were in trouble
		dc, _, node := strings.Cut(f.Name, "-node-")
		return node && f.Verb != "snapshot" && v.during(f.From-3*sec, min(f.To, s.Closed)+3*sec, func(g *Fault) bool {
			return g.Name != f.Name && g.Verb != "snapshot" && strings.HasPrefix(g.Name, dc+"-node-")
		}) != nil
	}) != nil
	switch {
	case s.Code == 4410 && slices.ContainsFunc(all, func(a *Attempt) bool {
		return a.Kind == "destroy" && a.Sent < s.Closed && (a.ok() && a.ID == s.ID || a.Outcome == "maybe" && (a.Pin == "" || a.Pin == s.ID))
	}):
	case s.Code == kickedCode && s.is(kicked), s.Code == 1011 && s.is(overrun):
	case s.Code == 1006 && own, s.Code == 1012 && (own || cut || rejoined || v.lostItsHome(s, all) || v.endedWithGeneration(s) || v.hadNoHost(s, ends)):
	case v.Untimed && (s.Code == 1006 || s.Code == 1013):
		v.failAt(v.ifTimed("W4"), s.Closed, "a socket broke: "+s.String())
	default:
		v.failAt(map[bool]string{true: v.timely("W3", s.Closed-10*sec, s.Closed), false: "W4"}[s.Code == 1012 || s.Code == 1011], s.Closed, "a socket closed with no cause that the documents allow: "+s.String())
	}
}

// answeredByARead says whether a run that wrote nothing gave a call its one outcome. Requests are one call only if each has a Berth-Attempt.
func answeredByARead(all []*Attempt) bool {
	read := func(a *Attempt) bool { return a.Reply != nil && a.Reply.What == "get" }
	if slices.ContainsFunc(all, func(a *Attempt) bool { return a.Try == "" }) {
		return len(all) == 1 && read(all[0])
	}
	return slices.ContainsFunc(all, func(a *Attempt) bool { return a.Try == "repeat" && read(a) })
}

// once checks which requests' writes were saved.
func (v *verdict) once(saved map[int64][]*Exec) {
	runs := groupBy(v.Execs, func(e *Exec) (int64, bool) { return e.Op, e.Op != 0 })
	for op, writes := range saved {
		all := v.ops[max(op, -op)]
		if all == nil {
			continue
		}
		if op > 0 && writes[0].What == "fail" {
			v.fail("D9", "a failed handler's write was saved", all...)
		} else if op > 0 && writes[0].What == "unsavable" {
			v.fail("D12", "a state that JSON cannot keep was saved", all...)
		} else if op > 0 && answeredByARead(all) {
			v.fail("E13", "a call was answered by a run that wrote nothing, and another run's write was saved: "+writes[0].String(), all...)
		} else if op > 0 && !slices.ContainsFunc(all, func(b *Attempt) bool { return b.Outcome != "no" }) {
			v.fail(map[bool]string{true: "E10", false: "E2"}[all[0].Code == expired], "a refused write was saved: "+writes[0].String(), all...)
		}
		if original := saved[all[0].Reuses]; original != nil && op > 0 && original[0].ID == writes[0].ID && holds(writes[0], original[0]) {
			v.fail("E7", "a key was taken for a second request", v.ops[all[0].Reuses][0], all[0])
		}
		oneActor := !slices.ContainsFunc(runs[-op], func(e *Exec) bool { return e.ID != runs[-op][0].ID })
		for i, e := range writes {
			for _, f := range writes[:i] {
				why := fmt.Sprintf("one call was saved twice\n      %v\n      %v", e, f)
				switch twice := e.ID == f.ID && (holds(e, f) || holds(f, e)); {
				case op < 0 && twice && (oneActor || len(all) == 1):
					v.fail("H1", why, all...)
				case op > 0 && len(all) == 1 && (twice || e.ID != f.ID):
					v.fail(map[bool]string{true: "E11", false: "E5"}[all[0].Node == "sdk"], why, all...)
				case op > 0 && twice:
					v.fail("E6", why, all...)
				}
			}
		}
	}
	for op, all := range v.ops {
		switch a := all[0]; {
		case !a.call() || a.Kind == "get":
		case a.Kind == "stream" && len(runs[op]) > len(all) && (len(v.Lost) == 0 || !all[len(all)-1].Unstreamed):
			v.fail("W6", "a stream's handler started twice", a)
		case a.Kind == "stream" && len(all) > 1:
			v.streams(all, runs[op], saved[op])
		case a.Kind == "take" && a.ok() && a.Reply.What == "get":
			v.counts["calls that found a lock taken"]++
		case len(all) > 1 && a.Pad > 1000:
			v.counts["writes with large replies repeated under one key"]++
		case len(all) > 1:
			v.counts["other writes repeated under one key"]++
		case a.Outcome == "no":
			v.counts["writes refused"]++
		case a.Outcome == "maybe" && saved[op] != nil:
			v.counts["writes in doubt that were saved"]++
		case a.ok() && (a.Kind == "stream" || a.Kind == "relay"):
			v.counts[a.Kind+"s answered"]++
		}
	}
}

// deadlines checks that no handler started after every attempt at its call had expired.
func (v *verdict) deadlines() {
	var thawed []string
	for _, e := range v.Execs {
		all := v.ops[e.Op]
		if all == nil || slices.ContainsFunc(all, func(a *Attempt) bool { return a.Sent <= e.At && e.At < a.deadline()+sec }) {
			continue
		}
		why := fmt.Sprintf("a handler started after its deadline: %v\n      %v", e, all[0])
		if v.during(e.At-sec, e.At, named(e.Host)) != nil { // it may have been given its turn just before the pause
			thawed = append(thawed, why)
		} else {
			v.failAt(v.timely("E10", e.At-sec, e.At), 0, why)
		}
	}
	for _, why := range thawed {
		v.failAt(map[bool]string{true: v.ifTimed("E10"), false: "(E10,admitted-earlier)"}[len(thawed) > 5], 0, why)
	}
}
