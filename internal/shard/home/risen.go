package home

import (
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A copy learns the version of its actor's host from each Save. An actor that is woken on a higher version may only read, and
// would then fail over to the version of its last write. So the home has that version copied too, before the actor answers.

// risenKeys, with an actor's ID, has that version in the table Progress until a holder has it. A later generation or leader goes on waiting.
const risenKeys = "/risen/"

// risenVersions is the home's part in that.
type risenVersions struct{ h *Home }

// onWake belongs in the batch that places an actor. One that has no state has no copy to tell.
func (r risenVersions) onWake(a *actor, last past) {
	if b := a.binding; b.FailoverLease != 0 && a.session.version > last.hostVersion && r.h.states.Last(b.Id) != (states.SaveNumber{}) {
		r.h.t.PutValue(lead.Progress, risenKeys+b.Id, []byte(lead.Number(a.session.version)))
		r.await(a, func(bool) {}) // while its host loads it
	}
}

// await is Standby.Await, but also waits for an awake actor's version.
func (r risenVersions) await(a *actor, done func(copied bool)) {
	h, b := r.h, a.binding
	if !a.versionCopied && b.FailoverLease != 0 {
		if version, risen := r.read(b); risen {
			h.Replicated.Standby.AwaitVersion(b, version, func(copied bool) {
				if now, _ := r.read(b); copied && now == version {
					r.forget(b)
				}
				done(copied)
			})
			return
		}
	}
	a.versionCopied = true
	h.Replicated.Standby.Await(b, done)
}

func (r risenVersions) read(b *wire.Binding) (version uint64, risen bool) {
	value, risen := r.h.t.Read(lead.Progress, risenKeys+b.Id)
	if !risen {
		return 0, false
	}
	return lead.ParseNumber(value), true
}

// forget is also for an actor that leaves this home.
func (r risenVersions) forget(b *wire.Binding) {
	if _, risen := r.read(b); risen {
		r.h.t.Delete(lead.Progress, risenKeys+b.Id)
	}
}
