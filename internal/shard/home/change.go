package home

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

const (
	resendEvery = 500 * time.Millisecond
	// A stage may have to outlast a lease, or a handler and then a lease.
	stageTimeout = 7 * time.Second
	// A destroy's hook may have to wait this much longer: for a handler, and then the hooks for lost state and for waking.
	hookTimeout = 3 * wire.MaxTimeout
	maxHeld     = 1 << 14
	maxChanges  = 1 << 10
)

// A destroy is marked, stopped and proposed. A move is also copied. A reschedule is only stopped.
// Until the proposal nothing has changed but that the actor may be asleep, so a
// change that fails, or whose leader is deposed, is rolled back by forgetting it.
type stage int

const (
	marking    stage = iota
	probing          // see oncePathIsOpen
	yielding         // see turn.go
	precopying       // see precopy.go
	stopping
	copying
	committing // these two are a restore's
	filling
)

// Change asks a home to destroy, move or reschedule one of its live actors.
type Change struct {
	Op      wire.Op
	Binding *wire.Binding
	Target  wire.DC // of a move
	Token   uint64  // the same in every attempt
	// KeepToken puts the token in the binding. For a move that takes a new version even if the actor is in Target already.
	KeepToken bool
	// Pins says that a caller has asked for a move. An actor that it takes elsewhere no longer follows its callers.
	Pins bool
	// NewVersion has a move take one too, but keeps no token.
	NewVersion bool
	// Fresh says that the token has just been drawn, which spares looking for it in the history.
	Fresh bool
	// Failed or Done ends the request, and what Done says may leave only once all writes are durable.
	// Otherwise Retry is called, when it is worth
	// resolving the key again: the change has been proposed, or the one in its way has ended.
	Failed func(*wire.Error)
	Done   func(generation uint64)
	Retry  func()
	// Expires is when Retry is no longer worth calling, if the request waits behind another change.
	Expires time.Duration
	// Due is about when its caller gives up, or 0 if that is not known.
	Due time.Duration
}

type change struct {
	Change
	stage  stage
	giveUp time.Duration
	resend timer.Timer
	held   []heldRequest
	ranOn  *session // that ran the actor when it was told to stop
	lifted bool     // it has ended the actor's quarantine
	copy   outgoing
	within wire.Within // the datacenters that may relay the copy
	// restore is nil unless the change is one.
	restore *incoming
	// togglesLease says that it only gives the actor a failover lease, or takes that away. See enrol.go.
	togglesLease bool

	// afterRollCall is the step that waits for a majority's answer, or nil.
	afterRollCall func()

	hostVersion uint64 // that a moving actor takes along
	askedOf     uint64 // the last generation that was asked, within the stage's time, to run its hook for a destroy
	ready       bool   // the actor has had its chance to run its hook for a destroy
}

// heldRequest waits for the end of a change.
type heldRequest struct {
	retry   func()
	expires time.Duration
}

// Hold reports whether an actor is being stopped for a change. If so, retry is called when that is over, unless it has expired.
func (h *Home) Hold(key string, retry func(), expires time.Duration) bool {
	c := h.changes[key]
	if c == nil || c.stage < stopping {
		return false
	}
	c.hold(retry, expires)
	return true
}

func (c *change) hold(retry func(), expires time.Duration) {
	if len(c.held) < maxHeld { // else its gateway will ask again
		c.held = append(c.held, heldRequest{retry, expires})
	}
}

// fail answers a change that has begun. What a reschedule is for cannot be rolled back: its actor stops even if it has no host to wake on,
// and an order to stop is obeyed even after the home has given up waiting.
func (c *change) fail(err *wire.Error) {
	err.Maybe = c.Op == wire.Op_RESCHEDULE && (c.ranOn != nil || c.lifted)
	c.Failed(err)
}

