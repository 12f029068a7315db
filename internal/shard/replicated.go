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
	if holder, chosen := l.sender.Standby(a.Key); chosen {
		l.dir.Promises.Expect(a.Key, holder)
	}
	answer := func(done bool, whyNot string, cutOff bool) {
		m := &wire.Answer{Seq: a.Seq, Done: done}
		if !done { // the gateway asks again, and so learns if the actor has left
			m.Error = &wire.Error{Code: wire.CodeNotReplicated, Detail: whyNot, CutOff: cutOff}
		}
		l.t.SendNow(a.from, m)
	}
	l.sender.Await(r.Binding, func(at standby.Copied, copied bool) {
		if !copied || at.Revision == nil {
			answer(copied, "no other datacenter takes a copy of the actor's state", !l.sender.InReach(a.Key))
			return
		}
		l.dir.Promises.Name(a.Key, at.Holder, func(named bool) {
			answer(named, "a majority of the datacenters must first hear where this kind's copies are, and is out of reach", true)
		})
	})
}

// homesStandby is the sender as replicated kinds see it.
type homesStandby struct {
	*standby.Senders
	l *Leader
}

func (s homesStandby) Await(b *wire.Binding, done func(copied bool)) {
	s.Senders.Await(b, s.onceNamed(b, done))
}

func (s homesStandby) AwaitVersion(b *wire.Binding, hostVersion uint64, done func(copied bool)) {
	s.Senders.AwaitVersion(b, hostVersion, s.onceNamed(b, done))
}

func (s homesStandby) onceNamed(b *wire.Binding, done func(copied bool)) func(standby.Copied, bool) {
	return func(at standby.Copied, copied bool) {
		// A failover may not ask a holder that has yet to be named. An actor that is being enrolled has no lease so far.
		if copied && at.Revision != nil && (b.FailoverLease != 0 || s.l.home.Failover.Enrolling(b.Key)) {
			s.l.dir.Failover.Name(b, at.Holder, done)
		} else {
			done(copied)
		}
	}
}
