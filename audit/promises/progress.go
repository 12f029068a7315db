//go:build linux

package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	tooSlow = 4 * sec // a probe that waits longer was not served
	atOnce  = 3 * sec // a refusal takes no longer
)

var reportedLoss = regexp.MustCompile(`([a-z-]+) lost data`)

func quantile(all []*Attempt, q float64) T {
	waits := []T{}
	for _, a := range all {
		waits = append(waits, a.Done-a.Sent)
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[int(q*float64(len(waits)-1))].Round(ms / 10)
}

func served(a *Attempt) bool {
	return a.ok() || a.Code == "not_found" && a.Class != "look" || a.Code == "stale_actor" && a.Pin != ""
}

// owed says under which item a phase owes a probe an answer (or none), and from how long after its start.
func owed(p *Phase, a *Attempt) (item string, grace T) {
	out := func(dc string) bool { return slices.Contains(p.Minority, dc) || slices.Contains(p.Off, dc) }
	switch {
	case p.Owed == "" || slices.Contains(p.Off, a.DC) || (p.Owed == "R10" || p.Owed == "U1") && a.Node != "sdk":
	case a.Class == "mover" && p.Owed != "F6": // takeover judges those
	case a.Class == "churn":
		return "X9", 0
	case a.Class == "5000":
		return "K3", 0
	case slices.Contains(p.Minority, a.DC):
		if a.Class == "own" || a.Class == "look" {
			return p.Owed, map[bool]T{true: 0, false: p.Grace}[p.Owed == "C1"]
		}
	case a.Class == "copied":
		if !out(a.To) {
			return "Y8", p.Grace
		}
	case !out(a.To):
		return map[bool]string{true: "C5", false: p.Owed}[p.Owed == "C1"], p.Grace
	}
	return "", 0
}

// progress judges the probes, and writes a line for each kind in each phase.
func (v *verdict) progress() {
	phases := groupBy(v.Attempts, func(a *Attempt) (*Phase, bool) { return v.phaseOf(a), true })
	for _, p := range v.Phases {
		v.table = append(v.table, fmt.Sprintf("%.3f %s", p.Start.Seconds(), p.Name))
		groups := groupBy(phases[p], func(a *Attempt) (string, bool) {
			name := a.Class
			switch {
			case !slices.Contains([]string{"own", "far", "look", "new", "churn", "5000", "copied", "mover"}, name):
				return "", false
			case slices.Contains(p.Off, a.DC):
				name += ", where none is owed"
			case slices.Contains(p.Minority, a.DC):
				name += ", in the minority"
			case a.Class == "far" && (slices.Contains(p.Minority, a.To) || slices.Contains(p.Off, a.To)):
				name += ", to the missing"
			}
			return name, a.Done < p.End || p.End-a.Sent > tooSlow // the rest met the next phase
		})
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			v.judge(p, name, groups[name])
		}
		v.refusals(p, phases[p])
		if p.Name == "calm" {
			v.trips(groups["new"])
		}
	}
	for _, all := range groupBy(v.Attempts, func(a *Attempt) (string, bool) { return a.Key, a.Class == "sweep" }) {
		last := all[len(all)-1]
		if v.counts["keys swept"]++; !served(last) {
			v.fail(map[bool]string{true: "H5", false: "R8"}[strings.Contains(last.Detail, "is quarantined")], "a key was still not served when all faults had long ended", last)
		}
		if i := slices.IndexFunc(all, func(a *Attempt) bool { return a.Code == "held_for_restore" }); i >= 0 && last.ok() {
			hadNothing := func(e *Exec) bool { return e.What == "told" && e.ID == last.ID && e.At > all[i].Sent && e.Due == 0 }
			if !slices.ContainsFunc(v.Execs, hadNothing) {
				v.fail("B6", "an actor was held though it had state", all[i], last)
			}
		}
	}
	if v.Problems != nil || v.Quiet != 0 {
		told := slices.ContainsFunc(v.Execs, func(e *Exec) bool { return e.What == "told" && len(v.overwritesOf(e.ID)) == 0 })
		if told && !v.Declared && !slices.ContainsFunc(v.Problems, func(p string) bool { return strings.Contains(p, "lost") }) {
			v.fail("D7", fmt.Sprintf("actors were told of a loss, but the status has only %q", v.Problems))
		}
		for _, p := range v.Problems {
			if match := reportedLoss.FindStringSubmatch(p); match != nil && v.Lost[match[1]] == 0 {
				v.fail("D8", "the status reports a loss that there never was: "+p)
			}
		}
	}
}

