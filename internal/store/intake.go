package store

import "time"

// A node whose flushes are behind must slow its writers down, and not stop them. If its buffers fill, it takes nothing until
// a whole flush has ended. That takes seconds on a busy machine, and no lease is renewed meanwhile.

const (
	// With its buffers half way to full, a node takes from each leader this part of what its flushes have lately written.
	// So they settle short of full with as many leaders as a datacenter may have.
	intakeShare = 4
	// A flush of under 1/leastTimedFlush of the buffers is mostly syncs. No rate counts as under 1/slowestFlush of them a second.
	leastTimedFlush, slowestFlush = 16, 64
	// A flush is taken to hang once it has lasted hangFactor times as long as the last, within these bounds.
	hangFactor, leastHang, mostHang = 4, 2 * time.Second, 10 * time.Second
)

// flushMeter times a node's flushes.
type flushMeter struct {
	began     time.Duration // or 0 between flushes
	before    int64         // the bytes that had been flushed by then
	took      time.Duration
	perSecond int64 // 0 until one has been timed
}

func (m *flushMeter) begin(now time.Duration, flushed int64) { m.began, m.before = now, flushed }

func (m *flushMeter) end(now time.Duration, flushed, buffers int64) {
	if bytes := flushed - m.before; bytes >= buffers/leastTimedFlush {
		m.took = max(now-m.began, time.Millisecond)
		m.perSecond = int64(float64(bytes) / m.took.Seconds())
	}
	m.began = 0
}

// scale returns the bytes a second by which to set an intake. While a flush hangs there is no rate to keep to. The buffers
// then serve for as long as they last, and the node gives its shards away once they are full.
func (m *flushMeter) scale(now time.Duration, buffers int64) int64 {
	if m.perSecond == 0 || m.began != 0 && now-m.began > min(max(leastHang, hangFactor*m.took), mostHang) {
		return buffers
	}
	return min(buffers, max(m.perSecond, buffers/slowestFlush)/intakeShare)
}

// intake is the pace at which the node takes entries from each leader, itself included.
// It falls from no limit to nothing as the buffers fill, and so settles at what the flushes can take.
func (n *node) intake() pace {
	switch pressure := n.state.Pressure(); {
	case pressure <= 0:
		return pace{}
	case pressure >= 1:
		return pace{limited: true}
	default:
		// The eighth lets the buffers fill if a flush hangs, which is how the node notices that.
		return pace{true, uint64(float64(n.flushMeter.scale(n.Now(), n.state.FlushBytes())) * (1/pressure - 1 + 1.0/8))}
	}
}

// below reports whether one pace lets less through than another.
func (p pace) below(other pace) bool {
	return p.limited && (!other.limited || p.perSecond < other.perSecond)
}
