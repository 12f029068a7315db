package check

import "testing"

// Each way to break a promise stands beside the nearest history that keeps it.

func TestP1(t *testing.T) {
	get := func(at float64, id ID) scripted { return do(at, GetOrCreate, id) }
	none := func(at float64) scripted { return do(at, LookupAuth, 0).fails(NotFound) }

	script{get(1, a), get(1, a).from(euWest)}.holds(t, "a race with one winner")
	script{get(1, a), get(1, b).from(euWest)}.breaks(t, "a race with two", P1)
	script{get(1, a).with(Created), get(1, a).with(Created)}.breaks(t, "two creators", P1)
	script{Actor{ID: a}, get(1, a).with(Created)}.breaks(t, "setup's actor created again", P1)
	script{get(1, a), get(2, a).key(1)}.breaks(t, "one ID under two keys", P1)
	script{get(1, 0)}.breaks(t, "a success with no ID", P1)

	script{get(1, a), none(2)}.breaks(t, "an actor vanishes", P1)
	script{get(1, a), do(2, Lookup, 0).fails(NotFound)}.holds(t, "a routine lookup lags")
	script{get(1, a), do(2, Lookup, b)}.breaks(t, "a routine lookup invents an ID", P1)
	script{do(1, LookupAuth, a), get(2, a)}.breaks(t, "an actor from nowhere", P1)
	script{get(0, 0).fails(NoMajority).with(Maybe), none(1), do(2, LookupAuth, a)}.holds(t, "a create in doubt is finished later")
	script{get(0, 0).fails(DiskFull), none(1), do(2, LookupAuth, a)}.breaks(t, "a refused create takes effect", P1)
	script{read(0, 0, 0).fails(DiskFull), none(1), do(2, LookupAuth, a)}.holds(t, "a refused call has created its actor")

	live := script{Actor{ID: a}}
	destroy := do(1, Destroy, a)
	live.and(destroy, get(2, b)).holds(t, "a key's next actor")
	live.and(destroy, destroy).breaks(t, "destroyed twice", P1)
	live.and(destroy.fails(NoMajority), get(2, b)).breaks(t, "a refused destroy takes effect", P1)
	live.and(destroy.hangs(), get(2, a), get(50, b)).holds(t, "a hung destroy takes effect much later")
	live.and(get(0, b), destroy.hangs()).breaks(t, "or before it is sent", P1)
	live.and(destroy.hangs(), get(2, b), none(3)).breaks(t, "or twice", P1)
	live.and(destroy.hangs(), none(2), get(3, a)).breaks(t, "or is undone", P1)

	stale := read(2, a, 0).pin(a).fails(StaleActor)
	live.and(stale).breaks(t, "a live actor called stale", P1)
	live.and(destroy.pin(a).hangs(), stale).holds(t, "one that may be dead called stale")
	live.and(destroy.pin(a).fails(StaleActor).with(Maybe), none(2)).holds(t, "a destroy retried after its own success")

	live.and(clocksDiffer(2), none(0), destroy).holds(t, "an order that skew explains")
	live.and(clocksDiffer(0.4), none(0), destroy).breaks(t, "and one that it does not", P1)
}

func TestP2(t *testing.T) {
	lose := script{fault(Lose, 10, 20, usWest, euWest)}
	lookup := do(60, LookupAuth, a).with(Sweep)

	lose.and(do(1, GetOrCreate, a).in(usWest), lookup).holds(t, "an actor is rehomed")
	lose.and(do(1, GetOrCreate, a).in(euCentral), lookup).breaks(t, "though its home stands", P2, P3)
	lose.and(Actor{ID: a}, move(9, a, usWest).hangs(), lookup.in(euCentral)).holds(t, "it may have moved to a lost one")
	lose.and(do(1, GetOrCreate, a), lookup.fails(NotFound)).breaks(t, "a create is forgotten", P1, P2)
	lose.and(Actor{ID: a}, do(1, Destroy, a), lookup).breaks(t, "a destroy is forgotten", P2, P4)
	lose.and(Actor{ID: a}, move(1, a, euCentral), lookup).breaks(t, "a move is forgotten", P2, P3)
	lose.and(do(40, GetOrCreate, a), lookup.fails(NotFound)).breaks(t, "the loss is not to blame", P1)
}