// Change starts a change to an actor whose next version is not in flight.
func (h *Home) Change(request Change) {
	key := request.Binding.Key
	c := h.changes[key]
	if c != nil && !c.givesWayTo(request, h.t.Now) {
		switch copies := c.stage == precopying; {
		case copies && request.Op == wire.Op_DESTROY:
			c.hold(request.Retry, request.Expires)
			c.giveUpMove(h, wire.Errorf(wire.CodeUnavailable, "the actor is being destroyed"))
		case copies && request.Expires < h.t.Now+lastWord:
			request.Failed(c.copy.precopy.progress())
		case c.Token == request.Token:
			c.Change = request // answer the newest attempt
		default:
			c.hold(request.Retry, request.Expires)
		}
		return
	}
	if h.Recovery.Hold(request.Binding, request.Retry, request.Expires) {
		return
	}
	if err := h.Recovery.Need(request.Binding); err != nil {
		request.Failed(err)
		return
	}
	if err := h.Failover.mayChange(request); err != nil {
		request.Failed(err)
		return
	}
	if h.reusesKey(request) {
		request.Failed(wire.KeyReused())
		return
	}
	if h.needless(request) {
		return
	}
	if err := h.refuse(request); err != nil {
		request.Failed(err)
		return
	}
	if c != nil {
		c.giveWay(h, request)
		return
	}
	c = &change{Change: request, within: h.t.StandbyOf(wire.NamespaceOf(key)).Within}
	h.begin(c)
	if c.Op == wire.Op_RESCHEDULE {
		c.stopAfterTurn(h)
		return
	}
	h.enter(c, marking)
	h.dir.Mark(key, func() {
		// A mark outlives a change that is rolled back while another version, such as a failover, is in flight.
		if h.changes[key] == c {
			c.stage = probing
			c.oncePathIsOpen(h, func() {
				if !beginPrecopy(h, c) {
					c.stopAfterTurn(h)
				}
			})
		}
	})
}

// oncePathIsOpen keeps a move from stopping its actor if the target is heard only through a datacenter that may not relay its state.
func (c *change) oncePathIsOpen(h *Home, next func()) {
	if c.Op != wire.Op_MOVE || c.Target == h.t.DC() || c.within == 0 {
		next()
		return
	}
	h.Probe(c.Target, c.within, func(open bool) {
		switch {
		case h.changes[c.Binding.Key] != c:
		case open:
			next()
		default:
			c.giveUpMove(h, wire.NoPathWithin(h.t.Cluster.Datacenters[c.Target].Name))
		}
	})
}

// begin counts a change until finish.
func (h *Home) begin(c *change) {
	c.resend.Fire = func() { h.nudge(c) }
	h.changes[c.Binding.Key] = c
	h.changing.Add(wire.NamespaceOf(c.Binding.Key), 1)
}

// refuse turns a change away, before anything is stopped, if it is known that it cannot finish.
func (h *Home) refuse(c Change) *wire.Error {
	if !h.changing.Admits(wire.NamespaceOf(c.Binding.Key), maxChanges) {
		return wire.Errorf(wire.CodeOverloaded, "too many actors are being destroyed, moved or rescheduled")
	}
	if err := h.Replicated.mayChange(c); err != nil {
		return err
	}
	if c.Op == wire.Op_RESCHEDULE {
		return nil
	}
	if err := h.mayRememberDestroy(c); err != nil {
		return err
	}
	if h.hookAwaitsResume(c) {
		return wire.Suspended(wire.NamespaceOf(c.Binding.Key))
	}
	if h.hookAwaitsRestore(c) {
		return h.errHeld(c.Binding)
	}
	if err := h.dir.NeedMajority(); err != nil {
		return err
	}
	if err := h.dir.MayPropose(c.Binding.Key); err != nil {
		return err
	}
	if c.Op == wire.Op_DESTROY {
		return h.needHostForHook(c.Binding)
	}
	if c.Target == h.t.DC() {
		return nil
	}
	if err := h.dir.NeedAllowed(c.Target, c.Binding.Key); err != nil {
		return err
	}
	if !h.dir.Hears(c.Target) {
		return wire.Errorf(wire.CodeUnavailable, "%s cannot be reached", h.t.Cluster.Datacenters[c.Target].Name)
	}
	// An earlier release would recover the empty copy that a move leaves, and run the actor on that.
	if h.halfReplaced(c.Binding) || awaitsImport(h, c.Binding) && h.t.ClusterVersion() < wire.Version3 {
		return h.errHeld(c.Binding)
	}
	return h.dir.NeedFit(c.Target, h.Needs(c.Binding))
}

