package check

import "slices"

// verdict says whether a failure was allowed, and why.
type verdict string

const (
	originDown    verdict = "excused: its own datacenter was down"
	noMajority    verdict = "excused: its datacenter had no majority, and the actor was not known to be its own"
	cutOffChange  verdict = "excused: a destroy or move from a datacenter with no majority"
	homeAway      verdict = "excused: the key's home, or a datacenter claiming it, was cut off, down or lost"
	targetAway    verdict = "excused: the target of the move was cut off, down or lost"
	outsideList   verdict = "excused: it named a home outside the list of its namespace's datacenters"
	changing      verdict = "excused: a destroy or move was under way"
	unlearned     verdict = "excused: sent across a cut to an actor whose destroy its datacenter may not have learned"
	beingRerouted verdict = "excused: a link had only just been cut"
	reportedLoss  verdict = "excused: its home lost the actor's state"
	recovering    verdict = "excused: its home lost the actor's state, whose recovery waited for a datacenter or for receipts to expire"
	unnamed       verdict = "excused: it asked to be replicated, and its home had no majority to tell where the copy is"
	noHolder      verdict = "excused: its home had restarted, and a datacenter that may hold replicated writes was out of reach"
	noStandby     verdict = "excused: it asked to be replicated, and its home had no standby in reach"
	quarantined   verdict = "excused: its actor was quarantined, after hosts had died during its trials"

	inActor       verdict = "unexcused: the actor failed"
	inSweep       verdict = "unexcused: in the final sweep, so its key went unverified"
	machineFault  verdict = "unexcused: during a machine fault that should have been hidden"
	noFault       verdict = "unexcused: no fault explains it"
	ownActor      verdict = "forbidden: during a cut, on an actor of the caller's own datacenter"
	amongMajority verdict = "forbidden: during a cut, though a majority and the home could be reached"
)

// cutOffServesItsOwn checks P5, by passing a verdict on every failure.
func (k *key) cutOffServesItsOwn(failures *Failures) {
	for _, op := range k.ops {
		if !op.Failed() || op.Has(Background) {
			continue
		}
		v := k.judge(op)
		failures.Reasons[string(v)]++
		switch v {
		case ownActor, amongMajority:
			failures.Forbidden++
			k.violate(P5, proof(k.whereabouts().news.before(op.Sent), op), "a %v failed; %s", op.Kind, v)
		case inActor, inSweep, machineFault, noFault:
			failures.Unexcused++
		default:
			failures.Excused++
		}
	}
}

func (k *key) judge(op *Op) verdict {
	c := k.conditionsOf(op)
	origin := SetOf(op.Origin)
	change := op.Kind == Destroy || op.Kind == Move
	switch {
	case op.lacksState() && k.mayHaveLostState(-Forever, op.Answered):
		return reportedLoss
	case op.lacksState() || op.Code == ActorError || op.Code == ActorPanic || op.Code == ActorTimeout:
		if op.Has(Sweep) {
			return inSweep
		}
		return inActor
	case op.Code == Quarantined:
		return quarantined
	case op.Code == Recovering && k.mayHaveLostState(-Forever, op.Answered) && k.recoveryMayWait(op, &c):
		return recovering
	case c.down.Has(op.Origin):
		return originDown
	case op.Has(WantsReplicated) && k.failedAsUncopied(op) && k.mayLackAStandby(op, &c):
		return noStandby
	case op.Code == NotReplicated && op.Has(WantsReplicated) && k.mayLackAMajority(op, &c) && !k.namedAlready(op):
		return unnamed
	case op.Code == NotReplicated && op.needsState() && k.mayBeNamed() && k.mayHaveRejoined(op, &c) && k.mayMissADatacenter(op, &c):
		return noHolder
	case (op.Code == StaleActor || c.cutAt(c.everyone)) && k.changeUnderWay(op):
		return changing
	case !change && !k.failsOver && !c.hostless.Has(op.Origin) && k.whereabouts().own(op):
		if c.cutAt(origin) && !c.troubled.Has(op.Origin) {
			return ownActor
		}
		return c.unexcused(op)
	case !c.hasMajority(op.Origin) && change:
		return cutOffChange
	case !c.hasMajority(op.Origin):
		return noMajority
	case k.refusedByAList(op):
		return outsideList
	case op.Code == StaleActor && op.Has(Maybe) && k.mayNotHaveLearned(op, &c):
		return unlearned
	}
	return c.judgeWideArea(op, k.whereabouts().homes(op.Sent, op.Answered))
}

// mayBeNamed is false if no call of the key has been replicated or has asked to be, and one shows that its kind does not always wait.
func (k *key) mayBeNamed() bool {
	return slices.ContainsFunc(k.ops, func(op *Op) bool { return op.Has(WantsReplicated) || op.Has(Replicated) }) ||
		!slices.ContainsFunc(k.ops, func(op *Op) bool { return op.Kind == Call && op.Code == OK })
}

// judgeWideArea judges the failure of an operation whose origin had a majority.
func (c *conditions) judgeWideArea(op *Op, homes DCs) verdict {
	if homes&c.rehomed != 0 {
		homes = c.everyone &^ c.rehomed // any of the others may have taken it
	}
	for home := range homes.all() {
		if !c.serves(home, op.Origin) {
			return homeAway
		}
		if op.Kind == Move && !c.serves(op.To, home) {
			return targetAway
		}
	}
	switch {
	case !c.cutAt(homes|SetOf(op.Origin)) || c.troubled != 0:
		return c.unexcused(op)
	case c.freshCut && !c.anyCutOff():
		return beingRerouted
	}
	return amongMajority
}

func (c *conditions) unexcused(op *Op) verdict {
	switch {
	case op.Has(Sweep):
		return inSweep
	case c.troubled != 0:
		return machineFault
	}
	return noFault
}

// mayNotHaveLearned reports whether the actor that an operation failed on had been destroyed from elsewhere,
// so shortly before that the news may still have been finding its way around a cut at its home or at the origin.
func (k *key) mayNotHaveLearned(op *Op, c *conditions) bool {
	l := k.life(op.ID)
	return l != nil && l.destroy != nil && l.destroy.Origin != op.Origin &&
		op.Sent <= l.destroy.Answered+rerouting && c.cutAt(SetOf(op.Origin)|l.lastHome())
}

// lastHome returns where the actor was last seen or moved to, or no datacenter if it never was.
func (l *life) lastHome() DCs {
	for _, op := range slices.Backward(l.ops) {
		switch {
		case op.Kind == Move:
			return SetOf(op.To)
		case op.located():
			return SetOf(op.Home)
		}
	}
	return 0
}

// changeUnderWay reports whether another operation may have had the key's actor stopped. Even
// a destroy that is refused in the end stops it for a while, and one that hangs keeps it stopped.
func (k *key) changeUnderWay(op *Op) bool {
	return slices.ContainsFunc(k.changes, func(c *Op) bool {
		return c != op && !k.before(op, c) && (c.pending() || !k.before(c, op))
	})
}
