package standby

import (
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A copy is spare if its holder is not the standby of the actor's home. It may still be the only one outside that home, so
// the holder asks, and keeps it until the home says that its standby has a higher one. Asking in error does no harm.
//
// While the standby is off every copy is spare, and may be all that is left of its actor. It goes once the home says that it has the state itself.

const (
	// streamSilence is how long a home may send no frame of its stream before this datacenter doubts that it is the standby.
	streamSilence = 5 * time.Second
	// maxSuspects bounds the keys that wait to be asked about. The sweep finds any others.
	maxSuspects = 1 << 14
	// MaxSpares is how many copies a shard may ask about at once.
	MaxSpares = 256
	// It asks about so many suspects in a step, and rests at least this long after each. A home that returns from a failover has
	// tens of thousands, and to release one takes as long as several calls.
	suspectsPerStep, suspectsEvery = 16, 15 * time.Millisecond
)

// Keep turns the state of an actor that has left this home into a copy, and reports whether it has. Otherwise the caller
// erases it. If the actor has moved to this home's own standby, no other copy is outside its new home.
//
// It is given the generation at which these disks show that the actor stopped, and the highest version of any host that ran it.
func (h *Holder) Keep(old, next *wire.Binding, state states.Whole, lastGeneration, hostVersion uint64) bool {
	setting := h.t.StandbyOf(wire.NamespaceOf(old.Key))
	mayBeOn := setting.On || !setting.Known && len(h.t.Progress.Streams) > 0
	// A move takes its generation from the placement. Disks that lack that may also lack writes from before the move.
	sawMove := next.Version == old.Version+1 && next.Generation == lastGeneration && directory.Adoption(next) == nil
	// An adoption takes no state along, whatever the setting, and its new home is yet to ask for this. Nor did a move from other disks take this state.
	mayBeWanted := old.FailoverLease != 0 || !sawMove && h.t.ClusterVersion() >= wire.Version2
	if !mayBeOn && !mayBeWanted || !next.Live() || next.Id != old.Id {
		return false
	}
	own, last := state.Copy, state.Number
	// An empty copy, with the lowest revision of all, shows that an actor had saved nothing. Otherwise it would be held for a restore.
	neverSaved := sawMove && old.Generation == 0 && !next.StateLost
	note := h.states.Note(own)
	if note.Partial || last == (states.SaveNumber{}) && h.states.Revision(old) == nil && !neverSaved {
		return false
	}
	revision := last.Revision(old)
	r := h.records.get(old.Key)
	if r == nil {
		r = newRecord(next)
	}
	// A released record may have the very revision that this home last sent.
	if order := r.Revision.Compare(revision); order > 0 || order == 0 && !r.Released {
		return false
	}
	h.records.retire(r, revision, recoveredFrom(h.states, old, last))
	h.records.dropTransfer(r)
	if state.Gone { // with no record, this home would vouch to a failover that the actor had saved nothing
		r.Revision, r.Beat, r.Released, r.Traits = revision, h.t.OwnBeat(), true, nil
		h.records.put(old.Key, r)
		return false
	}
	h.t.Note("kept a copy of an actor that had left")
	if sawMove {
		h.states.EraseSettledUncopied(own.Under(old))
	} else {
		h.states.EraseUncopied(own.Under(old))
	}
	due, has := h.states.Read(own, wire.DueKey)
	r.Revision, r.Released, r.Copy, r.Due = revision, false, own.Number, parseDue(due, !has)
	// This home may just have confirmed that very revision, to release an earlier copy here. That must not release this one.
	r.Beat, r.MayHaveReceipts = h.t.OwnBeat(), true
	r.Traits, r.ChangedAt, r.Setting = &wire.CopyTraits{HostVersion: hostVersion, StateBytes: state.StateBytes}, h.records.age(), max(r.Setting, setting.Version)
	if note.SizeVT() > 0 {
		r.Traits.Note = note
	}
	if written := h.states.Written(old.Id); own == states.Of(old) && written != last {
		r.Traits.Written = written.Revision(old)
	}
	if sawMove && last.Generation < next.Generation { // or else it has been marked since it was sent
		r.MovedAs = next.Generation
	}
	noteDescent(r, next.Descent)
	if sawMove && int(old.Home) < len(next.LeftAt) {
		r.CompleteUntil = next.LeftAt[old.Home]
	}
	h.records.put(old.Key, r)
	h.spares.suspect(old.Key)
	return true
}

// release gives up each copy that is below what its home's standby has acknowledged, or what a home with no standby has.
func (h *Holder) release(acknowledged []*wire.CopyVersion) {
	for _, v := range acknowledged {
		r := h.records.get(v.Key)
		if !r.HasState() || r.Id != v.Id || r.Transfer.GetApplying() || !below(r, v.Revision, v.Beat) {
			continue
		}
		if v.OffSince != nil && (*v.OffSince < r.Setting || v.Revision.GetArrival() != r.Arrival) { // it has had a standby, or another home, since
			continue
		}
		h.t.Note("released a spare copy")
		h.coverage.noteRelease(r.Home, wire.NamespaceOf(v.Key), v.Beat)
		erase := h.states.Erase
		if h.records.durable(v.Key) {
			erase = h.states.EraseSettled
		}
		h.records.retireWith(erase, r, v.Revision, v.RecoveredFrom)
		// The record stays, or a late whole state would bring back an older copy that nobody knows of.
		r.Revision, r.Beat, r.Released, r.Traits = v.Revision, v.Beat, true, nil
		r.Setting = max(r.Setting, v.GetOffSince())
		h.records.put(v.Key, r)
		h.t.FlushIfFull()
	}
}

// spares asks homes about the copies that seem to be spare.
type spares struct {
	t       *lead.Term
	dir     *directory.Directory
	records *records
	local   func(*wire.SpareCopies) // for actors that are now homed in this very datacenter

	streamedAt map[source]time.Duration
	began      time.Duration // a new leader has had no time to hear
	suspects   []string
	suspected  map[string]bool
	job        lead.Job // asks about them, and is charged for the releases
}

func newSpares(t *lead.Term, dir *directory.Directory, records *records) *spares {
	s := &spares{
		t: t, dir: dir, records: records, local: func(*wire.SpareCopies) {}, suspected: map[string]bool{},
		streamedAt: map[source]time.Duration{}, began: t.Now,
	}
	s.job.Step = s.ask
	return s
}

// source is one of a home's senders.
type source struct {
	home   wire.DC
	within wire.Within
}

// streaming notes that a home takes this datacenter for the standby of the namespaces that have some list.
func (s *spares) streaming(home wire.DC, within wire.Within) {
	s.streamedAt[source{home, within}] = s.t.Now
}

// spare reports whether a copy seems to be spare, and its home can be asked.
func (s *spares) spare(key string, r *wire.CopyRecord) bool {
	if !r.HasState() || r.Home == s.t.DC() {
		return r.HasState()
	}
	if turnedOff(s.t, key, r) {
		return s.dir.Hears(r.Home)
	}
	within := s.t.StandbyOf(wire.NamespaceOf(key)).Within
	silent := s.t.Now-max(s.began, s.streamedAt[source{r.Home, within}]) >= streamSilence
	return (silent || !s.dir.Closure.Standbys(r.Home, within).Has(s.t.DC())) && s.dir.Hears(r.Home)
}

// Shed gives up the pages that have come of a copy which this datacenter may not hold, and asks for the release of the rest.
func (h *Holder) Shed(key string) {
	if r := h.records.get(key); r != nil && r.Transfer != nil && !r.Transfer.Applying {
		h.records.dropTransfer(r)
		h.records.put(key, r)
	}
	h.spares.suspect(key)
}

// suspect has a copy looked at soon.
func (s *spares) suspect(key string) {
	if !s.suspected[key] && len(s.suspects) < maxSuspects {
		s.suspects, s.suspected[key] = append(s.suspects, key), true
	}
}

// ask asks once about some of the suspects. If an answer is lost, the sweep finds the copy again.
func (s *spares) ask() {
	if len(s.suspects) == 0 || !s.dir.Serving() {
		return
	}
	s.t.Background(&s.job, suspectsEvery)
	keys := s.suspects[:min(len(s.suspects), suspectsPerStep)]
	s.suspects = s.suspects[len(keys):]
	for _, key := range keys {
		delete(s.suspected, key)
	}
	s.askAbout(keys)
}

// AskToRelease asks at once about up to MaxSpares copies, for a caller that sets its own pace.
func (h *Holder) AskToRelease(keys []string) { h.spares.askAbout(keys) }

func (s *spares) askAbout(keys []string) {
	byHome := make([]wire.SpareCopies, len(s.t.Cluster.Datacenters))
	for _, key := range keys {
		if r := s.records.get(key); s.spare(key, r) {
			byHome[r.Home].Copies = append(byHome[r.Home].Copies, &wire.CopyVersion{Key: key, Id: r.Id, Revision: r.Revision, Beat: r.Beat})
		}
	}
	for i := range byHome {
		switch home, m := wire.DC(i), &byHome[i]; {
		case len(m.Copies) == 0:
		case home == s.t.DC():
			s.local(m)
		default:
			s.t.SendNow(wire.LeaderAddr(home), m)
		}
	}
}
