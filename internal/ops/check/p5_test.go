package check

import (
	"testing"
	"time"
)

func TestAnActorThatFailsInTheSweepLeavesItsKeyUnverified(t *testing.T) {
	for _, code := range []Code{ActorError, ActorPanic, ActorTimeout} {
		s := script{Actor{ID: a}, read(50, a, 0).fails(code).with(Sweep)}
		if n := Check(s.history()).Failures.Unverified(); n != 1 {
			t.Errorf("%v: %d unverified, want 1", code, n)
		}
	}
}

func TestP5(t *testing.T) {
	var (
		cut     = fault(Cut, 10, 100, euWest)
		partial = fault(Cut, 10, 100, euWest).to(usEast)
		inside  = Actor{ID: a, Home: euWest}
		outside = Actor{ID: a, Home: usEast}
	)
	failed := func(kind Kind, from DC) scripted { return do(50, kind, 0).fails(Unavailable).from(from) }
	call := failed(Call, euWest)
	astray := do(50, Call, 0).fails(StaleActor).with(Maybe).from(usWest)
	astray.ID = a
	wiped, recovery := fault(Wipe, 1, 2, usEast).nodes(3), do(99, Call, 0).fails(Recovering).from(usWest)
	uncopied := call.fails(NotReplicated).with(WantsReplicated)

	for _, c := range []struct {
		name string
		want verdict
		script
	}{
		{"a recovery that needs a datacenter which is cut off", recovering, script{cut, wiped, outside, recovery}},
		{"one that can go round the cut", amongMajority, script{fault(Cut, 60, 100, euWest).to(usEast), wiped, outside, recovery}},
		{"one that waits for receipts", recovering, script{fault(Cut, 60, 100, euWest).to(usEast), wiped, outside, recovery.with(MetReceiptWait)}},
		{"one with no loss", amongMajority, script{cut, outside, recovery}},
		{"a lookup during one", amongMajority, script{fault(Cut, 60, 100, euWest).to(usEast), wiped, outside,
			do(99, LookupAuth, 0).fails(Recovering).from(usWest).with(MetReceiptWait)}},
		{"a replicated call in a cut", noStandby, script{cut, inside, uncopied}},
		{"with one link cut", ownActor, script{partial, inside, uncopied}},
		{"with a node dead in each standby", ownActor, script{partial, fault(Kill, 40, 60, 1, 3, 4), inside, uncopied}},
		{"its own actor", ownActor, script{cut, inside, call}},
		{"get-or-create of it", ownActor, script{cut, inside, failed(GetOrCreate, euWest)}},
		{"a lookup of it", ownActor, script{cut, inside, failed(Lookup, euWest)}},
		{"an authoritative lookup of it", ownActor, script{cut, inside, failed(LookupAuth, euWest)}},
		{"a reschedule of it", ownActor, script{cut, inside, failed(Reschedule, euWest).pin(a)}},
		{"a destroy of it", cutOffChange, script{cut, inside, failed(Destroy, euWest)}},
		{"after a refused destroy", ownActor, script{cut, inside, do(20, Destroy, 0).from(euWest).fails(NoMajority), call}},
		{"after a hung destroy", changing, script{cut, inside, do(9, Destroy, 0).from(euWest).hangs(), call}},
		{"moved in, unbeknown", noMajority, script{cut, outside, move(9, a, euWest), call}},
		{"moved in and seen there", ownActor, script{cut, outside, move(8, a, euWest), read(9, a, 0).in(euWest), call}},
		{"another's actor", noMajority, script{cut, outside, call}},
		{"a create inside", noMajority, script{cut, call}},
		{"while healing", ownActor, script{fault(Cut, 10, 45, euWest), inside, call}},
		{"once healed", noFault, script{fault(Cut, 10, 35, euWest), outside, call}},
		{"with one of its nodes dead", machineFault, script{cut, fault(Kill, 40, 60, euWest), inside, call}},
		{"with one dead, after a second restarted", machineFault, script{cut, fault(Kill, 12, 90, euWest), fault(Kill, 25, 30, euWest), inside, call}},
		{"with one dead, that died with the second", originDown, script{cut, fault(Kill, 24, 90, euWest), fault(Kill, 25, 30, euWest), inside, call}},
		{"after two crashed and returned", ownActor, script{cut, fault(Kill, 20, 30, euWest), fault(Kill, 20, 25, euWest), inside, call}},
		{"after two were switched off", originDown, script{cut, fault(Kill, 20, 30, euWest).silent(), fault(Kill, 20, 25, euWest).silent(), inside, call}},
		{"after all three crashed", originDown, script{cut, fault(Kill, 20, 30, euWest).nodes(3), inside, call}},
		{"with another's node dead", ownActor, script{cut, fault(Kill, 40, 60, usEast), inside, call}},
		{"cut off one way", ownActor, script{fault(CutOneWay, 10, 100, euWest), inside, call}},

		{"into the cut", homeAway, script{cut, inside, failed(Call, usWest)}},
		{"among the others", amongMajority, script{cut, outside, failed(Call, usWest)}},
		{"a create among the others", amongMajority, script{cut, failed(GetOrCreate, usWest)}},
		{"a destroy among the others", amongMajority, script{cut, outside, failed(Destroy, usWest).with(Maybe)}},
		{"a claim in flight", homeAway, script{cut, do(9, GetOrCreate, 0).from(euWest).hangs(), failed(GetOrCreate, usWest)}},
		{"a move into the cut", targetAway, script{cut, outside, move(50, 0, euWest).fails(Unavailable)}},
		{"just after a destroy", unlearned, script{cut, outside, do(47, Destroy, a), astray}},
		{"with a cut at its home", unlearned, script{partial, outside, do(47, Destroy, a), astray}},
		{"with a cut at the origin", unlearned, script{fault(Cut, 10, 100, euWest).to(usWest), outside, do(47, Destroy, a), astray}},
		{"with a cut at neither", noFault, script{fault(Cut, 10, 100, euWest).to(euCentral), outside, do(47, Destroy, a), astray}},
		{"after the origin's own destroy", amongMajority, script{cut, outside, do(47, Destroy, a).from(usWest), astray}},
		{"long after it", amongMajority, script{cut, outside, do(20, Destroy, a), astray}},
		{"a claim placed in the cut", homeAway, script{cut, placed(9, euWest).hangs(), failed(GetOrCreate, usWest)}},
		{"with a relay", amongMajority, script{partial, outside, call}},
		{"with a one-way relay", amongMajority, script{fault(CutOneWay, 10, 100, usEast).to(euWest), outside, call}},
		{"before the relay is found", beingRerouted, script{fault(Cut, 48, 100, euWest).to(usEast), outside, call}},
		{"far from a partial cut", noFault, script{partial, Actor{ID: a, Home: usWest}, failed(Call, usWest)}},

		{"no fault", noFault, script{outside, call}},
		{"slow links", noFault, script{fault(Latency, 10, 100, euWest), outside, call}},
		{"one node of the home", machineFault, script{fault(Kill, 40, 60, usEast), outside, call}},
		{"the home's only node", homeAway, script{oneReplica{}, fault(Kill, 40, 60, usEast), outside, call}},
		{"which waits out a cut", homeAway, script{oneReplica{}, fault(Kill, 20, 25, usEast), cut, outside, failed(Call, usWest)}},
		{"the whole home", homeAway, script{fault(Kill, 40, 60, usEast).nodes(3), outside, call}},
		{"the whole origin", originDown, script{fault(Kill, 40, 60, euWest).nodes(3), outside, call}},
		{"a lost home", homeAway, script{fault(Lose, 30, 45, usEast), outside, call}},
		{"long after it was declared", noFault, script{fault(Lose, 10, 20, usEast), outside, call}},
		{"its state", reportedLoss, script{fault(Lose, 10, 20, usEast), outside, call.fails(StateLost)}},
		{"the sweep", inSweep, script{outside, call.with(Sweep)}},
		{"a panic", inActor, script{cut, inside, call.fails(ActorPanic)}},
	} {
		h := c.history()
		k := onlyKey(h)
		if got := k.judge(k.ops[len(k.ops)-1]); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
		if c.want == ownActor || c.want == amongMajority {
			c.breaks(t, c.name, P5)
		} else {
			c.holds(t, c.name)
		}
	}
}

