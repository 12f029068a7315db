package node

import (
	"slices"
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

func TestAHostsMethodsAreChargedForAsLongAsItIsConnected(t *testing.T) {
	all := newSenders(1)
	all.methods.Resize(8 << 20)
	m := &wire.Heartbeat{Methods: slices.Repeat([]string{"evil/a"}, 32_000)}
	connect := func(namespace string) *hostHeartbeats {
		if h := new(node).newHeartbeats(nil, all.hostsOf(namespace)); h.keep(m) {
			return h
		}
		return nil
	}
	first := connect("evil")
	for hosts := 1; connect("evil") != nil; hosts++ {
		if hosts > 8 {
			t.Fatal("any number of hosts may connect")
		}
	}
	if first.release(); connect("evil") == nil {
		t.Error("a host that has gone is still charged for")
	}
	if connect("good") == nil {
		t.Error("another namespace finds no room")
	}
}
