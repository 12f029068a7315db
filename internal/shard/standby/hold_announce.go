package standby

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A watermark lets an actor with no copy start empty. But if the home and its standby are both lost, the only one left may be
// a former standby's, or be of the datacenter that the home replaced, and months old. So each standby announces its watermarks
// to the others now and then, and no earlier one counts. See journal/bugs/old-watermark-starts-actors-empty.md.

// announceEvery is how soon a datacenter that was out of reach hears. The first watermark of a stream is announced at once.
const announceEvery = 30 * time.Second

type announcement struct {
	stream uint64
	at     time.Duration
}

// due reports whether a watermark of this holder's is to be announced, and takes it that it then is.
func (c *coverage) due(home wire.DC, mark *wire.Watermark) bool {
	key, _ := c.of(home, mark.Namespace)
	if last, ok := c.announcements[key]; ok && last.stream == mark.Stream && c.t.Now < last.at+announceEvery {
		return false
	}
	c.announcements[key] = announcement{mark.Stream, c.t.Now}
	return true
}

func (h *Holder) announce(home wire.DC, marks []*wire.SeatWatermark, partial []*wire.PartialHolder) {
	for dc := range wire.DC(len(h.t.Cluster.Datacenters)) {
		if len(marks)+len(partial) > 0 && dc != home && h.dir.Hears(dc) {
			h.t.Send(wire.LeaderAddr(dc), &wire.LostWatermarks{Home: home, Announced: marks, Partial: partial})
		}
	}
}

// noteAnnounced saves another holder's watermark, unless it has a later one for that datacenter.
func (c *coverage) noteAnnounced(home wire.DC, w *wire.SeatWatermark) {
	key, all := c.of(home, w.Watermark.GetNamespace())
	i, found := slices.BinarySearchFunc(all.Announced, w.FirstLife, byFirstLife)
	switch {
	case !found:
		all.Announced = slices.Insert(all.Announced, i, w)
	case w.Compare(all.Announced[i]) > 0:
		all.Announced[i] = w
	default:
		return
	}
	all.Announced = all.Announced[max(0, len(all.Announced)-maxSeatHolders):]
	c.t.Put(lead.Coverage, key, all)
}

// announced returns the latest that has been announced for the datacenter that had a seat in the given life, or nil.
func (c *coverage) announced(home wire.DC, life uint32, namespace string) *wire.SeatWatermark {
	_, all := c.of(home, namespace)
	for _, w := range slices.Backward(all.Announced) {
		if w.FirstLife <= life {
			return w
		}
	}
	return nil
}