// hookAwaitsResume reports whether a change is a destroy whose hook cannot run, because its namespace is suspended.
func (h *Home) hookAwaitsResume(c Change) bool {
	if suspended, _ := h.suspension(c.Binding.Key); !suspended || c.Op != wire.Op_DESTROY {
		return false
	}
	_, last := h.placement(c.Binding)
	return h.owesHook(c.Binding, last)
}

// suspension reports whether a key's namespace is suspended, and until when its hosts may be on their way back from being kept out.
func (h *Home) suspension(key string) (suspended bool, hostsBackBy time.Duration) {
	if h.t.Suspension == nil {
		return false, 0
	}
	suspended, resumedAt := h.t.Suspension(wire.NamespaceOf(key))
	if resumedAt == 0 {
		return suspended, 0
	}
	return suspended, resumedAt + sessionLength
}

// hookAwaitsRestore reports whether a change is a destroy whose hook cannot run, because its actor is held.
// If that destroy waited, it would keep out the very restore that it waits for.
func (h *Home) hookAwaitsRestore(c Change) bool {
	if c.Op != wire.Op_DESTROY || !h.stateLost(c.Binding) {
		return false
	}
	if a, last := h.placement(c.Binding); a != nil || !h.owesHook(c.Binding, last) {
		return false
	}
	h.markIfOlder(c.Binding)
	return h.heldForRestore(c.Binding)
}

func (h *Home) enter(c *change, s stage) {
	c.stage, c.giveUp = s, h.t.Now+stageTimeout
	h.t.Timers.Set(&c.resend, h.t.Now+resendEvery)
}

func (h *Home) timeInStage(c *change) time.Duration { return h.t.Now - (c.giveUp - stageTimeout) }

// nudge repeats what a stage is waiting for, or rolls the change back if the stage has taken too long.
func (h *Home) nudge(c *change) {
	if h.t.Now >= c.giveUp && !h.awaitsHook(c) && !h.swaps.committed(c.Binding.Key) {
		h.t.Note("rolled back a change")
		h.dir.Unmark(c.Binding.Key)
		h.finish(c, func() {
			c.fail(wire.Errorf(wire.CodeUnavailable, "gave up waiting for the actor's host or for other datacenters"))
		})
		if c.restore != nil {
			h.EraseAbandonedRestore(c.Binding.Key)
		}
		return
	}
	if c.afterRollCall != nil && c.givesUpForCut(h) {
		return
	}
	h.t.Timers.Set(&c.resend, h.t.Now+resendEvery)
	// No gateway counts these any more, so callers with short timeouts could fill the node for as long as the change lasts.
	c.held = slices.DeleteFunc(c.held, func(r heldRequest) bool { return h.t.Now > r.expires })
	switch c.stage {
	case marking, probing, committing, filling:
	case yielding, stopping:
		h.stop(c)
	case precopying, copying:
		h.resendPages(c)
	}
}

// awaitsHook reports whether a destroy is to outlast its stage, and its request, because a host is on its way to the actor's hook.
// Otherwise an actor whose hook for waking hangs could never be destroyed: each attempt would wake it, and give up before that hook did.
func (h *Home) awaitsHook(c *change) bool {
	a := h.awake[c.Binding.Key]
	return (c.ready || a != nil && a.generation == c.askedOf) && c.Op == wire.Op_DESTROY && h.t.Now < c.giveUp+hookTimeout
}

