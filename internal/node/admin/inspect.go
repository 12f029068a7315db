package admin

import (
	"context"
	"time"

	"berth.dev/berth/internal/wire"
)

// Inspect finds an actor's home, and has that describe it.
func (a *Admin) Inspect(ctx context.Context, m *wire.Inspect) *wire.Inspected {
	if err := validateLimit(m.Limit); err != nil {
		return &wire.Inspected{Error: err}
	}
	leave, err := a.admit(m.Key)
	if err != nil {
		return &wire.Inspected{Error: err}
	}
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	// The home checks what it is told, so the local copy will do if it leads to an answer. Only a majority can say that there is none.
	found := a.inspectAfter(ctx, wire.Op_LOOKUP, m)
	for wait := time.Duration(0); mayBeStale(found.Error, wait == 0); wait = backoff {
		select {
		case <-ctx.Done():
			if found.Error.Code == wire.CodeStaleRoute {
				found.Error = wire.Errorf(wire.CodeUnavailable, "the actor is between homes")
			}
			return found
		case <-time.After(wait):
			found = a.inspectAfter(ctx, wire.Op_LOOKUP_AUTHORITATIVE, m)
		}
	}
	return found
}

func mayBeStale(err *wire.Error, routine bool) bool {
	code := err.GetCode()
	return code == wire.CodeStaleRoute || routine && (code == wire.CodeNotFound || code == wire.CodeStaleActor)
}

func (a *Admin) inspectAfter(ctx context.Context, lookup wire.Op, m *wire.Inspect) *wire.Inspected {
	deadline, _ := ctx.Deadline()
	replies := make(chan *wire.Reply, 1)
	a.cfg.Submit(&wire.Request{Op: lookup, Key: m.Key, TimeoutMs: uint32(max(1, time.Until(deadline).Milliseconds()))},
		func(reply *wire.Reply) { replies <- reply })
	actor := <-replies
	home, _ := a.cluster().DC(actor.Home)
	switch {
	case m.Id != "" && actor.Id != m.Id && (actor.Error == nil || actor.Error.Code == wire.CodeNotFound):
		return &wire.Inspected{Error: wire.Errorf(wire.CodeStaleActor, "%s is not the key's actor", m.Id)}
	case actor.Error != nil:
		return &wire.Inspected{Error: actor.Error}
	case !a.cfg.View().CutOff(home):
		found := ask[*wire.Inspected](ctx, a, wire.LeaderAddr(home), wire.ShardOf(m.Key, a.cfg.Cluster.Shards), func(seq uint64) wire.Message {
			return &wire.Inspect{Seq: seq, Key: m.Key, Id: actor.Id, From: m.From, Limit: m.Limit}
		})
		if found != nil {
			return found
		}
	}
	return &wire.Inspected{Error: wire.Errorf(wire.CodeUnavailable, "the actor's home, %s, cannot be reached", actor.Home)}
}
