//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// founded returns how many datacenters a scenario's cluster starts with.
func founded(scenario string, seed uint64) int {
	sizes := map[string][]int{"sized": {1, 2, 7}, "grown": {1, 1, 3}}[scenario]
	if sizes == nil {
		return 5
	}
	return sizes[seed%uint64(len(sizes))]
}

// voters returns the datacenters that vote, as the status in one of them says.
func (r *run) voters(from string) (all []string) {
	within(patience, func() bool {
		for _, dc := range r.datacenters(from) {
			if dc.Voter {
				all = append(all, dc.Name)
			}
		}
		return all != nil
	})
	return all
}

// divide cuts some datacenters off from the rest. Those of the minority must serve their own actors and decide nothing, and the others must go on.
func (r *run) divide(side, minority []string) {
	var uncut func()
	r.phase(Phase{Name: fmt.Sprint("cut ", side), Owed: "C1", Grace: 6 * sec, Minority: minority}, 10*sec, func() { uncut = r.cut(side, except(side...), false) })
	r.heal("the cut", "C6", uncut)
}

// sized breaks a cluster of one, two or seven datacenters.
func sized(r *run, d T) {
	o := r.begin(1)
	voters := r.voters(o[0])
	if len(voters) != min(len(dcs), 5) {
		r.saw("G1", "of %d datacenters, these vote: %v", len(dcs), voters)
		return
	}
	if len(dcs) > 1 {
		r.replicate()
	} else {
		r.every(2, func() {
			if a := r.send(Attempt{Kind: "add", Class: "hot", Key: hotKey(0), DC: o[0], Replicated: true}); a.ok() {
				r.saw("Y2", "a cluster of one datacenter served a call that asked for two: %v", a)
			}
		})
	}
	r.every(1.5, func() { r.storm(14) })
	r.snapshots()
	r.phase(Phase{Name: "nodes and hosts fail"}, 0, nil)
	r.disturb(d, 1500*ms, map[bool]int{true: 5}[len(dcs) < 3], 13)
	r.heal("faults", "R8", nil)
	switch len(dcs) {
	case 1:
		r.burst(o[0], 300*ms, "")
		time.Sleep(200 * ms)
		r.heal("the power", "R3", func() { r.power("kill", o[0]); r.power("start", o[0]) })
	case 2:
		r.divide(o[:1], o)
		r.lastWords(o[0], o[1:])
		r.phase(Phase{Name: "the disks of " + o[0] + " are emptied"}, recoveryTime, func() {
			r.expose(o[0], never)
			r.lost(o[0])
			r.power("kill", o[0])
			r.do("wipe", nodesOf(o[0])...)
			r.power("start", o[0])
		})
		r.heal("taken back", "Y6", nil)
	default: // four of seven datacenters are a minority of the voters
		r.rng.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		r.divide(voters[:3], except(voters[:3]...))
		r.destroyBusiest(o)
	}
}

// reshape repeats a command that changes the cluster's shape until it succeeds.
func (r *run) reshape(promise string, args ...string) bool {
	var err error
	start := now()
	if !within(100*sec, func() bool { _, err = r.cli(args...); return err == nil }) {
		r.saw(promise, "%v", err)
	}
	fmt.Println(strings.Join(args, " "), "took", (now() - start).Round(ms))
	return err == nil
}

func (r *run) setVoters(voters ...string) {
	if !r.reshape("G4", append([]string{"dc", "voters"}, voters...)...) {
		return
	}
	var shown []string
	if !within(patience, func() bool {
		shown = r.voters(voters[0])
		return slices.Equal(slices.Sorted(slices.Values(shown)), slices.Sorted(slices.Values(voters)))
	}) {
		r.saw("G4", "%v were made the voters, and the status shows %v", voters, shown)
	}
}

