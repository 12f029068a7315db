package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// beginCreates has A create actors that stay asleep.
func (s *failoverStage) beginCreates(prefix string, actors int) {
	for i := range actors {
		s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(prefix, i), Create: true}})
	}
}

// wantLeased requires that every datacenter counts so many of A's actors as failing over.
func (s *failoverStage) wantLeased(want int64) {
	s.Helper()
	for dc, l := range s.leaders {
		var got int64
		for _, r := range l.dir.Failover.Report() {
			got += r.Actors + r.Orphans
		}
		if got != want {
			s.Fatalf("wrong count: %c says that %d actors fail over, and %d do", fiveNames[dc], got, want)
		}
	}
}

// addTenant gives the namespace "acme" a host in some datacenters, of a kind that fails over.
func (s *failoverStage) addTenant(in ...wire.DC) {
	s.homeEvery(500*time.Millisecond, func() {
		for _, dc := range in {
			methods := []string{"acme/seat/add", "acme/seat/" + wire.MethodReplicated, "acme/seat/" + wire.MethodFailover}
			s.say(&host{addr: wire.HostAddr(100 + uint64(dc)), dc: dc}, &wire.Heartbeat{Methods: methods})
		}
	})
	s.run(2 * time.Second)
}

// define tells every datacenter of a second namespace.
func (s *failoverStage) define(other *wire.Namespace) {
	settings := wire.NewStandbySettings(&wire.Namespace{Name: "default", Standby: wire.StandbyOn, StandbyVersion: s.standbyVersion}, other)
	for dc := range s.standby {
		s.standby[dc] = settings
	}
}

func TestADeletedNamespacesActorsNoLongerFailOver(t *testing.T) {
	for _, byOldRelease := range []bool{false, true} {
		t.Run(fmt.Sprint("byOldRelease=", byOldRelease), func(t *testing.T) {
			s := newFailoverStage(t)
			s.define(&wire.Namespace{Name: "acme", Standby: wire.StandbyOn, StandbyVersion: 1})
			s.addTenant(dcA)
			s.beginCreates("acme/seat/", 20)
			s.beginCreates(kind, 600)
			s.run(2 * time.Second)
			s.wantLeased(621)
			countKey := string(rune(lead.Progress)) + "/failover/0"
			before := s.disk(dcC)[countKey]
			s.define(&wire.Namespace{Name: "acme", Deleted: true})
			if s.run(time.Second); byOldRelease {
				s.disk(dcC)[countKey] = before
				s.electOn(dcC, s.disk(dcC))
			} else {
				s.wantLeased(601)
			}
			for i := range 1000 { // some meet the recount, on either side of its place
				s.beginCreates(fmt.Sprint(kind, i%10, "-", i, "-"), 1)
				s.run(20 * time.Millisecond)
			}
			s.run(time.Second)
			s.wantLeased(1601)
		})
	}
}