func TestP3(t *testing.T) {
	ran := script{Actor{ID: a}, read(1, a, 0)}
	call := read(3, a, 0)

	ran.and(call.gen(2), read(3.2, a, 0)).holds(t, "generations overlap")
	ran.and(call.gen(2), read(4, a, 0)).breaks(t, "a generation goes back", P3)
	ran.and(call.host(7)).breaks(t, "one generation on two hosts", P3)
	ran.and(do(2, Reschedule, a), call.gen(2)).holds(t, "a reschedule")
	ran.and(do(2, Reschedule, a), call).breaks(t, "a reschedule stops nothing", P3)
	ran.and(call.fails(Other)).breaks(t, "an error that is not retryable", P3)

	ran.and(call.gen(2).on(5), read(4, a, 0).gen(3).on(5)).holds(t, "a deploy")
	ran.and(call.gen(2).on(5), read(4, a, 0).gen(3).on(4)).breaks(t, "an actor wakes on an older host", P3)
	onFive, onFour := read(2, a, 0).gen(2).on(5).with(FailsOver), read(4, a, 0).on(4)
	ran.and(onFive, onFour.gen(3)).breaks(t, "so does one that could have failed over, and has not", P3)
	ran.and(onFive, onFour.gen(1_000_000_001)).holds(t, "a failover forgets a version that saved nothing")

	away := move(2, a, euWest)
	ran.and(away, call.gen(2).in(euWest)).holds(t, "a move")
	ran.and(move(2, a, usEast), call).holds(t, "a move to where it is")
	ran.and(away, call.gen(2)).breaks(t, "the old home runs on", P3)
	ran.and(away, move(2.6, a, usEast).hangs(), call.gen(3)).holds(t, "unless it may have moved back")
	ran.and(away.fails(NoMajority), call.gen(2).in(euWest)).breaks(t, "a refused move takes effect", P3)

	newer := handler(8, 5, 6, a, 2, true)
	ran.and(newer, handler(9, 4, 7, a, 1, false)).holds(t, "a frozen handler thaws and says nothing")
	ran.and(newer, handler(9, 4, 7, a, 1, true)).breaks(t, "or its result gets out", P3)
	ran.and(newer, handler(9, 7, 7, a, 1, false)).breaks(t, "a superseded copy admits a call", P3)
}

func TestP4(t *testing.T) {
	destroyed := script{Actor{ID: a}, do(1, Destroy, a)}
	for _, kind := range []Kind{Call, GetOrCreate, LookupAuth, Reschedule} {
		destroyed.and(do(1.4, kind, a)).holds(t, kind.String()+" overlaps the destroy")
		destroyed.and(do(2, kind, a)).breaks(t, kind.String()+" follows the destroy", P4)
	}
	destroyed.and(do(2, Lookup, a)).holds(t, "a routine lookup lags")
	destroyed.and(handler(9, 2, 2, a, 1, false)).breaks(t, "a handler runs unseen", P4)
	destroyed.and(handler(9, 0, 2, a, 1, true)).breaks(t, "a result gets out late", P4)

	next := destroyed.and(do(2, GetOrCreate, b))
	next.and(read(3, b, 0).pin(a)).breaks(t, "a pinned call reaches the next actor", P4)
	asked := script{do(0, GetOrCreate, a), Attempt{Op: 1, Code: Unavailable, Flags: Maybe}, do(1, Destroy, a)}
	asked.and(read(2, b, 0).with(NoCreate)).breaks(t, "an attempt that was given up on creates after its operation succeeded", P1)
	retried := next.and(write(0, b, 1).until(3))
	retried.and(Attempt{Op: 4, Code: Unavailable}).holds(t, "a refused call is retried on the next actor")
	retried.and(Attempt{Op: 4, Code: Timeout, Flags: Maybe, ID: a}).breaks(t, "one that may have run is", P4)
	doubted := retried.and(Attempt{Op: 4, Code: Timeout, Flags: Maybe, ID: a})
	doubted.and(Attempt{Op: 4, Flags: OutcomeQuery, ID: b}).holds(t, "after an inquest")
	doubted.and(Attempt{Op: 4, Flags: OutcomeQuery, Code: StaleActor}).breaks(t, "after an inquest with no finding", P4)
}

