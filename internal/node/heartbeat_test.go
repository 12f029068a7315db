package node

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"berth.dev/berth/internal/net/transport"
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

func TestAHostBeforeTheLastReleaseIsDismissed(t *testing.T) {
	dial := startNodes(t)
	for release, first := range map[string]*wire.Heartbeat{"0.1.0": {}, "0.2.0": {KnowsTasks: true}, "0.3.0": {KnowsTasks: true, KeepsAlarmKeys: true}} {
		conn, err := dial(wire.Hello_HOST)
		if err != nil {
			t.Fatal(err)
		}
		var leased atomic.Bool
		ended := make(chan error, 1)
		go func() {
			ended <- conn.Run(func(f wire.Frame) {
				if _, ok := f.Body.(*wire.Lease); ok {
					leased.Store(true)
				}
			})
		}()
		first.Name, first.Methods = release, []string{"default/a/m"}
		conn.Send(wire.Frame{Body: first})
		soon(func() bool {
			conn.Send(wire.Frame{Body: new(wire.Heartbeat)})
			return leased.Load() || len(ended) > 0
		})
		conn.Close()
		refusal, _ := errors.AsType[*transport.Refusal](<-ended)
		if current := first.KeepsAlarmKeys; leased.Load() != current || !current && (refusal == nil || refusal.Code != wire.CodeNotUpgraded) {
			t.Errorf("wrong verdict on a host of %s: leased is %v, and its refusal %v", release, leased.Load(), refusal)
		}
	}
}
