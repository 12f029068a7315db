package health

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

var (
	acmeHost  = HeardHost{wire.HostAddr(1), "acme"}
	rivalHost = HeardHost{wire.HostAddr(2), "rival"}
)

// hearing is three nodes that exchange word of their hosts.
type hearing struct {
	now   time.Duration
	nodes [3]*HostLinks
	said  [3][3]*wire.HeardHosts // by listener, then speaker
	down  [3]bool
}

func (h *hearing) run(d time.Duration, heard ...[]HeardHost) {
	for end := h.now + d; h.now < end; h.now += 200 * time.Millisecond {
		for i, l := range h.nodes {
			if l == nil {
				l = new(HostLinks)
			}
			h.nodes[i] = l.Next(h.now, heard[i], h.said[i][:], true)
		}
		before := h.said
		for i, l := range h.nodes {
			for j := range h.nodes {
				if i != j {
					h.said[j][i] = l.For(before[i][j])
				}
				if h.down[i] {
					h.said[j][i] = nil
				}
			}
		}
	}
}

func TestANodeLearnsOfAHostThatOnlyOthersHear(t *testing.T) {
	h, both := new(hearing), []HeardHost{acmeHost, rivalHost}
	if h.run(time.Second, both, both, both); len(h.said[0][1].List) > 0 {
		t.Error("nodes that agree exchange lists")
	}
	h.run(2*time.Second, both[1:], both, both)
	if l := h.nodes[0]; !l.Misses(acmeHost.Addr) || l.MissedAt("acme") != l.at || l.MissedAt("rival") != 0 || len(l.LongMissed()) > 0 {
		t.Errorf("after 2 s it has %+v", l)
	}
	h.run(time.Minute, both[1:], both, both)
	if l := h.nodes[0]; len(l.LongMissed()) != 1 || h.nodes[1].Misses(acmeHost.Addr) {
		t.Errorf("after a minute it has %+v", l)
	}
	if h.run(time.Second, both, both, both); h.nodes[0].Misses(acmeHost.Addr) || len(h.nodes[0].LongMissed()) > 0 {
		t.Error("a mended link still counts")
	}
}

func TestAHostThatComesOrGoesIsNotMissed(t *testing.T) {
	h, one := new(hearing), []HeardHost{acmeHost}
	h.run(time.Second, nil, nil, nil)
	h.run(400*time.Millisecond, nil, one, one)
	h.run(time.Second, one, one, one)
	h.run(400*time.Millisecond, nil, one, one)
	if h.run(10*time.Second, nil, nil, nil); h.nodes[0].MissedAt("acme") != 0 {
		t.Errorf("it has %+v", h.nodes[0])
	}
}

func TestAtMostOneNodeHandsOverItsShardsForTheHostsThatItMisses(t *testing.T) {
	both, nodes := []HeardHost{acmeHost, rivalHost}, []wire.Addr{wire.NodeAddr(0, 0), wire.NodeAddr(0, 1), wire.NodeAddr(0, 2)}
	for name, c := range map[string]struct {
		heard [][]HeardHost
		want  wire.Addr
	}{
		"no dead link":            {[][]HeardHost{both, both, both}, 0},
		"one dead link":           {[][]HeardHost{both, both[1:], both}, nodes[1]},
		"a node that hears none":  {[][]HeardHost{both, both, nil}, nodes[2]},
		"two that each miss one":  {[][]HeardHost{both[:1], both[1:], both}, nodes[0]},
		"a host that has one way": {[][]HeardHost{both[1:], both[1:], both}, 0},
	} {
		h := new(hearing)
		h.run(10*time.Second, c.heard...)
		if got := WorstLinked(nodes, func(node wire.Addr) *wire.HeardHosts { return h.nodes[node.Index()].For(nil) }); got != c.want {
			t.Errorf("%s: it is %v, want %v", name, got, c.want)
		}
	}
}

func TestANodeThatMissesAHostSaysSoThroughANeighboursRestart(t *testing.T) {
	one := []HeardHost{acmeHost}
	for _, before := range []time.Duration{0, 10 * time.Second} {
		h := new(hearing)
		h.run(before, nil, one, one)
		h.down[2] = true
		if h.run(10*time.Second, nil, one, nil); h.nodes[0].For(nil).Missed != 1 {
			t.Error("it takes its shards back while the neighbour is down")
		}
		h.down[2] = false
		if h.run(time.Second, nil, one, nil); h.nodes[0].For(nil).Missed != 1 {
			t.Error("it takes its shards back before the host has dialled the neighbour again")
		}
		if h.run(time.Second, one, one, one); h.nodes[0].For(nil).Missed != 0 {
			t.Error("a mended link still counts")
		}
	}
}

// A host has sessions only with the leaders that it reaches, so no actor wakes in the shards of a node that hears no host.
func TestEachNodeThatHearsNoHostHandsOverItsShards(t *testing.T) {
	knownbug.Expect(t, "dead-host-link-passes-for-well", "hears no host, and keeps its shards")
	h, one := new(hearing), []HeardHost{acmeHost}
	h.run(10*time.Second, nil, one, one)
	h.run(time.Minute, nil, nil, one)
	nodes := []wire.Addr{wire.NodeAddr(0, 0), wire.NodeAddr(0, 1), wire.NodeAddr(0, 2)}
	handsOver := WorstLinked(nodes, func(node wire.Addr) *wire.HeardHosts { return h.nodes[node.Index()].For(nil) })
	for _, node := range nodes[:2] {
		if node != handsOver {
			t.Errorf("node %d hears no host, and keeps its shards", node.Index())
		}
	}
}
