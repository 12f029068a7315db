package transport

import (
	"net"
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
	"berth.dev/berth/test/knownbug"
)

// Each stream has a window of its own, and a node closes a client's connection if that refuses a part.
func TestAConnectionTakesTheWindowsOfItsStreams(t *testing.T) {
	knownbug.Expect(t, "many-streams-close-their-connection", "is refused within its window")
	const streams = 300
	_, far := net.Pipe()
	c := newBareConn(far)
	c.driver = mute{} // the client is behind
	body := make([]byte, stream.Window/2)
	for seq := range uint64(streams) {
		for index := range uint64(2) {
			if !c.Send(wire.Frame{Body: &wire.Part{Seq: seq, Index: index, Body: body}}) {
				t.Fatalf("a part of stream %d is refused within its window", seq)
			}
		}
	}
}
