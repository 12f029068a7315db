package sockets

import (
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestASocketOutlastsAnActorThatIsAlwaysOneMoveAhead(t *testing.T) {
	knownbug.Expect(t, "socket-starves-behind-moves", "close 1012")
	s := newStory(t)
	s.refusal = wire.Errorf(wire.CodeUnavailable, "the actor is between hosts")
	s.socket.Say([]byte("hello"), true)
	s.idle(2 * maxStall)
	s.want()
}
