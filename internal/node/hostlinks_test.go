package node

import (
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// A leader lets no destroy skip its hook until a session's length after the time that it is given.
func TestALeaderWaitsForAHostThatOnlyOtherNodesHear(t *testing.T) {
	theirs := new(health.HostLinks).Next(0, []health.HeardHost{{Addr: wire.HostAddr(1), Namespace: "acme"}}, nil, true)
	n, ours := &node{namespaces: namespace.NewSet(nil)}, new(health.HostLinks)
	for now := time.Second; now <= time.Minute; now += time.Second {
		ours = ours.Next(now, nil, []*wire.HeardHosts{theirs.For(ours.For(nil)), theirs.For(new(wire.HeardHosts))}, true)
	}
	n.hostLinks.Store(ours)
	for name, want := range map[string]time.Duration{"acme": time.Minute, "rival": 0} {
		if suspended, at := n.suspension(name); suspended || at != want {
			t.Errorf("%s was last kept out at %v, want %v", name, at, want)
		}
	}
}
