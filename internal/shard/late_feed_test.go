package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// On a busy link, or in a busy inbox, every Grant passes some of its feed.
func TestAGrantThatPassesTheFeedCountsOnceThatHasCome(t *testing.T) {
	for feedDelay, wantLease := range map[time.Duration]bool{200 * time.Millisecond: true, time.Hour: false} {
		s := newStage(t, 3)
		s.drops = func(f wire.Frame) bool {
			_, feed := f.Body.(*wire.Feed)
			if feed && feedDelay < time.Minute {
				s.deliver(f, remote+feedDelay)
			}
			return feed
		}
		for i := range 100 {
			ask := &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, i), Create: true}
			s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: ask})
			s.run(50 * time.Millisecond)
		}
		if standing := s.leaders[dcB].dir.Standings()[dcA]; standing.Leased != wantLease {
			t.Errorf("with a feed that takes %v longer, the holder's standing is %+v", feedDelay, standing)
		}
	}
}
