package check

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// noLostEdits checks P6: each actor's counter is linearizable through every sleep, reschedule and move.
// It may start again only where the actor says that it lost its state, and a fault explains that.
func (k *key) noLostEdits() {
	pending := filter(k.ops, func(op *Op) bool { return op.Has(Write) && op.pending() })
	for _, l := range k.lives {
		pending := filter(pending, func(op *Op) bool { return op.Pin == 0 || op.Pin == l.id })
		epochs := k.withoutFalseLosses(pending, k.withOldReceiptsFirst(k.epochs(l)))
		for i, e := range epochs {
			k.checkCounter(e, k.withStraddlers(pending, epochs, i))
			k.checkHandovers(e)
		}
	}
	for _, op := range k.ops {
		hold := func(f Fault) bool { return f.Kind == Hold && f.during(op.Sent, op.Answered, healing) }
		switch {
		case op.lacksState() && !k.mayHaveLostState(-Forever, op.Answered):
			k.violate(P6, []*Op{op}, "state was reported lost, with no fault that explains it")
		case op.Code == Held && !slices.ContainsFunc(k.faults, hold):
			k.violate(P6, []*Op{op}, "a call was held for a restore, with no hold in force")
		}
	}
	k.checkExecutions()
}

// epoch is a stretch of an actor's life in which it kept its state.
type epoch struct {
	setup       *Op    // what it counts from, if not from 0
	loss        *Fault // what ended the epoch before; it then counts from wherever it is first seen
	generations []generation
	oldReceipts []*Op // the first epoch's writes that it answered, and so did not run
}

func (k *key) epochs(l *life) []epoch {
	epochs := make([]epoch, 1)
	if l.first.Kind == setUp {
		epochs[0].setup = l.first
	}
	previous, since := epochs[0].setup, -Forever // the last sign of the state before the generation in hand
	for _, g := range l.generations {
		if lost := filter(g.ops, func(op *Op) bool { return op.Has(Lost) }); len(lost) > 0 {
			first := slices.MinFunc(lost, byAnswered)
			if loss := k.lastLoss(since, first.Answered); loss != nil {
				epochs = append(epochs, epoch{loss: loss})
			} else if len(epochs) == 1 {
				k.violate(P6, proof(previous, first), "actor %v lost its state, with no fault that explains it", l.id)
			}
		}
		e := &epochs[len(epochs)-1]
		e.generations = append(e.generations, g)
		if calls := filter(g.ops, isCall); len(calls) > 0 {
			previous = calls[len(calls)-1]
			// A generation's calls may all have been sent long before it began. If they moved this time back,
			// a fault that was already over would excuse a second loss.
			since = max(since, previous.Sent)
		}
	}
	return epochs
}

// withOldReceiptsFirst moves to the first epoch each write that was answered, after a loss, from a receipt of that epoch.
// Such a write was sent before the first loss, and its reply lacks the flag that every handler has set since.
// One that was sent during the outage has no such receipt. Without the flag it ran before its actor was told of the loss.
func (k *key) withOldReceiptsFirst(epochs []epoch) []epoch {
	const striking = time.Second // a fault's Start is when it was asked for
	for i := 1; i < len(epochs); i++ {
		struck := min(epochs[1].loss.Start+striking, epochs[1].loss.End)
		firstAfterLoss := epochs[1].generations[0].first.Generation
		old := func(op *Op) bool {
			return isCall(op) && op.Has(Write) && !op.Has(Lost) && op.Sent < struck && k.ranOnlyBefore(op, firstAfterLoss)
		}
		var kept []generation
		for _, g := range epochs[i].generations {
			if moved := filter(g.ops, old); len(moved) > 0 {
				epochs[0].generations = append(epochs[0].generations, generation{ops: moved, first: moved[0]})
				epochs[i].oldReceipts = append(epochs[i].oldReceipts, moved...)
				g.ops = slices.DeleteFunc(slices.Clone(g.ops), old)
			}
			// A generation may have done nothing but answer from a receipt. An epoch's first always keeps the call that reported the loss.
			if len(g.ops) > 0 {
				kept = append(kept, g)
			}
		}
		epochs[i].generations = kept
	}
	return epochs
}

// ranOnlyBefore reports whether the executions show that a call ran before a generation, and neither in it nor later.
// A record without executions needs no such allowance, since its calls name the generation that ran them.
func (k *key) ranOnlyBefore(op *Op, generation uint64) bool {
	executions := filter(k.ops, func(e *Op) bool { return e.Kind == admitted && e.Number == op.Number })
	return len(executions) > 0 && !slices.ContainsFunc(executions, func(e *Op) bool { return e.Generation >= generation })
}

