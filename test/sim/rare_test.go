package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// direction bends a seed's plan towards one branch.
type direction struct {
	kind uint64
	bend func(w *world)
}

// rareBranches has the notes that fewer than about ten of a sweep's seeds reach. The directions make a third or more of all seeds do so.
var rareBranches = map[string]direction{
	"sim: store: a missing disk returned with more":            {storeSeeds, onlyDrill("a missing disk returns with more")},
	"sim: store: an operator vouched for a datacenter's disks": {storeSeeds, onlyDrill("every node restarts in a cut")},
	"learned of a late loss":                                   {storeSeeds, onlyDrill("a missing disk returns with more")},
	"ended the doubt of a refused move":                        {0, moveOnceAmidFullDisks},
	"withdrew an earlier leader's reservation": {wakeSeeds, func(w *world) {
		onlyFaults(w, 500*time.Millisecond, "depose", "drain", "pause")
		w.plan.keys, w.plan.hosts, w.plan.sleepAfter, w.plan.ops = 30, 3, 50*time.Millisecond, []wire.Op{wire.Op_CALL}
	}},
	"resumed a session": {0, func(w *world) {
		onlyFaults(w, time.Hour)
		w.plan.hosts, w.plan.sleepAfter, w.plan.ops = 2, 20*time.Second, []wire.Op{wire.Op_CALL}
		w.every(4*time.Second, func() {
			if victim := w.anyVictim(); w.turmoil && victim.addr.IsHost() {
				victim.pause()
				w.endAfter(2500*time.Millisecond, w.inflict(w.trouble(check.Pause, victim), victim.resume))
			}
		})
	}},
	"settled a change that it may have proposed": {0, func(w *world) {
		onlyFaults(w, time.Hour)
		w.plan.datacenters, w.plan.nodes, w.plan.keys = 5, 1, 8
		w.plan.ops = []wire.Op{wire.Op_MOVE, wire.Op_DESTROY, wire.Op_GET_OR_CREATE}
		w.after(warmUp, func() { w.isolate(w.datacenters[0]) })
		w.every(2*time.Second, func() { // a rejoin that the datacenter which is cut off does not answer
			if w.turmoil {
				n := pick(w, w.datacenters[1:]...).nodes[0]
				n.kill()
				w.endAfter(100*time.Millisecond, w.inflict(w.trouble(check.Kill, n.process), n.restart))
			}
		})
	}},
	"dropped the votes of a life that had ended":          {0, forgetAVoteThatARejoinHasRead},
	"sim: a quorum had a late witness of a member's loss": {0, rollBackBehindOneWitness},
	"refused a repeat for certain":                        {spaceSeeds, fillDisksAmidFaults},
	"staged a state beside another":                       {restoreSeeds, strikeSwaps},
	"committed a staged state":                            {restoreSeeds, strikeSwaps},
	"abandoned a staged state":                            {restoreSeeds, strikeSwaps},
	"swapped a staged state into place":                   {restoreSeeds, strikeSwaps},
	"fenced a key against creates":                        {spaceSeeds, fillDisksAmidFaults},
	"took back a doubt after late refusals":               {0, crowdSlowActors},
	"quarantined an actor":                                {0, loseHostsInTrials},
	"cleared an actor that had been quarantined":          {0, loseHostsInTrials},
	"stopped counting a host that came back":              {0, loseHostsInTrials},
	"sim: a survey outgrew a page": {0, func(w *world) {
		onlyFaults(w, 3*time.Second, "wipe")
		w.plan.bigSurvey = true
	}},
	"sim: an alarm ran again because its save was lost": {alarmSeeds, func(w *world) {
		onlyFaults(w, time.Second, "kill", "pause")
		w.plan.hosts, w.plan.keys, w.plan.ops = 3, 8, []wire.Op{wire.Op_CALL}
	}},
	"sim: an actor followed its callers back": {followSeeds, func(w *world) {
		onlyFaults(w, time.Hour)
		w.plan.length, w.plan.ops = 2*time.Minute, []wire.Op{wire.Op_CALL}
	}},
	"began to seed a standby's successor":  {standbySeeds, shiftDistances},
	"handed over to a standby's successor": {standbySeeds, shiftDistances},
	"delayed a Save for the copy":          {standbySeeds, func(w *world) { crowdQueue(w, 64) }},
	outrunStandby:                          {standbySeeds, slowStandbys},
	"sent a call round a dead link to its host": {linkSeeds, func(w *world) {
		onlyFaults(w, 200*time.Millisecond)
		p := &w.plan
		p.nodes, p.hosts, p.sleepAfter, p.faults, p.comparesHosts = 3, 2, 20*time.Second, []faultKind{anyLink, anyLink, anyLink, twoLeaders}, true
		p.ops = append(p.ops, slices.Repeat([]wire.Op{wire.Op_CALL}, 20)...)
	}},
	"trimmed an outbox": {SocketSeeds, func(w *world) {
		onlyFaults(w, 2*time.Second, "cut off")
		w.plan.length, w.plan.postBytes, w.plan.keys, w.plan.ops = 8*time.Second, 900<<10, 1, []wire.Op{wire.Op_CALL}
	}},
}

