//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// releases lets the last release and this one run side by side. `berth dev` starts each node from its own path,
// so the right binary is installed there first, as a package manager would. Clients stay old, and so do hosts until they are deployed.
type releases struct {
	installed, berth, oldBerth, oldHost string

	mu       sync.Mutex
	upgraded sync.Map // the names of the processes that start as the new release
}

func (v *releases) install(binary string) string {
	if os.Link(binary, v.installed+".next") != nil {
		must(exec.Command("cp", binary, v.installed+".next").Run())
	}
	must(os.Rename(v.installed+".next", v.installed))
	_ = os.Remove(v.installed + ".next") // a rename of a file onto itself leaves both names
	return v.installed
}

func (v *releases) isNew(name string) bool { _, is := v.upgraded.Load(name); return is }

// as gives an order for a node, with that node's release installed.
func (v *releases) as(node, verb string, order func() error) error {
	if v != nil && verb == "start" {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.install(map[bool]string{true: v.berth, false: v.oldBerth}[v.isNew(node)])
	}
	return order()
}

func (v *releases) host(name, usual string) string {
	if v != nil && !v.isNew(name) {
		return v.oldHost
	}
	return usual
}

// change restarts some of each datacenter's nodes as one release, one at a time in each.
func (r *run) change(toNew bool, which func(dc string) []string) {
	each(dcs, func(dc string) {
		for _, n := range which(dc) {
			if r.releases.isNew(n) == toNew {
				continue
			}
			if r.releases.upgraded.Delete(n); toNew {
				r.releases.upgraded.Store(n, true)
			}
			r.do("stop", n)
			r.do("start", n)
			if !within(40*sec, func() bool { return r.allReady(dc) }) {
				r.saw("U1", "%s did not become ready on the other release: %q", n, r.problems(dc))
			}
		}
	})
}

// deployNew replaces some hosts of each datacenter with ones that have the new SDK.
func (r *run) deployNew(which ...int) {
	for _, i := range which {
		each(dcs, func(dc string) {
			name := hostName(dc, i)
			old, _ := r.hosts.Load(name)
			r.releases.upgraded.Store(name, true)
			r.doHost("start", name)
			r.awaitHost(name)
			r.note("deploy", name, 0)
			old.(*host).end(15)
		})
	}
}

// upgradeUntil stops an upgrade at one of its stages, so that any scenario can be played there. Two of each datacenter's three hosts stay old, but for newhosts.
func (r *run) upgradeUntil(stage string) {
	switch stage {
	case "":
		return
	case "mixed":
		r.change(true, someNodes)
	case "split":
		r.change(true, r.everyOtherDatacenter())
	case "newhosts": // as when programs are deployed first
		r.deployNew(2, 3)
		r.change(true, func(dc string) []string { return map[bool][]string{true: someNodes(dc)}[slices.Index(dcs, dc)%2 == 0] })
	case "unfinished":
		r.change(true, nodesOf)
	case "finished":
		r.change(true, nodesOf)
		r.command("U3", "upgrade", "finish", "--yes")
	default:
		must(fmt.Errorf("an upgrade has no stage %q", stage))
	}
	r.deployNew(1)
	r.awaitNoLag(catchUpTime, dcs[0])
}

// everyOtherDatacenter picks whole datacenters, so that each home has its standby on the other release.
func (r *run) everyOtherDatacenter() func(dc string) []string {
	picked := r.rng.IntN(2)
	return func(dc string) []string {
		return map[bool][]string{true: nodesOf(dc)}[slices.Index(dcs, dc)%2 == picked]
	}
}

