package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// TimeFormat is RFC 3339, as exact as an archive's times are.
const TimeFormat = "2006-01-02T15:04:05.000Z07:00"

func text(millis uint64) string { return Time(millis).Format(TimeFormat) }

// Reader reads the archives of one cluster, as they were when it was opened.
type Reader struct {
	Cluster string
	Shards  uint32

	series []*series
}

// Open reads the heads of some archives.
func Open(ctx context.Context, archives ...Archive) (*Reader, error) {
	r := new(Reader)
	for _, a := range archives {
		all, err := a.vault(ctx).allSeries()
		if err != nil {
			return nil, err
		}
		if len(all) == 0 {
			return nil, fmt.Errorf("there is no archive in %v, or its first pass has yet to end", a.Place)
		}
		r.series = append(r.series, all...)
	}
	first := r.series[0]
	for _, s := range r.series {
		if s.head.Cluster != first.head.Cluster {
			return nil, fmt.Errorf("%v/%s and %v/%s are of different clusters", first.place, first.head.Series, s.place, s.head.Series)
		}
	}
	r.Cluster, r.Shards = first.head.Cluster, first.head.Shards
	return r, nil
}

// PlaceOf returns where a datacenter is archived, or nil.
func (r *Reader) PlaceOf(datacenter string) Place {
	for _, s := range r.series {
		if s.head.Series == mainPrefix+datacenter {
			return s.place
		}
	}
	return nil
}

// Record is one of a series.
type Record struct {
	*wire.ArchiveRecord
	series *series
}

// Place is where it is.
func (r Record) Place() Place { return r.series.place }

// BeforeRestore reports whether a restore stored it, of what it was about to overwrite.
func (r Record) BeforeRestore() bool { return r.series.isUndo() }

// fromHome reports whether a pass of the actor's own home made it, so that the next such pass would have seen any change.
func (r Record) fromHome() bool { return !r.series.isUndo() && r.Home == r.series.datacenter() }

// compare orders two records of a key that are of different series.
func (r Record) compare(other Record) int {
	order := cmp.Compare(r.Version, other.Version)
	if a, b := r.About.GetRevision(), other.About.GetRevision(); order == 0 && a != nil && b != nil {
		order = a.Compare(b)
	}
	return cmp.Or(order, cmp.Compare(r.At, other.At))
}

// History is a key's records: for each series that has any, the latest first.
type History [][]Record

// InOrder returns them all, the oldest first.
func (h History) InOrder() (all []Record) {
	left := slices.Clone(h)
	for len(left) > 0 {
		latest := 0
		for i := range left {
			if left[i][0].compare(left[latest][0]) > 0 {
				latest = i
			}
		}
		all = append(all, left[latest][0])
		if left[latest] = left[latest][1:]; len(left[latest]) == 0 {
			left = slices.Delete(left, latest, latest+1)
		}
	}
	slices.Reverse(all)
	return all
}

// History returns a key's.
func (r *Reader) History(key string) (h History, _ error) {
	err := r.scan(uint32(wire.ShardOf(key, int(r.Shards))), wire.NamespaceOf(key), key, func(k string) bool { return k == key },
		func(_ string, found History) error { h = found; return nil })
	return h, err
}

