package admin

import (
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

func TestARecordCarriesItsDatacentersOn(t *testing.T) {
	record := func(version uint64, standby wire.StandbyChoice, list uint32, since uint64) *wire.Namespace {
		return &wire.Namespace{Name: "acme", Version: version, Standby: standby, Datacenters: list, DatacentersVersion: since}
	}
	const on, off = wire.StandbyOn, wire.StandbyOff
	for name, c := range map[string]struct {
		cluster           uint32
		last, asked, want *wire.Namespace
		code              string
	}{
		"an older client leaves it out":   {2, record(4, on, 3, 2), record(5, on, 0, 0), record(5, on, 3, 2), ""},
		"the same list is no change":      {2, record(4, on, 3, 2), record(5, on, 3, 5), record(5, on, 3, 2), ""},
		"a repeat is the same record":     {2, record(5, on, 3, 5), record(5, on, 3, 5), record(5, on, 3, 5), ""},
		"an empty list clears it":         {2, record(4, on, 3, 2), record(5, on, 0, 5), record(5, on, 0, 5), ""},
		"one leaves no room for a copy":   {2, record(4, on, 3, 2), record(5, on, 1, 5), nil, wire.CodeBadRequest},
		"nor can the standby come later":  {2, record(4, off, 1, 2), record(5, on, 0, 0), nil, wire.CodeBadRequest},
		"but a cluster may grow round it": {2, record(4, on, 1, 2), record(5, on, 0, 0), record(5, on, 1, 2), ""},
		"no list before the upgrade":      {1, record(4, 0, 0, 0), record(5, 0, 3, 5), nil, wire.CodeNotUpgraded},
		"and no trace of an empty one":    {1, record(4, 0, 0, 0), record(5, 0, 0, 5), record(5, 0, 0, 0), ""},
	} {
		a := knowing(c.cluster, []*wire.Namespace{c.last}, nil)
		a.cfg.Cluster.Datacenters = make([]cluster.Datacenter, 3)
		if err := a.completeResidency(c.asked); err.GetCode() != c.code || err == nil && c.asked.String() != c.want.String() {
			t.Errorf("%s: got %v and %v, want %v and %q", name, c.asked, err, c.want, c.code)
		}
	}
}
