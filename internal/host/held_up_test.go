package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/wire"
)

// W5: a close hook's writes survive faults. Its inner call is lost with the connection, and its limit ends before that is repeated.
func TestACloseHooksWritesOutlastAShortLossOfItsLeader(t *testing.T) {
	knownbug.Expect(t, "short-block-loses-close-hooks")
	s := connectedStory(t)
	s.kind.CallTimeout = 2 * time.Second
	s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE})
	s.callOut("other")
	s.lapse(500 * time.Millisecond)
	s.shard.Reconnected(s.now, s.leader)
	s.pass(1500 * time.Millisecond)
	knownSettle(s)

	if s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE}); s.running != nil { // its gateway's repeat
		s.finish("", "left=ann")
	}
	knownSettle(s)
	if _, saved := s.disk["uleft"]; !saved {
		t.Error("the connection is gone, and its close hook has left no trace")
	}
}
