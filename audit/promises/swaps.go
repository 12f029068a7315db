//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// An Overwrite is one run of `berth restore --overwrite` for one actor.
type Overwrite struct {
	Key, ID    string
	Head       string // the file has the state after that write
	Sent, Done T
	Finished   bool // the command said that it had succeeded
}

// fatSlots writes with Fat replace all of an actor's large values. Each generation compares every one with its typed state.
const fatSlots = 12

// overwritten restores large actors over their own states while they are called. Most of the commands are killed on the way.
func overwritten(r *run, d T) {
	how := r.variant("only the commands die", "the home's nodes die too", "the home's power fails too")
	dc, file := r.beginCopied()[0], r.dir+"/whole.backup"
	saved := make([]*Attempt, 10)
	each(upTo(len(saved)), func(i int) { saved[i] = r.refill(fmt.Sprintf("%c/overwritten-%d", "ar"[i%2], i), dc, fatSlots) })
	if i := slices.IndexFunc(saved, func(a *Attempt) bool { return !a.ok() }); i >= 0 {
		must(fmt.Errorf("a write that the scenario needs was not served: %v", saved[i]))
	}
	r.command("B2", "backup", "take", file, "--dc", dc)
	r.phase(Phase{Name: "overwrites: " + how}, 0, nil)
	var operators sync.WaitGroup
	end := now() + d
	for _, a := range saved {
		operators.Go(func() {
			for r.refill(a.Key, dc, 3).ok() && now() < end {
				r.overwrite(a, file)
			}
		})
	}
	switch how {
	case "the home's nodes die too":
		r.overlap(d, sec, func() (string, func()) { return r.upset(dc) })
	case "the home's power fails too":
		for time.Sleep(r.between(2*sec, 4*sec)); now() < end; time.Sleep(r.between(9*sec, 12*sec)) {
			r.power("kill", dc)
			r.power("start", dc)
		}
	}
	operators.Wait()
	r.heal("overwrites", "R8", nil)
}

// refill replaces n of an actor's large values, and returns the last answer.
func (r *run) refill(key, dc string, n int) (last *Attempt) {
	for i := 0; i < n && (last == nil || last.ok()); i++ {
		last = r.insist("R8", 2*patience, Attempt{Order: Order{Op: r.ops.Add(1), Fat: 300_000}, Kind: "add", Class: "large", Key: key, DC: dc, Keyed: true})
	}
	return last
}

// overwrite gives the command a random part of the time that it needs, or a little more.
func (r *run) overwrite(saved *Attempt, file string) {
	rate := pick([]int{1, 4, 16})
	limit := rand.N(1500*ms + 4*sec/T(rate))
	var caller sync.WaitGroup
	o := &Overwrite{Key: saved.Key, ID: saved.ID, Head: saved.Reply.Head, Sent: now()}
	caller.Go(func() {
		for ; now() < o.Sent+limit; time.Sleep(50 * ms) {
			r.send(Attempt{Kind: pick([]string{"add", "get"}), Class: "large", Key: o.Key, DC: r.somewhere(), Node: viaSDK(0.3)})
		}
	})
	_, err := r.pipe(limit, nil, "restore", "from", file, "--overwrite", "default/"+o.Key, "--rate", fmt.Sprint(rate))
	o.Done, o.Finished = now(), err == nil
	r.locked(func() { r.rec.Overwrites = append(r.rec.Overwrites, o) })
	caller.Wait()
}

func (r *Record) overwritesOf(id string) []*Overwrite {
	return slices.DeleteFunc(slices.Clone(r.Overwrites), func(o *Overwrite) bool { return o.ID != id })
}