func onlyFaults(w *world, gap time.Duration, names ...string) {
	p := &w.plan
	p.datacenters, p.length, p.opGap, p.impatient, p.hostsWitness = 3, 15*time.Second, 60*time.Millisecond, false, false
	if p.faultGap = gap; len(names) > 0 {
		p.faults = named(names...)
	}
}

// crowdQueue has many writers share a sender's queue of so many bytes.
func crowdQueue(w *world, bytes int) {
	onlyFaults(w, 5*time.Second, "kill", "pause", "depose")
	p := &w.plan
	p.length, p.keys, p.opGap, p.ops = 8*time.Second, 100, 10*time.Millisecond, []wire.Op{wire.Op_CALL}
	p.bigState, p.standby.switched, p.standby.queueBytes = false, false, bytes
}

// slowStandbys has the answers to a crowded queue come late for a few seconds. TestASlowCopyRefusesNoWriterDuringACut adds pauses.
func slowStandbys(w *world) {
	crowdQueue(w, 64)
	w.plan.faults = named("kill", "depose")
	lengthen := func(by time.Duration) {
		for a := range w.datacenters {
			for b := range a {
				w.network.delay[a][b] += by
				w.network.delay[b][a] += by
			}
		}
	}
	w.after(warmUp+2*time.Second, func() { lengthen(150 * time.Millisecond) })
	w.after(warmUp+6*time.Second, func() { lengthen(-150 * time.Millisecond) })
}

// rollBackBehindOneWitness loses a second that only one other datacenter has heard of, and cuts that one off until the end.
// No actor exists yet, so no host is an earlier witness.
func rollBackBehindOneWitness(w *world) {
	onlyFaults(w, time.Hour)
	p := &w.plan
	p.datacenters, p.nodes, p.length, p.opGap, p.quorumFirst = 5, 1, 10*time.Second, time.Hour, true
	p.ops, p.bigState, p.bigSurvey = []wire.Op{wire.Op_LOOKUP}, false, false
	w.after(warmUp+time.Second, func() {
		dc, witness := w.datacenters[0], w.datacenters[1]
		pair := dc.set() | witness.set()
		cut := w.inflict(w.cut(check.Cut, pair, w.everyone()&^pair))
		var old []durable
		for _, g := range dc.groups {
			old = append(old, g.snapshot())
		}
		w.after(time.Second, func() {
			dc.damaged = true
			w.replaceDisks(check.Rollback, dc, old)
			w.end(w.faults[len(w.faults)-1])
			w.isolate(witness)
			w.endAfter(wire.MaxFrameAge, cut) // or a frame that was held up would make another witness
		})
	})
}

// fillDisksAmidFaults has room come and go while attempts are held up.
func fillDisksAmidFaults(w *world) {
	onlyFaults(w, 500*time.Millisecond, "pause", "pause", "depose", "kill")
	w.planFullDisks()
	w.plan.keys, w.plan.ops = 40, []wire.Op{wire.Op_CALL, wire.Op_CALL, wire.Op_GET_OR_CREATE}
}

