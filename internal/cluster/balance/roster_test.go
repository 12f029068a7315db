package balance

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestANodeIsIntroducedOnlyOnceNoDatacenterCanMissIt(t *testing.T) {
	const e = 4
	follower, leader, bereft := &wire.Status{Leads: []uint64{0}}, &wire.Status{Leads: []uint64{1}}, &wire.Status{Leads: []uint64{1}, Lost: 1 << e}
	for name, c := range map[string]struct {
		neighbours []*wire.Status // in the second datacenter and onward
		unaware    []wire.DC
	}{
		"all are neighbours":        {[]*wire.Status{leader, follower, leader, follower}, nil},
		"none is":                   {nil, []wire.DC{1, 2, 3, e}},
		"e is cut off":              {[]*wire.Status{leader, leader, leader}, []wire.DC{e}},
		"nobody can say":            {[]*wire.Status{follower, follower, follower}, []wire.DC{e}},
		"e is lost":                 {[]*wire.Status{bereft, follower, bereft}, nil},
		"d has met e's replacement": {[]*wire.Status{bereft, bereft, leader}, []wire.DC{e}},
	} {
		neighbours := map[wire.Addr]*wire.Status{}
		for i, status := range c.neighbours {
			neighbours[wire.NodeAddr(wire.DC(i+1), 0)] = status
		}
		if got := UnawareOf(wire.NodeAddr(0, 3), 5, neighbours); !slices.Equal(got, c.unaware) {
			t.Errorf("%s: unaware are %v, want %v", name, got, c.unaware)
		}
	}
}
