//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	stopsWithin     = 3 * sec  // of its home's losing its majority
	failsOverWithin = 10 * sec // of the same
	longestBlip     = 800 * ms
	movers          = 60 // the actors that are probed in each outage
)

// An Outage is a time in which a datacenter may have had no majority. One with no DC stands for faults that may have struck any.
type Outage struct {
	DC       string
	From, To T
	Total    [2]T // it surely had none between these times
	Owed     bool // and all the others were well, so its actors must fail over
}

// failsOver says whether a key is of the kind that asks for automatic failover.
func failsOver(key string) bool { return strings.HasPrefix(key, "o/") }

// outages lists the ways in which o[0] can lose its majority.
func (r *run) outages(o []string) map[string]fault {
	menu, nodes := r.menu(o), nodesOf(o[0])
	return map[string]fault{"cut": menu[0], "mute": menu[2], "deaf": menu[3], "dead": menu[11], "frozen": menu[12],
		"headless": {Phase: Phase{Name: "pause the nodes of " + o[0], Owed: "C5", Grace: 5 * sec, Off: o[:1]},
			do: func() { r.do("pause", nodes...) }, undo: func() { r.do("resume", nodes...) }}}
}

func (r *run) noteOutage(dc string) *Outage {
	out := &Outage{DC: dc, From: now(), To: never}
	r.locked(func() { r.rec.Outages = append(r.rec.Outages, out) })
	return out
}

// strike begins an outage, and returns what ends it.
func (r *run) strike(dc string, f fault, owed bool) (end func()) {
	out := r.noteOutage(dc)
	f.do()
	out.Total, out.Owed = [2]T{now(), never}, owed
	return func() { out.Total[1] = now(); f.undo(); out.To = now() }
}

// A flock is the actors that are about to lose their home. They are called from everywhere, and most often from there.
type flock struct {
	name, home string
}

func (f *flock) key(what string, i int) string { return fmt.Sprint("o/", what, "-", f.name, "-", i) }

// tend adds every sort of request to the kind that fails over, and probes whichever flock is current.
func (r *run) tend() *atomic.Pointer[flock] {
	current := new(atomic.Pointer[flock])
	r.every(90, func() {
		if f := current.Load(); f != nil {
			r.send(Attempt{Kind: pick([]string{"add", "get"}), Class: "mover", Key: f.key("mover", rand.N(1+rand.N(movers))), DC: pick(append(except(), f.home)),
				To: f.home, Node: viaSDK(0.3)})
		}
	})
	r.every(30, func() { // no write of theirs waits for a standby, so only the lease can stop these reads
		if f := current.Load(); f != nil {
			r.send(Attempt{Kind: "get", Class: "hot", Key: f.key("read", rand.N(2)), DC: f.home, Node: viaSDK(0.3)})
		}
	})
	r.every(30, func() { i := rand.N(40); r.mixed(fmt.Sprint("o/mixed-", i), i >= 30, 0.04) })
	r.every(1.5, func() { r.socket(fmt.Sprint("o/mixed-", rand.N(40)), r.somewhere(), rand.N(8*sec)) })
	r.every(4, func() {
		r.send(Attempt{Kind: "add", Class: "life", Key: fmt.Sprint("o/fresh-", r.ops.Add(1)), DC: pick(dcs)})
	})
	return current
}

// gather gives a datacenter a new flock, and actors that nobody calls, whose alarms fall due in the next 3 to 6 s.
func (r *run) gather(dc string) *flock {
	f := &flock{fmt.Sprint(r.ops.Add(1)), dc}
	each(upTo(movers), func(i int) {
		r.insist("R8", patience, Attempt{Kind: "add", Class: "setup", Key: f.key("mover", i), DC: dc})
		if i < 2 {
			r.insist("R8", patience, Attempt{Kind: "add", Class: "setup", Key: f.key("read", i), DC: dc})
		}
		if i < keepsakes {
			r.insist("R8", patience, Attempt{Order: Order{Name: "kept", In: 3*sec + rand.N(3*sec)}, Kind: "set", Class: "kept", Key: f.key("alarm", i), DC: dc})
		}
	})
	return f
}

// requireFailedOver is called while a flock's home is still out.
func (r *run) requireFailedOver(f *flock, from string) {
	rung := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Key, e.What == "ring" })
	for i := range keepsakes {
		if rung[f.key("alarm", i)] == nil {
			r.saw("F7", "the alarm of %s has not rung", f.key("alarm", i))
		}
	}
	each(upTo(2), func(i int) { // so that a read by the old home would now be of the past
		r.insist("F1", tooSlow, Attempt{Kind: "add", Class: "hot", Key: f.key("read", i), DC: from})
	})
	if all := r.problems(from); !slices.ContainsFunc(all, func(p string) bool { return strings.Contains(p, f.home) && strings.Contains(p, "failed over") }) {
		r.saw("F8", "the status does not say that %s failed over: %q", f.home, all)
	}
}

