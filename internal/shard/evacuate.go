package shard

import "berth.dev/berth/internal/wire"

func (l *Leader) onEvacuate(from wire.Addr, m *wire.Evacuate) {
	err := l.unavailable()
	switch {
	case err != nil:
	case m.Retire:
		err = l.dir.Closure.Retire(m)
	default:
		err = l.dir.Closure.Change(m)
	}
	l.dir.Closure.OnceCurrent(err, func(err *wire.Error) {
		l.t.Send(from, &wire.Evacuating{Seq: m.Seq, Error: err, Closure: l.dir.Closure.Record(), Current: err == nil})
	})
}