// withoutFalseLosses joins epochs that add up only as one. An actor goes on saying that it once lost its state,
// so every loss but the first is a guess, and where the state was kept, an old receipt may answer with an old count.
func (k *key) withoutFalseLosses(pending []*Op, epochs []epoch) []epoch {
	for last := len(epochs) - 1; last > 1; last-- {
		if k.addsUp(pending, epochs, last) || !k.mayHoldOldReceipt(epochs[last]) {
			continue
		}
		for first := last - 1; first > 0; first-- {
			if joined := join(epochs, first, last); k.addsUp(pending, joined, first) {
				epochs, last = joined, first
				break
			}
		}
	}
	return epochs
}

// addsUp reports whether checkCounter would pass an epoch.
func (k *key) addsUp(pending []*Op, epochs []epoch, this int) bool {
	trial := *k
	trial.findings = nil
	trial.checkCounter(epochs[this], k.withStraddlers(pending, epochs, this))
	return len(trial.findings) == 0
}

// join returns a copy of epochs in which those from first to last are one.
func join(epochs []epoch, first, last int) []epoch {
	one := epochs[first]
	for _, e := range epochs[first+1 : last+1] {
		one.generations = slices.Concat(one.generations, e.generations)
	}
	return slices.Replace(slices.Clone(epochs), first, last+1, one)
}

// withStraddlers adds, to the writes that one epoch may count unseen, those that another epoch answered across
// every loss between the two. Receipts are lost with the state, so each side may have run an attempt at such a write.
// The run that answered may have been a read, if the call writes only in some states.
func (k *key) withStraddlers(pending []*Op, epochs []epoch, this int) []*Op {
	all := slices.Clip(pending)
	for i, e := range epochs {
		if i == this {
			continue
		}
		crossed := epochs[min(i, this)+1 : max(i, this)+1]
		for _, g := range e.generations {
			all = append(all, filter(g.ops, func(op *Op) bool {
				if !op.Has(Write) {
					return i > this && isCall(op) && straddles(op, crossed) && epochs[this].ranAsWrite(op)
				}
				return (straddles(op, crossed) || i < this && k.outlivesItsAnswer(op, crossed)) &&
					!slices.Contains(epochs[this].oldReceipts, op)
			})...)
		}
	}
	if len(all) > len(pending) {
		slices.SortFunc(all, byKeyAndTime)
	}
	return all
}

// ranAsWrite reports whether the executions show that a call wrote in the epoch.
func (e epoch) ranAsWrite(op *Op) bool {
	wrote := func(run *Op) bool { return run.Kind == admitted && run.Number == op.Number && run.Count > 0 }
	return slices.ContainsFunc(e.generations, func(g generation) bool { return slices.ContainsFunc(g.ops, wrote) })
}

// straddles reports whether an operation overlaps the loss that began each of the epochs.
func straddles(op *Op, epochs []epoch) bool {
	return !slices.ContainsFunc(epochs, func(e epoch) bool { return !e.loss.during(op.Sent, op.Answered, healing) })
}

// outlivesItsAnswer reports whether an attempt that the caller gave up on was still in time at the loss that began each of the
// epochs. Its gateway goes on repeating it, though a later attempt has been answered, and only the lost receipt would have stopped it.
// That holds only for a separate request, which its gateway takes past the fence that follows a loss.
func (k *key) outlivesItsAnswer(op *Op, epochs []epoch) bool {
	late := func(e epoch) bool { return e.loss.Start > op.Sent+wire.MaxTimeout }
	abandoned := func(a Attempt) bool { return a.Op == op.Number && a.Separate && a.Flags&Maybe != 0 }
	return !slices.ContainsFunc(epochs, late) && slices.ContainsFunc(k.attempts, abandoned)
}

func (op *Op) lacksState() bool { return op.Code == StateLost || op.Code == Held }

func isCall(op *Op) bool { return op.Kind == Call }

// mayHaveLostState reports whether, in an interval, a fault took every good copy in what was then the key's home.
func (k *key) mayHaveLostState(from, to time.Duration) bool { return k.lastLoss(from, to) != nil }

// lastLoss returns the last such fault to start, or nil.
func (k *key) lastLoss(from, to time.Duration) *Fault {
	for i := range slices.Backward(k.faults) {
		f := &k.faults[i]
		if f.during(from, to, healing) && k.stateLosers(f)&k.whereabouts().homes(f.Start, min(f.End+healing, to)) != 0 {
			return f
		}
	}
	return nil
}

