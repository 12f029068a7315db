package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Omens are what a node has noticed lately that the state of its shards does not show: refusals, hosts that vanished, a disk that fills.

const (
	lowDisk     = 1 << 30
	renewWithin = 14 * 24 * time.Hour
	// Reports take a second or two to gather, so less than this cannot be told.
	maxSkew = 10 * time.Second
	// MaxQuoted bounds the text of an error in the status, since a host may have written it.
	MaxQuoted = 200
)

// overloads says what each cause of refusals means, and what helps. Any other is a node that has too much to do.
var overloads = map[string]struct{ why, advice string }{
	"actor":   {"one actor has more callers than it can serve", "Spread the calls over more keys, or make its handler quicker."},
	"saves":   {"shards are behind with their writes", "See whether the disks are slow or full of other work. If not, add nodes."},
	"creates": {"shards are behind with their creates", "Create more slowly, or add nodes in every datacenter."},
	"way":     {"a host, or the link to a remote home, is behind", "Add hosts if one is out of CPU, or look for a congested link."},
	"rate":    {"a namespace is over its rate", "Raise its limit, or slow its callers."},
}

func (a *assembly) diagnoseHosts(dc wire.DC) {
	a.diagnoseHostLinks(dc)
	name, fit := a.dcName(dc), 0
	vanished, abridged := map[string]bool{}, map[string]bool{}
	for _, node := range a.cluster.NodesOf(dc) {
		for _, namespace := range a.reports[node].GetAbridged() {
			abridged[namespace] = true
		}
		for _, host := range a.reports[node].GetOmens().GetVanishedHosts() {
			vanished[host] = true
		}
	}
	for _, h := range a.Hosts {
		if h.DC != name {
			continue
		}
		if delete(vanished, h.Name); h.Silent {
			a.report(Warning, name, h.Name+" has stopped sending heartbeats. Its actors cannot be called until its lease has lapsed, and then wake elsewhere.",
				"See whether it is frozen, or starved of CPU.")
		} else if !h.Draining {
			fit++
		}
		if h.hungActors > 0 {
			a.report(Warning, name, fmt.Sprintf("%s still runs handlers that it has given up on, of %s. They can save nothing, but they keep their memory.", h.Name, h.nameHung()),
				"Read that host's log, and see what the handlers wait for. Make them heed their context or signal. Restart the host to end them.")
		}
		if len(h.failingTaskKeys) > 0 {
			a.report(Warning, name, fmt.Sprintf("On %s, a task, an alarm or a schedule of each of these actors has lately failed three times or more in a row: %.200q.", h.Name, h.failingTaskKeys),
				"See which with `berth actor get NAME KEY`, and why in that host's log.")
		}
		if h.Slow && !h.Silent {
			a.report(Warning, name, h.Name+" answers much more slowly than the other hosts of its kind. It keeps its actors, and gets no new ones.",
				"See whether it is starved of CPU or memory. Restart it to move its actors.")
		}
	}
	if hosts := slices.Sorted(maps.Keys(vanished)); len(hosts) > 0 {
		a.report(Warning, name, fmt.Sprintf("%s went without draining in the last five minutes: a crash, a freeze or a cut.", list(hosts)),
			"Find out why, and see that enough hosts are left. Actors wake on those by themselves, after some seconds.")
	}
	if namespaces := slices.Sorted(maps.Keys(abridged)); len(namespaces) > 0 {
		a.report(Warning, name, fmt.Sprintf("The hosts of %s are too many, or have too many kinds, to be listed in full.", list(namespaces)),
			"They serve all the same. If a tenant should not have so many, limit its `connections`, or suspend it.")
	}
	if fit == 0 {
		a.report(Warning, name, fmt.Sprintf("%s has no host that takes actors, so none that is homed there can wake.", name), "Start a host there.")
	}
}

