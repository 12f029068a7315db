package main

import (
	"time"

	"berth.dev/berth/client"
)

// rollBack notes that the home's disks went back to just after the first write, and returns that write and the fault.
func (t *tale) rollBack() (*op, *fault) {
	first := t.Ops[1]
	t.fault(dataLoss, "east", "")
	f := t.Faults[len(t.Faults)-1]
	f.Kept, f.End = first.End+time.Millisecond, f.Start+time.Second/8
	t.now += time.Second
	t.generation += 1e9
	return first, f
}

// tell runs the hook for lost state, on older state or on none, and then a read.
func (t *tale) tell(older *olderState) {
	t.state = ""
	t.execute(restore, 0).Older = older
	t.call(get)
}

// loseUnwitnessed loses the second write with no witness, and has the actor go on from the first.
func (t *tale) loseUnwitnessed() *fault {
	first, f := t.rollBack()
	f.Unwitnessed, f.Down, t.state = t.Ops[2].End-100*time.Millisecond, f.Start, first.Run
	t.call(add)
	return f
}

// loseSlowMessage loses a message's write with no witness. The window opens a second after its handler started,
// and its client hears the acknowledgement 2 s after that.
func (t *tale) loseSlowMessage(lasted time.Duration) {
	s := t.open()
	e := t.say()
	e.Lasted = lasted
	t.now += 3 * time.Second
	s.Heard[len(s.Heard)-1].At, s.Ended = e.At+3*time.Second, t.now+time.Second/2
	_, f := t.rollBack()
	f.Unwitnessed, f.Down, t.state = e.At+time.Second, f.Start, e.Prev
	t.call(get)
}

// accept has an actor of some kind go on from the first write, untold, after an operator's release.
func (t *tale) accept(kind string) *fault {
	first, f := t.rollBack()
	f.Accepted, t.state = t.now, first.Run
	t.call(add)
	t.rename(kind)
	return f
}

func (t *tale) rename(kind string) {
	for _, o := range t.Ops {
		o.Key = kind + "/board"
	}
	for _, e := range t.Executions {
		e.Key = kind + "/board"
	}
}

// recoverBare loses the home of an actor with no hook, a socket and an alarm. It goes on from its copy, once that has been doctored.
func (t *tale) recoverBare(doctor func()) {
	t.open()
	t.set("a", 60)
	t.fault(lost, "east", "")
	t.closes(client.CloseLost, time.Second)
	f := t.Faults[0]
	f.Kept, f.Accepted, t.home, t.generation = f.Start, t.now, "west", t.generation+1e9
	doctor()
	t.call(add)
	t.rename(bare)
}

// holdAndRelease has an actor refused as held after a rollback, and told of it after a release.
func (t *tale) holdAndRelease() *fault {
	first, f := t.rollBack()
	refuse(t.ask(add), held, false)
	f.MustHold, f.Accepted, f.Released = true, t.now, t.now
	t.tell(&olderState{Last: first.Run, AsOf: f.Kept})
	return f
}

func (t *tale) witnessReturns() {
	t.Faults = append(t.Faults, &fault{Kind: dataLoss, DC: "east", Start: t.now + time.Second*3/4, End: t.now + time.Second*7/8, LateWitness: true})
	t.now += time.Second
}

func (t *tale) expectService(after time.Duration) {
	t.Expectations = append(t.Expectations, &expectation{DC: "east", From: t.now + time.Second/4, Keys: []string{t.key}})
	t.now += after
	t.call(add)
}

// expectRefusal returns a request that is refused as it should be, while the status says why.
func (t *tale) expectRefusal() (*op, *status) {
	t.fault(outage, "east", "its shards")
	t.Expectations = append(t.Expectations, &expectation{Refuses: true, DC: "east", From: t.now + time.Second/2, Until: t.now + time.Minute, Nodes: []string{"n1"}, Why: "vouch"})
	t.now += noLeader
	o := t.ask(add)
	o.Key, o.Node = residentKey("east", 0), "n1"
	refuse(o, "unavailable", false)
	s := &status{Asked: "east", At: t.now, Exit: 7, Problems: []problem{{"error", "east", "Each shard waits, since nothing can vouch.", "Mend the links."}}}
	t.Statuses = append(t.Statuses, s)
	return o, s
}

// callWhileWaiting has a call answered while the datacenter must refuse. The hosts' leases end so long after it ran.
func (t *tale) callWhileWaiting(method string, leaseLeft time.Duration) *op {
	t.expectRefusal()
	o, e := t.call(method)
	t.Expectations[0].LeasesEnd = e.At + leaseLeft
	return o
}

func (t *tale) finalStatus(problems ...problem) {
	t.Statuses = append(t.Statuses, &status{Asked: "west", At: t.now, Final: true, Problems: problems})
}

var lossReport = problem{Severity: "warning", DC: "east", Summary: "east lost data in shard 1."}