// checkCounter decides, in O(n log n), whether an epoch's calls are linearizable.
//
// The counts fix the order of the writes. Let each count be reached as late as it can be: at the first answer
// that shows it or a higher one. Then it is enough that no call was sent after the counter had passed it,
// and that each count that no acknowledged write made has a failed write of its own, sent in time.
func (k *key) checkCounter(e epoch, pending []*Op) {
	var calls []*Op
	for _, g := range e.generations {
		calls = append(calls, filter(g.ops, isCall)...)
	}
	if len(calls) == 0 {
		return
	}
	slices.SortFunc(calls, func(a, b *Op) int { return cmp.Compare(place(a), place(b)) })

	// deadline[i] is the first to be answered of calls[i:].
	deadline := slices.Clone(calls)
	for i := len(calls) - 2; i >= 0; i-- {
		deadline[i] = firstAnswered(calls[i], deadline[i+1])
	}

	var count, unacknowledged int64
	previous := e.setup
	if e.loss != nil {
		count = found(calls[0])
	} else if e.setup != nil {
		count = int64(e.setup.Count)
	}
	next := 0 // the first of calls to come after the one in hand
	for i, op := range calls {
		for next < len(calls) && place(calls[next]) == place(op) {
			next++
		}
		if e.loss != nil && found(op) > count && k.replacedBefore(op, calls[:i]) {
			count = found(op)
		}
		unacknowledged += found(op) - count
		switch {
		case found(op) < count:
			k.violate(P6, proof(previous, op), "an edit was lost: a call found the count at %d, though it had reached %d without it", found(op), count)
			return
		case next < len(calls) && k.before(deadline[next], op):
			k.violate(P6, proof(deadline[next], op), "an edit was lost: the count went back from %d to %d", deadline[next].Count, found(op))
			return
		case unacknowledged > int64(len(pending)), unacknowledged > 0 && k.before(deadline[i], pending[unacknowledged-1]):
			k.violate(P6, proof(previous, op, deadline[i]), "the count reached %d with too few writes: one counted twice, or a refused one counted", op.Count)
			return
		}
		count, previous = int64(op.Count), op
	}
}

// replacedBefore reports whether a call's generation is the first on a backup that replaced the state which the earlier calls found.
// That is allowed only while the actor has just been read since its loss.
func (k *key) replacedBefore(op *Op, earlier []*Op) bool {
	between := func(r Replacement) bool {
		return r.Key == k.key && r.At < op.Answered && !slices.ContainsFunc(earlier, func(e *Op) bool { return e.Sent > r.At })
	}
	return slices.ContainsFunc(k.Replacements, between) &&
		!slices.ContainsFunc(earlier, func(e *Op) bool { return e.Has(Write) || e.Generation >= op.Generation })
}

// found is the count just before a call ran.
func found(op *Op) int64 {
	if op.Has(Write) {
		return int64(op.Count) - 1
	}
	return int64(op.Count)
}

// place orders calls as they must have run: the write that made a count, then the reads that saw it.
func place(op *Op) int64 { return found(op) + int64(op.Count) }

// proof lists the operations that are not nil.
func proof(ops ...*Op) []*Op { return slices.DeleteFunc(ops, func(op *Op) bool { return op == nil }) }

// checkHandovers requires each generation to start from all that the older ones answered, even when the calls
// overlap. Only reads can show that: a newer generation may answer a retried write from an old receipt.
func (k *key) checkHandovers(e epoch) {
	var highest *Op
	for _, g := range e.generations {
		inherited := highest
		for _, op := range g.ops {
			if op.Kind != Call {
				continue
			}
			if inherited != nil && !op.Has(Write) && !op.Has(Replayed) && op.Count < inherited.Count {
				k.violate(P6, proof(inherited, op), "generation %d lacks an edit of generation %d", op.Generation, inherited.Generation)
				return
			}
			if highest == nil || op.Count > highest.Count {
				highest = op
			}
		}
	}
}

// checkExecutions requires that a write's result is released at most once, and never if its caller was told "no".
// That holds even when no later call looks at the counter.
func (k *key) checkExecutions() {
	results := map[uint64][]*Op{}
	for _, op := range k.ops {
		if op.Kind == released {
			results[op.Number] = append(results[op.Number], op)
		}
	}
	if len(results) == 0 {
		return
	}
	for _, op := range k.ops {
		switch rs := results[op.Number]; {
		case !op.Has(Write) || len(rs) == 0:
		case op.Code != OK && !op.pending():
			k.violate(P6, proof(op, rs[0]), "a write was executed, though its caller was told that it never would be")
		case len(rs) > 1 && !k.mayHaveLostState(rs[0].Sent, rs[1].Answered):
			k.violate(P6, proof(op, rs[0], rs[1]), "a write was executed twice")
		}
	}
}

// mayHoldOldReceipt reports whether an epoch answered a write that overlaps its loss, and is not known to have run in it.
func (k *key) mayHoldOldReceipt(e epoch) bool {
	for _, g := range e.generations {
		for _, op := range g.ops {
			ranHere := func(r *Op) bool {
				return r.Kind == released && r.Number == op.Number && r.Generation >= e.generations[0].ops[0].Generation
			}
			if op.Kind == Call && op.Has(Write) && straddles(op, []epoch{e}) && !slices.ContainsFunc(k.ops, ranHere) {
				return true
			}
		}
	}
	return false
}