// fillAndFreeDisks has room come and go every second or two, so that one attempt finds none and another does.
func fillAndFreeDisks(w *world) {
	w.every(300*time.Millisecond, func() {
		dc := pick(w, w.datacenters...)
		if dc.space = nil; w.turmoil && w.oneIn(2) {
			dc.space = &wire.Space{Node: "a node"}
		}
	})
}

// crowdSlowActors sends a few actors more calls than they can run in time, so that their hosts refuse some after many repeats.
// In half of the seeds, full disks cause most of those refusals.
func crowdSlowActors(w *world) {
	onlyFaults(w, 500*time.Millisecond, "noise", "noise", "noise", "noise", "pause")
	p := &w.plan
	p.keys, p.ops, p.callTimeout, p.length = 2, []wire.Op{wire.Op_CALL}, wire.MaxTimeout, 30*time.Second
	if w.oneIn(2) {
		p.keys = 12
		fillAndFreeDisks(w)
	}
	seen := 0
	w.every(time.Millisecond, func() {
		for ; seen < len(w.ops); seen++ {
			if w.turmoil {
				w.ops[seen].takes = 900 * time.Millisecond
			}
		}
	})
}

// loseHostsInTrials kills or pauses whichever host has just begun a handler, again and again.
func loseHostsInTrials(w *world) {
	onlyFaults(w, time.Hour)
	w.plan.hosts, w.plan.keys, w.plan.length, w.plan.ops = 3, 1, 30*time.Second, []wire.Op{wire.Op_CALL}
	seen, next := 0, time.Duration(0)
	w.every(time.Millisecond, func() {
		if len(w.executions) > seen && w.now >= next {
			next = w.now + 500*time.Millisecond
			w.strike(pick(w, named("kill", "pause")...), w.hosts[wire.HostAddr(uint64(w.executions[len(w.executions)-1].Host))].process)
		}
		seen = len(w.executions)
	})
	w.plan.faults = named("kill", "pause")
}

func onlyDrill(name string) func(*world) {
	return func(w *world) {
		p := &w.plan
		p.drill = &drills[slices.IndexFunc(drills, func(d drill) bool { return d.name == name })]
		p.nodes, p.length, p.impatient, p.hostsWitness, p.storm = 3, 0, false, false, false
		p.faults, p.faultGap = named("noise"), time.Hour
	}
}

// Each run is judged as any seed's is. With -seeds, this tells how many of them reach the branch.
func TestRareBranches(t *testing.T) {
	const tries = 60
	for note, d := range rareBranches {
		t.Run(note, func(t *testing.T) {
			t.Parallel()
			reached := 0
			for n := *first; n < *first+cmp.Or(*count, tries) && (reached < 2 || *count > 0); n++ {
				w := newWorld(d.kind+n, nil)
				d.bend(w)
				outcome := w.run()
				if outcome.Err != nil {
					t.Fatalf("with -first %d: %v", n, outcome.Err)
				}
				reached += min(1, outcome.Notes[note])
			}
			if t.Logf("%d seeds reached it", reached); reached == 0 {
				t.Error("no seed reached it")
			}
		})
	}
}

// No such Save can be kept once it has been sent, and all must be copied even so.
func TestSavesThatAreLargerThanTheQueue(t *testing.T) {
	t.Parallel()
	for n := *first; n < *first+cmp.Or(*count, 4); n++ {
		w := newWorld(standbySeeds+n, nil)
		crowdQueue(w, 64)
		if err := w.run().Err; err != nil {
			t.Fatalf("with -first %d: %v", n, err)
		}
	}
}

func TestAQueueOfAFewSavesRefusesNoWriterInACut(t *testing.T) {
	t.Parallel()
	sizes := map[string]struct{ queue, write int }{"tiny": {512, 0}, "small": {1 << 10, 0}, "real": {leastRealQueue, 30_000}}
	for name, bytes := range sizes {
		t.Run(name, func(t *testing.T) {
			for n := *first; n < *first+cmp.Or(*count, 1); n++ {
				w := newWorld(standbySeeds+n, nil)
				crowdQueue(w, bytes.queue)
				w.plan.writeBytes = bytes.write
				if err := w.run().Err; err != nil {
					t.Errorf("with -first %d: %v", n, err)
				}
			}
		})
	}
}

