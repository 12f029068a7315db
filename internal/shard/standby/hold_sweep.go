package standby

import (
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	sweepEvery = lead.ConfirmEvery // in a turn that the leader takes anyway
	// Between passes the sweep rests for minRest. While it finds little to do, it also rests about idleRest ticks after each step.
	// So a shard then reads about 50 records a second, however many it has, and the shards do not all hold up callers at once.
	// A node that leads more than restingShards rests longer in proportion, and so reads no more in all.
	minRest       = 2 * time.Second
	idleRest      = 20
	restingShards = 4
	// much is more records in one step than moves and large states account for.
	much = 8
	// Most of a short scan's cost is for its start. So a hurried pass that finds little reads so many steps' records at once, as seldom.
	stepsAtOnce = 8
	// abandonedAfter is how long a transfer may have no page before its pages are erased.
	abandonedAfter = 10 * time.Minute
)

// sweeper visits every record, a few at each tick, and does what no message will ask for. Nothing but the records says what
// is to be done, so a new leader needs no list of it.
type sweeper struct {
	t        *lead.Term
	records  *records
	journals *journals
	spares   *spares
	tally    setAsideTally

	settings  *wire.StandbySettings // when the pass began
	next      string                // empty between passes
	reading   bool                  // its next page
	restUntil time.Duration
	found     bool // the last page had much to do
	hurry     int  // passes that are yet to end before it rests between steps again
}

func (s *sweeper) step() {
	changed := s.settings != s.t.StandbySettings() // as they have at the start of a term
	if s.reading || s.t.Now < s.restUntil && !changed {
		return
	}
	if s.next == "" && changed {
		s.settings, s.hurry = s.t.StandbySettings(), max(1, s.hurry)
	}
	limit := MaxSpares
	if s.reading = true; s.hurry > 0 && s.next != "" && !s.found {
		limit *= stepsAtOnce
	}
	s.records.scanBeside(s.next, limit, s.onPage)
}

func (s *sweeper) onPage(page []keyedRecord, next string) {
	s.reading, s.next = false, next
	var keys []string
	for _, r := range page {
		if len(keys) == MaxSpares { // each costs the leader a read
			s.next = r.key
			break
		}
		if s.tally.visit(r.record); s.spares.spare(r.key, r.record) || r.record.Transfer != nil {
			keys = append(keys, r.key)
		}
	}
	for _, key := range keys {
		if r := s.records.get(key); r != nil { // the scan missed what is yet to commit
			s.tend(key, r)
		}
	}
	if s.found = len(keys) >= much; s.found || s.records.setAsideChanged { // which only a whole pass can count
		s.hurry, s.records.setAsideChanged = 2, false
	}
	if s.next == "" {
		s.tally.endPass()
		s.hurry = max(0, s.hurry-1)
		s.rest(minRest)
	} else if s.hurry == 0 {
		s.rest((idleRest + (time.Duration(s.t.Shard)+time.Duration(s.t.DC()))%5) * sweepEvery)
	} else if !s.found && len(page) > MaxSpares {
		s.rest((stepsAtOnce - 1) * sweepEvery)
	}
}

func (s *sweeper) rest(usual time.Duration) {
	if s.hurry == 0 {
		led := s.t.Cluster.Shards / max(1, len(s.t.Roster.NodesOf(s.t.DC())))
		usual *= time.Duration(max(1, led/restingShards))
	}
	s.restUntil = s.t.Now + usual
}

// turnedOff reports whether a namespace has been turned off since a copy was last acknowledged. This node may know less than the
// leader that acknowledged it did.
func turnedOff(t *lead.Term, key string, r *wire.CopyRecord) bool {
	setting := t.StandbyOf(wire.NamespaceOf(key))
	return setting.Known && !setting.On && setting.Version >= r.Setting
}

func (s *sweeper) tend(key string, r *wire.CopyRecord) {
	if s.spares.spare(key, r) {
		s.spares.suspect(key)
	}
	if r.Transfer.GetApplying() {
		s.journals.start(key)
	}
	abandoned := r.Transfer != nil && !r.Transfer.Applying && (s.records.since(r.Transfer.HeardAt) >= abandonedAfter || turnedOff(s.t, key, r))
	if abandoned {
		s.records.dropTransfer(r)
		s.records.put(key, r)
	}
}
