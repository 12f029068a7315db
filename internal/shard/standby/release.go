package standby

import (
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Releaser is a home's answer to the holders of spare copies. It lets one go only once the present standby has acknowledged
// the actor's state anew. What the standby said earlier does not count: it may have been the one to release its copy since.
type Releaser struct {
	// Asked is told the key of each copy that a holder asks about.
	Asked func(key string)

	t      *lead.Term
	dir    *directory.Directory
	sender *Senders
	local  *Holder

	confirmed [][]*wire.CopyVersion // by holder; those of one turn share a frame
	sending   timer.Timer
}

// NewReleaser also answers this datacenter's own holder.
func NewReleaser(t *lead.Term, dir *directory.Directory, sender *Senders, local *Holder) *Releaser {
	r := &Releaser{t: t, dir: dir, sender: sender, local: local, confirmed: make([][]*wire.CopyVersion, quorum.MaxDatacenters)}
	r.sending.Fire = r.send
	local.spares.local = func(m *wire.SpareCopies) { r.OnSpare(t.DC(), m) }
	return r
}

// OnSpare takes a holder's question. It leaves out what cannot be released yet, and the holder asks again.
func (r *Releaser) OnSpare(holder wire.DC, m *wire.SpareCopies) {
	for _, spare := range m.Copies[:min(len(m.Copies), MaxSpares)] {
		r.Asked(spare.Key)
		setting := r.t.StandbyOf(wire.NamespaceOf(spare.Key))
		off := setting.Known && !setting.On
		if _, has := r.sender.Standby(spare.Key); !off && (!has || r.sender.of(spare.Key).keepsCopiesAt(holder)) {
			continue
		}
		switch b := r.dir.Binding(spare.Key); {
		case !r.dir.Owns(b) || b.Id != spare.Id:
		case !off:
			r.sender.Confirm(b, func(copied Copied, ok bool) {
				if ok && copied.Revision != nil && copied.Holder != holder && !r.sender.of(spare.Key).keepsCopiesAt(holder) {
					r.release(holder, spare, b, copied.number, copied.Beat, nil)
				}
			})
		case r.needsNoCopy(b) && !r.lacksState(b, spare):
			r.t.Beat() // above that of any frame which the copy has matched
			r.release(holder, spare, b, r.local.states.Last(b.Id), r.t.OwnBeat(), &setting.Version)
		}
	}
}

// needsNoCopy reports whether this home is sure that no copy has anything to give one of its actors.
func (r *Releaser) needsNoCopy(b *wire.Binding) bool {
	_, unsurveyed := r.dir.Unsurveyed() // its disks may have gone back
	return r.dir.Serving() && !unsurveyed && !r.dir.Orphan(b) && !r.dir.InFlight(b.Key) && !r.sender.Withheld(b) &&
		!r.local.states.Note(states.Of(b)).Partial
}

// lacksState reports whether this home has no state of an actor, though a copy has some. Its disks have then gone back
// to before a move brought the actor, and the revision of no state would pass for one that continues the copy.
// An adoption brings no state, and its copies are kept until the recovery has ended.
func (r *Releaser) lacksState(b *wire.Binding, spare *wire.CopyVersion) bool {
	return directory.Adoption(b) == nil && spare.Revision.Compare(&wire.Revision{}) > 0 && r.local.states.Revision(b) == nil
}

func (r *Releaser) release(holder wire.DC, spare *wire.CopyVersion, b *wire.Binding, n states.SaveNumber, beat uint64, offSince *uint64) {
	// That no witness has shown a loss proves nothing: the holder may have answered the rejoin from other disks than it has now.
	ancestor := spare.Revision
	if ancestor == nil || !leadsToAny(&wire.CopyRecord{Revision: ancestor}, r.local.states.Ancestors(b, n)...) {
		ancestor = recoveredFrom(r.local.states, b, n)
	}
	r.confirmed[holder] = append(r.confirmed[holder], &wire.CopyVersion{
		Key: b.Key, Id: b.Id, Revision: n.Revision(b), Beat: beat, RecoveredFrom: ancestor, OffSince: offSince,
	})
	r.t.Timers.Set(&r.sending, r.t.Now)
}

func (r *Releaser) send() {
	for i, copies := range r.confirmed {
		holder, now := wire.DC(i), copies[:min(len(copies), MaxSpares)]
		if r.confirmed[i] = copies[len(now):]; len(r.confirmed[i]) > 0 {
			r.t.Timers.Set(&r.sending, r.t.Now+time.Millisecond)
		}
		switch {
		case len(now) == 0:
		case holder == r.t.DC():
			r.local.release(now)
		case r.dir.MayTell(holder):
			r.t.Send(wire.LeaderAddr(holder), &wire.ReleaseCopies{Beat: r.dir.BeatFor(holder), Copies: now})
		}
	}
}
