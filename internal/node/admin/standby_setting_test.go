package admin

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// knowing returns a node that has heard of some records, and whose shard 0 has others besides.
func knowing(version uint32, heard, inShard []*wire.Namespace) *Admin {
	set := namespace.NewSet([]string{"default"})
	set.Learn(heard...)
	set.MarkComplete()
	var a *Admin
	a = New(Config{
		Cluster: &cluster.Cluster{}, Self: wire.NodeAddr(0, 0), Namespaces: set,
		View:     func() *mesh.View { return mesh.New(a.cfg.Cluster, a.cfg.Self, 0).View() },
		Versions: func() *wire.Versions { return &wire.Versions{Active: version} },
		Transmit: func(f wire.Frame) bool {
			a.Receive(wire.Frame{From: f.From, Body: &wire.Namespaces{Seq: f.Body.(*wire.Census).Seq, Namespaces: inShard}})
			return true
		},
	})
	return a
}

func TestARecordCarriesItsStandbyOn(t *testing.T) {
	record := func(version uint64, choice wire.StandbyChoice, since uint64) []*wire.Namespace {
		return []*wire.Namespace{{Name: "acme", Version: version, Standby: choice, StandbyVersion: since}}
	}
	const unchosen, on, off = wire.StandbyUnchosen, wire.StandbyOn, wire.StandbyOff
	for name, c := range map[string]struct {
		cluster               uint32
		heard, inShard, asked []*wire.Namespace
		want                  []*wire.Namespace
		code                  string
	}{
		"an older client leaves it out": {2, record(4, on, 3), nil, record(5, unchosen, 0), record(5, on, 3), ""},
		"the same choice is no change":  {2, record(4, on, 3), nil, record(5, on, 0), record(5, on, 3), ""},
		"a change has the new version":  {2, record(4, on, 3), nil, record(5, off, 0), record(5, off, 5), ""},
		"a repeat is the same record":   {2, record(5, off, 5), nil, record(5, off, 0), record(5, off, 5), ""},
		"this node is behind its shard": {2, record(2, off, 1), record(4, on, 3), record(5, unchosen, 0), record(5, on, 3), ""},
		"so is the shard":               {2, record(2, off, 1), record(3, on, 3), record(5, unchosen, 0), nil, wire.CodeConflict},
		"an old namespace stays unset":  {2, record(4, unchosen, 0), nil, record(5, unchosen, 0), record(5, unchosen, 0), ""},
		"a new one gets the default":    {2, nil, nil, record(1, unchosen, 0), record(1, wire.ChooseStandby(namespace.StandbyByDefault), 1), ""},
		"but not before the upgrade":    {1, nil, nil, record(1, unchosen, 0), record(1, unchosen, 0), ""},
		"when on is refused":            {1, nil, nil, record(1, on, 0), nil, wire.CodeNotUpgraded},
		"and off too":                   {1, record(4, unchosen, 0), nil, record(5, off, 0), nil, wire.CodeNotUpgraded},
	} {
		got := c.asked[0]
		err := knowing(c.cluster, c.heard, c.inShard).completeStandby(t.Context(), got)
		if err.GetCode() != c.code || err == nil && got.String() != c.want[0].String() {
			t.Errorf("%s: got %v and %v, want %v and %q", name, got, err, c.want, c.code)
		}
	}
}

func TestANamespaceThatPredatesTheStandbyIsNamedOnceAnOperatorCanChoose(t *testing.T) {
	records := []*wire.Namespace{{Name: "chosen", Version: 1, Standby: wire.StandbyOff}, {Name: "old", Version: 1}}
	if got := knowing(1, records, nil).unchosenStandby(); got != nil {
		t.Errorf("before the upgrade has finished it names %v", got)
	}
	if got := knowing(2, records, nil).unchosenStandby(); !slices.Equal(got, []string{"default", "old"}) {
		t.Errorf("it names %v", got)
	}
}
