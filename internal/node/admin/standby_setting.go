package admin

import (
	"context"
	"slices"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// completeStandby fills in a new record's standby from the record that it replaces. A request that leaves the choice out keeps it.
// Otherwise an older `berth namespace set`, which sends back only the fields that it knows, would have every copy erased.
func (a *Admin) completeStandby(ctx context.Context, record *wire.Namespace) *wire.Error {
	replaced := record.Version - 1
	if a.cfg.Namespaces.Get(record.Name).GetVersion() < replaced { // the operator may have read it at another node
		all := ask[*wire.Namespaces](ctx, a, wire.LeaderAddr(a.cfg.Self.DC()), wire.NamespaceShard,
			func(seq uint64) wire.Message { return &wire.Census{Seq: seq} })
		switch {
		case all == nil:
			return wire.Errorf(wire.CodeUnavailable, "shard %d does not answer", wire.NamespaceShard)
		case all.Error != nil:
			return all.Error
		}
		a.cfg.Namespaces.Learn(all.Namespaces...)
	}
	last, tooEarly := a.cfg.Namespaces.Get(record.Name), a.NeedVersion(wire.Version2, "a choice of standby")
	if last.GetVersion() < replaced {
		return wire.Errorf(wire.CodeConflict, "there is no version %d of %s to replace", replaced, record.Name)
	}
	if last == nil && record.Standby == wire.StandbyUnchosen && tooEarly == nil {
		record.Standby = wire.ChooseStandby(namespace.StandbyByDefault)
	}
	if record.Standby == wire.StandbyUnchosen || record.Standby == last.GetStandby() {
		record.Standby, record.StandbyVersion = last.GetStandby(), last.GetStandbyVersion()
		return nil
	}
	record.StandbyVersion = record.Version
	if record.Standby == wire.StandbyOff && last.GetStandby() == wire.StandbyUnchosen { // it has never had copies, so no loss need look for any
		record.StandbyVersion = 0
	}
	return tooEarly // even for off, since an earlier release does not start on a record with a field that it does not know
}

// mayEraseCopies refuses to turn a standby off while a datacenter is missing. If that has been destroyed, the copies are all that
// is left of its actors. This release keeps those, but a holder of cluster version 2 would not.
func (a *Admin) mayEraseCopies(record *wire.Namespace) *wire.Error {
	if record.Standby != wire.StandbyOff || a.cfg.Namespaces.Get(record.Name).GetStandby() != wire.StandbyOn {
		return nil
	}
	c := a.cfg.View().Cluster()
	reports, _ := a.poll(c.Nodes())
	answers := func(node wire.Addr) bool { return reports[node] != nil }
	for _, node := range status.NodesNotLost(c, reports) {
		if !slices.ContainsFunc(c.NodesOf(node.DC()), answers) {
			return wire.Errorf(wire.CodeUnavailable, "nothing was changed, since %s does not answer, and the copies that this would erase may be all that is left "+
				"of its actors. Wait until it is back, or declare it lost and wait until `berth status` shows no lag", c.Datacenters[node.DC()].Name)
		}
	}
	return nil
}

// unchosenStandby lists the namespaces that predate the standby, once an operator can choose for them.
func (a *Admin) unchosenStandby() (names []string) {
	if !a.cfg.Namespaces.Complete() || a.NeedVersion(wire.Version2, "") != nil {
		return nil
	}
	for _, record := range a.cfg.Namespaces.All() {
		if record.Standby == wire.StandbyUnchosen {
			names = append(names, record.Name)
		}
	}
	return names
}