func TestP6(t *testing.T) {
	one := script{Actor{ID: a}, write(1, a, 1)}

	one.and(write(2, a, 2), read(2, a, 1), read(3, a, 2).gen(2)).holds(t, "edits add up")
	one.and(read(2, a, 0).gen(2)).breaks(t, "an edit is lost in sleep", P6)
	one.and(write(1, a, 1)).breaks(t, "two writes make one count", P6)
	one.and(write(0, a, 2)).breaks(t, "a write sees a later one", P6)
	one.and(read(1.2, a, 0).gen(2)).breaks(t, "a new generation starts before the old has saved", P6)
	script{Actor{ID: a, Count: 5}, read(1, a, 4)}.breaks(t, "setup's edit is lost", P6)

	one.and(write(2, a, 3)).breaks(t, "a retried write counts twice", P6)
	one.and(write(2, a, 0).fails(Overloaded), read(3, a, 2)).breaks(t, "a refused write counts", P6)
	one.and(write(2, a, 0).hangs(), read(3, a, 1), read(60, a, 2)).holds(t, "a hung write counts late")
	one.and(read(2, a, 2), write(3, a, 0).hangs()).breaks(t, "or before it is sent", P6)
	one.and(write(2, a, 0).hangs(), read(3, a, 2), read(4, a, 1)).breaks(t, "or is seen and then lost", P6)
	one.and(handler(2, 1, 1.1, a, 1, true), handler(2, 1.2, 1.3, a, 1, true)).breaks(t, "a write runs twice", P6)
	one.and(write(2, a, 0).fails(Overloaded), handler(3, 2, 2, a, 1, true)).breaks(t, "a refused write runs", P6)

	afresh := read(60, a, 0).gen(2).with(Lost)
	lose := fault(Lose, 10, 20, usEast)
	one.and(afresh).breaks(t, "state is lost for no reason", P6)
	one.and(read(2, a, 0).fails(StateLost)).breaks(t, "or said to be", P6)
	held := read(60, a, 0).fails(Held)
	one.and(lose, fault(Hold, 15, 70), held).holds(t, "a call is held for a restore")
	one.and(lose, held).breaks(t, "with no hold", P6)
	one.and(lose, fault(Hold, 15, 25), held).breaks(t, "after the release", P6)
	one.and(fault(Hold, 15, 70), held).breaks(t, "with no loss", P6)
	one.and(lose, afresh.in(euWest)).holds(t, "state is lost with its home")
	one.and(lose, read(60, a, 0).gen(2).in(euWest)).breaks(t, "but that is hidden", P2, P6)
	one.and(fault(Lose, 10, 20, euWest), afresh).breaks(t, "another home was lost", P2, P6)
	one.and(lose, write(60, a, 1).gen(2).with(Lost).in(euWest), read(70, a, 0).gen(3).with(Lost).in(euWest)).
		breaks(t, "one loss excuses another", P6)
}

func TestANewerBackupMayReplaceOneThatWasOnlyRead(t *testing.T) {
	lost := script{oneReplica{}, Actor{ID: a}, fault(Wipe, 10, 12, usEast)}
	after := func(s scripted, generation uint64) scripted { return s.gen(generation).with(Lost) }
	restored, replaced := lost.and(after(read(60, a, 1), 2)), Replacement{At: seconds(65)}
	restored.and(replaced, after(write(70, a, 7), 3)).holds(t, "it goes on from the newer one")
	restored.and(after(write(70, a, 7), 3)).breaks(t, "there was no second restore", P6)
	restored.and(Replacement{Key: 1, At: seconds(65)}, after(write(70, a, 7), 3)).breaks(t, "it was of another key", P6)
	restored.and(Replacement{At: seconds(55)}, after(write(70, a, 7), 3)).breaks(t, "it came before the read", P6)
	restored.and(replaced, after(write(70, a, 7), 2)).breaks(t, "the same generation ran on", P6)
	restored.and(replaced, after(read(70, a, 0), 3)).breaks(t, "it was older", P6)
	restored.and(replaced, after(read(70, a, 6), 3), after(read(80, a, 9), 4)).breaks(t, "one restore excuses two rises", P6)
	lost.and(after(write(60, a, 2), 2), replaced, after(write(70, a, 7), 3)).breaks(t, "the actor had written", P6)
}

