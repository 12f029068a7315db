//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// A verdict has the violations of each item of PROMISES.md, and counts of what was put to the test.
// An item in parentheses is only a note.
type verdict struct {
	*Record
	broken map[string][]string
	counts map[string]int
	table  []string
	ops    map[int64][]*Attempt
	runs   map[string][]*Exec // of each key, in order
	thawed map[*Fault][]*Exec // stale handlers that started as a host's pause ended

	oldestLost    T // how long before a Loss
	slowestResume T // of a task, after the death of its host
}

func (v *verdict) fail(item, why string, witnesses ...*Attempt) {
	var last T
	for _, a := range witnesses {
		why, last = why+"\n      "+a.String(), v.either(last, v.when(a.Sent, a.Done))
	}
	v.failAt(item, last, why)
}

// contradict reports a violation that nothing excuses.
func (v *verdict) contradict(item, why string, witnesses ...*Attempt) {
	for _, a := range witnesses {
		why += "\n      " + a.String()
	}
	v.broken[item] = append(v.broken[item], why)
}

// when dates an answer by its request, unless a false vouch came between them.
func (v *verdict) when(sent, done T) T { return max(sent, min(done, v.Lie[0]+1)) }

// either dates a contradiction between two times by the one that a false vouch explains, or else by the later.
func (v *verdict) either(a, b T) T {
	if first := min(a, b); v.Lie[0] < first && first < v.Lie[1] {
		return first
	}
	return max(a, b)
}

// failAt excuses the past that an operator's false word brings back, as the guarantees' assumptions do, but only until a witness is in reach.
func (v *verdict) failAt(item string, at T, why string) {
	if v.Lie[0] < at && at < v.Lie[1] && item[0] != '(' {
		item = "(" + item + ",false-vouch)"
	}
	v.broken[item] = append(v.broken[item], why)
}

// opSent is when a request was first made. A repeat may rightly tell of what its first attempt did.
func (v *verdict) opSent(a *Attempt) T { return v.ops[a.Op][0].Sent }

// during returns the first fault that matches and overlaps a time.
func (v *verdict) during(from, to T, match func(*Fault) bool) *Fault {
	for _, f := range v.Faults {
		if f.From <= to && from <= f.To && match(f) {
			return f
		}
	}
	return nil
}

// timely returns the item that a wait breaks, or a note if the machine itself had stalled.
func (v *verdict) timely(item string, from, to T) string {
	if slices.ContainsFunc(v.Stalls, func(s [2]T) bool { return s[0] < to && from < s[1]+12*sec }) {
		return "(" + item + ",machine-stalled)"
	}
	return v.ifTimed(item)
}

// limit returns the tight one of two bounds in the scenarios of stories.go and pasts.go, and the usual one in the rest.
func (r *Record) limit(usual, tight T) T {
	if hasStories(r.Scenario) || strings.HasPrefix(r.Scenario, "past") || r.Scenario == "secondof4" {
		return tight
	}
	return usual
}

// ifTimed returns an item that a slow machine can break, or a note in a run that allows for one.
func (v *verdict) ifTimed(item string) string {
	if v.Untimed {
		return "(" + item + ",untimed)"
	}
	return item
}

func named(name string) func(*Fault) bool { return func(f *Fault) bool { return f.Name == name } }

