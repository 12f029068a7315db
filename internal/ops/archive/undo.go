package archive

import (
	"context"
	"slices"

	"berth.dev/berth/internal/wire"
)

// Preserved says what became of some keys that a restore is about to change. One that is in neither map has moved.
type Preserved struct {
	// States has the number that each state had before it was read. While an actor has that number, the archive has its state.
	// One that has no state, or waits for a restore, has nothing to lose, and is here too.
	States map[string]*wire.Change
	// Unread says why each of the others is not in the archive.
	Unread map[string]string
}

func (p *Preserved) add(changes []*wire.Change, s *shardPass) {
	for _, c := range changes {
		if _, barred := s.barred[wire.NamespaceOf(c.Key)]; barred {
			p.Unread[c.Key] = "its namespace may not be archived in " + s.series.datacenter()
		} else if reason, unread := s.unread[c.Key]; unread && reason != wire.AwaitsRestore {
			p.Unread[c.Key] = reason
		} else {
			p.States[c.Key] = &wire.Change{Version: c.Version, Generation: c.Generation, Seq: c.Seq}
		}
	}
}

// Preserve stores how some keys of one home stand, which a restore is about to change. They go in a series of their own,
// so that a restore need not race the datacenter's passes.
func (a *Archiver) Preserve(ctx context.Context, home string, keys []string) (*Preserved, error) {
	here, err := Terms(ctx, a.Ask)
	if err != nil {
		return nil, err
	}
	_, undo, err := a.open(a.vault(ctx), here, undoPrefix+home)
	if err != nil {
		return nil, err
	}
	return a.newPass(undo, here).only(keys)
}

// OfRestores returns a Reader of only what restores have stored. That is all that BeforeRestores needs, and usually a small part.
func (r *Reader) OfRestores() *Reader {
	own := slices.DeleteFunc(slices.Clone(r.series), func(s *series) bool { return !s.isUndo() })
	return &Reader{Cluster: r.Cluster, Shards: r.Shards, series: own}
}

// BeforeRestores returns how a key stood just before a restore first changed it after the moment, or nil if none has tried.
// If none has succeeded, that is how it stood at the last try: see State.Untouched.
//
// No one time has those states. An actor that was busy is archived again later, by when a pass may have seen others as restored.
// So this goes by the restores' own records. Each names the restore that had last changed its key, and so shows whether the
// one before it was followed by a change.
func (m *Moment) BeforeRestores(h History) *State {
	tries := slices.DeleteFunc(h.InOrder(), func(r Record) bool { return !r.BeforeRestore() || r.Began < m.at })
	if len(tries) == 0 {
		return nil
	}
	last := 0
	for last+1 < len(tries) && tries[last+1].RestoredBy == tries[0].RestoredBy {
		last++
	}
	state := m.stateOf(tries[last])
	if state.Kind != wire.ArchiveRecord_STATE {
		state.Gap = m.gapIn(state.Record)
	}
	return state
}

// Untouched reports whether it is known that no restore has changed a key since one of BeforeRestores' states.
func (s *State) Untouched(now *wire.Change) bool {
	if s.Kind == wire.ArchiveRecord_DESTROYED {
		return now.GetRestoredBy() == 0
	}
	numbered := now.GetGeneration() != 0 || now.GetSeq() != 0 // or else its home may not have answered
	return now.GetId() == s.Id && now.RestoredBy == s.RestoredBy && numbered && !now.Unsettled
}
