//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// The ways in which a socket of a story ends. Its name begins with one.
const (
	hasty    = "hasty-"    // the client closes it right after a burst of messages
	kicked   = "kicked-"   // the actor closes it
	unwanted = "unwanted-" // the hook for the connect fails
	overrun  = "overrun-"  // a message's first run overruns, and two more wait behind it

	kickedCode = 4001
	partGap    = 20 * ms // between the parts of a stream
)

// hasStories says whether a scenario's load has them. They need the Go host of this checkout.
func hasStories(scenario string) bool {
	return scenario == "stories" || strings.HasPrefix(scenario, "short")
}

// stories adds the rarer things that programs do with sockets, alarms, streams and calls between actors.
func stories(r *run, d T) {
	r.more = r.tellStories
	switch r.variant("no faults", "chaos", "power cuts", "mayhem", "hosts pause", "a datacenter is destroyed", "two are lost with no standby", "a cut") {
	case "no faults":
		r.begin(0)
		r.phase(Phase{Name: "stories", Owed: "R8"}, d, nil)
	case "chaos":
		chaos(r, d, 2*sec, 0, 13)
	case "power cuts":
		powerCuts(r, d)
	case "a cut":
		longCut(r, d)
	case "mayhem":
		mayhem(r, d)
	case "hosts pause":
		pauses(r, d)
	case "a datacenter is destroyed":
		r.destroyBusiest(r.beginCopied())
	default:
		r.setStandby("off")
		lose(r, d, 2)
	}
}

func (r *run) tellStories() {
	own := func(kind, what string) string { return fmt.Sprint(kind, "/", what, "-", r.ops.Add(1)) }
	room := func() string { return fmt.Sprint("s/story-", rand.N(6)) }
	r.every(3, func() {
		r.socketOf(pick([]string{hasty, hasty, kicked, kicked, unwanted}), room(), r.somewhere(), rand.N(4*sec))
	})
	r.every(0.3, func() { r.socketOf(overrun, own("s", "overrun"), r.somewhere(), 0) })
	r.every(6, func() { // few names, so that alarms replace each other
		r.send(Attempt{Order: Order{Name: fmt.Sprint("alarm-", rand.N(4)), In: rand.N(3 * sec)}, Kind: pick([]string{"set", "set", "set", "cancel"}), Class: "alarm", Key: room(), DC: r.somewhere()})
	})
	r.every(0.6, func() {
		r.repeat(Attempt{Kind: pick([]string{"move", "move", "reschedule", "destroy"}), Class: "hot", Key: room(), DC: pick(dcs), To: r.somewhere()})
	})
	r.every(1, func() {
		r.send(Attempt{Order: Order{Name: "failing", Fails: true}, Kind: "set", Class: "alarm", Key: own("q", "alarm"), DC: r.somewhere()})
	})
	r.every(3, func() {
		a := Attempt{Order: Order{Op: r.ops.Add(1), Relation: fmt.Sprint("q/inner-", rand.N(20)), Fails: chance(0.6), Varies: chance(0.5), Work: rand.N(200 * ms)},
			Kind: "relay", Class: "hot", Key: fmt.Sprint("a/relaying-", rand.N(20)), Keyed: true, DC: r.somewhere()}
		if !r.send(a).ok() { // its handler runs again
			a.DC = pick(dcs)
			r.send(a)
		}
	})
	r.every(1, func() { r.repeatStream(own("a", "streamed")) })
	r.every(1, func() { r.interruptStream(own("a", "interrupted")) })
	r.every(1, func() { r.repeatReschedule(own("a", "rescheduled")) })
}

// lastMessages returns what a socket sends before it ends.
func (s *Socket) lastMessages() (all []Order) {
	switch {
	case s.is(hasty):
		all = make([]Order, 1+rand.N(8))
	case s.is(kicked):
		all = []Order{{Closes: true}}
	case s.is(overrun):
		all = []Order{{Until: now() + 6*sec}, {}, {}}
	}
	for i := range all {
		s.Sent++
		all[i].Name, all[i].Seq = s.Name, s.Sent
	}
	return all
}

func (s *Socket) is(manner string) bool { return strings.HasPrefix(s.Name, manner) }

// repeatStream repeats a stream under its key, and then asks for its result alone.
func (r *run) repeatStream(key string) {
	a := Attempt{Order: Order{Op: r.ops.Add(1), Seq: 1 + rand.N(20)}, Kind: "stream", Class: "hot", Key: key, DC: r.somewhere(), Keyed: true}
	first := r.send(a)
	a.Pin, a.DC = first.ID, pick(dcs)
	if r.send(a); first.ok() {
		a.Unstreamed = true
		r.send(a)
	}
}

// interruptStream opens one of 4 or 8 s. Its caller soon leaves, or its actor is moved, rescheduled or destroyed.
func (r *run) interruptStream(key string) {
	a := Attempt{Order: Order{Seq: pick([]int{200, 400})}, Kind: "stream", Class: "interrupted", Key: key, DC: r.somewhere()}
	if a.Pin = r.send(Attempt{Kind: "add", Class: "hot", Key: key, DC: r.somewhere()}).ID; chance(0.4) {
		r.sendFor(a, 500*ms)
		return
	}
	r.busy.Go(func() { r.send(a) })
	time.Sleep(500 * ms)
	r.send(Attempt{Kind: pick([]string{"move", "reschedule", "destroy"}), Class: "hot", Key: key, Keyed: true, DC: pick(dcs), To: pick(dcs)})
}

