package standby

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A new standby has no watermark to announce until it has been seeded, and a datacenter that stands in for a silent one never has.
// Either may have an actor's only copy. If it were lost with the home, a former standby's watermark would let that actor start empty.
// So such a partial holder announces itself too. Once it has lost data, no watermark from before its announcement counts.

const (
	announcePartialEvery = time.Second
	// maxPartialHolders is for one namespace and seat. It allows for every datacenter, under each that has had the seat of late.
	maxPartialHolders = maxSeats * maxSeatHolders
)

// partialNews returns what this holder must announce of a frame that it has taken.
func (c *coverage) partialNews(home wire.DC, m *wire.Deltas) (news []*wire.PartialHolder) {
	for _, setting := range m.Settings {
		key, _ := c.of(home, setting.Namespace)
		seeded := m.Stream != 0 && c.latest(home, m.FirstLife, setting.Namespace, false).GetWatermark().GetStream() == m.Stream
		if seeded || c.t.Now < c.partialDue[key] {
			continue
		}
		c.partialDue[key] = c.t.Now + announcePartialEvery
		news = append(news, &wire.PartialHolder{
			Holder: c.t.DC(), HolderLife: c.t.Life(c.t.DC()),
			Since: &wire.SeatWatermark{FirstLife: m.FirstLife, Watermark: &wire.Watermark{Namespace: setting.Namespace, Beat: m.Beat}},
		})
	}
	return news
}

// notePartial saves another holder's announcement, unless it has a later one.
func (c *coverage) notePartial(home wire.DC, next *wire.PartialHolder) {
	key, all := c.of(home, next.Since.GetWatermark().GetNamespace())
	i := slices.IndexFunc(all.Partial, func(old *wire.PartialHolder) bool {
		return old.Holder == next.Holder && old.Since.GetFirstLife() == next.Since.GetFirstLife()
	})
	switch {
	case i < 0:
		all.Partial = append(all.Partial[max(0, len(all.Partial)+1-maxPartialHolders):], next)
	case next.Since.Compare(all.Partial[i].Since) <= 0:
		return
	default:
		if old := all.Partial[i]; old.HolderLife < next.HolderLife { // the next life must not pass for the one that had those copies
			c.noteAnnounced(home, old.Since)
		}
		all.Partial[i] = next
	}
	c.t.Put(lead.Coverage, key, all)
}

// partialAfter returns the partial holders since a watermark, of the datacenters that had a seat up to the given life.
func (c *coverage) partialAfter(w *wire.SeatWatermark, home wire.DC, life uint32, namespace string) (later []*wire.PartialHolder) {
	_, all := c.of(home, namespace)
	for _, p := range all.Partial {
		if p.Since.GetFirstLife() <= life && p.Since.Compare(w) > 0 {
			later = append(later, p)
		}
	}
	return later
}
