package admin

import (
	"cmp"
	"context"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// Retire takes every shard as far toward retiring a datacenter as it can go now, and says what the rest waits for.
// That is nothing once the datacenter is retired. The caller must take away its vote. See directory/retire.go.
// With begun, it is refused if the retirement has been cancelled, and does not begin that again.
func (a *Admin) Retire(ctx context.Context, name string, begun bool) (waiting string, _ *wire.Error) {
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
	if err := cmp.Or(a.NeedVersion(wire.Version2, "retiring a datacenter"), a.needNamespaces(), a.needUnlisted(dc)); err != nil {
		return "", err
	}
	ctx, stop := context.WithTimeout(ctx, timeout-pollTimeout)
	defer stop()
	// Every shard has the datacenter as leaving before any is asked to retire it. That comes last in the first shard, since the
	// roster then removes the nodes, without which no other shard could finish.
	var err *wire.Error
	if begun {
		err = a.needNotCancelled(ctx, dc)
	} else {
		err = a.beginToRetire(ctx, dc)
	}
	if err == nil {
		err = a.needEmptyAndVoteless(dc)
	}
	if err == nil {
		err = a.retireInShards(ctx, dc, 1, c.Shards)
	}
	if err == nil {
		err = a.retireInShards(ctx, dc, 0, 1)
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

func (a *Admin) needUnlisted(dc wire.DC) *wire.Error {
	settings := a.cfg.Namespaces.StandbySettings()
	for _, namespace := range settings.EverListed() {
		if within := settings.Of(namespace).Within; within != 0 && within.Allows(dc) {
			return wire.Errorf(wire.CodeBadRequest, "%s lists %s: first name others with `berth namespace set %[1]s --datacenters`", namespace, a.name(dc))
		}
	}
	return nil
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

func retiring(dc wire.DC, until func(*wire.Closure, wire.DC) bool) closureChange {
	return closureChange{&wire.Evacuate{Close: 1 << dc, Retire: true}, func(c *wire.Closure) bool { return until(c, dc) }}
}

func (a *Admin) beginToRetire(ctx context.Context, dc wire.DC) *wire.Error {
	return a.changeClosures(ctx, retiring(dc, leaving), func(first *wire.Closure) *wire.Error {
		if a.Status().Named(a.name(dc)).State == status.Lost {
			return nil
		}
		return a.needOtherHomes(dc, first)
	})
}

// needNotCancelled overrides a cancellation that came too late for some shard, and has failed for that reason.
func (a *Admin) needNotCancelled(ctx context.Context, dc wire.DC) *wire.Error {
	switch records, err := a.readClosures(ctx); {
	case err != nil || records.all(leaving, dc):
		return err
	case records.any(retired, dc):
		return a.beginToRetire(ctx, dc)
	}
	return wire.Errorf(wire.CodeBadRequest, "the retirement of %s has been cancelled", a.name(dc))
}

// retireInShards returns once each of a range of shards has taken the last step.
func (a *Admin) retireInShards(ctx context.Context, dc wire.DC, from, to int) *wire.Error {
	return inShards(from, to, func(shard wire.Shard) *wire.Error {
		return a.changeClosure(ctx, shard, retiring(dc, retired), func(c *wire.Closure) *wire.Error {
			if !leaving(c, dc) {
				return wire.Errorf(wire.CodeConflict, "somebody is cancelling it")
			}
			return nil
		})
	})
}