// stop goes on with a change if no copy of the actor can be running, and otherwise asks its host again.
func (h *Home) stop(c *change) {
	if c.stage != stopping {
		h.enter(c, stopping)
	}
	h.revokeIfSilent(c.Binding)
	a, last := h.placement(c.Binding)
	switch {
	case c.Op == wire.Op_DESTROY && !c.ready && h.owesHook(c.Binding, last):
		h.askForHook(c)
	case a != nil:
		c.ranOn = a.session
		if a.refused { // it cannot finish stopping while its Save is unanswered
			h.order(wire.Order_EVICT, a)
		}
		h.order(wire.Order_STOP, a)
		h.NoteOverdue(c.Binding, a.generation, h.timeInStage(c))
	case c.restore != nil:
		h.startFilling(c)
	case c.togglesLease:
		h.Failover.enroller.propose(c)
	case (c.Op == wire.Op_DESTROY || c.Op == wire.Op_MOVE && c.Target == h.t.DC()) && c.awaitsRollCall(h, func() { h.stop(c) }):
	case c.Op == wire.Op_MOVE && c.Target == h.t.DC():
		h.t.Note("moved an actor to where it was")
		h.propose(c, c.successor())
	case c.Op == wire.Op_MOVE:
		// It may have begun a task, or run on a newer host, since the move began.
		if err := h.dir.NeedFit(c.Target, h.Needs(c.Binding)); err != nil {
			c.giveUpMove(h, err)
			return
		}
		c.hostVersion = last.hostVersion
		h.startCopy(c, last.generation+1)
	case c.Op == wire.Op_DESTROY:
		tombstone := directory.Successor(c.Binding)
		tombstone.Destroyed, tombstone.Moves, tombstone.LeftAt, tombstone.Stays = true, nil, nil, nil
		tombstone.LostLives, tombstone.PastLosses, tombstone.SecondCopies, tombstone.Leftover = nil, nil, nil, false
		tombstone.Pinned, tombstone.Returns = false, 0
		tombstone.Adoption, tombstone.UntoldFailover, tombstone.FailoverLease = nil, nil, 0
		if c.KeepToken {
			tombstone.Destroys = h.destroysAfter(c.Change)
		}
		h.propose(c, tombstone)
	default:
		c.lifted = h.endQuarantine(c.Binding.Key)
		route, err := h.wake(c.Binding, c.ranOn, 0)
		h.finish(c, func() {
			if err != nil {
				c.fail(err)
			} else {
				h.remember(c.Change)
				c.Done(route.Generation)
			}
		})
	}
}

// owesHook reports whether a destroy must wait for its actor's hook. It need not if its kind has no host left, or if those that may run it have no hook.
// Nor need it if the actor has no generation left in which to wake, since it could then never be destroyed.
func (h *Home) owesHook(b *wire.Binding, last past) bool {
	key := b.Key
	if h.skipsDestroyHook(key) || awaitsImport(h, b) || h.Cold(key) && h.mayWake(b, last) != nil {
		return false
	}
	kind := wire.KindOf(key)
	able := h.byKind.of(kind).from(last.hostVersion)
	// A host that is alive may have no session yet. A rejoin ends them all, and a new leader lacks any that was suspended.
	// A leader that was paused declares every host dead before it has read their heartbeats, and a host that has left may only be restarting.
	// An operator's suspension or revocation disconnects hosts that are alive, and a node that may have missed a revocation drops their heartbeats.
	// No host can come back to a leader that is paused, so a pause begins the wait again.
	suspended, hostsBackBy := h.suspension(key)
	heardAllBy := h.t.ResumedAt() + clock.Outlast(sessionLength)
	mayReturn := suspended || h.t.Now < max(h.freeSessionsUntil, heardAllBy, h.mayReturn[kind], hostsBackBy)
	if len(able) == 0 && mayReturn || h.onlyOlderHosts(kind, last) {
		return h.dir.NeedMethod(h.t.DC(), key, wire.MethodDestroy) == nil
	}
	return slices.ContainsFunc(able, func(s *session) bool { return slices.Contains(s.hooked, kind) })
}

