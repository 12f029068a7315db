package admin

import (
	"context"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

func closed(c *wire.Closure, dc wire.DC) bool { return quorum.Set(c.GetClosed()).Has(dc) }

func emptied(c *wire.Closure, dc wire.DC) bool { return quorum.Set(c.GetEmptied()).Has(dc) }

func leaving(c *wire.Closure, dc wire.DC) bool { return quorum.Set(c.GetLeaving()).Has(dc) }

func retired(c *wire.Closure, dc wire.DC) bool { return quorum.Set(c.Retired()).Has(dc) }

// closures has each shard's record of the datacenters that are evacuated.
type closures []*wire.Closure

func (cs closures) any(is func(*wire.Closure, wire.DC) bool, dc wire.DC) bool {
	return slices.ContainsFunc(cs, func(c *wire.Closure) bool { return is(c, dc) })
}

func (cs closures) all(is func(*wire.Closure, wire.DC) bool, dc wire.DC) bool {
	return !slices.ContainsFunc(cs, func(c *wire.Closure) bool { return !is(c, dc) })
}

// readClosures asks a majority for each.
func (a *Admin) readClosures(ctx context.Context) (closures, *wire.Error) {
	records := make(closures, a.cluster().Shards)
	return records, inShards(0, len(records), func(shard wire.Shard) *wire.Error {
		now, err := a.askClosure(ctx, shard, new(wire.Evacuate), nil)
		records[shard] = now.GetClosure()
		return err
	})
}

// askClosure has a shard propose what is wanted, if its record is still the given one. It returns the record that it has then.
func (a *Admin) askClosure(ctx context.Context, shard wire.Shard, want *wire.Evacuate, replaced *wire.Closure) (*wire.Evacuating, *wire.Error) {
	return askLeader[*wire.Evacuating](ctx, a, a.cfg.Self.DC(), shard, func(seq uint64) wire.Message {
		m := want.CloneVT()
		m.Seq, m.Version = seq, replaced.GetVersion()
		return m
	})
}

// closureChange is what a command wants of the shards' records.
type closureChange struct {
	want *wire.Evacuate
	met  func(*wire.Closure) bool
}

// changeClosures has the first shard decide before the rest, and so put rival commands in order. It proposes to replace only a
// record of that shard which has passed check. The rest follow only for as long as no later command has overruled this one.
func (a *Admin) changeClosures(ctx context.Context, change closureChange, check func(*wire.Closure) *wire.Error) *wire.Error {
	if err := a.changeClosure(ctx, 0, change, check); err != nil {
		return err
	}
	stands := func(*wire.Closure) *wire.Error {
		first, err := a.askClosure(ctx, 0, new(wire.Evacuate), nil)
		if err == nil && !change.met(first.Closure) {
			return wire.Errorf(wire.CodeConflict, "another command has undone this one")
		}
		return err
	}
	err := inShards(1, a.cluster().Shards, func(shard wire.Shard) *wire.Error { return a.changeClosure(ctx, shard, change, stands) })
	if err != nil {
		err.Maybe = true // the first has decided
	}
	return err
}

// changeClosure returns once one shard has made a change. It reads the record, checks it, and proposes against that very version.
func (a *Admin) changeClosure(ctx context.Context, shard wire.Shard, change closureChange, check func(*wire.Closure) *wire.Error) *wire.Error {
	now, err := a.askClosure(ctx, shard, new(wire.Evacuate), nil)
	found, proposed := now.GetClosure().GetVersion(), false
	for err == nil {
		last := now.Closure
		if mustRenew := change.want.Renew && now.Current && last.GetVersion() == found; change.met(last) && !mustRenew {
			return nil
		}
		if err := check(last); err != nil {
			return err
		}
		proposed = true
		now, err = a.askClosure(ctx, shard, change.want, last)
		if err == nil && now.Closure.GetVersion() == last.GetVersion() && !pause(ctx, backoff) {
			err = wire.Errorf(wire.CodeUnavailable, "the voters of shard %d have yet to agree", shard)
		}
	}
	err.Maybe = proposed && err.Retryable()
	return err
}
