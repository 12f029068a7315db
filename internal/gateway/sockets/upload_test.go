package sockets

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

// The host never takes a piece, and no time passes.
func TestTheLargestUploadHoldsUpOnlyItsOwnSocket(t *testing.T) {
	s := newStory(t)
	other := s.open()
	s.socket.Say(make([]byte, wire.MaxMessage), false)
	s.socket.Say([]byte("behind"), false)
	pieces := len(s.calls)
	if ahead := pieces * len(s.last.Body); pieces != maxPieces || ahead > wire.MaxMessage/8 {
		t.Fatalf("%d calls, of %d bytes in all, are ahead of other sockets' on the link", pieces, ahead)
	}

	other.Say([]byte("small"), false)
	var event wire.SocketEvent
	if err := event.UnmarshalVT(s.last.Body); err != nil || string(event.Data) != "small" {
		t.Fatalf("the host was last sent %v: %v", event.Kind, err)
	}
	s.calls[pieces](new(wire.Reply))
	if !slices.Equal(s.freed, []string{"handled"}) {
		t.Fatalf("the client was told %q", s.freed)
	}
	s.push(&wire.Push{Term: 1, Next: 1, Posts: []*wire.Post{{To: other.id, Data: []byte("answer")}}})
	s.want("answer")
}
