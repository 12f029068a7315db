package httpapi

import (
	"testing"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestOneSlowReaderLeavesRoomForOthersLargeMessages(t *testing.T) {
	knownbug.Expect(t, "large-messages-on-slow-links", "finds no room")
	b := newBacklog(limit.PoolOf(128 << 20)) // that of a node with 4 GiB
	slow, other := newSocket(b), newSocket(b)
	for range 2 {
		slow.Deliver(&wire.Post{Size: wire.MaxMessage})
	}
	if other.Hold(&wire.Post{Size: 2 * wire.MaxPost}) == nil {
		t.Error("while one client is reading, another's message of 2 MiB finds no room")
	}
}