func check(r *Record) *verdict {
	v := &verdict{Record: r, broken: map[string][]string{}, counts: map[string]int{}, thawed: map[*Fault][]*Exec{}}
	for item, all := range r.Seen {
		v.broken[item] = slices.Clone(all)
	}
	slices.SortFunc(r.Attempts, func(a, b *Attempt) int { return cmp.Compare(a.Sent, b.Sent) })
	v.ops = groupBy(r.Attempts, func(a *Attempt) (int64, bool) { return a.Op, true })
	r.sortOutImports()
	r.sortOutRewinds()
	v.answers()
	v.cargoes()
	v.durabilities()
	keys := groupBy(r.Attempts, func(a *Attempt) (string, bool) { return a.Key, true })
	for _, all := range keys {
		lives := v.bindings(all)
		v.localLookups(all, lives)
		v.minority(all)
		if v.moves(all); hasStories(r.Scenario) {
			v.headers(all)
		}
	}
	v.listings(keys)
	v.actors(keys)
	v.progress()
	v.failovers()
	v.evacuations()
	v.lags()
	if v.slowestResume > 0 {
		v.table = append(v.table, fmt.Sprint("the slowest task resumed ", v.slowestResume.Round(ms), " after its host's death"))
	}
	if v.oldestLost > 0 {
		v.table = append(v.table, fmt.Sprint("the oldest lost write was acknowledged ", v.oldestLost.Round(ms), " before its datacenter's loss"))
	}
	return v
}

// A life is what the record forces on one ID: it began by `by`, and lasted at least until `until`.
type life struct {
	by, until   T
	first, last *Attempt
	destroyed   *Attempt // the first acknowledgement
	doomed      T        // when the first destroy that may have ended it was sent
}

// misled says whether an answer may rest on a false vouch. It came after that word, to a request from before a witness was in reach,
// and from the datacenter that was vouched for. Others can pass on its answers only once the cut has ended, and an error does not say whose it is.
func (v *verdict) misled(a *Attempt) bool {
	if v.Lie[0] == 0 || a.Done <= v.Lie[0] || a.Sent >= v.Lie[1] {
		return false
	}
	if a.ok() && a.call() && (a.Reply.At <= v.Lie[0] || v.Lost[a.Home] == 0) { // its handler ran before the word, or somewhere else
		return false
	}
	healed := v.during(a.Done, a.Done, func(f *Fault) bool { return f.Verb == "cut" }) == nil
	return v.Lost[a.DC] != 0 || healed && (!a.ok() || v.Lost[a.Home] != 0)
}

// bindings checks one key as if the answers that rest on a false vouch had never arrived. What those answers contradict is only noted.
func (v *verdict) bindings(all []*Attempt) map[string]*life {
	if !slices.ContainsFunc(all, v.misled) {
		return v.register(all)
	}
	trusted := slices.Clone(all)
	for i, a := range all {
		if v.misled(a) && (a.ok() || a.Code == "not_found" || a.Code == "stale_actor") {
			unanswered := *a
			unanswered.Outcome, unanswered.Code, trusted[i] = "maybe", "(no answer)", &unanswered
		}
	}
	for _, d := range all { // a destroy needs a majority, so it is final whoever has acknowledged it
		if d.Kind != "destroy" || !d.ok() || !v.misled(d) {
			continue
		}
		outlives := func(a *Attempt) bool { return a.ok() && a.ID == d.ID && a.Kind != "lookup" && v.opSent(a) > d.Done }
		if i := slices.IndexFunc(trusted, outlives); i >= 0 {
			v.contradict(map[bool]string{true: "X7", false: "X8"}[trusted[i].call()], "an ID answered after its destroy", d, trusted[i])
		}
	}
	v.register(trusted)
	whole := &verdict{Record: v.Record, ops: v.ops, broken: map[string][]string{}, counts: map[string]int{}}
	lives := whole.register(all)
	for item, found := range whole.broken {
		note := "(" + item + ",false-vouch)"
		v.broken[note] = append(v.broken[note], found...)
	}
	return lives
}

