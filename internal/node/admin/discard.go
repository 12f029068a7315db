package admin

import (
	"context"
	"time"

	"berth.dev/berth/internal/wire"
)

// discardSpell is how long one request goes on asking. The rest of its timeout is for the last answer.
const discardSpell = 2 * time.Second

// Discard has a shard erase the copies that it has set aside, a page at a time. Unless the answer's Next is empty, ask again from there.
func (a *Admin) Discard(ctx context.Context, name string, shard int, m *wire.Discard) (*wire.Discarded, *wire.Error) {
	dc, known := a.cluster().DC(name)
	switch {
	case !known:
		return nil, wire.Errorf(wire.CodeBadRequest, "this cluster has no datacenter %.64q", name)
	case shard < 0 || shard >= a.cfg.Cluster.Shards:
		return nil, wire.Errorf(wire.CodeBadRequest, "this cluster has no shard %d", shard)
	}
	if err := a.NeedVersion(wire.Version4, "discarding copies"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	all := &wire.Discarded{Next: m.From}
	for began := time.Now(); time.Since(began) < discardSpell; {
		page, err := askLeader[*wire.Discarded](ctx, a, dc, wire.Shard(shard), func(seq uint64) wire.Message {
			// The limit grows with the time taken, or a copy that was too new at the start would be old enough by now.
			olderThan := m.OlderThanMs + uint64(time.Since(began).Milliseconds())
			return &wire.Discard{Seq: seq, Namespace: m.Namespace, OlderThanMs: olderThan, From: all.Next}
		})
		if err != nil {
			return nil, &wire.Error{Code: err.Code, Detail: err.Detail, Maybe: true}
		}
		if all.Copies, all.Bytes, all.Next = all.Copies+page.Copies, all.Bytes+page.Bytes, page.Next; all.Next == "" {
			break
		}
	}
	return all, nil
}
