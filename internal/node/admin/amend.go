package admin

import (
	"context"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// Amend has this datacenter add a node or let one leave, and returns the roster that results. Repeating it does no harm.
func (a *Admin) Amend(ctx context.Context, m *wire.Amend) (*wire.Roster, *wire.Error) {
	if m.Add != nil {
		if err := needAddresses(m.Add); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer := ask[*wire.Amended](ctx, a, wire.LeaderAddr(a.cfg.Self.DC()), 0, func(seq uint64) wire.Message {
		return &wire.Amend{Seq: seq, Add: m.Add, Remove: m.Remove}
	})
	if answer == nil {
		failure := wire.Errorf(wire.CodeUnavailable, "shard 0 of %s, which records its nodes, did not answer", a.name(a.cfg.Self.DC()))
		failure.Maybe = true
		return nil, failure
	}
	return answer.Roster, answer.Error
}

func needAddresses(nodes ...*wire.Enlisted) *wire.Error {
	for _, node := range nodes {
		if err := cluster.CheckAddresses(node); err != nil {
			return wire.Errorf(wire.CodeBadRequest, "%v", err)
		}
	}
	return nil
}