var diskDoctorings = []doctoring{
	{"older state is kept, told and reported", "", func(t *tale) {
		first, f := t.rollBack()
		f.Witnessed = true
		t.Inspections = []inspection{{first.N, first.Run}}
		t.tell(&olderState{Last: first.Run, AsOf: f.Kept})
		t.finalStatus(lossReport)
	}},
	{"a loss that nobody witnessed is told when its witness returns", "", func(t *tale) {
		t.loseUnwitnessed()
		t.witnessReturns()
		t.tell(nil)
	}},
	{"a slow handler's write is lost within the unwitnessed window", "", func(t *tale) { t.loseSlowMessage(2900 * time.Millisecond) }},
	{"an actor with no hook serves older state that was accepted", "", func(t *tale) { t.accept(bare) }},
	{"a copy has its alarms, and no connections", "", func(t *tale) { t.recoverBare(func() { clear(t.conns) }) }},
	{"older state is held until its release", "", func(t *tale) { t.holdAndRelease() }},
	{"it serves in time", "", func(t *tale) { t.expectService(8 * time.Second) }},
	{"it refuses, and says why", "", func(t *tale) { t.expectRefusal() }},
	{"a host answers a read on the rest of its lease", "", func(t *tale) { t.callWhileWaiting(get, time.Millisecond) }},

	{"older state is served untold", noLostEdits, func(t *tale) { first, _ := t.rollBack(); t.state = first.Run; t.call(get) }},
	{"older state is served before it is accepted", noLostEdits, func(t *tale) { t.accept(bare).Accepted = never }},
	{"another datacenter's loss was accepted", noLostEdits, func(t *tale) {
		f := t.accept(bare)
		other := *f
		other.DC, f.Accepted = "west", 0
		t.Faults = append(t.Faults, &other)
	}},
	{"older state is held among three nodes", properError, func(t *tale) { f := t.holdAndRelease(); f.MustHold, f.Released = false, 0 }},
	{"a hold outlasts its release", properError, func(t *tale) { t.holdAndRelease(); t.now += failover; refuse(t.ask(add), held, false) }},
	{"a held actor is told before its release", heldUntilReleased, func(t *tale) { t.holdAndRelease().Accepted = never }},
	{"an actor is told that was never held", heldUntilReleased, func(t *tale) {
		first, f := t.rollBack()
		f.MustHold = true
		t.tell(&olderState{Last: first.Run, AsOf: f.Kept})
	}},
	{"a connection outlives its home", connsKept, func(t *tale) { t.recoverBare(func() {}) }},
	{"a copy lacks an alarm", alarmsKept, func(t *tale) { t.recoverBare(func() { clear(t.conns); clear(t.pending) }) }},
	{"a release skips the hook", noLostEdits, func(t *tale) { t.accept(hooked) }},
	{"accepted state lacks what the disks kept", olderIsKept, func(t *tale) { f := t.accept(bare); f.Kept = f.Start }},
	{"a loss from before the unwitnessed window is untold", noLostEdits, func(t *tale) { t.loseUnwitnessed().Unwitnessed += 200 * time.Millisecond }},
	{"a write from before the window is lost untold, and was heard late", sentIsSaved, func(t *tale) { t.loseSlowMessage(0) }},
	{"a witness returns, and the actor is not told", toldLate, func(t *tale) {
		t.loseUnwitnessed()
		t.witnessReturns()
		t.call(get)
	}},
	{"a restart that damaged no disk loses state", lossHasCause, func(t *tale) { t.fault(outage, "east", "its shards"); t.startAfresh() }},
	{"older state is erased", olderIsKept, func(t *tale) { t.rollBack(); t.tell(nil) }},
	{"a sleeper's state is erased", olderIsKept, func(t *tale) { first, _ := t.rollBack(); t.Inspections = []inspection{{Write: first.N}} }},
	{"the told time is too late", toldTimeIsTrue, func(t *tale) { first, _ := t.rollBack(); t.tell(&olderState{Last: first.Run, AsOf: t.now}) }},
	{"a hook that was given up on is told too late a time", toldTimeIsTrue, func(t *tale) {
		first, _ := t.rollBack()
		t.state = ""
		e := t.execute(restore, 0)
		e.Older, e.Void = &olderState{Last: first.Run, AsOf: t.now}, true
	}},
	{"the told time is uselessly early", toldTimeIsTrue, func(t *tale) { first, _ := t.rollBack(); t.tell(&olderState{Last: first.Run}) }},
	{"a witnessed loss is not reported", lossIsReported, func(t *tale) { _, f := t.rollBack(); f.Witnessed = true; t.finalStatus() }},
	{"a power cut is reported as a loss", noFalseReport, func(t *tale) { t.fault(outage, "east", "its shards"); t.now += time.Second; t.finalStatus(lossReport) }},
	{"it serves late", servesAgain, func(t *tale) { t.expectService(9 * time.Second) }},
	{"it never serves", servesAgain, func(t *tale) { t.expectService(0); refuse(t.Ops[3], "unavailable", true) }},
	{"disks vouch for themselves", waitsForVoucher, func(t *tale) { t.expectRefusal(); t.call(get) }},
	{"a read is answered once every lease has ended", waitsForVoucher, func(t *tale) { t.callWhileWaiting(get, 0) }},
	{"a read that ran on a lease is let out after its end", waitsForVoucher, func(t *tale) { t.callWhileWaiting(get, time.Millisecond).End += atOnce }},
	{"a stale read is answered on a lease", noLostEdits, func(t *tale) { t.state = t.Ops[1].Run; t.callWhileWaiting(get, time.Millisecond) }},
	{"a write is answered on a lease alone", waitsForVoucher, func(t *tale) { t.callWhileWaiting(add, time.Second) }},
	{"a refusal takes seconds", refusesAtOnce, func(t *tale) { o, _ := t.expectRefusal(); o.End += 9 * time.Second }},
	{"all is well while nothing serves", saysWhy, func(t *tale) { _, s := t.expectRefusal(); s.Problems = nil }},
	{"the operator's word is refused", operatorVouches, func(t *tale) { t.Complaints = []complaint{{operatorVouches, "exit status 7"}} }},
}