// register checks that one key is linearizable as a register of none or an ID. As IDs are never
// written twice, that needs no search: two lives cannot be ordered just if each began before the other ended.
func (v *verdict) register(all []*Attempt) map[string]*life {
	lives := map[string]*life{}
	var nones, unsure []*Attempt
	for _, a := range all {
		sent := a.Sent
		if a.change() {
			sent = v.opSent(a)
		}
		switch {
		case a.Kind == "lookup":
		case a.ok():
			l := lives[a.ID]
			if l == nil {
				l = &life{by: never, doomed: never}
				lives[a.ID] = l
			}
			if a.Done < l.by {
				l.by, l.first = a.Done, a
			}
			if sent >= l.until {
				l.until, l.last = sent, a
			}
			if a.Kind == "destroy" {
				if l.doomed = min(l.doomed, sent); l.destroyed == nil || a.Done < l.destroyed.Done {
					l.destroyed = a
				}
			}
			if a.Pin != "" && a.Pin != a.ID {
				v.contradict("E9", "a pinned request reached another actor", a)
			}
		case a.Code == "not_found" && a.Pin == "":
			nones = append(nones, a)
		case a.Kind == "destroy" && a.Outcome == "maybe":
			unsure = append(unsure, a)
		}
	}
	var order []*life
	for id, l := range lives {
		v.counts["IDs"]++
		for _, d := range unsure {
			if d.Pin == "" || d.Pin == id {
				l.doomed = min(l.doomed, d.Sent)
			}
		}
		if l.destroyed != nil {
			if v.counts["destroys acknowledged"]++; l.until > l.destroyed.Done {
				v.contradict(map[bool]string{true: "X7", false: "X8"}[l.last.call()], "an ID answered after its destroy", l.destroyed, l.last)
			}
		}
		l.until = max(l.until, l.doomed)
		order = append(order, l)
	}
	slices.SortFunc(order, func(a, b *life) int { return cmp.Compare(a.by, b.by) })
	for i, l := range order {
		ended, earliest := never, T(0) // it was dead by ended, and not yet alive before earliest
		for j, m := range order {
			switch {
			case j > i && m.by < l.until && l.by < m.until:
				v.contradict("K1", "two actors for one key", l.first, l.last, m.first, m.last)
			case j != i && l.by < m.until:
				ended = min(ended, m.by)
			case j != i && m.by < l.until:
				earliest = max(earliest, m.until)
			}
		}
		for _, a := range nones {
			if l.by < a.Sent {
				if ended = min(ended, a.Done); a.Done < l.until {
					v.contradict(map[bool]string{true: "A1", false: "K8"}[l.until == never], "no actor was found while one lived", l.first, a, l.last)
				}
			}
		}
		if l.destroyed == nil && ended != never && l.doomed != never { // each such death needs a destroy of its own
			k := slices.IndexFunc(unsure, func(d *Attempt) bool { return d.Pin == l.first.ID && d.Sent < ended })
			if k < 0 {
				if k = slices.IndexFunc(unsure, func(d *Attempt) bool { return d.Pin == "" && d.Sent < ended }); k < 0 {
					v.contradict("A1", "an actor ended with no destroy left to account for it", l.first, l.last)
					continue
				}
			}
			unsure = slices.Delete(unsure, k, k+1)
		}
		if earliest != never && !strings.Contains(l.first.Key, "/inner-") {
			v.creator(all, l, earliest)
		}
	}
	for _, a := range all {
		if l := lives[a.Pin]; l != nil && (a.Code == "stale_actor" || a.Code == "not_found") && a.Sent > l.by && a.Done < l.until {
			v.contradict("A1", "a live actor was called dead", a, l.last)
		}
	}
	return lives
}

// creator checks that something asked for the actor. A request that started in time, and failed, may do so at any later time.
func (v *verdict) creator(all []*Attempt, l *life, earliest T) {
	var abandoned, refused *Attempt
	for _, a := range all {
		switch {
		case a.Sent > l.by || !a.creates() || a.Code == "(node down)":
		case a.Code == expired || a.Outcome == "no" && a.Kind == "create":
			refused = a
		case a.Done >= earliest:
			return
		case !a.ok():
			abandoned = a
		}
	}
	switch {
	case abandoned != nil:
		v.counts["keys revived after a destroy by a request that had failed"]++
	case refused != nil:
		v.contradict(map[bool]string{true: "E10", false: "K6"}[refused.Code == expired], "only a refused request can have created this actor", refused, l.first)
	default:
		v.contradict("K6", "nothing that was still under way asked for this actor", l.first)
	}
}