// Two bugs hid where a leader is replaced or held up during a wake. These seeds find them at a third of the cost of TestSingleLinks's.
func TestLeadersChangeAtWakes(t *testing.T) {
	cover(t, seedsToRun(3), inTurn(linkSeeds+wakeSeeds+handoverSeeds), nil)
}

// One datacenter misses every change. The quorum that then heals may have it, and lack the homes that made those changes.
func TestAQuorumServesActorsThatLeftASilentHome(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+cmp.Or(*count, 30); seed++ {
		w := newWorld(seed, nil)
		onlyFaults(w, time.Hour)
		p := &w.plan
		p.datacenters, p.nodes, p.keys, p.length, p.opGap, p.quorumFirst = 5, 1, 12, 6*time.Second, time.Hour, true
		p.ops, p.bigState, p.bigSurvey = []wire.Op{wire.Op_LOOKUP}, false, false
		offerAll := func(op wire.Op) {
			for _, k := range w.keys {
				w.offer(pick(w, w.datacenters[1:]...), k, op)
			}
		}
		w.after(warmUp+time.Second, func() { offerAll(wire.Op_CALL) })
		w.after(warmUp+2*time.Second, func() {
			w.isolate(w.datacenters[0])
			offerAll(wire.Op_MOVE)
		})
		if err := w.run().Err; err != nil {
			t.Errorf("with -first %d: %v", seed, err)
		}
	}
}

// Each key has one get-or-create and then only a lookup, so no other request can be blamed for an actor that follows a "no".
func TestACreateThatIsRefusedForAFullDiskCreatesNothingLater(t *testing.T) {
	t.Parallel()
	fenced := 0
	for seed := *first; seed < *first+cmp.Or(*count, 6); seed++ {
		w := newWorld(seed, nil)
		onlyFaults(w, 500*time.Millisecond, "pause", "pause", "depose", "noise")
		p := &w.plan
		p.datacenters, p.keys, p.length, p.opGap, p.impatient = 3, 1, 20*time.Second, time.Hour, true
		p.ops, p.bigState, p.bigSurvey = []wire.Op{wire.Op_LOOKUP}, false, false
		fillAndFreeDisks(w)
		w.every(100*time.Millisecond, func() {
			if w.turmoil && w.now < warmUp+p.length/2 {
				k := w.newKey()
				w.offer(pick(w, w.datacenters...), k, wire.Op_GET_OR_CREATE)
				w.after(p.length/2, func() { w.offer(pick(w, w.datacenters...), k, wire.Op_LOOKUP_AUTHORITATIVE) })
			}
		})
		outcome := w.run()
		if outcome.Err != nil {
			t.Fatalf("with -first %d: %v", seed, outcome.Err)
		}
		fenced += outcome.Notes["fenced a key against creates"]
	}
	if t.Logf("%d keys were fenced", fenced); fenced == 0 {
		t.Error("no key was fenced")
	}
}

// moveOnceAmidFullDisks gives each key one move and then only a lookup, so no other request can be blamed for a move that follows a "no".
func moveOnceAmidFullDisks(w *world) {
	onlyFaults(w, 500*time.Millisecond, "pause", "pause", "depose", "noise")
	p := &w.plan
	p.datacenters, p.keys, p.length, p.opGap, p.impatient = 3, 1, 24*time.Second, time.Hour, true
	p.ops, p.bigState, p.bigSurvey = []wire.Op{wire.Op_LOOKUP}, false, false
	fillAndFreeDisks(w)
	w.every(100*time.Millisecond, func() {
		if w.turmoil && w.now < warmUp+p.length/2 {
			k := w.newKey()
			for i, op := range []wire.Op{wire.Op_CALL, wire.Op_MOVE, wire.Op_LOOKUP_AUTHORITATIVE} {
				w.after(time.Duration(i*i)*p.length/8, func() { w.offer(pick(w, w.datacenters...), k, op) })
			}
		}
	})
}
