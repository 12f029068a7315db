package sim

import (
	"time"

	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/ops/check"
	hosting "berth.dev/berth/internal/sdkcore/host"
)

// In a seed that has memorySeeds, hosts run short of memory now and then while callers and faults are at work.
// In one that has nodeMemorySeeds, nodes do.
const memorySeeds, nodeMemorySeeds = 1 << 47, 1 << 48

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

// varyMemory is called at each of a node's ticks. About every five seconds it starts a shortage of up to two, in which the
// node's leaders create and wake no actors. In half of them memory is exhausted, so that leaders drop payloads too.
func (n *node) varyMemory() {
	w := n.w
	if !w.nodesShort || !w.turmoil || n.pressure != memory.Ample || !w.oneIn(125) {
		return
	}
	n.pressure = pick(w, memory.Tight, memory.Exhausted)
	n.logf("FAULT memory pressure %d", n.pressure)
	// It counts no node as down, so it excuses no failure in another datacenter, and no loss.
	shortage := w.inflict(check.Fault{Kind: check.Pause, In: n.dc.set()}, func() { n.pressure = memory.Ample })
	w.after(w.upTo(2*time.Second), func() { w.end(shortage) })
}
