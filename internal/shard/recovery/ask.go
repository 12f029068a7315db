package recovery

import (
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

const (
	// maxQueries is how many actors one FindCopy names, and maxAsking how many may be waiting for their answers.
	maxQueries = 128
	maxAsking  = 2048
	// A state of up to inlineBytes comes with the answer. So the answers that wait for others take at most 32 MiB.
	inlineBytes = 16 << 10
)

// search is what the datacenters have said of one actor.
type search struct {
	query    *wire.CopyQuery
	own      *wire.CopyRecord // stands for the state that the actor has, or is nil
	off      bool             // the standby was, under the setting in the query
	answered uint32           // a bit for each datacenter, this one included
	evidence evidence

	best          *wire.Found   // the copy with the highest revision, or nil
	holder        wire.DC       // of that
	savedBy       time.Duration // its last Save was made before this
	completeUntil uint64        // as in its record
	hostVersion   uint64        // the highest in any copy. Two of one revision may differ in that
	// A copy may lack the receipts of calls whose idempotency keys Berth chose. It is then used only once they would have expired.
	// Otherwise a repeat of a call that it has saved would take effect again.
	usableAt time.Duration

	released bool   // some datacenter has had a copy, and has given it up
	seeded   uint64 // the latest time at which the home's standby had all of the namespace's state, or 0
	// The latest watermark that a holder stands for, and the latest that one has heard of from another.
	watermark, announced *wire.SeatWatermark
	partial              []*wire.PartialHolder
}

func later(a, b *wire.SeatWatermark) *wire.SeatWatermark {
	if b.Compare(a) > 0 {
		return b
	}
	return a
}

// source describes the binding under which the actor had the state that is wanted. Adopted says that it was another home's,
// and that this one has lost nothing since.
func (r *Recoverer) source(b *wire.Binding) (_ *wire.Adoption, adopted bool) {
	if a := directory.Adoption(b); a != nil && r.home.LossLife() <= b.HomeLife {
		return a, true
	}
	return &wire.Adoption{Home: b.Home, HomeLife: b.HomeLife, Generation: b.Generation, StateLost: b.StateLost}, false
}

// mustAnswer has a bit for each datacenter that may have the newest copy. A former home that has been replaced is left out only
// until this one loses data, since the replacement may have been the standby by then.
func (r *Recoverer) mustAnswer(b *wire.Binding) uint32 {
	bits := (1<<len(r.t.Cluster.Datacenters) - 1) &^ r.dir.Lost()
	if source, adopted := r.source(b); adopted {
		bits &^= uint32(r.spared(b, source))
	}
	return bits | 1<<r.t.DC()
}

// obstacle says what keeps an actor's recovery from going on, or returns nil.
func (r *Recoverer) obstacle(b *wire.Binding) *wire.Error {
	switch {
	case r.home.Swapping(b.Key) && r.noRoom():
		return r.t.DiskSpace().Refusal()
	case r.home.Swapping(b.Key):
		return wire.Errorf(wire.CodeUnavailable, "the actor's state has been recovered or restored, and is being put in place")
	case !r.dir.Serving():
		return wire.Errorf(wire.CodeUnavailable, "the actor's state cannot be recovered until its home has rejoined the other datacenters")
	case r.Prospects().unknown(b):
		return wire.Errorf(wire.CodeUnavailable, "the actor's home has lost state, and has yet to hear whether its namespace has a standby")
	}
	needed := r.mustAnswer(b)
	for i, datacenter := range r.t.Cluster.Datacenters {
		if dc := wire.DC(i); dc != r.t.DC() && needed&(1<<dc) != 0 && !r.dir.Hears(dc) {
			return wire.Errorf(wire.CodeUnavailable, "the actor's state cannot be recovered until %s, which may have the newest copy, is back or is declared lost", datacenter.Name)
		}
	}
	return nil
}

// ask sends each datacenter one question, about those of some actors for which it has yet to answer.
func (r *Recoverer) ask(batch []*job) {
	queries := make([][]*wire.CopyQuery, len(r.t.Cluster.Datacenters))
	for _, j := range batch {
		if j.giveUp == 0 {
			j.giveUp = r.t.Now + stallTimeout
		}
		r.t.Timers.Set(&j.timer, r.t.Now+resendAfter)
		if r.obstacle(j.binding) != nil {
			continue
		}
		if j.search.query == nil {
			j.search = r.searchFor(j)
			without, why := r.inventories.ruleOut(r, j.search.query)
			if j.search.answered = uint32(without); r.mustAnswer(j.binding)&^j.search.answered != 1<<r.t.DC() {
				r.counts[why]++
			}
		}
		missing := r.mustAnswer(j.binding) &^ j.search.answered
		for dc := range queries {
			if missing&(1<<dc) != 0 {
				queries[dc] = append(queries[dc], j.search.query)
			}
		}
		if missing == 0 { // the last datacenter has been declared lost, or a version was in flight
			r.choose(j)
		}
	}
	here := r.t.DC()
	for dc, asked := range queries {
		if len(asked) > 0 && wire.DC(dc) != here {
			r.t.Send(wire.LeaderAddr(wire.DC(dc)), &wire.FindCopy{Nonce: r.termNonce(), Queries: asked, InlineBytes: inlineBytes})
		}
	}
	for _, q := range queries[here] {
		r.Holder.Find(q, inlineBytes, func(found *wire.Found) { r.onFound(here, found) })
	}
}

// termNonce keeps out the answers to an earlier leader, which may be from before a later loss. Any answer to this leader
// stays true, since a copy cannot change until its actor has been recovered.
func (r *Recoverer) termNonce() uint64 {
	if r.nonce == 0 {
		r.nonce = r.t.Random() | 1
	}
	return r.nonce
}

func (r *Recoverer) searchFor(j *job) search {
	b := j.binding
	source, _ := r.source(b)
	setting := r.t.StandbyOf(wire.NamespaceOf(b.Key))
	s := search{off: !setting.On, query: &wire.CopyQuery{
		Binding: b, Home: source.Home, HomeLife: source.HomeLife, Arrival: source.Generation, Setting: setting.Version,
	}}
	if j.bare {
		return s
	}
	if revision := r.home.Revision(b); revision != nil {
		s.query.Has = r.home.Written(b)
		s.own = &wire.CopyRecord{Revision: revision, Traits: &wire.CopyTraits{Written: s.query.Has}}
	}
	return s
}

func (r *Recoverer) onFound(from wire.DC, found *wire.Found) {
	j := r.jobs[found.Key]
	if j == nil || j.stage != asking || j.search.query == nil || found.Version != j.binding.Version {
		return
	}
	s := &j.search
	s.answered, s.seeded = s.answered|1<<from, max(s.seeded, found.SeededUntil)
	s.watermark, s.announced = later(s.watermark, found.Seeded), later(s.announced, found.Announced)
	s.evidence.add(from, found, j.binding.Id)
	s.partial = append(s.partial, found.Partial...)
	switch record := found.Record; {
	case record.GetId() != j.binding.Id:
	case !record.HasState():
		s.released = s.released || record.Released
	default:
		s.consider(from, found, r.t.Now, from == r.t.DC())
	}
	if r.mustAnswer(j.binding)&^s.answered == 0 {
		r.choose(j)
	}
}

// consider keeps the newer of two copies. Two of one revision are the same state, so what either holder knows of it is true.
// But one may have receipts that the other lacks.
func (s *search) consider(from wire.DC, found *wire.Found, now time.Duration, local bool) {
	savedBy := now - time.Duration(found.UnchangedMs)*time.Millisecond
	s.hostVersion = max(s.hostVersion, found.Record.Traits.GetHostVersion())
	usableAt := time.Duration(0)
	if found.UnusableMs > 0 {
		usableAt = now + time.Duration(found.UnusableMs)*time.Millisecond
	}
	switch order := found.Record.CompareAge(s.best.GetRecord()); {
	case order > 0:
		s.best, s.holder, s.savedBy, s.completeUntil = found, from, savedBy, found.Record.CompleteUntil
		s.usableAt = usableAt
	case order == 0:
		s.savedBy, s.completeUntil = min(s.savedBy, savedBy), max(s.completeUntil, found.Record.CompleteUntil)
		if usableAt < s.usableAt || usableAt == s.usableAt && local {
			s.best, s.holder, s.usableAt = found, from, usableAt
		}
	}
}

// choose follows the last answer. It may end the batch.
func (r *Recoverer) choose(j *job) {
	b, s := j.binding, &j.search
	if r.dir.InFlight(b.Key) || !r.mayReplace(b) { // it may be about to leave. The job is nudged
		return
	}
	r.noteQueueing(r.t.Queueing)
	r.headroom.grow(r.t.Now, r.called.underWay())
	r.sweep.found(b.Key, r.t.Now)
	r.called.found(b.Key, r.t.Now)
	own := s.query.Has
	source, adopted := r.source(b)
	for _, p := range s.partial {
		if r.dir.Lost()&(1<<p.Holder) != 0 || r.t.Life(p.Holder) > p.HolderLife { // the only copy may have gone with it
			s.announced = later(s.announced, p.Since)
		}
	}
	if s.watermark.Compare(s.announced) < 0 { // it is a former standby's, and what the last one had is lost
		s.seeded = 0
	}
	if r.Holder.LostSince(source.Home, s.watermark) { // it may be, unknown to all who are left
		s.seeded = 0
	}
	s.seeded = max(s.seeded, source.SeededUntil)
	complete := r.complete(b, s)
	if !complete && r.widen(j) {
		return
	}
	if !complete && source.Undeclared { // its home may have lived on without it, and with a later watermark
		s.seeded = 0
	}
	doubted := !complete && (s.newerMayBeLost(source) || r.dir.Failover.Upset(b.Key, source.Home, source.HomeLife))
	declared := adopted && (!source.Undeclared || r.dir.DeclaredSince(source))
	usableAt := min(s.usableAt, s.savedBy+wire.BriefReceiptLife) // another holder may have had that revision for longer
	switch {
	case s.best == nil && own == nil && (complete || source.Generation == 0 && !s.released && s.seeded > 0 && b.Import == nil):
		// It has had only the one home, whose standby had everything at that time. So it had saved nothing by then.
		r.t.Note("recovered an actor that had no state")
		empty := Copy{Revision: new(wire.Revision), CompleteUntil: s.seeded, WrittenUntil: s.seeded, Accepted: declared, Complete: complete, Bare: j.bare}
		r.home.Replace(b, empty, true, func() { r.commit(j) }).Write(nil, true)
	case s.best == nil || s.best.Record.CompareAge(s.own) <= 0 && !r.arrivedBlank(b, s):
		r.keep(j, s.best != nil, doubted)
	case r.t.Now < usableAt:
		r.t.Note("put off a recovery until receipts had expired")
		j.readyAt, j.search = usableAt, search{}
		r.enter(j, expiring, nil)
		r.t.Timers.Set(&j.timer, j.readyAt)
		r.sweep.ended(b.Key)
		r.release(j)
	default:
		wallAtSave := r.t.Wall().Add(s.savedBy - r.t.Now)
		j.fetch = fetch{holder: s.holder, beside: own != nil, copy: Copy{
			Revision: s.best.Record.Revision, Traits: s.best.Record.Traits, Accepted: declared, Complete: complete, HostVersion: s.hostVersion,
			CompleteUntil: s.completeUntil, WrittenUntil: max(s.completeUntil, wire.Millis(wallAtSave)), NewerMayBeLost: doubted, Bare: j.bare,
		}}
		best := s.best
		if j.search = (search{}); own != nil {
			j.fetch.displaced = r.Holder.Displace(b, best.Record, r.home.CompleteUntil(b))
		}
		if best.Inline && !r.noRoom() && j.fetch.displaced == nil {
			r.write(j, best.Entries, true)
			break
		}
		j.giveUp = 0
		if r.enter(j, fetching, &r.fetching); r.needRoom(&j.fetch) != nil {
			r.release(j) // they are told why
		}
	}
	r.t.FlushIfFull()
}

// arrivedBlank reports whether an actor came here with no state, and the best copy shows that it has saved none since. It takes
// that copy, since a blank state that is merely kept looks like one that was lost.
func (r *Recoverer) arrivedBlank(b *wire.Binding, s *search) bool {
	return s.best.Record.CompareAge(s.own) == 0 && s.own.Revision.Seq == 0 && !b.StateLost && r.home.Blank(b)
}

func (r *Recoverer) keep(j *job, copied, newerMayBeLost bool) {
	r.t.Note("found no newer copy of an actor")
	r.home.Keep(j.binding, copied, newerMayBeLost)
	r.commit(j)
}
