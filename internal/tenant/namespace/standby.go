package namespace

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// StandbyByDefault says whether a new namespace's state is copied to a second datacenter unless an operator chooses otherwise.
// That includes those that a new cluster is founded with.
const StandbyByDefault = true

// FoundWithStandby sets what was chosen for the founding namespaces. It must come before any other use of the Set.
func (s *Set) FoundWithStandby(on bool) {
	for _, name := range s.founding {
		s.Get(name).Standby = wire.ChooseStandby(on)
	}
	s.refreshStandby()
}

// StandbySettings returns every namespace's setting, or nil until the Set is Complete. Before then a founding namespace
// has the record that it was founded with, which may say off of one that has been turned on since.
func (s *Set) StandbySettings() *wire.StandbySettings {
	if !s.Complete() {
		return nil
	}
	return s.standby.Load()
}

// NoteAsOf says that the Set has every record that a majority of the voters had at a time on clock.Now.
func (s *Set) NoteAsOf(at time.Duration) { s.asOf.Store(int64(at)) }

// AsOf returns the time of the last NoteAsOf, or 0.
func (s *Set) AsOf() time.Duration { return time.Duration(s.asOf.Load()) }

// NoteSaved takes the records that the datacenter's shard has while it does not serve. They may be out of date, so the Set does not learn them.
func (s *Set) NoteSaved(records []*wire.Namespace) {
	byName := maps.Clone(*s.records.Load())
	for _, r := range records {
		if r.Version > byName[r.Name].GetVersion() {
			byName[r.Name] = r
		}
	}
	s.saved.Store(wire.NewStandbySettings(slices.Collect(maps.Values(byName))...))
}

// SavedStandbySettings returns the settings as of NoteSaved, or nil.
func (s *Set) SavedStandbySettings() *wire.StandbySettings { return s.saved.Load() }

// refreshStandby keeps the old settings if they still hold, since leaders compare their addresses.
func (s *Set) refreshStandby() {
	next := wire.NewStandbySettings(s.All()...)
	if old := s.standby.Load(); old == nil || !old.Equal(next) {
		s.standby.Store(next)
	}
}