func (v *verdict) phaseOf(a *Attempt) *Phase {
	i := sort.Search(len(v.Phases), func(i int) bool { return v.Phases[i].Start > a.Sent }) - 1
	if i < 0 || a.Sent >= v.Phases[i].End {
		return &Phase{}
	}
	return v.Phases[i]
}

func (v *verdict) localLookups(all []*Attempt, lives map[string]*life) {
	unseen := slices.ContainsFunc(all, func(a *Attempt) bool { return a.Kind == "destroy" && a.Outcome == "maybe" && a.Pin == "" })
	for _, a := range all {
		if a.Kind != "lookup" || !a.ok() && a.Code != "not_found" {
			continue
		}
		if a.ok() && lives[a.ID] == nil && !unseen && !slices.ContainsFunc(all, func(d *Attempt) bool { return d.Kind == "destroy" && d.Pin == a.ID }) {
			v.fail("K9", "a lookup gave an ID that nothing else knows", a)
		}
		p, old := v.phaseOf(a), a.Sent-5*sec
		if p.Owed == "" || old < p.Start+p.Grace || a.Done > p.End || slices.Contains(p.Minority, a.DC) || slices.Contains(p.Off, a.DC) {
			continue
		}
		v.counts["local lookups held to 5 s"]++
		for id, l := range lives {
			switch {
			case a.ok() && a.ID == id && l.destroyed != nil && l.destroyed.Done < old:
				v.fail(v.timely("K9", old, a.Done), "a lookup gave an ID 5 s after its destroy, in "+p.Name, l.destroyed, a)
			case a.ID != id && l.by < old && a.Done < l.until:
				v.fail(v.timely("K9", old, a.Done), "a lookup missed an actor 5 s after its create, in "+p.Name, l.first, a)
			}
		}
	}
}

// listings compares each datacenter's last listing with the sweep that came just before it.
func (v *verdict) listings(keys map[string][]*Attempt) {
	for dc, listing := range v.Listings {
		listed := groupBy(listing, func(line string) (string, bool) { key, _, _ := strings.Cut(line, " "); return key, true })
		for key, all := range keys {
			i := slices.IndexFunc(all, func(a *Attempt) bool {
				return a.Class == "sweep" && a.Kind == "auth" && (a.ok() || a.Code == "not_found")
			})
			if i < 0 || listing == nil {
				continue
			}
			v.counts["keys sought in listings"]++
			if got := listed[key]; all[i].ok() && !slices.Equal(got, []string{key + " " + all[i].ID}) || !all[i].ok() && got != nil {
				v.fail(map[bool]string{true: "K9", false: v.ifTimed("K9")}[len(got) > 1], fmt.Sprint(dc, " lists ", got), all[i])
			}
		}
	}
}

func (v *verdict) minority(all []*Attempt) {
	for _, a := range all {
		if p := v.phaseOf(a); slices.Contains(p.Minority, a.DC) && a.Done < p.End && v.ops[a.Op][0] == a && len(v.ops[a.Op]) == 1 {
			// A create decides something if nobody had asked before the cut, unless it only hears (through a
			// one-way cut) of the majority's actor. A move with no key may be to where the actor is.
			creates := a.creates() && all[0].Sent > p.Start && (!a.ok() || slices.Contains(p.Minority, a.Home) && !slices.ContainsFunc(all, func(b *Attempt) bool {
				return !slices.Contains(p.Minority, b.DC) && (b.Place == a.Home || b.To == a.Home)
			}))
			if creates || a.Kind == "destroy" || a.Kind == "move" && (a.Keyed || !slices.Contains(p.Minority, a.To)) {
				if v.counts["decisions asked of a minority"]++; a.ok() {
					v.fail("C4", "a minority acknowledged a decision", a)
				}
			}
		}
	}
}

