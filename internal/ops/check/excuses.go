package check

import (
	"slices"
	"time"
)

// List is one list of a namespace's datacenters, from when it was set until every node had heard of the next.
type List struct {
	DCs
	From, Until time.Duration
}

func (l List) during(op *Op) bool { return l.From <= op.Answered && op.Sent <= l.Until }

// refusedByAList reports whether an operation was refused for naming a home that a list in force left out.
// An evacuation refuses only moves: a create that names its datacenter gets another home.
func (k *key) refusedByAList(op *Op) bool {
	refuses := func(l List) bool { return l.during(op) && !l.Has(op.To) }
	return op.Has(HomeRefused) && (slices.ContainsFunc(k.Lists, refuses) || op.Kind == Move && slices.ContainsFunc(k.Evacuations, refuses))
}

// recoveryMayWait reports whether an operation met one of the two things for which a recovery may wait: receipts that its copy
// lacks, or a datacenter that is neither in the home's reach nor declared lost. Any other takes a few round trips, and fails no call.
func (k *key) recoveryMayWait(op *Op, c *conditions) bool {
	return op.needsState() && (op.Has(MetReceiptWait) || k.mayMissADatacenter(op, c))
}

func (op *Op) needsState() bool {
	return op.Kind != Lookup && op.Kind != LookupAuth && op.Kind != GetOrCreate
}

// mayMissADatacenter reports whether one was neither in reach of the home of an operation's actor nor declared lost.
func (k *key) mayMissADatacenter(op *Op, c *conditions) bool {
	for home := range k.possibleHomes(op, c).all() {
		for dc := range (c.everyone &^ c.rehomed).all() {
			if c.down.Has(dc) || c.neighbours(home)&c.neighbours(dc) == 0 || c.freshCut && c.severed[home].Has(dc) {
				return true
			}
		}
	}
	return false
}

// possibleHomes returns where an operation's actor may have been homed. Any survivor may have adopted that of a lost datacenter.
func (k *key) possibleHomes(op *Op, c *conditions) DCs {
	homes := k.whereabouts().homes(op.Sent, op.Answered)
	if slices.ContainsFunc(k.faults, func(f Fault) bool { return f.Kind == Lose && f.Start <= op.Answered && f.In&homes != 0 }) {
		return c.everyone &^ c.rehomed
	}
	return homes
}

// failedAsUncopied reports whether a call's error is one that want of a standby may cause. A replicated kind's call waits in
// its host, so it times out if its deadline comes before the home has noticed a fault that took its standby away.
func (k *key) failedAsUncopied(op *Op) bool {
	unnoticed := func(f Fault) bool {
		return (f.cuts() || f.Nodes > 0 || f.Kind == Lose || f.Kind == NoStandby) && f.Start <= op.Answered && op.Answered < f.Start+noticing
	}
	return op.Code == NotReplicated || op.Code == Timeout && slices.ContainsFunc(k.faults, unnoticed)
}

// mayLackAMajority reports whether the home of an operation's actor may have had none.
func (k *key) mayLackAMajority(op *Op, c *conditions) bool {
	for home := range k.possibleHomes(op, c).all() {
		if !c.hasMajority(home) {
			return true
		}
	}
	return false
}

// namedAlready reports whether an operation's actor has had a replicated answer since the last fault began or ended, and the last
// change of the key or of a list. A majority has then heard of the actor and of its holder, and need not be reached again.
func (k *key) namedAlready(op *Op) bool {
	return slices.ContainsFunc(k.ops, func(proof *Op) bool {
		if proof.Code != OK || !proof.Has(Replicated) || !k.before(proof, op) {
			return false
		}
		between := func(at time.Duration) bool { return proof.Sent-healing <= at && at <= op.Answered }
		relisted := func(l List) bool { return between(l.From) || between(l.Until) }
		return !slices.ContainsFunc(k.faults, func(f Fault) bool {
			return between(f.Start) || between(f.End) || !f.cuts() && f.during(proof.Sent, op.Answered, 0)
		}) && !slices.ContainsFunc(k.Lists, relisted) && !slices.ContainsFunc(k.Evacuations, relisted) &&
			!slices.ContainsFunc(k.changes, func(c *Op) bool { return !k.before(op, c) && (c.pending() || !k.before(c, proof)) })
	})
}

// mayHaveRejoined reports whether that home may have lost the memory of its commits. No cut or pause does that,
// nor does the restart of one node beside two that have run all along.
func (k *key) mayHaveRejoined(op *Op, c *conditions) bool {
	homes, hit, stopped := k.possibleHomes(op, c), 0, false
	for _, f := range k.faults {
		if f.Nodes > 0 && f.In&homes != 0 && f.Start <= op.Answered {
			hit, stopped = hit+f.Nodes, stopped || f.Kind != Pause
		}
	}
	return stopped && k.tooMany(hit)
}

// mayLackAStandby reports whether a replicated call may have found no second datacenter for its actor's home to copy to.
func (k *key) mayLackAStandby(op *Op, c *conditions) bool {
	if slices.ContainsFunc(k.faults, func(f Fault) bool { return f.Kind == NoStandby && f.during(op.Sent, op.Answered, 0) }) {
		return true
	}
	for home := range k.possibleHomes(op, c).all() {
		standbys := c.neighbours(home) &^ SetOf(home)
		if standbys == 0 || slices.ContainsFunc(k.Lists, func(l List) bool { return l.during(op) && standbys&l.DCs == 0 }) {
			return true
		}
	}
	return false
}
