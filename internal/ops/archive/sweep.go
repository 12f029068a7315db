package archive

import (
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// sweep removes what no head has needed since a time, and what killed passes have left. It lists every object, so it waits until
// there is a head to remove that is twice as old.
//
// It takes the last head from before that time. Whatever a later head needs is either needed by that one too, or was written since
// that one's last fold. So it is safe beside any pass, fold, reader or other sweep.
func (s *series) sweep(now time.Time, grace time.Duration) error {
	heads, objects, err := s.list(s.head.Series)
	if err != nil || len(heads) == 0 || now.Sub(heads[0].modified) < 2*grace {
		return err
	}
	old := 0
	for old+1 < len(heads) && now.Sub(heads[old+1].modified) >= grace {
		old++
	}
	if old == 0 {
		return nil
	}
	head, err := s.vault.head(s.head.Series, heads[old].seq)
	if err != nil {
		return err
	}
	indexes := map[string]*wire.ArchiveIndex{}
	for _, index := range head.Indexes {
		indexes[shelfName(index.Namespace)] = index
	}
	abandoned := func(o Object) bool { // a file that a killed process was writing
		return strings.HasPrefix(o.Name, partialPrefix) && now.Sub(o.Modified) > max(grace, time.Hour)
	}
	for _, o := range objects {
		if !isShelf(o.Name) {
			continue
		}
		index := indexes[o.Name]
		err := s.removeIn(head.Series+"/"+o.Name, func(pack Object) bool {
			seq, born, isPack := parsePackName(pack.Name)
			switch {
			case !isPack:
				return abandoned(pack)
			case seq > head.RearrangedIn:
				return false
			case born != 0:
				return index == nil || born < index.Horizon
			}
			return !slices.ContainsFunc(index.GetRuns(), func(r *wire.ArchiveRun) bool { return slices.Contains(r.Packs, pack.Name) })
		})
		if err != nil {
			return err
		}
	}
	// The heads go last, so that a sweep which is killed is made again.
	return s.removeIn(head.Series+"/", func(o Object) bool {
		return abandoned(o) || slices.ContainsFunc(heads[:old], func(h headObject) bool { return headName(h.seq) == o.Name })
	})
}

func (v *vault) removeIn(folder string, chosen func(Object) bool) error {
	objects, err := v.place.List(v.ctx, folder)
	if err != nil {
		return err
	}
	group := newGroup()
	for _, o := range objects {
		if chosen(o) {
			group.Go(func() error { return v.place.Remove(v.ctx, folder+o.Name) })
		}
	}
	return group.Wait()
}

// barred returns the namespaces that a datacenter may not archive. It is true of those that have been deleted.
func barred(terms *wire.ArchiveTerms, datacenter string) map[string]bool {
	all := map[string]bool{}
	for _, c := range terms.Confined {
		if !slices.Contains(c.Datacenters, datacenter) {
			all[c.Namespace] = false
		}
	}
	for _, name := range terms.DeletedNamespaces {
		all[name] = true
	}
	return all
}

// obey erases at once all that the series has of the namespaces that it may not keep.
func (s *series) obey(terms *wire.ArchiveTerms, now uint64) error {
	next, bars, changed := s.draft(), barred(terms, s.datacenter()), false
	for _, bar := range next.Bars {
		if _, is := bars[bar.Namespace]; !is && !bar.Lifted { // its actors that have stayed here are in no log
			bar.Lifted, next.Progress, changed = true, nil, true
		}
	}
	for namespace, deleted := range bars {
		i := slices.IndexFunc(next.Bars, func(b *wire.ArchiveBar) bool { return b.Namespace == namespace })
		at, has := searchIndexes(next, namespace)
		if !has && (deleted || i >= 0 && !next.Bars[i].Lifted) {
			continue
		}
		if changed = true; i < 0 {
			i, next.Bars = len(next.Bars), append(next.Bars, &wire.ArchiveBar{Namespace: namespace})
		}
		if next.Bars[i].Lifted = false; has {
			next.Indexes, next.Bars[i].ErasedAt, next.RearrangedIn = slices.Delete(next.Indexes, at, at+1), now, next.Seq
		}
	}
	if changed && s.head.Seq > 0 {
		if err := s.commit(next); err != nil {
			return err
		}
	} else if changed { // a series begins with its first pass
		s.head.Bars = next.Bars
	}
	return s.erase(bars)
}

// erase removes the packs of some namespaces, which the head does not have. It spares those of a rival that is ahead of it.
func (s *series) erase(namespaces map[string]bool) error {
	if len(namespaces) == 0 {
		return nil
	}
	_, objects, err := s.list(s.head.Series)
	for _, o := range objects {
		namespace := strings.TrimSuffix(strings.TrimPrefix(o.Name, "ns-"), "/")
		deleted, is := namespaces[namespace]
		if err != nil || !is || o.Name != shelfName(namespace) {
			continue
		}
		folder := s.shelf(namespace).folder
		err = s.removeIn(folder, func(pack Object) bool {
			seq, _, isPack := parsePackName(pack.Name)
			return isPack && (deleted || seq <= s.head.Seq) || deleted && strings.HasPrefix(pack.Name, partialPrefix)
		})
		if err == nil {
			err = s.place.Remove(s.ctx, folder)
		}
	}
	return err
}
