package recovery

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/directory"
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
	doubtful [1 + directory.MaxEarlierAdoptions]quorum.Set // by adoption, the last one first
	named    quorum.Set
	released *wire.Revision // the highest for which a holder has given up its copy
	movedAs  uint64         // the highest wire.CopyRecord.MovedAs of any copy
	// These are as in any wire.Found.
	upset, mayYetVouch bool
}

func (e *evidence) add(from wire.DC, found *wire.Found, id string) {
	e.named |= quorum.Set(found.Holders)
	e.upset, e.mayYetVouch = e.upset || found.Upset, e.mayYetVouch || found.MayYetVouch
	for i := range e.doubtful {
		if found.Doubtful&(1<<i) != 0 {
			e.doubtful[i] = e.doubtful[i].With(from)
		}
	}
	if r := found.Record; r.GetId() == id && r.Released && r.Revision.Compare(e.released) > 0 {
		e.released = r.Revision
	}
	if r := found.Record; r.GetId() == id && r.HasState() {
		e.movedAs = max(e.movedAs, r.MovedAs)
	}
}

// spared returns the datacenters that the search for an adopted actor need not wait for.
func (r *Recoverer) spared(b *wire.Binding, source *wire.Adoption) quorum.Set {
	former, f := quorum.Of(source.Home), r.dir.Failover
	if source.FailoverLease == 0 {
		return former
	}
	within, named := namedHolders, f.HoldersFor(b.Key, source)
	if j := r.jobs[b.Key]; j != nil {
		within, named = j.scope, named|j.search.evidence.named
	}
	switch {
	case within == namedHolders:
		absent := r.t.Cluster.Everyone() &^ r.dir.InReach() &^ quorum.Set(r.dir.Lost())
		spared := former | f.Needless(source.Home, r.dir.InReach(), named)
		if absent&^spared != 0 && r.dir.InReach().Has(source.Home) && !r.dir.DeclaredSince(source) {
			return absent // a holder is out of reach, but the former home is back, and may vouch for its own state
		}
		return spared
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
	e, best, answered := &s.evidence, s.best.GetRecord().GetRevision(), quorum.Set(s.answered)
	if e.released.Compare(best) > 0 {
		return false // some standby has had a newer one
	}
	// With no copy it has answered no write, unless an earlier loss took its state. One that was being imported must not start empty.
	if best == nil && (len(b.LostLives) > 0 && source.StateLost || b.Import != nil) {
		return false
	}
	// Nothing is copied while the standby is off. So if it has ever been, the home must have sent its state again since.
	sentSince := !s.off && (s.query.Setting <= 1 || s.seeded > 0 || s.best.GetRecord().GetSetting() == s.query.Setting)
	silent := r.t.Cluster.Everyone() &^ quorum.Set(r.dir.Lost()) &^ answered

	// Going back to the home that wrote the copy, each must have answered nothing newer. Either it or its holders can show that.
	holdersVouch, doubtsNow := false, r.dir.Failover.Doubts(b.Key, source)
	for i, a := range directory.FormerHomes(source) {
		home, wrote, missing := quorum.Of(a.Home), best.GetArrival() == a.Generation, silent
		if i == 0 && wrote { // a home names the holders of only its own state
			missing &^= r.dir.Failover.Needless(a.Home, answered, e.named)
		}
		// The answers may be from before a holder was declared lost. A former home keeps no such account of its own holders.
		upset := doubtsNow&(1<<i) != 0
		if a.Home == r.t.DC() {
			upset = r.dir.Lost() != 0
		}
		holdersVouch = (e.doubtful[i]|missing)&^home == 0 && sentSince && !upset
		homeVouches := answered&^e.doubtful[i]&home != 0
		if a.FailoverLease == 0 || !holdersVouch && !homeVouches {
			return false
		}
		if arrivedWith := e.movedAs != 0 && e.movedAs == a.Generation; wrote || arrivedWith {
			return true
		}
	}
	// A move brought it to the earliest of them, and the home before that is one of the holders.
	return holdersVouch && len(source.Earlier) < directory.MaxEarlierAdoptions
}

// newerMayBeLost reports whether a second fault may have taken a newer copy than the best, of a search that is not complete.
func (s *search) newerMayBeLost(source *wire.Adoption) bool {
	best := s.best.GetRecord().GetRevision()
	fromBeforeALoss := source.StateLost && best.GetArrival() != source.Generation
	return s.off || s.evidence.upset || s.evidence.released.Compare(best) > 0 || source.Undeclared || fromBeforeALoss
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
	case j.search.evidence.mayYetVouch: // to go on now would report a loss after nothing but restarts
		r.t.Note("waited for the former home of an actor that had failed over")
		j.search = search{}
		r.t.Timers.Set(&j.timer, r.t.Now+resendAfter)
		return true
	default:
		return false
	}
	r.t.Timers.Set(&j.timer, r.t.Now)
	return true
}