func (r *run) repeatReschedule(key string) {
	dc := r.somewhere()
	if got := r.send(Attempt{Kind: "add", Class: "hot", Key: key, DC: dc}); got.ok() {
		a := Attempt{Order: Order{Op: r.ops.Add(1)}, Kind: "reschedule", Class: "repeated", Key: key, Pin: got.ID, Keyed: true, DC: dc}
		if r.send(a).ok() {
			r.send(a)
		}
	}
}

// short is the run of `make test`: two rounds of faults, a power cut everywhere, and the loss of datacenters.
// Each step waits for the cluster, so with -timed=false it asks nothing of the machine's speed.
func short(r *run, d T) {
	r.more, r.replicating = r.tellStories, r.rec.Scenario == "short"
	o := r.begin(0)
	if _, err := r.cli("dc", "declare-lost", o[0], "--yes"); err == nil || !strings.Contains(err.Error(), "hear") {
		r.saw("L1", "%s runs, and its declaration was not refused for that reason: %v", o[0], err)
	}
	const cut, splitInTwo, pauseNode, killHost, pauseHost, wipe, rollback = 0, 1, 6, 7, 8, 9, 10 // of the menu
	here, there := r.menu(o), r.menu(slices.Concat(o[2:], o[:2]))
	r.cutAndWrite(o[0], d, here[cut], here[pauseHost])
	r.settle(o)

	r.snapshots()
	r.phase(Phase{Name: "links, hosts, nodes and disks at once"}, 1500*ms, nil)
	var faults sync.WaitGroup
	for _, f := range []fault{here[splitInTwo], here[killHost], here[wipe], there[rollback], r.menu(slices.Concat(o[4:], o[:4]))[pauseNode]} {
		after, lasts := r.between(0, d/3), r.between(d/6, d/2)
		faults.Go(func() { time.Sleep(after); f.lasting(lasts)() })
	}
	faults.Wait()
	r.settle(o)

	r.phase(Phase{Name: "the power of all"}, 0, nil)
	each(dcs, func(dc string) { r.power("kill", dc) })
	each(dcs, func(dc string) { r.power("start", dc) })
	r.settle(o)

	if r.replicating {
		r.loseOneThatIsCopied(o)
	} else {
		r.loseTwoOfThree(o)
	}
	r.phase(Phase{Name: "without them", Off: r.retired}, 6*sec, nil)
}

// cutAndWrite requires that a datacenter takes some write in the second half of its cut, however slow the machine is.
func (r *run) cutAndWrite(dc string, d T, cut, beside fault) {
	r.phase(Phase{Name: cut.Name, Minority: cut.Minority}, 0, cut.do)
	half := now() + d/2
	beside.lasting(d / 3)()
	time.Sleep(half + d/2 - now())
	r.locked(func() {
		if !slices.ContainsFunc(r.rec.Attempts, func(a *Attempt) bool { return a.Kind == "add" && a.ok() && a.DC == dc && a.Sent > half }) {
			r.rec.Seen["C1"] = append(r.rec.Seen["C1"], "no write succeeded in the second half of the cut of "+dc)
		}
	})
	r.phase(Phase{Name: "healed"}, 0, cut.undo)
}

// settle waits until some datacenters are ready, and serve their own actors.
func (r *run) settle(living []string) {
	each(living, func(dc string) {
		if !within(r.eventually(40*sec), func() bool { return r.allReady(dc) }) {
			r.saw("R8", "%s did not become ready: %q", dc, r.problems(dc))
		}
		r.writeToAll("R8", dc, dc)
	})
}

func (r *run) writeToAll(promise, home, from string) {
	each(upTo(ownKeys), func(i int) {
		r.insist(promise, recoveryTime, Attempt{Kind: "add", Class: "setup", Key: ownKey(home, i), DC: from})
	})
}

// loseOneThatIsCopied requires that the declaration is all that its actors need, and that they keep what they wrote 5 s before.
func (r *run) loseOneThatIsCopied(o []string) {
	copied := now()
	time.Sleep(5 * sec)
	if r.rec.Untimed && !within(r.eventually(0), func() bool { // the power cut may have left a slow machine behind
		return slices.ContainsFunc(r.datacenters(o[0]), func(dc datacenterStatus) bool {
			return dc.Name == o[0] && dc.Standby != nil && dc.Standby.Seeded == nil && dc.Standby.Unknown == 0 && dc.Standby.Lag+2 < (now()-copied).Seconds()
		})
	}) {
		r.saw("Y13", "the status never showed that the writes of %s were copied", o[0])
	}
	l := r.demolish(o[0], copied+copyLag)
	r.retired = o[:1]
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, o[1:]) })
	r.writeToAll("Y4", o[0], o[1])
}

// loseTwoOfThree cuts two datacenters off, and then loses two of the three that know what was acknowledged meanwhile.
func (r *run) loseTwoOfThree(o []string) {
	var uncut func()
	r.phase(Phase{Name: "two are cut off", Minority: o[:2]}, 5*sec, func() { uncut = r.cut(o[:2], o[2:], false) })
	r.retired = o[3:]
	r.phase(Phase{Name: "two others are lost"}, 0, func() { r.destroyAll(o[3:]); uncut() })
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declare(o[3:], o[:3]) })
	r.release(o[0], o[3:]...)
}
