package shard

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// awaitCopy tells a gateway when the state that a host's reply stands on is in a second datacenter.
//
// The sender copies the state that the actor has now, so that must have been made from the reply's. It may not have been:
// since the reply, the disks may have gone back in time, or a restore may have replaced the state. The gateway then repeats the call.
func (a *ask) awaitCopy(r directory.Result) {
	l := a.l
	if !a.ours(r) || !l.states.Last(a.Id).Continues(states.ParseNumber(a.LastSave)) {
		a.tell(directory.Result{Err: wire.Errorf(wire.CodeStaleRoute, "the actor's state here is no longer the one that was named")})
		return
	}
	l.sender.Await(r.Binding, func(_ standby.Copied, copied bool) {
		answer := &wire.Answer{Seq: a.Seq, Done: copied}
		if !copied { // the gateway asks again, and so learns if the actor has left
			answer.Error = wire.Errorf(wire.CodeNotReplicated, "no other datacenter takes a copy of the actor's state")
			answer.Error.CutOff = !l.sender.InReach(a.Key)
		}
		l.t.SendNow(a.from, answer)
	})
}

// homesStandby is the sender as replicated kinds see it.
type homesStandby struct {
	*standby.Senders
	l *Leader
}

func (s homesStandby) Await(b *wire.Binding, done func(copied bool)) {
	s.Senders.Await(b, func(at standby.Copied, copied bool) {
		// A failover may not ask a holder that has yet to be named. An actor that is being enrolled has no lease so far.
		if copied && at.Revision != nil && (b.FailoverLease != 0 || s.l.home.Failover.Enrolling(b.Key)) {
			s.l.dir.Failover.Name(b, at.Holder, done)
		} else {
			done(copied)
		}
	})
}