// moves checks that only a move that was not refused, or a declared loss, changes the home, and that each does so once.
func (v *verdict) moves(all []*Attempt) {
	moves := slices.DeleteFunc(slices.Clone(all), func(a *Attempt) bool { return a.Kind != "move" || a.Outcome == "no" })
	over := func(m *Attempt, id string) T { // by when it had taken effect on id, if ever
		end := never
		for _, b := range v.ops[m.Op] {
			if b.ok() && b.ID == id {
				end = min(end, b.Done)
			}
		}
		return end
	}
	firstDone := map[string][]*Attempt{} // for each home, of the answers about an ID that no move explains
	for _, a := range all {
		if !a.ok() || !slices.Contains([]string{"auth", "get", "create", "inspect"}, a.Kind) {
			continue
		}
		var last *Attempt
		for _, m := range moves {
			if m.ok() && m.ID == a.ID && m.Done < a.Sent && (last == nil || v.opSent(m) > v.opSent(last)) {
				last = m
			}
		}
		orphaned := func(dc string) bool { return v.mayHaveLeft(a.Key, dc, a.Done) }
		explained := slices.ContainsFunc(moves, func(m *Attempt) bool {
			return m.Sent < a.Done && (m.Pin == "" || m.Pin == a.ID) && (!m.ok() || m.ID == a.ID) &&
				(last == nil || over(m, a.ID) >= v.opSent(last)) && (m.To == a.Home || orphaned(m.To))
		})
		switch {
		case explained:
		case last != nil:
			v.fail("A3", "an acknowledged move was undone", last, a)
		default:
			first := firstDone[a.ID]
			for _, b := range first {
				if !v.homesAgree(a, b) {
					v.fail("E2", "an actor changed its home, though no move there can have taken effect", b, a)
					break
				}
			}
			if i := slices.IndexFunc(first, func(b *Attempt) bool { return b.Home == a.Home }); i < 0 {
				firstDone[a.ID] = append(first, a)
			} else if a.Done < first[i].Done {
				first[i] = a
			}
		}
	}
}

func (v *verdict) orphanedBy(dc string, by T) bool {
	at, was := v.Lost[dc]
	return was && v.Declared && at < by
}

func (v *verdict) mayHaveLeft(key, dc string, by T) bool {
	return v.orphanedBy(dc, by) || v.rehomes(key, dc, 0, by)
}

// homesAgree says whether two answers name one home, or one of them came after the loss of the other's.
func (v *verdict) homesAgree(a, b *Attempt) bool {
	return a.Home == b.Home || v.mayHaveLeft(a.Key, a.Home, b.Done) || v.mayHaveLeft(a.Key, b.Home, a.Done)
}

const expired = "(expired in a frozen node)"

// statuses has the API's errors that this load can meet. The retryable ones are negative.
var statuses = map[string]int{"not_found": 404, "stale_actor": -409, "idempotency_key_reused": 409, "actor_error": 422, "overloaded": -429,
	"unavailable": -503, "no_majority": -503, "no_host": -503, "held_for_restore": -503, "stream_broken": -503, "actor_timeout": 504, "timeout": -504,
	"state_lost": 410, "unknown_actor_name": 404, "unknown_method": 404, "unknown_namespace": 404, "parts_lost": 409,
	"unknown_home": 400, "disk_full": -507, "actor_panic": 500, "not_replicated": -503}