func TestAWriteMayRunOnBothSidesOfALoss(t *testing.T) {
	s := script{oneReplica{}, Actor{ID: a}, fault(Wipe, 10, 12, usEast), read(9, a, 1)}
	s.and(write(8, a, 1).until(17).gen(2).with(Lost)).holds(t, "its receipt was lost too")
	s.and(write(16, a, 1).gen(2).with(Lost)).breaks(t, "but not before it was sent", P6)
}

func TestACallMayWriteBeforeALossAndOnlyReadAfterIt(t *testing.T) {
	wrote := func(op uint64, generation uint64) Execution {
		e := handler(op, 8.1, 0, a, generation, false)
		e.Wrote = 1
		return e
	}
	lost := script{oneReplica{}, Actor{ID: a}, fault(Wipe, 10, 12, usEast)}
	answeredLater := read(8, a, 0).until(17).gen(2).with(Lost) // operation 4
	s := lost.and(answeredLater, read(9, a, 1))
	s.and(wrote(4, 1)).holds(t, "its first run made the count")
	s.breaks(t, "it never ran before the loss", P6)
	s.and(handler(4, 8.1, 0, a, 1, false)).breaks(t, "its first run only read", P6)
	s.and(wrote(5, 1)).breaks(t, "the run that wrote was of a call that was answered as a read before the loss", P6)
	lost.and(answeredLater, read(9, a, 2), wrote(4, 1), wrote(4, 1)).breaks(t, "it counted twice before the loss", P6)
	s.and(wrote(4, 1), read(18, a, 1).gen(2).with(Lost)).breaks(t, "it counted after the loss, though it was answered as a read", P6, P7)
	script{oneReplica{}, Actor{ID: a}, read(1, a, 0), read(8, a, 0).until(17), read(9, a, 1), wrote(4, 1)}.breaks(t, "nothing was lost", P6)

	sentLater := handler(4, 400.1, 0, a, 1, false)
	sentLater.Wrote = 1
	lost.and(read(400, a, 0).until(405).gen(2).with(Lost), read(9, a, 1).until(402), sentLater).breaks(t, "it was sent long after the loss", P6, P7)

	ranAgain := handler(4, 13, 0, a, 2, false)
	ranAgain.Wrote = 1
	lost.and(read(8, a, 0).until(17), read(12.5, a, 0).gen(2).with(Lost), read(14, a, 1).gen(2).with(Lost), ranAgain).
		breaks(t, "it wrote after the loss, though a run before the loss answered it as a read", P6, P7)
}

func TestAWriteStraddlesOnlyItsOwnLoss(t *testing.T) {
	s := script{
		oneReplica{}, Actor{ID: a}, read(1, a, 0),
		fault(Wipe, 10, 12, usEast), write(14, a, 1).gen(2).with(Lost), write(15, a, 2).gen(2), write(16, a, 3).gen(2),
		fault(Wipe, 100, 102, usEast), write(200, a, 1).gen(3).with(Lost),
	}
	s.and(write(201, a, 2).gen(3)).holds(t, "each epoch counts its own")
	s.and(write(201, a, 5).gen(3)).breaks(t, "writes near an earlier loss hide a double count", P6)
	s.and(write(99, a, 4).until(101).gen(2), write(201, a, 3).gen(3)).holds(t, "one near this loss may count again")
}

func TestAnOldReceiptMayAnswerAfterAFaultThatLostNothing(t *testing.T) {
	s := script{
		oneReplica{}, Actor{ID: a}, read(1, a, 0),
		fault(Wipe, 10, 12, usEast), write(15, a, 2).gen(2).with(Lost), write(16, a, 3).gen(2),
		fault(Rollback, 20, 21, usEast), write(14, a, 1).until(23).gen(3).with(Lost),
	}
	s.and(write(24, a, 4).gen(3)).holds(t, "the count goes on")
	s.and(write(24, a, 5).gen(3)).breaks(t, "but not by two", P6, P7)
}

