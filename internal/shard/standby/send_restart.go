package standby

import (
	"cmp"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A restart at either end begins a new stream, whose seeding would ask about every actor. But a watermark is written after all that
// it covers, so it is true of whichever disks the standby now has. The home asks for that, and then scans only for later changes.
// The new stream's first watermark still waits for that scan, so nobody else can tell this from a quick seeding.
// See journal/restarting-a-stream.md.

// shortcut is one namespace's part in that.
type shortcut struct {
	earlier     *wire.Watermark // the last that the home saved for an earlier stream, or nil if that is of no use
	takenAt     uint64          // a beat that the first watermark must reach
	firstStream uint64          // as in wire.Watermark
}

// earlierWatermark returns a namespace's saved watermark, if that is of the present setting.
func (s *sender) earlierWatermark(ns *namespace) *wire.Watermark {
	saved := new(wire.Watermark)
	if s.succeeding || !s.t.Get(lead.Watermarks, ns.name, saved) || saved.Life == nil || !ns.isUnder(saved) {
		return nil
	}
	return saved
}

func (ns *namespace) isUnder(w *wire.Watermark) bool {
	return w.Setting == ns.setting && w.DatacentersVersion == ns.listedIn
}

// mayTakeShortcut reports whether this home is sure that it has lost nothing since its earlier watermark. Every datacenter saves
// the beat of each frame that it takes, and would have shown a loss in its answer to the rejoin.
func (s *sender) mayTakeShortcut(ns *namespace) bool {
	_, unsurveyed := s.dir.Unsurveyed()
	earlier := ns.shortcut.earlier
	return earlier != nil && ns.mark.beat == 0 && !unsurveyed && s.t.Progress.LossReportedIn <= *earlier.Life
}

// takeShortcut ends a seeding, given the standby's watermark. One above the home's own is of a past that these disks do not share.
func (s *sender) takeShortcut(held *wire.Watermark) {
	ns := s.copied[held.Namespace]
	if ns == nil || !s.mayTakeShortcut(ns) {
		return
	}
	if earlier := ns.shortcut.earlier; !ns.isUnder(held) || held.Stream != earlier.Stream || held.Beat > earlier.Beat {
		return
	}
	s.t.Note("went on from its standby's watermark after a restart")
	ns.shortcut = shortcut{takenAt: s.t.OwnBeat(), firstStream: cmp.Or(held.FirstStream, held.Stream)}
	ns.missed, ns.missedAt = true, s.momentOf(held)
	s.beginScan(ns)
}

// heldWatermarks returns a home's watermarks for some namespaces. It leaves out any that was meant for an earlier life of this
// holder. The home made that from acknowledgements which these disks may lack.
func (h *Holder) heldWatermarks(home wire.DC, m *wire.Deltas) (held []*wire.Watermark) {
	for _, namespace := range m.AsksWatermarks {
		w := h.coverage.latest(home, m.FirstLife, namespace, false)
		if len(w.GetLives()) > 0 && w.Watermark.StandbyLife != nil && *w.Watermark.StandbyLife == wire.OfDC(w.Lives, h.t.DC()) {
			held = append(held, w.Watermark)
		}
	}
	return held
}

// dates reports whether a watermark, which may be nil, covers the copies that were last matched in a stream of its home.
func dates(w *wire.Watermark, stream uint64) bool {
	return stream != 0 && cmp.Or(w.GetFirstStream(), w.GetStream()) <= stream && stream <= w.GetStream()
}