// answers checks each answer by itself.
func (v *verdict) answers() {
	locked := map[string]bool{}
	for _, a := range v.Attempts {
		frozen := v.during(a.Sent, a.Done, func(f *Fault) bool { return f.Name == a.Node && f.Verb != "isolate" })
		if a.Wrote != 0 && a.Done-a.Wrote > v.limit(11500*ms, 10250*ms) && a.Kind != "stream" && frozen == nil {
			v.fail(v.timely("E3", a.Sent, a.Done), "no answer within 10 s", a)
		}
		// An inspection changes nothing, and has no deadline.
		if frozen != nil && !v.Untimed && frozen.Verb == "pause" && a.Kind != "inspect" && a.Wrote != 0 && frozen.From+sec/2 < a.Sent && a.deadline()+sec/4 < frozen.To {
			if v.counts["requests that expired in a frozen node"]++; a.ok() {
				v.fail("E10", "a request was served, though its node was frozen until after its deadline", a)
			} else {
				a.Outcome, a.Code, a.Retryable = "no", expired, true
			}
		}
		if a.Garbled != "" {
			v.fail(map[bool]string{true: "W6", false: "E6"}[a.Kind == "stream"], a.Garbled, a)
		}
		if a.ok() || strings.HasPrefix(a.Code, "(") {
			continue
		}
		if strings.Contains(a.Detail, "is quarantined") && a.Kind != "relay" {
			if !locked[a.Key] {
				v.fail(v.ifTimed("H5"), "an innocent actor is locked out", a)
			}
			if locked[a.Key] = true; !a.Retryable {
				v.fail("E4", "a quarantine is not retryable", a)
			}
			continue
		}
		want := statuses[a.Code]
		if want == 0 || a.Outcome != "no" && a.Outcome != "maybe" || a.Retryable != (want < 0) || a.Node != "sdk" && a.Status != max(want, -want) {
			v.fail("E1", fmt.Sprint("an error is not as the API says: status ", a.Status, ", retryable ", a.Retryable), a)
		}
		switch {
		case a.foundDiskFull() && (a.Outcome != "no" || v.during(0, a.Done, func(f *Fault) bool { return f.Verb == "fill" }) == nil):
			v.fail("R11", "no disk was full, or the refusal may have been executed", a)
		case a.Kind == "unsavable" && (a.Code == "actor_error" || a.Code == "actor_panic"), a.Kind == "hang" && a.Code == "actor_timeout":
		case a.Retryable, a.Code == "not_found" && !a.creates():
		case a.Code == "state_lost" && a.Kind == "inspect" && v.Declared:
		case a.Code == "unknown_home" && v.Declared && v.Lost[cmp.Or(a.Place, a.To)] != 0:
		case a.Code == "unknown_home" && a.Kind == "move" && v.wasClosed(a.To, a.Sent, a.Done):
		case a.Code == "actor_error" && a.Name == "fickle" && strings.Contains(a.Detail, "idempotency_key_reused"):
			v.counts["calls refused for having been named otherwise in an earlier run"]++
		case a.Code == "actor_error" && a.Kind == "fail", a.Kind == "relay" && (a.Code == "actor_error" || a.Code == "actor_timeout"):
		case a.Code == "actor_error" && strings.HasPrefix(a.Name, unwanted), a.Code == "parts_lost" && a.Kind == "stream" && v.ops[a.Op][0] != a:
		case a.Code == "actor_timeout":
			v.fail(v.ifTimed("E4"), "a handler that takes no time overran", a)
		case a.Code == "idempotency_key_reused" && a.Varies && a.Outcome == "maybe" && v.innerRuns(a) > 1:
			v.counts["calls refused because a second run sent another body"]++
		case a.Code == "idempotency_key_reused" && a.Reuses != 0:
			v.counts["misused keys refused"]++
		case a.Code == "idempotency_key_reused":
			if !slices.ContainsFunc(v.Attempts, func(b *Attempt) bool { return b.Reuses == a.Op }) {
				v.fail("E7", "a true repeat was refused", v.ops[a.Op]...)
			}
		default:
			v.fail("E4", "a valid request failed, and not as retryable", a)
		}
	}
}

// foundDiskFull goes by the detail too, since such a refusal has another code if it is in doubt.
// A relay's own error may quote the refusal of a call that it made.
func (a *Attempt) foundDiskFull() bool {
	quoted := a.Kind == "relay" && a.Code == "actor_error"
	return a.Code == "disk_full" || !quoted && (strings.Contains(a.Detail, "add disk space") || strings.Contains(a.Detail, "shard was full"))
}

func (a *Attempt) deadline() T {
	return max(a.Wrote, a.Sent) + cmp.Or(map[bool]T{true: a.Timeout}[a.Node != "sdk"], 10*sec)
}
