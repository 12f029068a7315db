//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

const replicated = "replicated"

// waits says whether a key is of a kind whose every answer waits for a second datacenter.
func waits(key string) bool { return strings.HasPrefix(key, "r/") || failsOver(key) }

// promisesCopy returns the promise under which a run that an answer shows must survive a datacenter, if any.
func (a *Attempt) promisesCopy(e *Exec) string {
	switch {
	case waits(a.Key):
		return "Y10"
	case a.Durability != replicated:
		return ""
	case e != a.Reply:
		return "Y9"
	}
	return "Y1"
}

// lastLoss returns when a disk of a datacenter that has lost state (or of any) last failed before a time, or 0.
func (r *Record) lastLoss(of string, before T) (last T) {
	for _, f := range r.Faults {
		if dc, _, _ := strings.Cut(f.Name, "-node-"); (f.Verb == "wipe" || f.Verb == "rollback") && r.Lost[dc] != 0 && (of == "" || of == dc) && f.From < before {
			last = max(last, f.From)
		}
	}
	return last
}

// awaitsReceipts says whether a probe's actor may still be in the wait that comes before its copy is used. That is only so if its shard
// found a loss, of which the actor is told before it next runs, and for 30 s from the actor's own last write.
func (v *verdict) awaitsReceipts(a *Attempt) bool {
	if loss := v.lastLoss(a.To, a.Done); a.Class == "look" || a.Class == "new" || loss == 0 || a.Sent > loss+recoveryTime {
		return false
	}
	var wrote T
	for _, e := range v.runs[a.Key] {
		switch {
		case e.What == "told" && e.At > a.Sent:
			return a.Sent < wrote+recoveryTime
		case e.At > a.Done:
			return false
		case e.What != "get":
			wrote = e.At
		}
	}
	return false
}

// behindARecovery says whether an alarm had to wait for its actor's turn, which a relay held from before the alarm was late until
// just before it rang, because the actor that it called was in the wait for receipts, the known issue recovery-waits-for-receipts.
func (v *verdict) behindARecovery(ring *Exec, due T) bool {
	return slices.ContainsFunc(v.runs[ring.Key], func(e *Exec) bool {
		if e.What != "relay" || e.At > due+3*sec || v.ops[e.Op] == nil {
			return false
		}
		held := slices.ContainsFunc(v.ops[e.Op], func(a *Attempt) bool { return a.Sent <= e.At && a.Done > ring.At-sec })
		return held && v.awaitsReceipts(&Attempt{Key: v.ops[e.Op][0].Relation, Sent: e.At, Done: ring.At})
	})
}

// durabilities checks what each answer says that it got.
func (v *verdict) durabilities() {
	for _, a := range v.Attempts {
		asks := a.Replicated || waits(a.Key)
		restarted := strings.Contains(a.Detail, "has restarted") // and its standby is slow to do so
		if !asks && (a.Code == "not_replicated" || a.Code == "unavailable" && restarted && strings.Contains(a.Detail, "newer copy")) {
			v.fail(map[bool]string{true: v.ifTimed("Y7"), false: "Y7"}[restarted], "a call was refused for the sake of a copy that it had not asked for", a)
		}
		if a.Code == "held_for_restore" && v.Losses != nil && !slices.ContainsFunc(v.Losses, func(l *Loss) bool { return l.Released != 0 && a.Sent-10*sec < l.Released }) {
			v.fail("Y4", "an actor waits for an operator, though its home's state was copied", a)
		}
		if !a.ok() || !a.call() {
			continue
		}
		v.counts["answers that were "+a.Durability]++
		if a.Durability != replicated && (asks || a.Durability != "local") {
			v.fail("Y2", "an answer does not say that it got what was asked for", a)
		}
		p := v.phaseOf(a)
		// A home that can only send may get a write to its standby, whose receipt then answers after the failover.
		if a.Durability == replicated && a.Garbled == "" && a.Reply.What != "get" && (!failsOver(a.Key) || a.Home == a.Reply.DC) &&
			slices.Equal(p.Minority, []string{a.Reply.DC}) && p.Start < a.Reply.At && a.Done < p.End {
			v.fail("Y2", "a write was called replicated, though its home could reach nobody", a)
		}
	}
}

// copies checks that each answer has all that a replicated answer had shown before it was asked for. It is no excuse that the actor was told.
func (h *history) copies() {
	for _, s := range h.sights {
		if s.copied == "" {
			continue
		}
		if h.counts["replicated answers held to all later ones"]++; slices.ContainsFunc(h.Faults, func(f *Fault) bool {
			return f.From > s.done && slices.Contains([]string{"lose", "wipe", "rollback"}, f.Verb) && s.at.DC != "" && h.Lost[s.at.DC] != 0 && strings.HasPrefix(f.Name, s.at.DC)
		}) && h.swept {
			h.counts["replicated answers that were read again after their home's loss"]++
		}
		if i := slices.IndexFunc(h.sights, func(b *sight) bool { return b.sent > s.done && !holds(b.at, s.at) }); i >= 0 {
			h.failAt(s.copied, 0, fmt.Sprintf("a replicated write is missing\n      %v\n      %v\n      %v", s.at, s.by, h.sights[i].by))
			return
		}
	}
}

// recent checks the oldest of some writes that an actor was told it had lost.
func (h *history) recent(first, told *Exec, why string) {
	if h.Losses == nil {
		return
	}
	acknowledged, last := h.saved[first], &Loss{}
	for _, l := range h.Losses {
		switch {
		case l.At > told.At || l.At+sec < first.At:
		case l.Released != 0 && l.Released < told.At && told.Due == 0:
			h.counts["actors with no copy that an operator let start afresh"]++
			return
		case l.Since <= acknowledged:
			if acknowledged+2*ms < l.Shown {
				h.failAt("Y14", 0, fmt.Sprintf("the status said that %s was copied up to %.3f, and yet %s", l.DC, l.Shown.Seconds(), why))
			}
			h.oldestLost = max(h.oldestLost, l.At-acknowledged)
			return
		default:
			last = l
		}
	}
	item := "Y3"
	if last.Released != 0 && told.Due == 0 {
		item = "Y11"
	}
	h.failAt(item, 0, fmt.Sprintf("%v before the loss of %s, %s\n      %v", (last.At-acknowledged).Round(ms), last.DC, why, told))
}