// Each visits the history of every key that starts with one of some prefixes, or of all if there are none. A prefix must have a whole
// namespace. Each shard's keys come in order, and several shards' at once.
func (r *Reader) Each(ctx context.Context, prefixes []string, visit func(key string, h History) error) error {
	prefixes = slices.Clone(prefixes)
	if len(prefixes) == 0 {
		for _, s := range r.series {
			for _, index := range s.head.Indexes {
				if index.Namespace != passes {
					prefixes = append(prefixes, index.Namespace+"/")
				}
			}
		}
	}
	slices.Sort(prefixes)
	var distinct []string
	for _, p := range prefixes {
		if len(distinct) == 0 || !strings.HasPrefix(p, distinct[len(distinct)-1]) {
			distinct = append(distinct, p)
		}
	}
	return inShards(ctx, r.Shards, func(ctx context.Context, shard uint32) error {
		for _, prefix := range distinct {
			wanted := func(key string) bool { return strings.HasPrefix(key, prefix) && ctx.Err() == nil }
			if err := r.scan(shard, wire.NamespaceOf(prefix), prefix, wanted, visit); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// scan visits one shard's keys from one on, for as long as they are wanted.
func (r *Reader) scan(shard uint32, namespace, from string, wanted func(key string) bool, visit func(key string, h History) error) error {
	bySeries := make([][]*cursor, len(r.series))
	for i, s := range r.series {
		bySeries[i] = s.cursors(namespace)
	}
	all := slices.Concat(bySeries...)
	if err := seekAll(all, position{shard, from, Latest}); err != nil {
		return err
	}
	for first := least(all); first != nil && first.Shard == shard && wanted(first.Key); first = least(all) {
		var h History
		for i, cursors := range bySeries {
			records, err := takeKey(cursors, shard, first.Key)
			if err != nil {
				return err
			}
			if len(records) > 0 {
				h = append(h, make([]Record, len(records)))
			}
			for j, record := range records {
				h[len(h)-1][j] = Record{record, r.series[i]}
			}
		}
		if err := visit(first.Key, h); err != nil {
			return err
		}
	}
	return nil
}

// Moment is the archives as of one time.
type Moment struct {
	*Reader
	at     uint64
	passes map[*series]*wire.ArchiveRecord // the last whole one of each that has any

	earlier cache[passBefore, *wire.ArchiveRecord]
}

// At takes a time, or Latest. It refuses one that is older than is kept.
func (r *Reader) At(at uint64) (*Moment, error) {
	m := &Moment{Reader: r, at: at, passes: map[*series]*wire.ArchiveRecord{}}
	found, group := make([]*wire.ArchiveRecord, len(r.series)), newGroup()
	for i, s := range r.series {
		group.Go(func() (err error) {
			if at < s.head.Horizon && !s.isUndo() {
				return fmt.Errorf("the archive of %s no longer has anything as of before %s", s.datacenter(), text(s.head.Horizon))
			}
			found[i], err = s.lastPass(at)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i, pass := range found {
		if pass != nil {
			m.passes[r.series[i]] = pass
		}
	}
	return m, nil
}

// Begun reports whether any datacenter had had a whole pass by then.
func (m *Moment) Begun() bool { return len(m.passes) > 0 }

// Gaps says, for people, what the archives lack as of the moment. If now is earlier, it stands in for that.
func (m *Moment) Gaps(now time.Time, concerned func(namespace string) bool) (gaps []string) {
	at := min(m.at, wire.Millis(now))
	for _, s := range m.series {
		switch pass := m.passes[s]; {
		case s.isUndo():
			continue
		case pass == nil:
			gaps = append(gaps, fmt.Sprintf("the archive of %s has no whole pass from before %s", s.datacenter(), text(at)))
		case Time(at).Sub(Time(pass.Began)) > wire.ArchiveOverdue(time.Duration(pass.EveryMs)*time.Millisecond):
			gaps = append(gaps, fmt.Sprintf("the archive of %s has no pass between %s and %s, so it may lack the changes of those %v",
				s.datacenter(), text(pass.Began), text(at), Time(at).Sub(Time(pass.Began)).Round(time.Second)))
		}
		for _, bar := range s.head.Bars {
			if concerned(bar.Namespace) && bar.ErasedAt != 0 && (m.at < bar.ErasedAt || m.at == Latest && !bar.Lifted) {
				gaps = append(gaps, fmt.Sprintf("what the archive of %s had of the namespace %s was erased at %s, since that was deleted or may not be there",
					s.datacenter(), bar.Namespace, text(bar.ErasedAt)))
			}
		}
	}
	return gaps
}

// State is how a key stood at a moment.
type State struct {
	Record
	// Complete is the time up to which it has all that was acknowledged.
	Complete uint64
	// Gap is set if the archives cannot say, and says why.
	Gap string
}

// Exists reports whether the key had an actor whose state is known.
func (s *State) Exists() bool { return s != nil && s.Gap == "" && s.Kind == wire.ArchiveRecord_STATE }

// Find is Choose for one key. It reads none of the key's other records.
func (m *Moment) Find(key string) (*State, error) {
	at := position{uint32(wire.ShardOf(key, int(m.Shards))), key, m.at}
	bySeries := make([][]*cursor, len(m.series))
	for i, s := range m.series {
		bySeries[i] = slices.DeleteFunc(s.cursors(wire.NamespaceOf(key)), func(c *cursor) bool { return c.From > m.at })
	}
	if err := seekAll(slices.Concat(bySeries...), at); err != nil {
		return nil, err
	}
	var h History
	for i, cursors := range bySeries {
		if r, err := find(cursors, at); err != nil {
			return nil, err
		} else if r != nil {
			h = append(h, []Record{{r, m.series[i]}})
		}
	}
	return m.Choose(h), nil
}

// Choose returns how a key stood, or nil if it had no record by then.
func (m *Moment) Choose(h History) *State {
	var candidates []Record
	for _, records := range h {
		if i := slices.IndexFunc(records, func(r Record) bool { return r.At <= m.at }); i >= 0 {
			candidates = append(candidates, records[i])
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// A later pass of the home outranks any other reading there, even one of a higher revision: the home may have lost writes.
	all := slices.Clone(candidates)
	candidates = slices.DeleteFunc(candidates, func(r Record) bool {
		return !r.fromHome() && slices.ContainsFunc(all, func(own Record) bool {
			return own.fromHome() && own.Version >= r.Version && m.passes[own.series].GetBegan() >= r.At
		})
	})
	// A failure to read it from afar says nothing against a reading of the same version.
	candidates = slices.DeleteFunc(candidates, func(r Record) bool {
		return !r.fromHome() && r.Kind != wire.ArchiveRecord_STATE && slices.ContainsFunc(all, func(own Record) bool {
			return own.fromHome() && own.Version >= r.Version
		})
	})
	state := m.stateOf(slices.MaxFunc(candidates, Record.compare))
	state.Gap = m.gapIn(state.Record)
	return state
}

func (m *Moment) stateOf(r Record) *State {
	if r.fromHome() {
		return &State{Record: r, Complete: max(r.Began, m.passes[r.series].GetBegan())}
	}
	return &State{Record: r, Complete: r.Began}
}

// gapIn says why a key's last record does not show how it stood, if it does not.
func (m *Moment) gapIn(r Record) string {
	switch {
	case r.Kind == wire.ArchiveRecord_UNREAD:
		return fmt.Sprintf("the archive could not read it from %s on: %s", text(r.At), r.Reason)
	case r.Kind == wire.ArchiveRecord_LOST:
		return fmt.Sprintf("it had no state from %s on, since that was lost or was yet to be imported", text(r.At))
	case r.Kind == wire.ArchiveRecord_DESTROYED || r.fromHome():
		return ""
	case r.Kind == wire.ArchiveRecord_STATE && !m.passedOver(r):
		return ""
	}
	return fmt.Sprintf("it was in %s from %s on, and there is no archive of it there: name that datacenter's too", r.Home, text(r.At))
}

// passedOver reports whether a reading from outside an actor's home is older than the last pass that should have had the actor.
// If its home has had none, any pass will do.
func (m *Moment) passedOver(r Record) (passed bool) {
	for s, pass := range m.passes {
		if s.datacenter() == r.Home {
			return pass.Began >= r.At
		}
		passed = passed || pass.Began >= r.At && (s == r.series || r.BeforeRestore())
	}
	return passed
}

// Newest returns the newest state that the key's last actor has ever had, or nil if that has been destroyed. After a loss of data
// that need not be in the last record.
func (m *Moment) Newest(h History) (*State, error) {
	newest := m.Choose(h)
	if newest == nil || newest.Kind == wire.ArchiveRecord_DESTROYED {
		return nil, nil
	}
	id, followedAt := newest.Id, uint64(0)
	for _, records := range h {
		for i, r := range records {
			if r.Id != id || r.Kind != wire.ArchiveRecord_STATE || newest.Exists() && !outranks(r, newest.Record) {
				continue
			}
			if newest, followedAt = m.stateOf(r), 0; i > 0 && r.fromHome() {
				followedAt = records[i-1].Began
			}
		}
	}
	if followedAt == 0 {
		return newest, nil
	}
	s := newest.series
	pass, err := m.earlier.get(passBefore{s, followedAt}, func() (*wire.ArchiveRecord, error) { return s.lastPass(followedAt) })
	newest.Complete = max(newest.Began, pass.GetBegan())
	return newest, err
}

type passBefore struct {
	series *series
	at     uint64
}

func outranks(r, other Record) bool {
	a, b := r.About.GetRevision(), other.About.GetRevision()
	return a != nil && (b == nil || a.Compare(b) > 0)
}

// Outage is a time in which a datacenter had no pass, though one was due.
type Outage struct {
	Datacenter string    `json:"datacenter"`
	From       time.Time `json:"from"`
	To         time.Time `json:"to"`
}

// Outages returns those of the datacenters that have had a key, from its first record there until now.
func (h History) Outages(now time.Time) (outages []Outage, _ error) {
	for _, records := range h {
		s, first := records[0].series, records[len(records)-1].At
		cursors := s.cursors(passes)
		if err := seekAll(cursors, position{at: Latest}); err != nil {
			return nil, err
		}
		all, err := takeKey(cursors, 0, "")
		if err != nil {
			return nil, err
		}
		next := now
		for _, pass := range all {
			every := time.Duration(pass.EveryMs) * time.Millisecond
			if pass.At >= max(first, s.head.Horizon) && next.Sub(Time(pass.At)) > wire.ArchiveOverdue(every) {
				outages = append(outages, Outage{s.datacenter(), Time(pass.At), next.UTC().Truncate(time.Millisecond)})
			}
			next = Time(pass.At)
		}
	}
	slices.SortFunc(outages, func(a, b Outage) int { return a.From.Compare(b.From) })
	return outages, nil
}
