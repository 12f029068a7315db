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
//
// Nobody hears the announcement if the holder is cut off with the home. So a watermark does not count either once any other
// datacenter has lost data since, unless each was heard from after the home's loss had been declared.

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

// livesNow returns wire.SeatWatermark.Lives for a watermark that has just come.
func (h *Holder) livesNow() []uint32 {
	lives := slices.Clone(h.t.Progress.FirstLives)
	for dc := range lives {
		lives[dc] = max(lives[dc], h.t.Life(wire.DC(dc)))
	}
	return lives
}

// LostSince reports whether a datacenter other than its home has lost data since a watermark, which may be nil.
func (h *Holder) LostSince(home wire.DC, w *wire.SeatWatermark) bool {
	losses := wire.MergeLives(h.dir.Bulletins.Losses(), h.t.Progress.FirstLives)
	for i, life := range w.GetLives() {
		if dc := wire.DC(i); dc != home && wire.OfDC(losses, dc) > life {
			return true
		}
	}
	return false
}

// settle makes a lost home's watermark final if it can, and reports whether it is.
func (h *Holder) settle(home wire.DC, w *wire.SeatWatermark) bool {
	if len(w.Lives) > 0 && h.dir.HeardEveryone() && !h.LostSince(home, w) {
		w.Lives = nil
		key, all := h.coverage.of(home, w.Watermark.Namespace)
		h.t.Put(lead.Coverage, key, all)
	}
	return len(w.Lives) == 0
}
