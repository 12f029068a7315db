package attempt

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

// diskFullRetries is how many times a request that is refused for lack of disk space is repeated.
const diskFullRetries = 2

// acted takes the answer to the request itself.
func (p *Plan) acted(reply *wire.Reply, now time.Duration) Step {
	err := reply.Error
	if err == nil {
		return p.succeed(reply)
	}
	if p.op == wire.Op_DESTROY && p.intent.Pin == "" && err.Code == wire.CodeKeyReused && reply.Id != "" && reply.Id != p.pin {
		return Step{Result: &wire.Reply{Id: reply.Id}} // it has been done, to an earlier actor than the one that we found
	}
	if err.EndsDoubt && p.maybe {
		p.maybe = false
		return p.fail(err)
	}
	p.maybe, p.doubted = p.maybe || err.Maybe, p.doubted || err.Maybe
	firstFence := p.op == wire.Op_CALL && p.fence == 0 && err.Fence != 0
	p.fence = cmp.Or(err.Fence, p.fence)
	wasPinned := p.pin != ""
	if !wasPinned && p.op == wire.Op_CALL && (err.Maybe || err.Code == wire.CodeConfirmActor) {
		p.pin = reply.Id
	}

	switch {
	case !err.Retryable(), err.Code == wire.CodeStreamBroken:
		err.Maybe = p.maybe
		return Step{Result: reply}
	case err.Code == wire.CodeStaleActor && p.maybe && p.intent.Pin == "" && p.op == wire.Op_CALL:
		p.op = wire.Op_INQUEST
		return p.proceed(now)
	case err.Code == wire.CodeStaleActor && (p.maybe || p.intent.Pin != ""):
		return p.fail(err)
	case err.Code == wire.CodeStaleActor:
		// The pin was our own, and nothing has happened under it.
		if p.pin = ""; changesActor(p.op) {
			p.op = wire.Op_LOOKUP_AUTHORITATIVE
		}
	case err.Code == wire.CodeConfirmActor && p.op == wire.Op_MOVE:
		return p.outdated(reply.Binding.GetVersion(), now)
	case err.Code == wire.CodeConfirmActor && !wasPinned && p.pin != "":
		return p.proceed(now)
	case p.op == wire.Op_CALL && p.maybe && p.pin == "":
		// The call may have run, and we do not know on which actor.
		if p.op = wire.Op_GET_OR_CREATE; p.intent.NoCreate {
			p.op = wire.Op_LOOKUP_AUTHORITATIVE
		}
	case firstFence && p.deadline-now > 2*p.margin: // after a rejoin every call meets one, and waiting does not help
		return p.proceed(now)
	}
	return p.retry(err, now)
}

// outdated takes the news that a move's actor is at another version, which is not that move's work.
func (p *Plan) outdated(version uint64, now time.Duration) Step {
	if p.doubted && p.version != 0 && version != p.version+1 {
		return p.fail(wire.Errorf(wire.CodeUnavailable, "the move got no answer, and someone else has moved the actor since"))
	}
	p.version, p.doubted = version, false // attempts at a version that is over can do nothing
	return p.proceed(now)
}

// settled takes the answer to "which actor can the unanswered call have reached?".
func (p *Plan) settled(reply *wire.Reply, now time.Duration) Step {
	switch {
	case time.Duration(reply.SettledMs)*time.Millisecond <= clock.Outlast(now-p.sentAt):
		p.op = wire.Op_INQUEST
	case reply.Error == nil:
		p.op, p.pin = p.intent.Op, reply.Id
	case p.intent.NoCreate:
		p.pin = ""
		return p.fail(reply.Error)
	default: // the unanswered attempt may yet create the next actor, and call it
		p.op, p.pin, p.tombstone = wire.Op_GET_OR_CREATE, "", reply.Binding.GetVersion()
	}
	return p.proceed(now)
}

// resolved takes the answer to "which actor is to be changed?".
func (p *Plan) resolved(reply *wire.Reply, now time.Duration) Step {
	switch {
	case reply.Error == nil:
		p.op, p.pin = p.intent.Op, reply.Id
	case p.op == wire.Op_LOOKUP:
		p.op = wire.Op_LOOKUP_AUTHORITATIVE // this datacenter may not have heard of the actor yet
	default:
		return p.fail(reply.Error)
	}
	return p.proceed(now)
}

// proceed goes on at once, because the last attempt made progress.
func (p *Plan) proceed(now time.Duration) Step {
	if now >= p.deadline {
		return p.fail(wire.Errorf(wire.CodeTimeout, "no time was left after finding the actor"))
	}
	return Step{}
}

// retry backs off, if the error may pass and there is time for another attempt.
func (p *Plan) retry(err *wire.Error, now time.Duration) Step {
	left := p.deadline - now
	if !err.Retryable() || left <= 2*p.margin {
		return p.fail(err)
	}
	if err.CutOff || err.Code == wire.CodeNoMajority {
		return p.outwait(err, left-p.lastTry)
	}
	if err.Code == wire.CodeNotReplicated { // its gateway has waited for as long as it could, or waiting cannot help
		return p.fail(err)
	}
	limit := min(minBackoff<<min(p.failures, 10), maxBackoff, left/2)
	if err.Code == wire.CodeOverloaded && !p.maybe && left-limit < p.half {
		// An overloaded node is slow to read an attempt, and to serve one that it admits. A late one would turn a sure no into a maybe.
		return p.fail(err)
	}
	if err.Code == wire.CodeHeld {
		// Each refusal costs its home a scan, and an attempt with no time to be answered would turn a sure no into a maybe.
		if limit = min(maxBackoff<<min(p.failures, 2), left-p.lastTry); limit <= p.lastTry/2 {
			return p.fail(err)
		}
	}
	if err.Code == wire.CodeDiskFull {
		// A pause in writes is soon over, but a full disk is not, and each attempt runs the handler again.
		if p.failures >= diskFullRetries && !p.maybe {
			return p.fail(err)
		}
		limit = min(maxBackoff/2, left/2)
	}
	p.failures++
	return Step{Wait: limit/2 + time.Duration(p.random()%uint64(limit/2+1))}
}

// outwait tries only twice more across a cut: once soon, in case it is healing, and once as late as will do.
// Both come a set time after the request began, so after a heal those that waited come back at the pace at which they came.
func (p *Plan) outwait(err *wire.Error, spare time.Duration) Step {
	switch {
	case spare <= 0:
		return p.fail(err)
	case p.waitedOut:
		return Step{Wait: spare}
	}
	p.waitedOut = true
	return Step{Wait: min(spare, relinkTime+time.Duration(p.random()%uint64(maxBackoff)))}
}

// succeed ends the plan with a reply that has no error, unless that is less than the caller asked for.
func (p *Plan) succeed(reply *wire.Reply) Step {
	if p.intent.Replicated {
		reply.NeedReplicated()
	}
	return Step{Result: reply}
}

// fail ends the plan with an error, which says "maybe" if any attempt may have taken effect.
func (p *Plan) fail(err *wire.Error) Step {
	final := &wire.Error{Code: err.Code, Detail: err.Detail, Maybe: p.maybe || err.Maybe && p.op == p.intent.Op}
	if err.Code == wire.CodeConfirmActor || err.Code == wire.CodeStaleRoute {
		final.Code = wire.CodeUnavailable // users never see those two
	}
	if final.Maybe {
		final.Code = wire.CodeInDoubt(final.Code)
	}
	return Step{Result: &wire.Reply{Error: final, Id: p.pin}}
}