func TestAReceiptFromBeforeTheFirstLossCountsThere(t *testing.T) {
	s := script{
		oneReplica{}, Actor{ID: a}, write(1, a, 1), write(4, a, 3), write(5, a, 4),
		fault(Rollback, 20, 21, usEast), read(24, a, 4).gen(2).with(Lost),
		handler(10, 2, 2.1, a, 1, false), handler(11, 3, 3.1, a, 1, false), // of the two writes that a case may add
	}
	s.and(write(2, a, 2).until(23).gen(2)).holds(t, "the receipt was kept")
	s.and(write(2, a, 1).until(23).gen(2)).breaks(t, "but it must fit the counts before the loss", P6, P7)
	s.and(write(2, a, 2).until(23).gen(2), write(25, a, 6).gen(2).with(Lost)).breaks(t, "and it excuses no later count", P6, P7)
	s.and(write(2, a, 5).until(23).gen(2).with(Lost), write(25, a, 7).gen(2).with(Lost)).breaks(t, "nor may it count twice after the loss", P6, P7)
	s.and(write(2, a, 2).until(23).gen(2), write(3, a, 2).until(23).gen(2)).breaks(t, "two receipts cannot have one count", P6, P7)
	s.and(write(2, a, 2).until(23).gen(2), write(3, a, 6).until(23).gen(2)).breaks(t, "nor can a receipt skip a count", P6, P7)
	s.and(write(22, a, 2).gen(2)).breaks(t, "and a write that was sent after the loss has no old receipt", P6)
}

// The write ran after the loss, but before the actor was told of it, and the hook for lost state then erased it.
func TestAWriteThatWasSentDuringAnOutageHasNoOldReceipt(t *testing.T) {
	script{
		oneReplica{}, Actor{ID: a}, write(1, a, 1), fault(Rollback, 10, 20, usEast),
		write(15, a, 2).until(23).gen(2), read(24, a, 0).gen(2).with(Lost),
	}.breaks(t, "an edit was lost after the report", P6, P7)
}

// The same, for a write that was sent just before the loss. Its count fits there too, so only its execution tells the two apart.
func TestAWriteThatRanAfterALossHasNoOldReceipt(t *testing.T) {
	s := script{
		oneReplica{}, Actor{ID: a}, write(1, a, 1), fault(Rollback, 20, 21, usEast),
		write(19.9, a, 2).until(23).gen(2), read(24, a, 0).gen(2).with(Lost),
	}
	before, after := handler(5, 19.9, 20, a, 1, false), handler(5, 22, 22.5, a, 2, true)
	s.and(before).holds(t, "it ran before the loss")
	s.and(after).breaks(t, "it ran after the loss", P6, P7)
	s.and(before, after).breaks(t, "it ran again after the loss", P6, P7)
	s.breaks(t, "the actor itself named the generation", P6, P7)
}

// Generation 3 does nothing but answer a write from its receipt.
func TestAnOldReceiptMayBeAGenerationsOnlyAnswer(t *testing.T) {
	story := func(count uint32, executions ...any) script {
		return script{
			oneReplica{}, Actor{ID: a}, write(1, a, 1), write(2, a, count).until(26).gen(3), write(4, a, 3), write(5, a, 4),
			fault(Rollback, 20, 21, usEast), read(24, a, 4).gen(2).with(Lost),
		}.and(executions...)
	}
	before, after := handler(4, 2, 2.1, a, 1, false), handler(4, 23, 23.1, a, 2, false)
	story(2, before).holds(t, "the receipt was kept")
	story(1, before).breaks(t, "it must fit the counts before the loss", P6, P7)
	story(2).breaks(t, "no execution shows that it is old", P6, P7)
	story(2, after).breaks(t, "it ran after the loss", P6, P7)
	story(2, before, after).breaks(t, "it ran again after the loss", P6, P7)
	story(2, before).and(read(25, a, 5).gen(2).with(Lost)).breaks(t, "it counted twice", P6, P7)
	story(2, after).and(read(27, a, 4).gen(3).with(Lost)).breaks(t, "it ran after the loss, and is not its generation's only answer", P6, P7)
}