// diagnoseWarnings speaks once of all the nodes that have the same to say.
func (a *assembly) diagnoseWarnings(dc wire.DC) {
	name := a.dcName(dc)
	a.diagnoseMemory(dc)
	refusing, noHost, noSpace := map[string][]string{}, map[string]bool{}, map[string]bool{}
	for _, node := range a.cluster.NodesOf(dc) {
		warnings := a.reports[node].GetOmens()
		if warnings == nil {
			continue
		}
		a.diagnoseMachine(node, warnings)
		a.diagnoseSetAside(node, warnings)
		for _, cause := range warnings.Overloads {
			refusing[cause] = append(refusing[cause], a.cluster.Node(node).Name)
		}
		if warnings.DiskRefusal != "" {
			noSpace[warnings.DiskRefusal] = true
		}
		if warnings.NoHost != "" {
			noHost[warnings.NoHost] = true
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(refusing)) {
		nodes, o := refusing[cause], overloads[cause]
		a.report(Error, name, fmt.Sprintf("%s %s refusing requests for overload: %s.", list(nodes), are(nodes), cmp.Or(o.why, "too many are under way")),
			cmp.Or(o.advice, "Add hosts or nodes, whichever are out of CPU."))
	}
	for _, detail := range slices.Sorted(maps.Keys(noSpace)) {
		a.report(Error, name, fmt.Sprintf("Writes in %s fail with `disk_full`: %s.", name, detail), "They resume by themselves once there is room.")
	}
	a.diagnoseMissingVersions(dc, noHost)
	for _, detail := range slices.Sorted(maps.Keys(noHost)) {
		a.report(Error, name, fmt.Sprintf("Calls from %s keep failing: %s.", name, detail), "Start a host of that kind there, or move its actors.")
	}
}

func (a *assembly) diagnoseMachine(node wire.Addr, warnings *wire.Omens) {
	name, dc := a.cluster.Node(node).Name, a.dcName(node.DC())
	if free := warnings.DiskFreeBytes; free != 0 && free < max(lowDisk, 2*warnings.DiskReserveBytes) && !a.reports[node].DiskFull {
		a.report(Warning, dc, fmt.Sprintf("The disk of %s has only %d MiB free, of which %d are its reserve.", name, free>>20, min(free, warnings.DiskReserveBytes)>>20),
			"Make room, but delete none of its own files. Writes are slowed, and then refused, as most replicas of a shard reach their reserves.")
	}
	const renew = "Replace its certificate files, which it reads again by itself."
	switch left := time.UnixMilli(warnings.CertificateExpiresUnixMs).Sub(a.Time); {
	case warnings.CertificateExpiresUnixMs == 0:
	case left <= 0:
		a.report(Error, dc, fmt.Sprintf("A certificate of %s has expired, so new connections to it fail.", name), renew)
	case left < renewWithin:
		a.report(Warning, dc, fmt.Sprintf("A certificate of %s expires on %s.", name, a.Time.Add(left).Format("2 January at 15:04 MST")), renew)
	}
	if skew := time.UnixMilli(warnings.NowUnixMs).Sub(a.Time).Abs(); warnings.NowUnixMs != 0 && skew > maxSkew {
		a.report(Warning, dc, fmt.Sprintf("The clocks of %s and %s differ by %v. Alarms ring, and tokens expire, early or late by as much.", name, a.Node, skew.Round(time.Second)),
			"See that both keep time, as by NTP.")
	}
}

// diagnoseHold says what to do about a hold, since only an operator ends one.
func (a *assembly) diagnoseHold() {
	for _, report := range a.reports {
		if slices.ContainsFunc(report.Leaders, (*wire.LeaderReport).GetHolding) {
			a.report(Warning, "", "If any actors have lost their state, and had no copy in another datacenter, they are held for a restore: their calls fail with `held_for_restore`.",
				"Run `berth restore FILE...` with the backups that you have, if any. Then `berth restore release DATACENTER --afresh` lets the rest of that datacenter's actors go on without their state.")
			return
		}
	}
}

func (h Host) nameHung() string {
	var names []string
	for _, key := range h.hungKeys {
		names = append(names, fmt.Sprintf("%q", key))
	}
	switch named := uint64(len(names)); {
	case named == 0:
		return "some actors"
	case h.hungActors > named:
		names = append(names, fmt.Sprintf("%d more", h.hungActors-named))
	}
	return list(names)
}
