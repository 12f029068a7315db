package recovery

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// An actor that had a failover lease has answered nothing that was not in a second datacenter. So unless a copy has gone missing,
// the newest is *complete*, and the actor goes on as it would after the death of its host. Nobody has consented to any loss,
// so a search that cannot show that much is widened, and waits for whoever it must.

// scope is whom such a search must hear from.
type scope int

const (
	namedHolders scope = iota // and all others that are in reach. See directory/failover_holders.go
	allOthers
	formerHomeToo // until that is declared lost
)

// evidence is what the answers say of copies that the search has not found.
type evidence struct {
	doubtful, named quorum.Set
	released        *wire.Revision // the highest for which a holder has given up its copy
}

func (e *evidence) add(from wire.DC, found *wire.Found, id string) {
	if e.named |= quorum.Set(found.Holders); found.Doubtful {
		e.doubtful = e.doubtful.With(from)
	}
	if r := found.Record; r.GetId() == id && r.Released && r.Revision.Compare(e.released) > 0 {
		e.released = r.Revision
	}
}

// spared returns the datacenters that the search for an adopted actor need not wait for.
func (r *Recoverer) spared(b *wire.Binding, source *wire.Adoption) quorum.Set {
	former, f := quorum.Of(source.Home), r.dir.Failover
	if source.FailoverLease == 0 {
		return former
	}
	within, named := namedHolders, f.Holders(source.Home)
	if j := r.jobs[b.Key]; j != nil {
		within, named = j.scope, named|j.search.evidence.named
	}
	switch {
	case within == namedHolders:
		return former | f.Needless(source.Home, r.dir.InReach(), named)
	case within == allOthers || r.dir.DeclaredSince(source):
		return former
	}
	return 0
}

// unasked returns the datacenters, other than the former home, that a search has gone without.
func (r *Recoverer) unasked(s *search, source *wire.Adoption) quorum.Set {
	return r.t.Cluster.Everyone() &^ quorum.Set(r.dir.Lost()|s.answered) &^ quorum.Of(source.Home)
}

// complete reports whether a search has found all that an actor's callers have been told of.
func (r *Recoverer) complete(b *wire.Binding, s *search) bool {
	source, adopted := r.source(b)
	if !adopted || source.FailoverLease == 0 {
		return false
	}
	e, former, answered := &s.evidence, quorum.Of(source.Home), quorum.Set(s.answered)
	// State from before the actor came to its former home may be anywhere, and that home may never have had it.
	fromFormerHome := s.best.GetRecord().GetRevision().GetArrival() == source.Generation
	if e.released.Compare(s.best.GetRecord().GetRevision()) > 0 {
		return false // some standby has had a newer one
	}
	if unasked := r.unasked(s, source); unasked != 0 && (!fromFormerHome || unasked&^r.dir.Failover.Needless(source.Home, answered, e.named) != 0) {
		return false
	}
	// With no copy it has answered no write, unless an earlier loss took its state. One that was being imported must not start empty.
	if s.best == nil && (len(b.LostLives) > 0 || b.Import != nil) {
		return false
	}
	// Turning the standby off erases copies. So if that has ever been done, the home must have sent its state again since.
	sentSince := s.query.Setting <= 1 || s.seeded > 0 || s.best.GetRecord().GetSetting() == s.query.Setting
	return e.doubtful&^former == 0 && sentSince || answered&^e.doubtful&former != 0 && fromFormerHome
}

// widen reports whether a search that is not complete must go on.
func (r *Recoverer) widen(j *job) bool {
	switch source, adopted := r.source(j.binding); {
	case !adopted || source.FailoverLease == 0:
		return false
	case r.unasked(&j.search, source) != 0:
		j.scope = allOthers
	case !r.dir.DeclaredSince(source) && !quorum.Set(j.search.answered).Has(source.Home):
		r.t.Note("waited for the former home of an actor that had failed over")
		j.scope = formerHomeToo
	default:
		return false
	}
	r.t.Timers.Set(&j.timer, r.t.Now)
	return true
}