// Generation 3 answers only a read that was sent while the rollback could still explain a loss.
func TestAnOldCallDoesNotLetOneFaultExplainASecondLoss(t *testing.T) {
	s := script{
		oneReplica{}, Actor{ID: a}, write(1, a, 1), fault(Rollback, 10, 11, usEast),
		write(23, a, 1).gen(2).with(Lost), write(24, a, 2).until(28).gen(4).with(Lost),
	}
	s.and(read(19, a, 2).until(27).gen(3).with(Lost)).holds(t, "generation 3 ran the write that generation 4 answered")
	s.and(read(19, a, 1).until(27).gen(3).with(Lost), read(29, a, 2).gen(4).with(Lost)).holds(t, "generation 4 ran it")
	s[:5].and(read(19, a, 1).until(27).gen(3).with(Lost), read(29, a, 0).gen(4).with(Lost)).breaks(t, "an edit was lost again", P6)
}

func TestAnAbandonedAttemptMayRunAfterItsReceiptWasLost(t *testing.T) {
	story := func(lossAt float64, count uint32) script {
		return script{
			oneReplica{}, Actor{ID: a}, write(1, a, 1), fault(Wipe, lossAt, lossAt+1, usEast),
			read(lossAt+5, a, 0).gen(2).with(Lost), write(lossAt+6, a, count).gen(2).with(Lost),
		}
	}
	abandoned := Attempt{Op: 3, Code: Unavailable, Flags: Maybe, Separate: true}
	story(3, 2).and(abandoned).holds(t, "it was still in time")
	story(3, 3).and(abandoned).breaks(t, "but it counts only once", P6, P7)
	story(12, 2).and(abandoned).breaks(t, "and not after its deadline", P6, P7)
	story(3, 2).and(Attempt{Op: 3, Code: Unavailable, Separate: true}).breaks(t, "nor if it was refused", P6, P7)
	story(3, 2).and(Attempt{Op: 3, Code: Unavailable, Flags: Maybe}).breaks(t, "nor if it was a client's own repeat", P6, P7)
	story(3, 2).breaks(t, "nor if there was none", P6, P7)
}

func TestP7(t *testing.T) {
	for _, kind := range []FaultKind{Wipe, Rollback} {
		disk := script{Actor{ID: a}, write(1, a, 1), fault(kind, 10, 15, usEast)}
		afresh := read(60, a, 0).gen(2).with(Lost)

		disk.and(read(60, a, 1).gen(2)).holds(t, "the node catches up")
		disk.and(read(60, a, 0).gen(2)).breaks(t, "it serves an old count", P6, P7)
		disk.and(do(60, GetOrCreate, b)).breaks(t, "it forgets a binding", P1, P7)
		disk.and(afresh).breaks(t, "one disk of three loses the state", P6, P7)
		disk.and(afresh, oneReplica{}).holds(t, "the only disk loses it")
		disk.and(afresh, fault(kind, 12, 16, usEast)).holds(t, "two disks of three lose it")
	}
}

func TestAnActorLeavesAHomeWithNoHostOnlyIfItFailsOverAndHasWaited(t *testing.T) {
	noHost := func(until float64) script {
		return script{Actor{ID: a}, Fault{Kind: Kill, Start: seconds(10), End: seconds(until), In: SetOf(usEast), AllHosts: true}}
	}
	elsewhere := func(at float64) scripted { return read(at, a, 0).gen(2).in(euWest) }

	noHost(60).and(elsewhere(41).with(FailsOver)).holds(t, "it has had no host for 30 s")
	noHost(60).and(elsewhere(38).with(FailsOver)).breaks(t, "it leaves sooner", P3)
	noHost(20).and(elsewhere(41).with(FailsOver)).breaks(t, "the hosts were soon back", P3)
	noHost(60).and(elsewhere(41)).breaks(t, "its kind does not fail over", P3)
}
