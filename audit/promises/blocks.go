//go:build linux

package main

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
)

// missedBlocks revokes a subject, or resumes a namespace, while some nodes cannot hear of that.
// Once they are back they must not serve the subject, nor give the namespace a final refusal.
func missedBlocks(r *run, d T) {
	how := r.variant("a node is away", "a full datacenter is cut off")
	r.probes()
	o := r.shuffled()
	r.command("S5", "namespace", "create", "acme")
	token, err := r.cli("token", "client", "-n", "acme", "--subject", "backend")
	must(err)
	lookup := func(node string) (int, string) {
		return r.ask(node, strings.TrimSpace(token), "GET", "namespaces/acme/actors/a/k", "")
	}
	if how == "a node is away" {
		r.missResumes(o[0], o[1], d, lookup)
	} else {
		r.missBlocksWhileFull(o[0], o[1], d, lookup)
	}
	r.heal("blocks", "R8", nil)
}

// A tenantLookup asks a node for a key of the namespace acme, which has no actors.
type tenantLookup func(node string) (status int, text string)

func (r *run) suspend(from string, nodes []string, lookup tenantLookup) {
	r.command("S5", "namespace", "suspend", "acme", "--dc", from)
	each(nodes, func(node string) {
		if !within(patience, func() bool { got, _ := lookup(node); return got == http.StatusForbidden }) {
			r.saw("S5", "%s does not refuse a suspended namespace", node)
		}
	})
}

// requireResumed asks a node again and again, from before it is brought back.
func (r *run) requireResumed(node string, lookup tenantLookup, bringBack func()) {
	var asking sync.WaitGroup
	asking.Go(func() { time.Sleep(200 * ms); bringBack() })
	for end := now() + 5*sec; now() < end; time.Sleep(20 * ms) {
		asking.Go(func() {
			if got, text := lookup(node); got == http.StatusForbidden {
				r.saw("E4", "%s gave a final refusal after the resume: %.200s", node, text)
			}
		})
	}
	asking.Wait()
	if !within(30*sec, func() bool { got, _ := lookup(node); return got == http.StatusNotFound }) {
		r.saw("S5", "%s does not serve the namespace after its resume", node)
	}
}

func (r *run) missResumes(dc, other string, d T, lookup tenantLookup) {
	for _, how := range [][2]string{{"pause", "resume"}, {"kill", "start"}} {
		node := r.nodesAtRandom(dc)[0]
		r.suspend(other, nodesOf(dc), lookup)
		r.phase(Phase{Name: fmt.Sprint("a resume after a ", how[0], " of ", node)}, 0, func() { r.do(how[0], node) })
		r.command("S5", "namespace", "resume", "acme", "--dc", other)
		time.Sleep(d)
		r.requireResumed(node, lookup, func() { r.do(how[1], node) })
		within(30*sec, func() bool { return r.allReady(dc) })
	}
}

// missBlocksWhileFull relies on the probes to create keys during the cut. A full shard 0 cannot take those, nor the records behind them.
func (r *run) missBlocksWhileFull(dc, other string, d T, lookup tenantLookup) {
	token, err := r.cli("token", "client", "-n", "default", "--actor", "a", "--prefix", "apart-", "--subject", "user")
	must(err)
	call := func(node, name string) (int, string) {
		return r.ask(node, strings.TrimSpace(token), "POST", actorsPath+"a/apart-blocks/call/add", `{"Name":"`+name+`"}`)
	}
	r.callApart(other, "a/apart-blocks", "add", Order{})
	r.fillCompletely(dc)
	if !within(patience, func() bool { got, _ := call(r.pickNode(dc, false), "before"); return got == http.StatusOK }) {
		r.saw("S5", "a subject was not served before its revocation")
	}
	r.suspend(other, nodesOf(dc), lookup)

	r.phase(Phase{Name: "a revocation and a resume while " + dc + " is cut off"}, 0, nil)
	uncut := r.cut([]string{dc}, nil, false)
	time.Sleep(d)
	r.command("S5", "namespace", "revoke", "default", "user", "--dc", other)
	r.command("S5", "namespace", "resume", "acme", "--dc", other)
	uncut()
	time.Sleep(d)
	for range 10 {
		each(nodesOf(dc), func(node string) {
			if got, text := call(node, "revoked"); got != http.StatusForbidden {
				r.saw("S5", "%s answered a revoked subject with %d %.100s", node, got, text)
			}
		})
		time.Sleep(200 * ms)
	}
	for _, node := range nodesOf(dc) {
		within(30*sec, func() bool { return r.allReady(dc) })
		r.do("kill", node)
		r.requireResumed(node, lookup, func() { r.do("start", node) })
	}
	for _, node := range nodesOf(dc) {
		r.configure(node, map[string]any{"disk_mb": 8192})
	}
	r.roll(dc)
}

// fillCompletely leaves each disk of a datacenter so little room that it refuses overwrites, but enough to lead a shard.
func (r *run) fillCompletely(dc string) {
	const more = 260 // with those of fill, 214 of the disk's 448 MiB
	for i := range more {
		a := document("add", "b", dc, i)
		a.Noise = 512 << 10
		r.insist("R8", patience, a)
	}
	r.fill(dc, "a")
	overwrite := Attempt{Kind: "add", Class: "full", Key: ownKey(dc, 0), DC: dc}
	if !within(30*sec, func() bool { return r.allReady(dc) && r.send(overwrite).Code == "disk_full" }) {
		must(fmt.Errorf("the disks of %s do not refuse overwrites", dc))
	}
}
