// Package changes tells an archive which of a shard's actors have changed since its last pass. It is pure.
//
// The log is only in the leader's memory, and only from when an archive first asks. So a write costs nothing on disk, and with no
// archive one comparison. A leader whose log does not reach back far enough lists all of its keys instead, with the numbers of their
// states, and the archive compares those with its own. That is always right, so the log may be dropped at any time.
package changes

import (
	"maps"
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// maxBytes bounds a shard's log. It is about 80,000 actors.
	maxBytes = 8 << 20
	// maxPeriods lets several archives follow one log, each at its own pace.
	maxPeriods = 128
	// keyOverhead is about what a map and a list add to a key.
	keyOverhead = 72
)

// Log is one leader's.
type Log struct {
	Meter Meter

	t       *lead.Term
	id      uint64
	open    *period   // nil while nobody follows the log
	periods []*period // the closed ones, of which the last was ended by the cut of that number
	cuts    uint64
	bytes   int

	// listed is the last list that Between has made, for its later pages. It is touched only aside.
	listed struct {
		cuts [2]uint64
		keys []string
	}
}

// period is the changes between two cuts. Nothing changes it once it is closed, so it may be read aside.
type period struct {
	actors map[string]*written // nil for an actor of which any entry may have changed
	bytes  int
}

// written is the keys of a large actor's entries that Saves have changed.
type written struct {
	keys []string // it is only appended to
	seen map[string]bool
}

// NewLog returns one that records nothing until it is first cut.
func NewLog(t *lead.Term) *Log { return &Log{t: t, Meter: Meter{t: t}} }

// OnBinding takes every new version of a key.
func (l *Log) OnBinding(was, next *wire.Binding) {
	if l.open != nil && (was.Live() && was.Home == l.t.DC() || next.Live() && next.Home == l.t.DC()) {
		l.Changed(next.Key)
	}
}

// Changed says that anything about an actor may have changed.
func (l *Log) Changed(key string) {
	if l.open == nil {
		return
	}
	w, listed := l.open.actors[key]
	if w != nil || !listed {
		l.open.actors[key] = nil
	}
	if !listed {
		l.grow(len(key))
	}
}

// Saved takes a Save, and the size of the state that it leaves.
func (l *Log) Saved(key string, stateBytes int64, entries []*wire.Entry) {
	if l.open == nil {
		return
	}
	// Entries may take only half of the room, so that one busy database does not have the whole shard listed.
	if stateBytes <= wire.PageBytes || l.open.bytes > maxBytes/2 {
		l.Changed(key)
		return
	}
	w, listed := l.open.actors[key]
	if listed && w == nil {
		return
	}
	added := 0
	if !listed {
		w = &written{seen: map[string]bool{}}
		l.open.actors[key], added = w, len(key)+2*keyOverhead
	}
	for _, e := range entries {
		if !w.seen[string(e.Key)] && wire.BackedUpEntry(e.Key) {
			entry := string(e.Key)
			w.keys, w.seen[entry], added = append(w.keys, entry), true, added+len(entry)+keyOverhead
		}
	}
	if added > 0 {
		l.grow(added - keyOverhead)
	}
}

// grow counts one more key, and makes room. If the open period has taken it all, the archive has probably stopped.
func (l *Log) grow(bytes int) {
	l.open.bytes, l.bytes = l.open.bytes+bytes+keyOverhead, l.bytes+bytes+keyOverhead
	for l.bytes > maxBytes && len(l.periods) > 0 {
		l.dropOldest()
	}
	if l.bytes > maxBytes {
		l.open, l.bytes = nil, 0
	}
}

func (l *Log) dropOldest() {
	l.bytes -= l.periods[0].bytes
	l.periods = slices.Delete(l.periods, 0, 1)
}

// Cut returns a mark after all that has been written so far, some of which may be yet to commit.
func (l *Log) Cut() *wire.ChangeMark {
	if l.open == nil {
		l.id = l.t.Random() | 1
	} else if l.periods = append(l.periods, l.open); len(l.periods) > maxPeriods {
		l.dropOldest()
	}
	l.open, l.cuts = &period{actors: map[string]*written{}}, l.cuts+1
	return &wire.ChangeMark{Log: l.id, Cut: l.cuts}
}

// after returns the closed periods that follow a mark, and whether the log has them all.
func (l *Log) after(mark *wire.ChangeMark) ([]*period, bool) {
	if l.open == nil || mark.GetLog() != l.id || mark.Cut > l.cuts || l.cuts-mark.Cut > uint64(len(l.periods)) {
		return nil, false
	}
	return l.periods[len(l.periods)-int(l.cuts-mark.Cut):], true
}

// Between returns a function that lists, in order, the keys from one on that have changed between two marks. That is to be called
// aside, and its list must not be changed. It is nil if the log does not have them all.
func (l *Log) Between(since, until *wire.ChangeMark) func(from string) []string {
	periods, whole := l.after(since)
	later, known := l.after(until)
	if !whole || !known || len(later) > len(periods) {
		return nil
	}
	periods = slices.Clone(periods[:len(periods)-len(later)])
	cuts := [2]uint64{since.Cut, until.Cut}
	return func(from string) []string {
		if l.listed.cuts != cuts {
			var keys []string
			for _, p := range periods {
				keys = slices.AppendSeq(keys, maps.Keys(p.actors))
			}
			slices.Sort(keys)
			l.listed.cuts, l.listed.keys = cuts, slices.Compact(keys)
		}
		first, _ := slices.BinarySearch(l.listed.keys, from)
		return l.listed.keys[first:]
	}
}

// Written returns lists that have the key of every entry that an actor has changed since a mark, if the log knows them all.
// They may be read aside.
func (l *Log) Written(key string, since *wire.ChangeMark) (lists [][]string, known bool) {
	periods, whole := l.after(since)
	if !whole {
		return nil, false
	}
	for _, p := range append(slices.Clip(periods), l.open) {
		if w, listed := p.actors[key]; w != nil {
			lists = append(lists, w.keys)
		} else if listed {
			return nil, false
		}
	}
	return lists, true
}
