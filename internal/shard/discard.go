package shard

import "berth.dev/berth/internal/wire"

// onDiscard proves its lead even if it has erased nothing, since a later leader may have set more copies aside.
func (l *Leader) onDiscard(from wire.Addr, m *wire.Discard) {
	if err := l.unavailable(); err != nil {
		l.t.SendNow(from, &wire.Discarded{Seq: m.Seq, Error: err})
		return
	}
	answer := l.holder.Discard(m)
	l.t.Confirm(func() { l.t.SendNow(from, answer) })
}
