package standby

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	sweepEvery = lead.ConfirmEvery // in a turn that the leader takes anyway
	// Between passes the sweep rests for minRest. While it finds little to do, it also rests about idleRest ticks after each step.
	// So a shard then reads about 50 records a second, however many it has, and the shards do not all hold up callers at once.
	minRest  = 2 * time.Second
	idleRest = 20
	// much is more records in one step than moves and large states account for.
	much = 8
	// abandonedAfter is how long a transfer may have no page before its pages are erased.
	abandonedAfter = 10 * time.Minute
)

// sweeper visits every record, a few at each tick, and does what no message will ask for. Nothing but the records says what
// is to be done, so a new leader needs no list of it.
type sweeper struct {
	t        *lead.Term
	dir      *directory.Directory
	records  *records
	journals *journals
	spares   *spares

	settings  *wire.StandbySettings // when the pass began
	next      string                // empty between passes
	restUntil time.Duration
	hurry     int // passes that are yet to end before it rests between steps again
}

func (s *sweeper) step() {
	changed := s.settings != s.t.StandbySettings() // as they have at the start of a term
	if s.t.Now < s.restUntil && !changed {
		return
	}
	if s.next == "" && changed {
		s.settings, s.hurry = s.t.StandbySettings(), 1
	}
	var keys []string
	s.next = s.records.scan(s.next, MaxSpares, func(key string, r *wire.CopyRecord) {
		if s.newlyOff(key, r) || s.listChanged(key, r) || s.spares.spare(key, r) || r.Transfer != nil || slices.ContainsFunc(r.SetAside, s.expired) {
			keys = append(keys, key)
		}
	})
	for _, key := range keys {
		if r := s.records.get(key); r != nil { // the scan missed what is yet to commit
			s.tend(key, r)
		}
	}
	if len(keys) >= much {
		s.hurry = 2
	}
	if s.next == "" {
		s.restUntil, s.hurry = s.t.Now+minRest, max(0, s.hurry-1)
	} else if s.hurry == 0 {
		s.restUntil = s.t.Now + (idleRest+(time.Duration(s.t.Shard)+time.Duration(s.t.DC()))%5)*sweepEvery
	}
}

// turnedOff reports whether a namespace has been turned off since a copy was last acknowledged. This node may know less than the
// leader that acknowledged it did.
func turnedOff(t *lead.Term, key string, r *wire.CopyRecord) bool {
	setting := t.StandbyOf(wire.NamespaceOf(key))
	return setting.Known && !setting.On && setting.Version >= r.Setting
}

// expired is false while a loss awaits its release, since the copy may be all that is left of the writes which that took.
// Any datacenter's loss counts: the actor may have moved since, and the copy does not say which home it came from.
func (s *sweeper) expired(old *wire.CopySetAside) bool {
	return old.Expires <= s.records.age() && !s.dir.Holds().AnyReportUnreleased()
}

// newlyOff reports whether a record has yet to be tidied since then.
func (s *sweeper) newlyOff(key string, r *wire.CopyRecord) bool {
	return turnedOff(s.t, key, r) && r.Setting < s.t.StandbyOf(wire.NamespaceOf(key)).Version
}

func (s *sweeper) unlisted(key string) bool {
	return !s.t.StandbyOf(wire.NamespaceOf(key)).Within.Allows(s.t.DC())
}

// listChanged reports whether some wire.CopySetAside.BlocksList is out of date.
func (s *sweeper) listChanged(key string, r *wire.CopyRecord) bool {
	return slices.ContainsFunc(r.SetAside, func(old *wire.CopySetAside) bool {
		return s.t.StandbyOf(wire.NamespaceOf(key)).On && old.BlocksList != s.unlisted(key)
	})
}

func (s *sweeper) tend(key string, r *wire.CopyRecord) {
	if s.listChanged(key, r) {
		for _, old := range r.SetAside {
			old.BlocksList = s.unlisted(key)
		}
		s.records.put(key, r)
	}
	// Those that are set aside may be all that is left of some writes. So an "off" erases only the ones that a list has failed for,
	// whose error says so. The copy itself waits for its home's release.
	if s.newlyOff(key, r) {
		s.records.dropSetAside(r, (*wire.CopySetAside).GetBlocksList)
		r.Setting = s.t.StandbyOf(wire.NamespaceOf(key)).Version
		s.records.put(key, r)
	}
	if s.spares.spare(key, r) {
		s.spares.suspect(key)
	}
	if r.Transfer.GetApplying() {
		s.journals.start(key)
	}
	abandoned := r.Transfer != nil && !r.Transfer.Applying && (s.records.since(r.Transfer.HeardAt) >= abandonedAfter || turnedOff(s.t, key, r))
	if abandoned {
		s.records.dropTransfer(r)
	}
	if abandoned || slices.ContainsFunc(r.SetAside, s.expired) {
		s.records.dropSetAside(r, s.expired)
		s.records.put(key, r)
	}
}