// overwrites takes the place of the rules about losses. No disk has failed, so an actor's state goes back only to the file's, told, and once for each command.
func (h *history) overwrites(all []*Overwrite) {
	var swaps []*Exec // the saved runs of the hook for lost state
	for _, e := range h.execs {
		if e.What == "told" && (e.Parent != all[0].Head || !e.Backup || e.At < all[0].Sent) {
			h.failAt("B15", 0, "an actor was told of a state that is not the file's: "+e.String())
		} else if e.What == "told" && h.saved[e] != 0 {
			swaps = append(swaps, e)
		}
	}
	for _, s := range h.sights {
		if i := slices.IndexFunc(h.sights, func(b *sight) bool {
			return b.sent > s.done && !holds(b.at, s.at) && !slices.ContainsFunc(swaps, func(e *Exec) bool { return e.At > s.at.At && holds(b.at, e) })
		}); i >= 0 {
			h.failAt("B15", 0, fmt.Sprintf("an actor has neither what it had, nor the file's state and its hook\n      %v\n      %v", s.by, h.sights[i].by))
			break
		}
	}
	for i, o := range all {
		next := never
		if i+1 < len(all) {
			next = all[i+1].Sent
		}
		took := len(slices.DeleteFunc(slices.Clone(swaps), func(e *Exec) bool { return e.At < o.Sent || e.At > next }))
		what := fmt.Sprintf("the overwrite of %s in %.3f..%.3f", o.Key, o.Sent.Seconds(), o.Done.Seconds())
		switch {
		case !slices.ContainsFunc(h.sights, func(s *sight) bool { return o.Done < s.sent && s.done < next }):
			h.fail("B15", "an actor was not served after "+what, h.all[len(h.all)-1])
		case took > 1 || took == 0 && o.Finished:
			h.failAt("B15", 0, fmt.Sprint(what, " took effect ", took, " times"))
		}
		h.counts[fmt.Sprintf("overwrites that %s, and took effect %d times", map[bool]string{true: "succeeded", false: "failed or were killed"}[o.Finished], took)]++
	}
}

// halfRecovered puts a home's disks back, and destroys its standby while large states are on their way from there.
func halfRecovered(r *run, _ T) {
	const dc = "ap-northeast" // the farthest from its standby, so that a state takes longest
	standby := r.nearest(dc)
	left := except(standby)
	r.setStandby("on")
	r.probes()
	writeAll := func(values func(int) int) []*Attempt {
		acks := make([]*Attempt, 6)
		each(upTo(len(acks)), func(i int) {
			acks[i] = r.insist("R8", 2*patience, Attempt{Order: Order{Bulk: values(i)}, Kind: "add", Class: "large", Key: fmt.Sprint("a/half-shelf-", i), DC: dc,
				Keyed: true}) // so none waits for receipts, and their recoveries begin together
		})
		return acks
	}
	r.phase(Phase{Name: "large states"}, 0, nil)
	older := slices.DeleteFunc(writeAll(func(int) int { return 8 }), func(a *Attempt) bool { return !a.ok() })
	r.together(nodesOf(dc)...)
	r.do("resume", nodesOf(dc)...)
	writeAll(func(i int) int { return 16 + 36*i })
	time.Sleep(2 * copyLag)
	r.awaitNoLag(catchUpTime, dc)

	r.phase(Phase{Name: "the disks of " + dc + " go back"}, 0, nil)
	r.lost(dc)
	r.power("kill", dc)
	r.do("rollback", nodesOf(dc)...)
	r.power("start", dc)
	var gone atomic.Bool
	destroy := sync.OnceFunc(func() { gone.Store(true); r.destroyAll([]string{standby}) })
	each(older, func(a *Attempt) { // the smallest is served first
		within(2*recoveryTime, func() bool {
			return gone.Load() || r.send(Attempt{Kind: "get", Class: "large", Key: a.Key, DC: dc}).ok()
		})
		destroy()
	})
	r.phase(Phase{Name: standby + " is declared lost"}, 0, func() { r.declare([]string{standby}, left) })
	r.command("B6", "restore", "release", "--dc", dc)
	r.requireWrites("Y19", "its home's older disks had it", dc, older)
	told := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Parent, e.What == "told" })
	fmt.Println(len(slices.DeleteFunc(older, func(a *Attempt) bool { return told[a.Reply.Head] == nil })), "large actors went on from their older states")
	r.recovered(&Loss{At: r.rec.Lost[standby]}, standby, dc)
	r.replaceAll(standby)
}
