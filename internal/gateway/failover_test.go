package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestNoCallFollowsARouteToAHomeFromWhichItsActorHasFailedOver(t *testing.T) {
	const yonder = there + 1
	for name, c := range map[string]struct {
		route route
		kept  bool
	}{
		"it has failed over":           {route{home: there, mayFailOver: true}, false},
		"it stays with its home":       {route{home: there}, true},
		"its home still has its lease": {route{home: yonder, mayFailOver: true}, true},
	} {
		s := newStage(t)
		s.g.routes.put(key, c.route)
		s.g.Receive(s.now, wire.Frame{From: self, Body: &wire.Answer{Binding: &wire.Binding{Home: there, Failover: new(wire.Failover)}}})
		if _, kept := s.g.routes.get(key); kept != c.kept {
			t.Errorf("%s: the route is followed after the failover: %v, want %v", name, kept, c.kept)
		}
		s.g.routes.put(key, c.route)
		if _, kept := s.g.routes.get(key); !kept {
			t.Errorf("%s: a route that was learned since is not followed", name)
		}
	}
}
