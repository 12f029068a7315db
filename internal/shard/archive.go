package shard

import (
	"cmp"
	"slices"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const (
	// maxListed is how many keys are looked at for one page of changes.
	maxListed = 1024
	// archivedKey is in the table Progress.
	archivedKey = "archived"
)

// listChanges answers with a page of the keys that an archive must look at. It cuts the log first, and reads only once all that
// came before the cut is durable. So a change is either seen by this pass, or in the log for the next.
func (l *Leader) listChanges(from wire.Addr, m *wire.Backup) {
	log, list := l.states.Changes, m.List
	page := &wire.Changes{Until: list.Until}
	if list.Until == nil && !list.OnlyKeys {
		page.Until = log.Cut()
	}
	changed := log.Between(list.Since, page.Until)
	l.t.Confirm(func() {
		lister := &lister{t: l.t, states: l.states, holds: l.dir.Holds(), unsettled: home.NewUnsettled(l.home), request: list, page: page}
		l.t.Aside(func() {
			charge := log.Meter.Start(m)
			switch {
			case list.OnlyKeys:
				lister.some(nil)
			case changed != nil:
				lister.some(changed(list.From))
			default:
				lister.all()
			}
			answer := &wire.BackedUp{Seq: m.Seq, Changes: page}
			charge(answer)
			l.t.SendFromAside(from, answer)
		})
	})
}

// lister fills a page of changes. It runs aside.
type lister struct {
	t         *lead.Term
	states    *states.Table
	holds     directory.Holds
	unsettled home.Unsettled
	request   *wire.ListChanges
	page      *wire.Changes
}

// some lists the first of these keys, which are in order, and of those that the request names.
func (r *lister) some(keys []string) {
	keys = slices.Concat(keys[:min(len(keys), maxListed+1)], r.request.Keys)
	keys = slices.DeleteFunc(keys, func(key string) bool { return key < r.request.From })
	slices.Sort(keys)
	if keys = slices.Compact(keys); len(keys) > maxListed {
		keys, r.page.Next = keys[:maxListed], keys[maxListed]
	}
	for _, key := range keys {
		var record wire.Record
		if r.t.Stored(lead.Bindings, key, &record) {
			r.add(key, record.Binding)
		}
	}
}

// all lists the next of the keys that may ever have had an actor here.
func (r *lister) all() {
	r.page.Unfiltered = true
	scanned := 0
	r.t.Scan(lead.Bindings, "", []byte(r.request.From), func(key, value []byte) bool {
		if scanned++; scanned > maxListed {
			r.page.Next = string(key)
			return false
		}
		var record wire.Record
		lead.Decode(value, &record)
		if b := record.Binding; b.GetVersion() > 1 || b.GetHome() == r.t.DC() {
			r.add(string(key), b)
		}
		return true
	})
}

func (r *lister) add(key string, b *wire.Binding) {
	if b.GetId() == "" { // it decides something else than an actor
		return
	}
	c := &wire.Change{
		Key: key, Id: b.Id, Version: b.Version, Home: r.t.NameOf(b.Home), Destroyed: b.Destroyed, Orphan: r.holds.Orphan(b),
		LeftAt: wire.OfDC(b.LeftAt, r.t.DC()),
	}
	if b.Live() && r.request.OnlyKeys {
		c.RestoredBy = b.Import.GetToken()
	}
	if b.Live() && b.Home == r.t.DC() {
		b.Key = key
		c.Unsettled = r.unsettled.Has(b)
		number := r.states.StoredLast(b.Id)
		c.Generation, c.Seq = number.Generation, number.Seq
		if r.request.OnlyKeys {
			placement, note := new(wire.Placement), new(wire.Restoration)
			r.t.Stored(lead.Placements, key, placement)
			r.states.Stored(states.Of(b), wire.RestorationKey, note)
			c.HostVersion, c.RestoredBy = max(b.HostVersion, placement.HostVersion), cmp.Or(home.LastRestore(note), c.RestoredBy)
		}
	}
	r.page.Changes = append(r.page.Changes, c)
}

// noteArchived keeps a report for the status.
func (l *Leader) noteArchived(from wire.Addr, m *wire.Backup) {
	l.archived = m.Archived.CloneVT()
	l.t.Put(lead.Progress, archivedKey, l.archived)
	l.t.Send(from, &wire.BackedUp{Seq: m.Seq})
}

func lastArchived(t *lead.Term) *wire.ArchiveReport {
	if report := new(wire.ArchiveReport); t.Get(lead.Progress, archivedKey, report) {
		return report
	}
	return nil
}
