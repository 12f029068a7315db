package sim

import (
	"time"

	"berth.dev/berth/internal/check"
	hosting "berth.dev/berth/internal/host"
)

// In a seed that has memorySeeds, hosts run short of memory now and then while callers and faults are at work.
const memorySeeds = 1 << 47

// varyMemory is called at each of a host's ticks. About every five seconds it starts a shortage of up to two.
func (h *host) varyMemory() {
	w := h.w
	if !w.shortOfMemory || !w.turmoil || h.short || !w.oneIn(50) {
		return
	}
	h.logf("FAULT short of memory")
	h.short = true
	// To the checker this is a host that does not serve for a while, as a paused one is.
	shortage := w.inflict(w.trouble(check.Pause, h.process), func() {
		h.short = false
		h.Heartbeat()
	})
	w.after(w.upTo(2*time.Second), func() { w.end(shortage) })

	h.Heartbeat()
	idleness := new(hosting.Idleness)
	h.eachShard(func(s *hosting.Shard, now time.Duration) { s.AddIdleness(now, idleness) })
	cutoff := idleness.Cutoff(0.5)
	h.eachShard(func(s *hosting.Shard, now time.Duration) { s.SleepIdle(now, cutoff) })
}
