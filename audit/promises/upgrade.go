//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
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

// upgrade starts as the last release, and changes one process at a time under load. In the end it turns the standby on, and destroys a datacenter.
func upgrade(r *run, d T) {
	how := r.variant("forward, back and forward", "faults while every datacenter is mixed", "faults while whole datacenters differ", "old hosts to the end")
	r.order0 = r.shuffled()
	o := r.begin(1)
	dc, left := o[0], o[1:]
	r.shuttle(6)
	k := r.entrust(dc, 20*sec)
	some := someNodes
	if strings.HasSuffix(how, "differ") {
		some = func(in string) []string { return map[bool][]string{true: nodesOf(in)}[in == o[0] || in == o[2]] }
	}
	refuseFinish := func() {
		if out, err := r.cli("upgrade", "finish", "--yes"); err == nil {
			r.saw("U3", "the upgrade was finished while a node was old: %s", out)
		}
	}
	r.phase(Phase{Name: "some nodes are upgraded", Owed: "U1"}, 0, nil)
	r.change(true, some)
	if !strings.HasPrefix(how, "old hosts") {
		r.deployNew(1)
	}
	refuseFinish()
	r.every(5, func() { // nothing is copied yet, so none of these may be called replicated
		if a := r.send(Attempt{Kind: "add", Class: "hot", Key: hotKey(0), DC: pick(dcs), Replicated: true}); a.Durability == replicated && !r.releases.isNew("the cluster") {
			r.saw("Y2", "a write was called replicated before the standby was on: %v", a)
		}
	})
	switch {
	case strings.HasPrefix(how, "faults"):
		r.phase(Phase{Name: "faults among both releases"}, 0, nil)
		r.snapshots()
		r.disturb(d, 1500*ms, 0, 13)
		r.heal("both releases", "U4", nil)
	case strings.HasPrefix(how, "forward"):
		r.change(true, nodesOf)
		r.phase(Phase{Name: "every node goes back", Owed: "U1"}, 0, nil)
		r.change(false, nodesOf)
	}
	r.phase(Phase{Name: "every node is upgraded", Owed: "U1"}, 0, nil)
	r.change(true, nodesOf)
	if _, err := r.cli("upgrade", "finish", "--yes"); err != nil {
		r.saw("U3", "the upgrade could not be finished: %v", err)
	}
	if !strings.HasPrefix(how, "old hosts") {
		r.deployNew(2, 3)
	}
	r.releases.upgraded.Store("the cluster", true)
	r.setStandby("on")
	r.phase(Phase{Name: "seeding", Owed: "U1"}, 3*sec, nil)
	if !strings.HasPrefix(how, "old hosts") { // they cannot serve such calls
		r.replicate()
	}
	r.refusesOldNode(o[1])
	r.awaitNoLag(catchUpTime, left[0])
	r.lastWords(dc, left)
	l := r.demolish(dc, never)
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

// upgradeTasks deploys hosts with tasks while nodes are old, and keeps an old host in each datacenter to the end. Faults then strike the mixed hosts.
func upgradeTasks(r *run, d T) {
	o := r.begin(2)
	r.phase(Phase{Name: "some nodes are upgraded", Owed: "U1"}, 0, nil)
	r.change(true, someNodes)
	r.deployNew(1, 2)
	each(upTo(40), func(i int) {
		if status, text := r.callApart(pick(o), fmt.Sprint("a/apart-early-", i), "start", Order{Seq: 2}); status == 200 {
			r.saw("U5", "a task was started while a node was old: %s", text)
		}
	})
	r.change(true, nodesOf)
	r.command("U3", "upgrade", "finish", "--yes")
	r.phase(Phase{Name: "tasks beside old hosts"}, 5*sec, nil)
	r.work()
	r.snapshots()
	r.disturb(d, 1500*ms, 0, 13)
	r.heal("old hosts", "U4", nil)
}

// upgradeLive deploys hosts with timers, ephemeral messages and schedules while every node is old. Faults then strike nodes of both releases.
func upgradeLive(r *run, d T) {
	r.begin(2)
	r.deployNew(1, 2, 3)
	r.enliven()
	r.phase(Phase{Name: "some nodes are upgraded", Owed: "U1"}, 3*sec, nil)
	r.change(true, someNodes)
	r.phase(Phase{Name: "faults among both releases"}, 0, nil)
	r.snapshots()
	r.disturb(d, 1500*ms, 0, 13)
	r.heal("both releases", "U4", nil)
}

// upgradeNamed has new hosts give IDs to calls that old hosts make with none. Nodes and hosts die at each stage of the upgrade.
func upgradeNamed(r *run, d T) {
	disk := r.variant("rollback", "wipe")
	o := r.begin(2)
	r.snapshots()
	r.deployNew(1, 2)
	relay := func() Attempt {
		return Attempt{Order: Order{Name: "named", Relation: fmt.Sprint("q/inner-", rand.N(20)), Work: rand.N(sec / 2)}, Kind: "relay", Class: "hot",
			Key: fmt.Sprint("a/namer-", rand.N(200)), DC: pick(o), Keyed: true}
	}
	var allowed atomic.Bool
	r.every(40, func() {
		if a := r.repeat(relay()); a.Reply != nil && r.releases.isNew(a.Reply.Host) && !allowed.Load() {
			r.saw("H9", "a call with an ID ran beside the last release: %v", a)
		}
	})
	upset := func(stage string) {
		r.phase(Phase{Name: "faults beside " + stage}, 0, nil)
		r.disturb(d, sec, 5, 9)
		r.heal(stage, "U4", nil)
		r.phase(Phase{Name: "the upgrade goes on", Owed: "U1"}, 0, nil)
	}
	r.phase(Phase{Name: "some nodes are upgraded", Owed: "U1"}, 0, nil)
	r.change(true, someNodes)
	upset("old nodes")
	r.change(true, nodesOf)
	r.command("U3", "upgrade", "finish", "--yes")
	upset("old hosts")
	allowed.Store(true)
	r.deployNew(3)
	if !within(patience, func() bool { return r.send(relay()).ok() }) {
		r.saw("H9", "calls with IDs are still refused, though nothing old is left")
	}
	r.phase(Phase{Name: "the last release comes back"}, 0, nil)
	r.shunsOldNode(o[1], disk)
	r.heal("its return", "U4", nil)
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
