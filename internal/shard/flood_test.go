package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// No link is down and no process stops. The other datacenters create actors, several times as fast as A's store can take them.
func TestAFloodOfCreatesElsewhereCostsASlowHomeNoLease(t *testing.T) {
	const flood, storeRate = 8 * time.Second, 100 << 10
	s := newFailoverStage(t)
	s.byteDelay[dcA] = time.Second / storeRate
	var keys []string
	var longest time.Duration
	for end := s.now + flood; s.now < end; s.run(tick) {
		dc, key := wire.DC(1+len(keys)%4), fmt.Sprint(kind, "flood", len(keys))
		keys = append(keys, key)
		s.send(wire.Frame{From: wire.NodeAddr(dc, gatewayNode), To: wire.LeaderAddr(dc), Body: &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: key, Create: true}})
		longest = max(longest, s.lastCommit[dcA]-s.now)
		if s.leaders[dcA].dir.Failover.NeedLease(s.latest()) != nil {
			t.Fatalf("load alone has cost it its lease, with %v to go and commits of %v", end-s.now, longest)
		}
	}
	for end := s.now + time.Minute; len(keys) > 0; s.run(time.Second) {
		if keys = slices.DeleteFunc(keys, func(key string) bool { return s.leaders[dcA].dir.Binding(key).Live() }); s.now > end {
			t.Fatalf("a minute later it has yet to learn of %d actors", len(keys))
		}
	}
	if s.endedLeases() > 0 || s.latest().Version != 1 {
		t.Fatal("load alone has made its actor fail over")
	}
}
