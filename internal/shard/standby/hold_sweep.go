package standby

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	sweepEvery = lead.ConfirmEvery // in a turn that the leader takes anyway
	// Between passes the sweep rests for at least minRest. After a pass that found nothing to do, it rests idleRest times as
	// long as that took. So an idle shard reads at most about 50 records a second, however many it has.
	minRest  = 2 * time.Second
	idleRest = 20
	// abandonedAfter is how long a transfer may have no page before its pages are erased.
	abandonedAfter = 10 * time.Minute
)

// sweeper visits every record, a few at each tick, and does what no message will ask for. Nothing but the records says what
// is to be done, so a new leader needs no list of it.
type sweeper struct {
	t        *lead.Term
	records  *records
	coverage *coverage
	journals *journals
	spares   *spares

	settings  *wire.StandbySettings // when the pass began
	next      string                // empty between passes
	beganAt   time.Duration
	restUntil time.Duration
	found     bool // something to do in this pass
}

func (s *sweeper) step() {
	if s.next == "" {
		if s.t.Now < s.restUntil && s.settings == s.t.StandbySettings() {
			return
		}
		s.settings, s.beganAt, s.found = s.t.StandbySettings(), s.t.Now, false
	}
	var keys []string
	s.next = s.records.scan(s.next, MaxSpares, func(key string, r *wire.CopyRecord) {
		if s.off(key, r) || s.spares.spare(key, r) || r.Transfer != nil || slices.ContainsFunc(r.SetAside, s.expired) {
			keys = append(keys, key)
		}
	})
	for _, key := range keys {
		if r := s.records.get(key); r != nil { // the scan missed what is yet to commit
			s.found = true
			s.tend(key, r)
		}
	}
	if s.restUntil = s.t.Now + minRest; !s.found {
		s.restUntil += idleRest * (s.t.Now - s.beganAt)
	}
}

// off reports whether a namespace has been turned off since a copy was last acknowledged. This node may know less than the
// leader that acknowledged it did.
func (s *sweeper) off(key string, r *wire.CopyRecord) bool {
	setting := s.t.StandbyOf(wire.NamespaceOf(key))
	return setting.Known && !setting.On && setting.Version >= r.Setting
}

func (s *sweeper) expired(old *wire.CopySetAside) bool { return old.Expires <= s.records.age() }

func (s *sweeper) tend(key string, r *wire.CopyRecord) {
	if s.off(key, r) {
		s.t.Note("erased a copy whose standby was off")
		namespace := wire.NamespaceOf(key)
		s.coverage.noteErasure(namespace, s.t.StandbyOf(namespace).Version)
		s.records.erase(key, r)
		return
	}
	if s.spares.spare(key, r) {
		s.spares.suspect(key)
	}
	if r.Transfer.GetApplying() {
		s.journals.start(key)
	}
	abandoned := r.Transfer != nil && !r.Transfer.Applying && s.records.since(r.Transfer.HeardAt) >= abandonedAfter
	if abandoned {
		s.records.dropTransfer(r)
	}
	if abandoned || slices.ContainsFunc(r.SetAside, s.expired) {
		s.records.dropSetAside(r, s.expired)
		s.records.put(key, r)
	}
}
