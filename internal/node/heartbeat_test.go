package node

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestAHostCannotFloodLeadersWithHeartbeats(t *testing.T) {
	h := new(node).newHeartbeats(nil, nil)
	last, passed := new(wire.Heartbeat), 0
	for range 1000 {
		if h.continues(last, new(wire.Heartbeat)) {
			passed++
		}
	}
	if passed < spareHeartbeats || passed > 500 {
		t.Errorf("%d of 1000 heartbeats were passed on", passed)
	}
	if !h.continues(last, &wire.Heartbeat{Draining: true}) || !h.continues(last, &wire.Heartbeat{Gone: true}) {
		t.Error("a host over its rate cannot say that it is leaving")
	}
	next := new(wire.Heartbeat)
	if h.continues(&wire.Heartbeat{Gone: true}, next); !next.Gone {
		t.Error("a host that had gone came back on the same connection")
	}
}