func TestAListExcusesOnlyItsOwnRefusalsWhileItIsInForce(t *testing.T) {
	refused := move(50, a, usWest).fails(Unavailable)
	without, with := SetOf(usEast)|SetOf(euWest), SetOf(usEast)|SetOf(usWest)
	for _, c := range []struct {
		list    List
		op      scripted
		excused int
	}{
		{List{without, 0, Forever}, refused.with(HomeRefused), 1},
		{List{without, 0, Forever}, refused, 0},
		{List{with, 0, Forever}, refused.with(HomeRefused), 0},
		{List{without, 0, 40 * time.Second}, refused.with(HomeRefused), 0},
		{List{without, 60 * time.Second, Forever}, refused.with(HomeRefused), 0},
	} {
		history := script{Actor{ID: a, Home: usEast}, c.op}.history()
		history.Run.Lists = []List{c.list}
		if got := Check(history).Failures; got.Excused != c.excused {
			t.Errorf("%+v, with the flags %b: %v", c.list, c.op.Flags, got.Reasons)
		}
	}
}

func TestNoRecoveryWaitsForADatacenterThatIsAddedLater(t *testing.T) {
	history := script{
		fault(Cut, 60, 100, euWest).to(usEast), fault(Wipe, 1, 2, usEast).nodes(3), Actor{ID: a, Home: usEast},
		do(99, Call, 0).fails(Recovering).from(usWest),
	}.history()
	history.Run.Added = map[DC]time.Duration{4: 200 * time.Second}
	if got := Check(history).Failures; got.Excused != 0 {
		t.Errorf("the call is excused: %v", got.Reasons)
	}
}

func TestAnEvacuationExcusesOnlyARefusedMove(t *testing.T) {
	for kind, excused := range map[Kind]int{Move: 1, Call: 0, GetOrCreate: 0} {
		op := move(50, a, usWest).fails(Unavailable).with(HomeRefused)
		op.Kind = kind
		history := script{Actor{ID: a, Home: usEast}, op}.history()
		history.Run.Evacuations = []List{{^SetOf(usWest), 0, Forever}}
		if got := Check(history).Failures; got.Excused != excused {
			t.Errorf("%v: %v", kind, got.Reasons)
		}
	}
}
