package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// confirmEvery is about how often leaders publish what they have saved.
const confirmEvery = 250 * time.Millisecond

// completeResidency fills in a new record's datacenters from the record that it replaces, and refuses a list that cannot be met.
// A request that gives no list, and so no DatacentersVersion, keeps the last. An older `berth namespace set` would otherwise clear it.
func (a *Admin) completeResidency(record *wire.Namespace) *wire.Error {
	last := a.cfg.Namespaces.Get(record.Name)
	changes := record.DatacentersVersion != 0 && record.Datacenters != last.GetDatacenters()
	if !changes {
		record.Datacenters, record.DatacentersVersion = last.GetDatacenters(), last.GetDatacentersVersion()
	}
	within := wire.Within(record.Datacenters)
	// A cluster that has grown may have such a record already, and that must not keep an operator from stopping its callers.
	if (changes || record.Standby != last.GetStandby()) && within.Len() == 1 && record.Standby == wire.StandbyOn && len(a.cluster().Datacenters) > 1 {
		return wire.Errorf(wire.CodeBadRequest, "the standby needs a second datacenter, and the state of %s could be only in %s: "+
			"name another, or turn the standby off", record.Name, a.cluster().List(within))
	}
	if !changes {
		return nil
	}
	if err := a.NeedVersion(wire.Version2, "a list of datacenters"); err != nil || within == 0 {
		return err
	}
	now := a.Status()
	for _, name := range a.cluster().Names(within) {
		if slices.Contains(now.Retired, name) {
			return wire.Errorf(wire.CodeBadRequest, "%s has been retired", name)
		}
		if now.Named(name).State == status.Lost {
			return wire.Errorf(wire.CodeBadRequest, "%s has been declared lost, and can hold no state", name)
		}
	}
	return nil
}

// confirmResidency returns once every shard has saved the list that a record brings, in every datacenter that is not lost.
// A majority would not do: any datacenter that lacks the list may yet create an actor outside it.
func (a *Admin) confirmResidency(ctx context.Context, record *wire.Namespace) *wire.Error {
	if record.Datacenters == 0 || record.DatacentersVersion != record.Version {
		return nil
	}
	for {
		lists := a.Status().Residency
		i := slices.IndexFunc(lists, func(r status.Residency) bool { return r.Namespace == record.Name && r.Version == record.Version })
		if i >= 0 && len(lists[i].Unconfirmed) == 0 {
			return nil
		}
		if pause(ctx, confirmEvery) {
			continue
		}
		if i < 0 {
			return &wire.Error{Code: wire.CodeConflict, Detail: "the list of datacenters was decided, and has been changed again", Maybe: true}
		}
		err := wire.Errorf(wire.CodeTimeout, "the list of datacenters is decided, but %s may not obey it yet: repeat this once "+
			"every shard there serves, or it is declared lost", strings.Join(lists[i].Unconfirmed, " and "))
		err.Maybe = true
		return err
	}
}
