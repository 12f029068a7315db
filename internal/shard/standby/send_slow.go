package standby

import "time"

// A home can answer writes faster than a window in each round trip carries them away, above all when its own commits are slow,
// since a frame waits for one. All that the copy lacks would be lost with the home, so the writers are then told to pause.
//
// That must never make a fault elsewhere stop a healthy home. So whatever else holds a copy back excuses its lag, until the
// watermark has passed that moment, and a pause ends within silentAfter of the last Save that the standby acknowledged.
const (
	// Writers are slowed once the lag has been over slowAbove for slowAfter. That is time enough to make up for a short cut.
	slowAbove, slowAfter = 1500 * time.Millisecond, time.Second
	// A Save weighs this much beside its bytes, so that many small ones count too.
	saveWeight = 4 << 10
)

// slowing is what decides whether one namespace's writers must pause.
type slowing struct {
	excusedAt time.Duration // when something other than load last held its copy back
	lateSince time.Duration // or 0
	weight    int           // of its recent Saves
	on        bool
	// While it is on, each Save is paid for by the acknowledgement of two. So writers keep half of the rate that is copied.
	// Bytes count too, or a scan's probes would pay for large Saves.
	owedSaves, owedBytes int
}

func (w *slowing) wrote(bytes int) {
	if w.weight += saveWeight + bytes; w.on {
		w.owedSaves, w.owedBytes = w.owedSaves+2, w.owedBytes+2*bytes
	}
}

// noteCopied follows the standby's acknowledgement of a delta of some size, which covers an actor's first Saves.
func (s *sender) noteCopied(a *queued, saves, sent int) {
	s.main.advancedAt = s.t.Now
	w, written := &a.namespace.slowing, 0
	for _, save := range a.saves[:saves] {
		written += save.bytes
	}
	w.owedSaves = max(0, w.owedSaves-max(1, saves+a.dropped))
	w.owedBytes = max(0, w.owedBytes-max(sent, written))
}

// reviewSlowing runs at each tick, once the lags are known.
func (s *sender) reviewSlowing() {
	now, o := s.t.Now, s.main
	for _, a := range o.all {
		if w := &a.namespace.slowing; w.excusedAt != now && now-a.oldest.at >= slowAbove && !a.caughtUp() && s.heldBack(a) {
			w.excusedAt = now
		}
	}
	all, writers := 0, 0
	for _, ns := range s.ordered {
		if ns.slowing.weight > 0 {
			all, writers = all+ns.slowing.weight, writers+1
		}
	}
	stopped := !o.reachable() || o.noRoom || now-o.answeredAt >= doubtAfter
	for _, ns := range s.ordered {
		w := &ns.slowing
		if recovering := ns.scan != nil && (ns.scan.withheld != nil || ns.scan.patient); stopped || recovering || ns.mark.beat == 0 {
			w.excusedAt = now
		}
		if ns.lag < slowAbove || ns.mark.at <= w.excusedAt {
			w.lateSince = 0
		} else if w.lateSince == 0 && o.advancing() > 0 {
			w.lateSince = now
		}
		heavy := w.weight > 0 && 2*w.weight*writers >= all
		if w.on = heavy && w.lateSince != 0 && o.advancedAt >= w.lateSince+slowAfter; !w.on {
			w.owedSaves, w.owedBytes = 0, 0
		}
		w.weight = w.weight * 15 / 16
	}
}

// heldBack reports whether an actor's copy waits for something that fewer writes would not hasten: a recovery, a decision,
// a holder that refuses it, or the whole of a large state.
func (s *sender) heldBack(a *queued) bool {
	refused := a.notBefore > a.oldest.at
	return refused || a.upload != nil && a.upload.changes == nil || s.dir.InFlight(a.binding.Key) || s.Withheld(a.binding)
}

// advancing returns for how much longer the stream counts as advancing, if nothing more is acknowledged.
func (o *outbound) advancing() time.Duration {
	if !o.open() || o.noRoom {
		return 0
	}
	return max(0, o.advancedAt+silentAfter-o.s.t.Now)
}

// WritePause returns for how long a namespace's hosts should refuse calls that write, and whether it is being slowed at all.
func (g *Senders) WritePause(name string) (pause time.Duration, slowed bool) {
	s := g.ofNamespace(name)
	ns := s.copied[name]
	if ns == nil || !ns.slowing.on {
		return 0, false
	}
	if ns.slowing.owedSaves > 0 || ns.slowing.owedBytes > 0 {
		pause = s.main.advancing()
	}
	return pause, true
}
