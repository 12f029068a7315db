package recovery

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// An actor that had a failover lease has answered nothing that was not in a second datacenter. So unless a copy has gone missing,
// the newest is *complete*, and the actor goes on as it would after the death of its host. If one may have, nobody has consented
// to a loss. The recovery then waits for the former home, until that is back or is declared lost.

// complete reports whether a search has found all that an actor's callers have been told of.
func (r *Recoverer) complete(b *wire.Binding, s *search) bool {
	source, adopted := r.source(b)
	if !adopted || source.FailoverLease == 0 {
		return false
	}
	former := uint32(1) << source.Home
	formerVouches := s.answered&^s.doubtful&former != 0
	// Turning the standby off erases copies. So if that has ever been done, the home must have sent its state again since.
	sentSince := s.query.Setting <= 1 || s.seeded > 0 || s.best.GetRecord().GetSetting() == s.query.Setting
	holdersVouch := s.doubtful&^former == 0 && sentSince
	if s.best != nil {
		return holdersVouch || formerVouches && s.best.Record.Revision.Arrival == source.Generation
	}
	// It has answered no write, unless an earlier loss took its state. One that was being imported must not start empty.
	return !s.released && len(b.LostLives) == 0 && b.Import == nil && (holdersVouch || formerVouches && source.Generation == 0)
}

// awaitsFormerHome reports whether a job has found too little without the home that its actor has failed over from.
func (r *Recoverer) awaitsFormerHome(b *wire.Binding) bool {
	j := r.jobs[b.Key]
	return j != nil && j.incomplete && !r.dir.DeclaredSince(directory.Adoption(j.binding))
}

// askFormerHome reports whether a search that is not complete must go on.
func (r *Recoverer) askFormerHome(j *job) bool {
	source, adopted := r.source(j.binding)
	if !adopted || r.dir.DeclaredSince(source) || j.search.answered&(1<<source.Home) != 0 {
		return false
	}
	r.t.Note("waited for the former home of an actor that had failed over")
	j.incomplete = true
	r.t.Timers.Set(&j.timer, r.t.Now)
	return true
}