// upgrade starts as the last release, and changes one process at a time under load. In the end it destroys a datacenter.
func upgrade(r *run, d T) {
	how := r.variant("forward, back and forward", "faults while every datacenter is mixed", "faults while whole datacenters differ", "old hosts to the end")
	o := r.beginCopied()
	dc, left := o[0], o[1:]
	if r.rec.Scenario == "upgrade" { // a roll may cause no failover
		r.tend().Store(r.gather(dc))
	}
	r.snapshots()
	r.shuttle(6)
	k := r.entrust(dc, 20*sec)
	some := someNodes
	if strings.HasSuffix(how, "differ") {
		some = r.everyOtherDatacenter()
	}
	r.phase(Phase{Name: "some nodes are upgraded", Owed: "U1"}, 0, nil)
	r.change(true, some)
	if !strings.HasPrefix(how, "old hosts") {
		r.deployNew(1)
	}
	if out, err := r.cli("upgrade", "finish", "--yes"); err == nil {
		r.saw("U3", "the upgrade was finished while a node was old: %s", out)
	}
	switch {
	case strings.HasPrefix(how, "faults"):
		r.phase(Phase{Name: "faults among both releases"}, 0, nil)
		outage := r.noteOutage("")
		r.disturb(d, 1500*ms, 0, 13)
		outage.To = now()
		r.heal("both releases", "U4", nil)
	case strings.HasPrefix(how, "forward"):
		r.change(true, nodesOf)
		r.phase(Phase{Name: "every node goes back", Owed: "U1"}, 0, nil)
		r.change(false, nodesOf)
	}
	r.phase(Phase{Name: "every node is upgraded", Owed: "U1"}, 0, nil)
	r.change(true, nodesOf)
	r.command("U3", "upgrade", "finish", "--yes")
	if !strings.HasPrefix(how, "old hosts") {
		r.deployNew(2, 3)
	}
	r.phase(Phase{Name: "finished", Owed: "U1"}, 3*sec, nil)
	r.refusesOldNode(o[1])
	if strings.HasPrefix(how, "faults") {
		r.phase(Phase{Name: "the last release comes back"}, 0, nil)
		r.shunsOldNode(o[2], map[bool]string{true: "wipe", false: "rollback"}[strings.HasSuffix(how, "differ")])
		r.heal("its return", "U4", nil)
	}
	r.awaitNoLag(catchUpTime, left[0])
	r.lastWords(dc, left)
	r.noteOutage(dc)
	l := r.demolish(dc, never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
	r.replaceAll(dc)
}

// upgradeInCut upgrades every node while one datacenter is cut off, and finishes after the heal. That one is destroyed as soon as it shows no lag.
func upgradeInCut(r *run, d T) {
	o := r.beginCopied()
	dc, left := o[0], o[1:]
	r.shuttle(6)
	r.fatten(dc, 5)
	k := r.entrust(dc, 20*sec)
	r.phase(Phase{Name: "some nodes are upgraded", Owed: "U1"}, 0, nil)
	r.change(true, someNodes)
	r.deployNew(1)
	var uncut func()
	r.phase(Phase{Name: "cut " + dc, Owed: "C1", Grace: 6 * sec, Minority: o[:1]}, d, func() { uncut = r.cut(o[:1], nil, false) })
	r.phase(Phase{Name: "the rest are upgraded in the cut", Owed: "U1", Minority: o[:1]}, 0, nil)
	r.change(true, nodesOf)
	r.phase(Phase{Name: "healed", Owed: "C6", Grace: 11 * sec}, 0, uncut)
	r.command("U3", "upgrade", "finish", "--yes")
	r.deployNew(2)
	r.awaitNoLag(catchUpTime, left[0])
	r.lastWords(dc, left)
	l := r.demolish(dc, never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
	r.replaceAll(dc)
}

// upgradeSpread destroys a home just after an upgrade is finished, while its shards change their standbys. That may cost no more than any other loss.
func upgradeSpread(r *run, d T) {
	how := r.variant("at once", "amid its own elections", "amid a successor's elections")
	r.upgradeUntil("unfinished")
	r.order0 = append([]string{"us-east"}, except("us-east")...) // it has the most standbys to choose from
	o := r.beginCopied()
	dc, left := o[0], o[1:]
	r.fatten(dc, 5)
	r.shuttle(6)
	each(upTo(1500), func(i int) {
		r.send(Attempt{Order: Order{Noise: 20_000}, Kind: "add", Class: "seed", Key: fmt.Sprint("q/seed-", i), DC: dc})
	})
	r.every(60, func() {
		r.send(Attempt{Kind: "add", Class: "seed", Key: fmt.Sprint("q/seed-", rand.N(1500)), DC: dc, Replicated: chance(0.3)})
	})
	k := r.entrust(dc, 20*sec)
	r.awaitNoLag(catchUpTime, left[0])
	r.phase(Phase{Name: "finished"}, 0, func() { r.command("U3", "upgrade", "finish", "--yes") })
	since := never
	if lasts := r.between(0, d); how == "at once" {
		time.Sleep(lasts)
	} else {
		if strings.Contains(how, "own") { // a new leader must first find what is behind
			since = now()
		}
		r.overlap(lasts, sec, func() (string, func()) { return r.upset(map[bool]string{true: dc, false: "eu-west"}[since != never]) })
	}
	r.lastWords(dc, left)
	l := r.demolish(dc, since)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
	r.replaceAll(dc)
}

// refusesOldNode starts the last release on a folder of a finished upgrade. It must not serve, and must leave the folder usable.
func (r *run) refusesOldNode(dc string) {
	n := nodeName(dc, 1)
	r.do("stop", n)
	old := r.spawn("refused.txt", nil, r.releases.oldBerth, "node", "--config", r.dir+"/cluster/nodes/"+n+"/node.json")
	ended := make(chan bool)
	go func() { _ = old.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(5 * sec):
		r.saw("U3", "the last release still runs on the folder of %s, 5 s after it started", n)
		_ = old.Process.Kill()
		<-ended
	}
	r.do("start", n)
	if !within(40*sec, func() bool { return r.allReady(dc) }) {
		r.saw("U3", "%s did not come back after the last release had tried its folder", n)
	}
}

// shunsOldNode starts the last release on a disk that knows nothing of the finished upgrade.
func (r *run) shunsOldNode(dc, damage string) {
	n := nodeName(dc, 1)
	r.do(damage, n)
	old := r.spawn("shunned.txt", nil, r.releases.oldBerth, "node", "--config", r.dir+"/cluster/nodes/"+n+"/node.json")
	if within(10*sec, func() bool { return ready(r.nodes[n]) }) {
		r.saw("U6", "the last release became ready as %s after a %s", n, damage)
	}
	_ = old.Process.Kill()
	_ = old.Wait()
	r.do("start", n)
}

// someNodes returns one or two of a datacenter's three.
func someNodes(dc string) []string { return nodesOf(dc)[:1+len(dc)%2] }
