package check

import (
	"time"

	"github.com/anishathalye/porcupine"
)

// This file is the directory's specification: what one key would do if it took one step at a time.
//
// The usual way to model a failed operation that may yet take effect is to let it last forever. Each one
// then doubles the search. Here it takes no time, and only leaves an offer, which a later step takes up
// if it cannot be explained otherwise. Putting an effect off until it is needed loses no linearization.

type action uint8

const (
	// Reads.
	sawActor action = iota // id is the key's actor, and lives in home
	sawNone                // the key has no actor
	sawDead                // id is not the key's actor

	// Writes.
	born
	destroyed
	moved // to home

	// From here on, these may happen.
	mayDestroy // id, or any one actor if that is 0
	mayMove    // likewise, to home
	mayRehome  // the actors of home, which is lost
)

// anyHome is the home of a step that names none, and of an actor that nobody has located yet.
const anyHome DC = 0xff

// step is an action that takes effect at some instant of a closed interval.
type step struct {
	action   action
	id       ID
	home     DC
	from, to time.Duration
	op       *Op // its evidence, if any
}

func (s step) reads() bool { return s.action <= sawDead }

// binding is the register's state. Porcupine compares it with ==.
type binding struct {
	id   ID
	home DC
	lost DCs
	done bitset // the steps so far, less the offers that have been taken up
}

// register is the steps of one history. Porcupine and bindings refer to them by position.
type register []step

// search looks for an order of the steps that respects both their intervals and the specification.
func search(steps []step, deadline time.Time) porcupine.CheckResult {
	timeout := time.Until(deadline)
	if timeout <= 0 {
		return porcupine.Unknown
	}
	history := make([]porcupine.Operation, len(steps))
	for i, s := range steps {
		history[i] = porcupine.Operation{Input: i, Call: int64(s.from), Return: int64(s.to)}
	}
	model := porcupine.Model{
		Init: func() any { return binding{done: newBitset(len(steps))} },
		Step: func(state, input, _ any) (bool, any) {
			b := state.(binding)
			legal := register(steps).apply(&b, input.(int))
			return legal, b
		},
	}
	return porcupine.CheckOperationsTimeout(model, history, timeout)
}

// apply takes a step, and reports whether it was legal.
func (r register) apply(b *binding, i int) bool {
	s := r[i]
	if s.reads() && r.queued(i) && !b.done.has(i-1) {
		return false
	}
	b.done = b.done.flip(i)
	switch s.action {
	case sawActor:
		return b.id == s.id && r.locate(b, s.home)
	case sawNone:
		return r.vacate(b)
	case sawDead:
		return b.id != s.id || r.vacate(b)
	case born:
		legal := r.vacate(b)
		b.id, b.home = s.id, anyHome
		return legal
	case destroyed:
		legal := b.id == s.id && r.finished(b)
		b.id, b.home = 0, 0
		return legal
	case moved:
		b.home = s.home
		return b.id == s.id
	case mayRehome:
		b.lost |= SetOf(s.home)
	case mayDestroy, mayMove: // being done opens them
	}
	return true
}

// queued reports whether a read waits for the step before it: one of the same thing, sent and answered no later.
// The two could always swap places, so trying both orders would only double the search.
func (r register) queued(i int) bool {
	return i > 0 && bySubject(r[i-1], r[i]) == 0 && r[i-1].from <= r[i].from && r[i-1].to <= r[i].to
}

// finished reports whether no step still needs the key's actor alive. To end it sooner
// would fail in any case, but perhaps only after every order of the steps in between.
func (r register) finished(b *binding) bool {
	for i, s := range r {
		if s.id == b.id && !b.done.has(i) && (s.action == sawActor || s.action == moved || s.action == destroyed) {
			return false
		}
	}
	return true
}

// vacate leaves the key without an actor, if it can.
func (r register) vacate(b *binding) bool {
	legal := b.id == 0 || r.finished(b) && r.takeUp(b, mayDestroy, anyHome)
	b.id, b.home = 0, 0
	return legal
}

// locate leaves the key's actor in a home, if it can.
func (r register) locate(b *binding, home DC) bool {
	if home == anyHome {
		return true
	}
	legal := b.home == home || b.home == anyHome || r.stranded(b) || r.takeUp(b, mayMove, home)
	b.home = home
	return legal
}

// stranded reports whether the key's actor may be in a lost home, from which any other may take it.
func (r register) stranded(b *binding) bool {
	for i, s := range r {
		if s.action == mayMove && b.done.has(i) && b.lost.Has(s.home) && (s.id == b.id || s.id == 0) {
			return true
		}
	}
	return b.lost.Has(b.home)
}

// takeUp spends an open offer on the key's actor. One made for any actor is spent last, as it may serve a later one.
func (r register) takeUp(b *binding, a action, home DC) bool {
	for _, id := range []ID{b.id, 0} {
		for i, s := range r {
			if s.action == a && s.id == id && s.home == home && b.done.has(i) {
				b.done = b.done.flip(i)
				return true
			}
		}
	}
	return false
}

// bitset is a string so that it is immutable and comparable, as a state must be.
type bitset string

func newBitset(n int) bitset { return bitset(make([]byte, (n+7)/8)) }

func (s bitset) has(i int) bool { return s[i/8]>>(i%8)&1 != 0 }

func (s bitset) flip(i int) bitset {
	flipped := []byte(s)
	flipped[i/8] ^= 1 << (i % 8)
	return bitset(flipped)
}