func (v *verdict) judge(p *Phase, name string, all []*Attempt) {
	codes, late, recovered := map[string]int{}, map[string][]*Attempt{}, T(0)
	for _, a := range all {
		item, grace := owed(p, a)
		if item != "" && v.Copied && v.awaitsReceipts(a) {
			v.counts["requests excused by the known issue recovery-waits-for-receipts"]++
			item = ""
		}
		if item != "" && a.Sent >= p.Start+grace {
			v.counts["requests owed under "+item]++
		}
		if served(a) && (a.Done-a.Sent < tooSlow || item == "K3" || item == "R10" || item == "U1") {
			continue
		}
		if !served(a) {
			codes[a.Code+"/"+a.Outcome]++
			recovered = max(recovered, a.Sent-p.Start)
		} else {
			recovered = max(recovered, a.Done-p.Start)
		}
		if item != "" && a.Sent >= p.Start+grace && !strings.Contains(a.Detail, "is quarantined") { // those are under H5
			item = v.timely(item, a.Sent, a.Done)
			late[item] = append(late[item], a)
		}
	}
	for item, bad := range late {
		v.fail(item, fmt.Sprintf("%s: %d of %d %q requests were not served", p.Name, len(bad), len(all), name), bad[0], bad[len(bad)-1])
	}
	v.table = append(v.table, fmt.Sprintf("    %-26s %5d  p50 %-8v p99 %-8v max %-8v well after %-5v %s", name, len(all),
		quantile(all, 0.5), quantile(all, 0.99), quantile(all, 1), recovered.Round(100*ms), strings.Trim(fmt.Sprint(codes)[3:], "[]")))
}

// refusals judges a phase in which a datacenter must wait. It serves no call, and once it has found that out it says so at once.
func (v *verdict) refusals(p *Phase, all []*Attempt) {
	for _, a := range all {
		if a.Class != "own" || a.DC != p.Waits || !a.call() || a.Done > p.End && a.Sent > p.End-atOnce {
			continue
		}
		leased := a.Kind == "get" && a.Sent < p.Start+3*sec // a host may answer reads until its lease from before the fault ends
		if a.ok() && a.Done < p.End && !leased {
			v.fail("D3", p.Name+": a shard served, though a voter that may have its only copy of a write was missing", a)
		} else if a.Node != "sdk" && a.Sent > p.Start+p.Grace {
			if v.counts["requests that a waiting shard must refuse"]++; !a.ok() && (!a.Retryable || a.Outcome != "no") || a.Done-a.Sent > v.limit(atOnce, sec) {
				v.fail(v.timely("R5", a.Sent, a.Done), p.Name+": a shard that waits did not refuse at once", a)
			}
		}
	}
}

// trips judges K7: the median create takes less than two round trips to a majority.
func (v *verdict) trips(creates []*Attempt) {
	for dc, all := range groupBy(creates, func(a *Attempt) (string, bool) { return a.DC, true }) {
		trip := T(slices.Sorted(maps.Values(v.RTT[dc]))[1]) * ms
		line := fmt.Sprintf("creates from %s: trip %v, p50 %v, p99 %v", dc, trip, quantile(all, 0.5), quantile(all, 0.99))
		if v.table = append(v.table, "    "+line); quantile(all, 0.5) >= 2*trip || slices.ContainsFunc(all, func(a *Attempt) bool { return a.ok() && a.Home != dc }) {
			v.fail("K7", line)
		}
	}
}