// outlast takes o[0]'s majority away for long enough that its flock must be served elsewhere.
func (r *run) outlast(current *atomic.Pointer[flock], o []string, f fault) (end func()) {
	current.Store(r.gather(o[0]))
	time.Sleep(r.between(sec, 2*sec))
	r.phase(f.Phase, failsOverWithin+3*sec, func() { end = r.strike(o[0], f, true) })
	r.requireFailedOver(current.Load(), o[1])
	return end
}

// requireBackups follows the last outage, before any call has woken the actors that slept through it.
// A backup may omit those for which its home has no lease, and that must not outlast the fault.
func (r *run) requireBackups() {
	each(dcs, func(dc string) { r.command("B14", "backup", "take", r.dir+"/"+dc+".backup", "--dc", dc) })
}

// failover takes majorities away from the homes of a kind that fails over by itself, beside the whole load on kinds that do not.
func failover(r *run, d T) {
	how := r.variant("cut frozen", "mute dead", "deaf headless", "destroyed", "blips, and returns at the worst time", "mayhem", "with its standby, and one after another")
	var current *atomic.Pointer[flock]
	more := r.more
	r.more = func() {
		if current = r.tend(); more != nil {
			more()
		}
	}
	if how == "mayhem" {
		r.noteOutage("")
		mayhem(r, d)
		return
	}
	o := r.begin(1)
	switch how {
	case "destroyed":
		r.failForGood(current, o)
	case "blips, and returns at the worst time":
		r.flap(current, o, d)
	case "with its standby, and one after another":
		r.failTogether(current, o)
	default:
		for way := range strings.FieldsSeq(how) {
			r.heal(way, "F6", r.outlast(current, o, r.outages(o)[way]))
		}
	}
}

// failForGood destroys a datacenter. Only once its flock has failed over is it declared lost, for the sake of the other kinds.
func (r *run) failForGood(current *atomic.Pointer[flock], o []string) {
	var l *Loss
	r.outlast(current, o, fault{Phase: Phase{Name: "lost " + o[0], Owed: "C5", Grace: 6 * sec, Off: o[:1]},
		do: func() { l = r.expose(o[0], never); r.destroyAll(o[:1]) }, undo: func() {}})()
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, o[1:]) })
	r.recovered(l, o[0], o[1])
	r.replaceAll(o[0])
}

// flap has blips that may move nothing, and then outages that end just as a failover begins, or is under way.
func (r *run) flap(current *atomic.Pointer[flock], o []string, d T) {
	current.Store(r.gather(o[0]))
	r.phase(Phase{Name: "blips"}, 0, nil)
	for _, way := range []string{"cut", "mute", "deaf", "headless"} {
		r.outages(o)[way].lasting(r.between(longestBlip/2, longestBlip))()
		time.Sleep(2500 * ms)
	}
	r.phase(Phase{Name: "flapping"}, 0, nil)
	for end := now() + d; now() < end; current.Store(r.gather(o[0])) {
		for range 1 + r.rng.IntN(3) {
			time.Sleep(r.between(100*ms, 1500*ms))
			way := []string{"cut", "cut", "mute", "deaf", "frozen", "headless", "dead"}[r.rng.IntN(7)]
			mend := r.strike(o[0], r.outages(o)[way], false)
			time.Sleep(r.between(2*sec, 5500*ms))
			mend()
		}
	}
	r.heal("flapping", "F6", nil)
}

// failTogether cuts a home off with its standby, which alone has its last writes. It then has a flock's new home fail as the old one returns.
func (r *run) failTogether(current *atomic.Pointer[flock], o []string) {
	pair := []string{o[0], r.nearest(o[0])}
	o = append(pair, except(pair...)...)
	current.Store(r.gather(o[0]))
	f, standby, end := r.menu(o)[1], r.noteOutage(o[1]), func() {}
	r.phase(f.Phase, 9*sec, func() { end = r.strike(o[0], f, false) })
	r.heal(f.Name, "F6", func() { end(); standby.To = now() })

	current.Store(r.gather(o[0]))
	r.phase(Phase{Name: "one after another"}, 0, nil)
	for _, dc := range []string{o[0], o[1], o[0], o[1]} {
		end = r.strike(dc, r.outages(append([]string{dc}, except(dc)...))[[]string{"cut", "frozen"}[r.rng.IntN(2)]], false)
		time.Sleep(r.between(4500*ms, 7*sec))
		end()
	}
	r.heal("one after another", "F6", nil)
}

