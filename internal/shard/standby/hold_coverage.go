package standby

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// maxSeatHolders is how many successive datacenters in one seat keep their watermarks. An orphan of an earlier one is dated
// only by its own record.
const maxSeatHolders = 4

// coverage is the watermarks that homes have sent. A record dates its copy by the last frame that matched it, which for an actor
// that sleeps is long ago. A watermark of the same stream brings that date up to the present.
//
// A replacement's watermark says nothing of the actors of the datacenter that it replaced, so the two are kept apart.
type coverage struct {
	t     *lead.Term
	known map[string]*wire.Coverage // by the key in the table; at most one for each datacenter and namespace

	announcements map[string]announcement  // the last that this leader has made, by the same key
	partialDue    map[string]time.Duration // see partialNews
}

func newCoverage(t *lead.Term) *coverage {
	return &coverage{t: t, known: map[string]*wire.Coverage{}, announcements: map[string]announcement{}, partialDue: map[string]time.Duration{}}
}

func byFirstLife(w *wire.SeatWatermark, life uint32) int { return cmp.Compare(w.FirstLife, life) }

func (c *coverage) of(home wire.DC, namespace string) (key string, _ *wire.Coverage) {
	key = lead.Number(uint64(home)) + namespace
	if c.known[key] == nil {
		c.known[key] = new(wire.Coverage)
		c.t.Get(lead.Coverage, key, c.known[key])
	}
	return key, c.known[key]
}

func (c *coverage) advance(home wire.DC, next *wire.SeatWatermark) {
	firstLife, mark := next.FirstLife, next.Watermark
	key, all := c.of(home, mark.Namespace)
	i, found := slices.BinarySearchFunc(all.Watermarks, firstLife, byFirstLife)
	if !found {
		all.Watermarks = slices.Insert(all.Watermarks, i, &wire.SeatWatermark{FirstLife: firstLife})
	} else if old := all.Watermarks[i].Watermark; cmp.Or(cmp.Compare(mark.Beat, old.Beat), cmp.Compare(mark.CompleteUntil, old.CompleteUntil)) <= 0 {
		return
	}
	next.ReleasedAt, all.Watermarks[i] = all.Watermarks[i].ReleasedAt, next
	all.Watermarks = all.Watermarks[max(0, len(all.Watermarks)-maxSeatHolders):]
	c.t.Put(lead.Coverage, key, all)
}

// stands reports whether the holder still has all that a watermark says. Otherwise an actor whose copy has been given up could
// pass for one that had saved nothing, and start empty.
func stands(all *wire.Coverage, w *wire.SeatWatermark) bool {
	return w.PassedOn || w.Watermark.Beat > w.ReleasedAt && (all.ErasedUnder == 0 || w.Watermark.Setting > all.ErasedUnder)
}

// noteRelease belongs in the batch that releases a copy. A replacement's release leaves the lost datacenter's watermark standing.
// It is about an actor that the replacement has, and the orphans that saved nothing would otherwise be held for ever.
func (c *coverage) noteRelease(home wire.DC, namespace string, beat uint64) {
	key, all := c.of(home, namespace)
	i, found := slices.BinarySearchFunc(all.Watermarks, c.t.Progress.FirstLives[home], byFirstLife)
	if found && beat > all.Watermarks[i].ReleasedAt {
		all.Watermarks[i].ReleasedAt = beat
		c.t.Put(lead.Coverage, key, all)
	}
}

// latest returns the last watermark of the datacenter that had a seat in the given life, or else of an earlier one, or nil.
// It also returns nil unless that was passed on, or was not, as the caller wants.
func (c *coverage) latest(home wire.DC, life uint32, namespace string, passedOn bool) *wire.SeatWatermark {
	_, all := c.of(home, namespace)
	for _, w := range slices.Backward(all.Watermarks) {
		if w.FirstLife > life {
			continue
		}
		if w.PassedOn == passedOn && stands(all, w) {
			return w
		}
		break
	}
	return nil
}

// CompleteUntil returns a time before which the copies here have every answered write of a namespace's actors that came to
// a home in the given life. It is 0 if that home never finished seeding the namespace here under that version of its setting.
func (h *Holder) CompleteUntil(home wire.DC, life uint32, namespace string, setting uint64) uint64 {
	if mark := h.coverage.latest(home, life, namespace, false).GetWatermark(); mark != nil && mark.Setting == setting {
		return mark.CompleteUntil
	}
	return 0
}

// SeededUntil returns the time of the watermark that has been passed on for an orphan's home, or 0. It holds only for a claim that
// is made now. An orphan that was adopted earlier may have had a copy, and have lost that before it was recovered.
func (h *Holder) SeededUntil(orphan *wire.Binding) uint64 {
	namespace := wire.NamespaceOf(orphan.Key)
	w := h.coverage.latest(orphan.Home, orphan.HomeLife, namespace, true)
	if w == nil || w.Watermark.Setting != h.t.StandbyOf(namespace).Version || w.Compare(h.coverage.announced(orphan.Home, orphan.HomeLife, namespace)) < 0 {
		return 0
	}
	if len(h.coverage.partialAfter(w, orphan.Home, orphan.HomeLife, namespace)) > 0 { // one may be lost before the recovery has asked it
		return 0
	}
	return w.Watermark.CompleteUntil
}

// LastStandby implements directory.Copies.
func (h *Holder) LastStandby(home wire.DC, life uint32, namespace string) bool {
	w := h.coverage.latest(home, life, namespace, false)
	return w != nil && w.Watermark.Setting == h.t.StandbyOf(namespace).Version && w.Compare(h.coverage.announced(home, life, namespace)) >= 0
}

// maxPassedOn is how many watermarks one frame passes on.
const maxPassedOn = 1024

// PassOnWatermarks gives every other datacenter the last watermarks of the homes that have been declared lost. An orphan that had
// saved nothing has no copy to be adopted for, and could otherwise start empty only for as long as this datacenter lasts.
//
// Every orphan that has a copy here must have been adopted. Otherwise the watermark could outlive that copy, and pass for proof of none.
func (h *Holder) PassOnWatermarks() {
	for home, firstLife := range h.t.Progress.FirstLives {
		if firstLife == 0 {
			continue
		}
		var lost []*wire.SeatWatermark
		for _, namespace := range h.t.StandbySettings().On() {
			_, all := h.coverage.of(wire.DC(home), namespace)
			for _, w := range all.Watermarks {
				if w.FirstLife < firstLife && stands(all, w) && h.settle(wire.DC(home), w) {
					lost = append(lost, w.CloneVT())
				}
			}
		}
		for page := range slices.Chunk(lost, maxPassedOn) {
			for dc := range wire.DC(len(h.t.Cluster.Datacenters)) {
				if h.dir.Hears(dc) {
					h.t.Send(wire.LeaderAddr(dc), &wire.LostWatermarks{Home: wire.DC(home), Watermarks: page})
				}
			}
		}
	}
}