// onlyOlderHosts reports whether a kind has hosts, and none of them may run an actor.
func (h *Home) onlyOlderHosts(kind string, last past) bool {
	return len(h.byKind.of(kind)) > 0 && len(h.byKind.of(kind).from(last.hostVersion)) == 0
}

// needHostForHook refuses a destroy as a call would be refused, if only the hosts' version keeps its hook from running.
func (h *Home) needHostForHook(b *wire.Binding) *wire.Error {
	kind := wire.KindOf(b.Key)
	_, last := h.placement(b)
	if h.onlyOlderHosts(kind, last) && h.owesHook(b, last) {
		return wire.NoNewerHost(h.t.Cluster.Datacenters[h.t.DC()].Name, kind, last.hostVersion)
	}
	return nil
}

// askForHook wakes the actor if it must. If no host is fit for that now, the next nudge tries again.
func (h *Home) askForHook(c *change) {
	if route, err := h.wake(c.Binding, nil, 0); err == nil {
		h.t.Note("asked for the hook of a destroy")
		if h.t.Now < c.giveUp {
			c.askedOf = route.Generation
		}
		h.NoteUnanswered(c.Binding, route.Generation)
		h.NoteOverdue(c.Binding, route.Generation, h.timeInStage(c))
		h.t.Send(route.Host, &wire.Order{
			Term: h.t.Number(), Kind: wire.Order_STOP, Destroying: true,
			Key: c.Binding.Key, Id: c.Binding.Id, Generation: route.Generation,
		})
	}
}

// awaitsRollCall reports whether the step that proposes a change must wait, or has been given up. A cut may have come since the mark,
// while the actor stopped or was copied, and a proposal would keep it stopped until the heal. The step is taken again from its start,
// since what it has checked may change meanwhile.
func (c *change) awaitsRollCall(h *Home, step func()) bool {
	if h.dir.RollCall.Answered() {
		c.afterRollCall = nil
		return false
	}
	if c.givesUpForCut(h) {
		return true
	}
	if c.afterRollCall == nil {
		h.t.Note("called the roll before proposing a change")
		h.dir.RollCall.Call(func() {
			if step := c.afterRollCall; step != nil && h.changes[c.Binding.Key] == c {
				c.afterRollCall = nil
				step()
			}
		})
	}
	c.afterRollCall = step
	return true
}

// givesUpForCut ends a change, and reports that, if a majority has fallen silent.
func (c *change) givesUpForCut(h *Home) bool {
	if h.dir.HeardMajorityLately() {
		return false
	}
	h.t.Note("gave up a change that a cut had caught")
	c.giveUpMove(h, wire.Errorf(wire.CodeUnavailable, "the actor's home has stopped hearing from a majority of the datacenters"))
	return true
}

// propose hands the last step to the directory. The asker then resolves the key again, and so waits for the decision.
func (h *Home) propose(c *change, successor *wire.Binding) {
	if h.dir.InFlight(successor.Key) {
		h.finish(c, nil)
		return
	}
	if c.givesUpForCut(h) {
		return
	}
	successor.Token = c.Token
	if successor.Home != c.Binding.Home {
		h.dir.ProposeMove(successor)
	} else {
		h.dir.Propose(successor)
	}
	h.finish(c, nil)
}

// finish ends a change. It calls answer, or if that is nil has the asker retry, and then lets the requests that were held go
// on. That may end the batch, so the caller must have written all that belongs together.
func (h *Home) finish(c *change, answer func()) {
	if h.changes[c.Binding.Key] != nil {
		h.changing.Add(wire.NamespaceOf(c.Binding.Key), -1)
	}
	delete(h.changes, c.Binding.Key)
	h.t.Timers.Stop(&c.resend)
	h.endCopy(c)
	if c.restore != nil {
		c.restore.swap.abandon()
	}
	if p := c.copy.precopy; p != nil {
		p.watch.Close()
		c.copy.precopy = nil
	}
	if answer == nil {
		answer = c.Retry
	}
	answer()
	for _, r := range c.held {
		h.t.FlushIfFull() // each is a request of its own, and may write
		r.retry()
	}
}