// failoverPair cuts a home off together with a datacenter that is not its standby. It can then copy writes to a place that a failover need not ask.
func failoverPair(r *run, d T) {
	how := r.variant("both at once", "the home freezes until the heal", "the standby is cut off first")
	var current *atomic.Pointer[flock]
	r.more = func() { current = r.tend() }
	home := r.begin(1)[0]
	standby, all := r.nearest(home), append(nodesOf(home), hostsOf(home)...)
	for end := now() + d; now() < end; time.Sleep(r.between(2*sec, 4*sec)) {
		others := except(home, standby)
		pair := []string{home, others[r.rng.IntN(len(others))]}
		r.phase(Phase{Name: fmt.Sprint("cut ", pair, ": ", how)}, 0, nil)
		f := r.gather(home)
		current.Store(f)
		time.Sleep(2 * sec)
		mend := func() {}
		if how == "the standby is cut off first" {
			mend = r.cut(pair[:1], []string{standby}, false)
			time.Sleep(r.between(sec, 4*sec))
		}
		companion, start := r.noteOutage(pair[1]), now()
		heal := r.strike(home, r.menu(append(pair, except(pair...)...))[1], false)
		if how == "the home freezes until the heal" { // with answers that wait for a copy
			frozen := [][]string{hostsOf(home), all}[r.rng.IntN(2)]
			time.Sleep(r.between(sec/2, 3*sec))
			r.do("pause", frozen...)
			mend = func() { r.do("resume", frozen...) }
		}
		time.Sleep(start + r.between(4*sec, 9*sec) - now())
		gone := groupBy(r.execs(), func(e *Exec) (string, bool) {
			return e.Key, e.At > start && e.DC != home && strings.HasPrefix(e.Key, "o/mover-"+f.name+"-")
		})
		fmt.Println(len(gone), "of", movers, "actors had failed over after", (now() - start).Round(ms), "without", pair)
		heal()
		mend()
		companion.To = now()
	}
	r.heal("a pair", "F6", nil)
}

// failoverTasks runs tasks in the kind that fails over.
func failoverTasks(r *run, d T) {
	r.more = func() {
		r.every(4, func() { r.job(fmt.Sprint("o/mixed-", rand.N(40))) })
		r.every(5, func() { r.job(fmt.Sprint("o/alone-", r.ops.Add(1))) })
	}
	failover(r, d)
}

// strandedAfter is how long a home may have no host before the actors that fail over leave it.
const strandedAfter = 30 * sec

// failoverHosts kills all of a home's hosts, and leaves its nodes alone.
func failoverHosts(r *run, _ T) {
	how := r.variant("for good", "they return as the actors leave")
	var current *atomic.Pointer[flock]
	r.more = func() { current = r.tend() }
	o := r.begin(1)
	f := r.gather(o[0])
	current.Store(f)
	var out *Outage
	r.phase(Phase{Name: "no host in " + o[0]}, strandedAfter, func() {
		out = r.noteOutage(o[0])
		out.From += strandedAfter - sec // so an actor that leaves sooner breaks F5
		r.do("kill", hostsOf(o[0])...)
	})
	if how == "for good" {
		each(upTo(movers), func(i int) {
			r.insist("F14", failsOverWithin+patience, Attempt{Kind: "add", Class: "hot", Key: f.key("mover", i), DC: o[1]})
		})
	} else {
		time.Sleep(r.between(0, 3*sec))
	}
	r.heal("its hosts", "F6", func() { r.do("start", hostsOf(o[0])...); out.To = now() })
}

// failoverDiscard has a failover set copies aside, and discards them amid elections. The copies in use must then survive a loss.
func failoverDiscard(r *run, d T) {
	var current *atomic.Pointer[flock]
	r.more = func() { current = r.tend() }
	o := r.beginCopied()
	dc, left := o[0], o[1:]
	k := r.entrust(dc, 10*sec)
	r.heal("the cut", "F6", r.outlast(current, o, r.outages(o)["deaf"]))
	discard := func(age string) {
		each(dcs, func(dc string) {
			out, _ := r.cli("backup", "discard", dc, "--older-than", age, "--yes") // it may meet an election
			fmt.Print("older than ", age, ": ", out)
		})
	}
	before := r.copiesSetAside(left[0])
	if discard("1h"); !within(patience, func() bool { return r.copiesSetAside(left[0]) >= before }) {
		r.saw("B16", "copies that were set aside seconds ago were discarded as an hour old")
	}
	r.phase(Phase{Name: "discards amid elections"}, 0, nil)
	outage := r.noteOutage("")
	r.busy.Go(func() { time.Sleep(rand.N(sec)); discard("0s") })
	r.overlap(d, sec, func() (string, func()) { return r.upset(r.nearest(dc)) })
	outage.To = now()
	if !within(catchUpTime, func() bool { discard("0s"); time.Sleep(3 * sec); return r.copiesSetAside(left[0]) == 0 }) {
		r.saw("B16", "the status still counts copies that are set aside, after all were discarded")
	}
	fmt.Println(before, "copies had been set aside")
	r.awaitNoLag(catchUpTime, left[0])
	r.noteOutage(dc)
	l := r.demolish(dc, never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
	r.replaceAll(dc)
}

func (r *run) copiesSetAside(from string) (copies int) {
	for _, dc := range r.datacenters(from) {
		copies += dc.SetAside.Copies
	}
	return copies
}
