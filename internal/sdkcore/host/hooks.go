package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A hook runs as a Call with no caller, under one of these methods.
const (
	HookRestore = "$restore"
	HookWake    = "$wake"
	HookSleep   = "$sleep"
	HookDestroy = wire.MethodDestroy
)

// A stop waits for its hooks, and a home waits only so long for a stop. The hooks that must come before HookDestroy have the kind's limit.
const (
	sleepLimit   = time.Second
	destroyLimit = 2 * time.Second
)

// farewell is what a generation has yet to do about its end.
type farewell uint8

const (
	nothingOwed farewell = iota
	sleepOwed
	destroyOwed
	readyToDestroy
)

// prelude names the hook that must succeed before any handler runs, if one must.
func (a *actor) prelude() string {
	switch {
	case a.lost:
		return HookRestore
	case !a.woken && a.kind.Wakes:
		return HookWake
	}
	return ""
}

// runHook takes the chain of the call that waits for the hook, if one does.
func (s *Shard) runHook(a *actor, hook string, expires time.Duration, before *wire.Request) {
	request := &wire.Request{Key: a.key, Id: a.id, Generation: a.generation, Method: hook, Chain: before.GetChain(), Trace: before.GetTrace()}
	request.Replicated = before.GetReplicated() // its own calls are part of what that call shows
	s.run(&Call{Request: request, Hook: true, actor: a, state: a.state, expires: expires})
}

// settleHook takes the outcome of a hook, whose writes have been dealt with.
func (s *Shard) settleHook(c *Call, err *wire.Error) {
	a, w, hook := c.actor, c.actor.work, c.Request.Method
	switch {
	case err == nil && hook == HookRestore && w.unsaved: // if the destroy fails, the next generation must be told again
		a.lost = false
	case err == nil && hook == HookRestore:
		s.settleLoss(a)
	case err == nil && hook == HookWake:
		a.woken = true
	case err != nil && w.parting && hook != HookDestroy && c.extended > 0 && err.Code != wire.CodeActorTimeout:
		// It runs again. What it waited for was not given the pause back, and its failure would skip the hook for the destroy.
	case w.farewell == destroyOwed && w.parting:
		w.farewell = readyToDestroy
	case err == nil || w.queued.head == nil:
	case err.Code == wire.CodeTimeout && w.queued.head != w.ring: // a repeat may have given the call more time
	case hook == HookRestore: // the next call tries the hook again
		code := wire.CodeStateLost
		if err.Code == wire.CodeDiskFull { // which passes
			code = err.Code
		}
		s.failForHook(w.queued.pop(), wire.Errorf(code, "the actor's home lost its state, and its hook failed: %s", err.Detail))
	default:
		s.failForHook(w.queued.pop(), wire.Errorf(err.Code, "the actor's hook for waking failed: %s", err.Detail))
	}
}

// failForHook ends the call that a failed hook ran for.
func (s *Shard) failForHook(c *Call, err *wire.Error) {
	s.putOff(c, err)
	if c.submitted != nil {
		c.submitted.hookFailed = true
	}
	s.hold(c, nil, err)
}

// prepareDestroy stops a generation by way of its hook. One that is loading is stopped once it has loaded.
func (s *Shard) prepareDestroy(a *actor) {
	s.engage(a).farewell = destroyOwed
	if a.phase == loading {
		s.advance(a)
	} else {
		s.stop(a)
	}
}

// bidFarewell starts the next hook that a stopping generation owes, if it can.
func (s *Shard) bidFarewell(a *actor) {
	w := a.work
	switch {
	case w.running != nil, w.backlog.size() >= maxBacklog:
	case w.farewell == sleepOwed:
		if w.farewell = nothingOwed; a.woken && s.leasedFor(a) {
			s.runHook(a, HookSleep, s.now+wire.MaxTimeout, nil)
		}
	case w.farewell != destroyOwed:
	case w.load != nil: // it was stopped before it had loaded, so its home must wake another
		w.farewell = nothingOwed
	case !a.kind.Destroys || a.garbled || a.lost && !a.kind.Restores:
		w.farewell = readyToDestroy
	case s.leasedFor(a) && s.needsTrial(a, nil):
		s.awaitTrial(a, HookDestroy, s.now+destroyLimit)
	case s.leasedFor(a):
		hook := a.prelude()
		if w.parting = true; hook == "" {
			hook = HookDestroy
		}
		// No request waits for it, so every pause is given back. A home that tires of waiting rolls the destroy back.
		s.runHook(a, hook, never, nil)
	}
}
