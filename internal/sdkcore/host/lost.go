package host

import (
	"encoding/binary"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// loadLoss finds out whether the hook for lost state is owed: the actor has nothing, or what it has is marked as older.
func (a *actor) loadLoss(lastPage *wire.State, own []*wire.Entry) {
	// Parts with no mark may be all that is left of that very hook's writes.
	counts := func(e *wire.Entry) bool { return !wire.IsJournalPart(e) }
	noKeys := a.state.empty() && (lastPage.Keys != wire.State_NONE || a.size.State == 0)
	a.lost = lastPage.Lost && noKeys && !slices.ContainsFunc(own, counts) && !a.receipts.any() && a.tasks == nil
	a.restored, a.onceLost = lastPage.Restored, lastPage.Lost
	for _, e := range own {
		if string(e.Key) == wire.OlderKey && len(e.Value) == 8 {
			a.lost, a.onceLost, a.stateAsOf = true, true, max(1, binary.BigEndian.Uint64(e.Value))
		}
	}
}

// acceptLoss has an actor with no such hook go on with older state, or with none, if an operator has accepted that.
func (s *Shard) acceptLoss(a *actor, lastPage *wire.State) {
	if lastPage.Accepted && a.lost && !a.kind.Restores {
		s.settleLoss(a)
	}
}

// settleLoss follows the hook's success. With its age saved, the actor never looks lost again.
func (s *Shard) settleLoss(a *actor) {
	backlog := &a.work.backlog
	backlog.age, backlog.told = true, a.stateAsOf != 0
	a.lost, a.stateAsOf = false, 0
	s.fenceEveryCall(a)
	a.tasks.settleLoss()
}

// lossError is for an actor that has no such hook.
func (a *actor) lossError() *wire.Error {
	if a.stateAsOf != 0 {
		return wire.Errorf(wire.CodeStateLost, "the actor's home lost its state; an older one is kept, but it has no hook for lost state to accept that, and no operator has run `berth restore release`")
	}
	return wire.Errorf(wire.CodeStateLost, "the actor's home lost its state; it has no hook for lost state, and no operator has run `berth restore release DATACENTER --afresh`")
}

// StateAsOf returns the time up to which older state is complete, to the hook for lost state.
func (c *Call) StateAsOf() (_ time.Time, ok bool) {
	if !c.running() || c.actor.stateAsOf == 0 {
		return time.Time{}, false
	}
	return time.UnixMilli(int64(c.actor.stateAsOf)), true
}

// BackupTime is StateAsOf, but only for state that was restored from a backup, or recovered from a copy.
func (c *Call) BackupTime() (_ time.Time, ok bool) {
	if !c.actor.restored {
		return time.Time{}, false
	}
	return c.StateAsOf()
}
