package admin

import (
	"cmp"
	"context"
	"sync"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// Retire takes every shard as far toward retiring a datacenter as it can go now, and says what the rest waits for.
// That is nothing once the datacenter is retired. The caller must take away its vote. See directory/retire.go.
func (a *Admin) Retire(ctx context.Context, name string) (waiting string, _ *wire.Error) {
	c := a.cluster()
	dc, known := c.DC(name)
	switch {
	case !known:
		return "", wire.Errorf(wire.CodeBadRequest, "this cluster has no datacenter %.64q", name)
	case c.Retired(dc):
		return "", nil
	case dc == a.cfg.Self.DC():
		return "", wire.Errorf(wire.CodeBadRequest, "this node is in %s: ask one of a datacenter that stays", name)
	}
	if err := cmp.Or(a.NeedVersion(wire.Version2, "retiring a datacenter"), a.mayRetire(dc)); err != nil {
		return "", err
	}
	ctx, stop := context.WithTimeout(ctx, timeout-2*pollTimeout)
	defer stop()
	// Every shard has the datacenter as leaving before any is asked to retire it. That comes last in the first shard, since the
	// roster then removes the nodes, without which no other shard could finish.
	err := a.retireInShards(ctx, dc, 0, c.Shards, (*wire.Closure).GetLeaving)
	if err == nil {
		err = a.needEmptyAndVoteless(dc)
	}
	if err == nil {
		err = a.retireInShards(ctx, dc, 1, c.Shards, (*wire.Closure).Retired)
	}
	if err == nil {
		err = a.retireInShards(ctx, dc, 0, 1, (*wire.Closure).Retired)
	}
	switch {
	case err == nil:
		return "its nodes are about to be removed", nil
	case err.Code == wire.CodeConflict:
		return err.Detail, nil
	}
	err.Maybe = err.Retryable() // other shards may have decided
	return "", err
}

func (a *Admin) mayRetire(dc wire.DC) *wire.Error {
	settings := a.cfg.Namespaces.StandbySettings()
	for _, namespace := range settings.EverListed() {
		if within := settings.Of(namespace).Within; within != 0 && within.Allows(dc) {
			return wire.Errorf(wire.CodeBadRequest, "%s lists %s: first name others with `berth namespace set %[1]s --datacenters`", namespace, a.name(dc))
		}
	}
	if a.Status().Named(a.name(dc)).State == status.Lost {
		return nil
	}
	return a.needOtherHomes(dc)
}

// needEmptyAndVoteless has the shards take the last step together, so that until then an operator can call it all off.
func (a *Admin) needEmptyAndVoteless(dc wire.DC) *wire.Error {
	switch d := a.Status().Named(a.name(dc)); {
	case d.State != status.Lost && d.Evacuation == nil:
		return wire.Errorf(wire.CodeConflict, "the shards have yet to report")
	case d.State != status.Lost && !d.Evacuation.Done:
		return wire.Errorf(wire.CodeConflict, "%s", d.Evacuation.Progress)
	case d.Voter:
		return wire.Errorf(wire.CodeConflict, "%s has a vote", d.Name)
	}
	return nil
}

// retireInShards returns once the datacenter is in some set of each of a range of shards.
func (a *Admin) retireInShards(ctx context.Context, dc wire.DC, from, to int, set func(*wire.Closure) uint32) *wire.Error {
	errs := make([]*wire.Error, to)
	var asking sync.WaitGroup
	for shard := from; shard < to; shard++ {
		asking.Go(func() {
			want := &wire.Evacuate{Close: 1 << dc, Retire: true}
			errs[shard] = a.decideClosure(ctx, wire.Shard(shard), want, func(c *wire.Closure) bool { return quorum.Set(set(c)).Has(dc) })
		})
	}
	asking.Wait()
	return cmp.Or(errs...)
}