// add adds a datacenter, and gives it hosts and callers. It must know every key the moment that the command has returned.
func (r *run) add(dc string) {
	if !r.reshape("G3", "dc", "add", dc, "--yes") {
		must(fmt.Errorf("%s could not be added: %v", dc, r.rec.Seen["G3"]))
	}
	r.meetNodes()
	each(upTo(ownKeys), func(i int) {
		key := ownKey(dcs[0], i)
		if a := r.send(Attempt{Kind: "lookup", Class: "added", Key: key, DC: dc}); a.Code == "not_found" {
			r.saw("G3", "a datacenter that was added lacks a key: %v", a)
		}
	})
	r.startClients(dc)
	each(hostsOf(dc), r.awaitHost)
	r.added = append(r.added, dc)
	r.every(40, func() {
		key := pick([]string{hotKey(rand.N(hotKeys)), ownKey(pick(dcs), rand.N(ownKeys)), fmt.Sprintf("%c/shuttle-%d", "aqh"[rand.N(3)], rand.N(20))})
		r.repeat(Attempt{Kind: pick([]string{"add", "add", "get", "auth"}), Class: "hot", Key: key, DC: dc, Node: viaSDK(0.25)})
	})
	r.every(3, func() {
		r.repeat(Attempt{Kind: "move", Class: "hot", Key: fmt.Sprintf("%c/shuttle-%d", "aqh"[rand.N(3)], rand.N(20)), DC: dc, To: dc, Keyed: true})
	})
	r.every(8, func() { // it races with a founder for a key, which is then destroyed or kept
		key := r.freshKey()
		each([]string{dc, pick(dcs)}, func(from string) {
			time.Sleep(rand.N(60 * ms))
			r.send(Attempt{Kind: "add", Class: "life", Key: key, DC: from})
		})
		if id := r.idOf(key); id != "" && chance(0.4) {
			r.repeat(Attempt{Kind: "destroy", Class: "life", Key: key, Pin: id, DC: pick([]string{dc, pick(dcs)})})
		}
	})
}

// amid has faults strike the founders for as long as some work takes.
func (r *run) amid(faults bool, promise string, work func()) {
	if !faults {
		r.phase(Phase{Name: "the cluster changes", Owed: promise}, 0, nil)
		work()
		return
	}
	r.snapshots()
	r.phase(Phase{Name: "the cluster changes amid faults"}, 0, nil)
	done := make(chan bool, 1)
	go func() { work(); done <- true }()
	for len(done) == 0 {
		r.disturb(6*sec, 1500*ms, map[bool]int{true: 5}[len(dcs) < 3], 13)
		time.Sleep(3 * sec) // a change waits for every datacenter
	}
	r.heal("faults", "R8", nil)
}

// grown adds two datacenters under load, and gives them the vote. The first founder then goes dark, and the newcomers must have all that it acknowledged.
func grown(r *run, _ T) {
	how := r.variant("from one", "from one, amid faults", "from three, amid faults")
	r.begin(1)
	r.shuttle(4)
	all := allDCs[:len(dcs)+2]
	r.amid(strings.HasSuffix(how, "faults"), "G5", func() {
		for _, dc := range all[len(dcs):] {
			r.add(dc)
		}
		r.setVoters(all[len(all)-3:]...)
		time.Sleep(5 * sec)
	})
	r.without(dcs, r.added)
}

// without turns some datacenters off, so that the former voters have no majority. The others must still decide, and know every binding.
func (r *run) without(off, left []string) {
	r.phase(Phase{Name: fmt.Sprint("without ", off), Owed: "C5", Grace: 6 * sec, Off: off}, 6*sec, func() { each(off, func(dc string) { r.power("kill", dc) }) })
	var keys []string
	r.lastID.Range(func(key, _ any) bool { keys = append(keys, key.(string)); return true })
	end := now() + 2*patience
	each(keys, func(key string) {
		var a *Attempt
		if !within(max(end-now(), ms), func() bool {
			a = r.send(Attempt{Kind: "auth", Class: "voters", Key: key, DC: pick(left)})
			return served(a)
		}) {
			r.saw("G4", "a majority of the new voters does not answer: %v", a)
		}
	})
	each(left, func(dc string) {
		r.insist("G4", patience, Attempt{Kind: "add", Class: "voters", Key: r.freshKey(), DC: dc})
	})
	r.heal("all are back", "R3", func() { each(off, func(dc string) { r.power("start", dc) }) })
}

// revoted changes the voters again and again, while every datacenter races for keys. In the end only two of the last three voters run.
func revoted(r *run, d T) {
	how := r.variant("with no fault", "amid faults")
	o := r.begin(0)
	r.every(3, func() { r.storm(10) })
	r.shuttle(4)
	r.amid(how == "amid faults", "G5", func() {
		for end := now() + d; now() < end; {
			r.setVoters(o[2:]...)
			r.setVoters(o...)
			r.setVoters(o[0], o[3], o[4])
			r.setVoters(o[:3]...)
		}
	})
	r.divide(o[:2], o[2:])
	r.without(o[2:], o[:2])
}
