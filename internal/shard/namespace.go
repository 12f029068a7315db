package shard

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// onDefine has the next version of a namespace's record decided, or learns one that another datacenter has decided.
func (l *Leader) onDefine(from wire.Addr, m *wire.Define) {
	answer := func(r directory.Result) { l.t.Send(from, &wire.Defined{Seq: m.Seq, Error: r.Err, Binding: r.Binding}) }
	if err := l.unavailable(); err != nil {
		answer(directory.Result{Err: err})
		return
	}
	l.dir.Define(m, l.t.Now+askLife, answer)
}

// onCensus tells a node which namespaces there are, unless it knows them all.
//
// The answer lets that node admit tenants for some seconds, so it waits for a commit. Otherwise a leader that was deposed during
// a freeze would answer at its thaw, and hide a revocation that its successor has confirmed.
func (l *Leader) onCensus(from wire.Addr, m *wire.Census) {
	if err := l.unavailable(); err != nil {
		refusal := &wire.Namespaces{Seq: m.Seq, Error: err}
		if m.WantsSaved {
			refusal.Namespaces = l.dir.Census(m).Namespaces
		}
		l.t.SendNow(from, refusal)
		return
	}
	answer := l.dir.Census(m)
	answer.Staleness = int64(l.dir.Staleness())
	l.t.Confirm(func() { l.t.SendNow(from, answer) })
}

// announce tells this datacenter's nodes of a namespace's new record, which they would otherwise learn by their next Census.
func (l *Leader) announce(record *wire.Namespace) {
	for _, node := range l.t.Roster.NodesOf(l.t.DC()) {
		l.t.Send(node, &wire.Namespaces{Namespaces: []*wire.Namespace{record}})
	}
}

func (l *Leader) onErase(from wire.Addr, m *wire.Erase) {
	answer := &wire.Erased{Seq: m.Seq, Waiting: l.dir.Deletions.Waiting(m.Namespace)}
	if err := l.dir.Waiting(); err != nil {
		answer.Waiting = err.Error()
	}
	l.t.Confirm(func() { l.t.SendNow(from, answer) })
}
