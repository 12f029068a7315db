//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A tenant is a namespace with a host in each datacenter. Its requests are not in the record.
type tenant struct {
	*run
	name, token string
	last        sync.Map // from a key to the last write that it was answered with
}

func (r *run) admit(name string) *tenant {
	r.command("N1", "namespace", "create", name)
	token := func(role string) string {
		out, err := r.cli("token", role, "-n", name)
		must(err)
		return strings.TrimSpace(out)
	}
	for _, dc := range dcs {
		env := []string{"AUDIT_NAMESPACE=" + name, "AUDIT_KIND=a", "BERTH_TOKEN=" + token("host"), "BERTH_NODES=" + r.addresses(dc)}
		r.bridges = append(r.bridges, r.spawn("tenants.log", env, r.host, r.dir+"/"+name+".execs.apart"))
	}
	return &tenant{run: r, name: name, token: token("client")}
}

func (t *tenant) post(node, path, body string) (int, string) {
	return t.ask(node, t.token, "POST", "namespaces/"+t.name+"/actors/"+path, body)
}

const tenantKeys = 150

// write calls one of its actors through any node. No count may go back.
func (t *tenant) write(i int) error {
	key, node := fmt.Sprint("a/apart-", i), pick(nodesOf(pick(dcs)))
	before, _ := t.last.LoadOrStore(key, &Exec{})
	if chance(0.05) {
		t.post(node, key+"/move", `{"home":"`+pick(dcs)+`"}`)
	}
	e := new(Exec)
	if status, text := t.post(node, key+"/call/add", "{}"); status != 200 || json.Unmarshal([]byte(text), e) != nil {
		return fmt.Errorf("%s/%s at %s: %d %s", t.name, key, node, status, text)
	}
	if t.last.Store(key, e); e.N <= before.(*Exec).N || e.Torn != "" {
		t.saw("N2", "in %s, a write is gone\n      %v\n      %v", t.name, before, e)
	}
	return nil
}

// requireWhole writes to every key, since a namespace that is no longer served shows no count that goes back.
func (t *tenant) requireWhole() {
	each(upTo(tenantKeys), func(i int) {
		var err error
		if !within(patience, func() bool { err = t.write(i); return err == nil }) {
			t.saw("N2", "a neighbour's actor is no longer served: %v", err)
		}
	})
}

// erased deletes a namespace under load, between two whose names are next to its own. It then brings old disks back.
func erased(r *run, _ T) {
	how := r.variant("with no fault", "amid faults")
	o := r.begin(1)
	doomed, neighbours := r.admit("acme"), []*tenant{r.admit("acm"), r.admit("acme-2")}
	var gone, faultless atomic.Bool
	for _, t := range append(neighbours, doomed) {
		r.every(40, func() {
			late, owed := gone.Load(), faultless.Load()
			switch err := t.write(rand.N(tenantKeys)); {
			case t == doomed && err == nil && late:
				r.saw("N1", "a deleted namespace was served")
			case t != doomed && err != nil && owed && faultless.Load():
				r.saw("N2", "a neighbour's call failed, with no fault: %v", err)
			}
		})
	}
	time.Sleep(5 * sec)
	r.snapshots()
	onDisk := func(dc string) string {
		var heads [][]byte
		for _, e := range doomed.last.Range {
			if head := e.(*Exec).Head; head != "" && len(heads) < 40 {
				heads = append(heads, []byte(head))
			}
		}
		return r.fileWith(dc, heads)
	}
	if onDisk(o[0]) == "" {
		must(fmt.Errorf("the disks of %s show no state before the deletion, so they prove nothing after it", o[0]))
	}
	erase := func(in ...string) {
		if r.reshape("N1", "namespace", "delete", doomed.name, "--yes") {
			gone.Store(true)
			if _, err := r.cli("namespace", "create", doomed.name); err == nil {
				r.saw("N4", "a deleted namespace was created again")
			}
			each(in, func(dc string) {
				if path := onDisk(dc); path != "" {
					r.saw("N3", "%s has a deleted namespace's state", path)
				}
			})
		}
	}
	r.phase(Phase{Name: "a namespace is deleted " + how, Owed: map[bool]string{true: "N2"}[how == "with no fault"]}, 0, nil)
	var faults sync.WaitGroup
	if how == "amid faults" {
		faults.Go(func() { r.disturb(20*sec, 1500*ms, 0, 9) })
		time.Sleep(3 * sec)
	}
	faultless.Store(how == "with no fault")
	erase(dcs...)
	faults.Wait()
	faultless.Store(false)
	r.phase(Phase{Name: "old disks come back"}, 6*sec, func() {
		each(dcs, func(dc string) {
			within(patience, func() bool { return r.allReady(dc) })
			r.do("rollback", nodeName(dc, 1))
			r.do("start", nodeName(dc, 1))
		})
	})
	erase(o[:2]...)
	each(neighbours, (*tenant).requireWhole)
}
