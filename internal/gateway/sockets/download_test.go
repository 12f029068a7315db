package sockets

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

// behindLarge has a socket wait for a large message, with an ordinary and an ephemeral one behind that, while another socket goes on.
func behindLarge(t *testing.T, full bool) *story {
	s := newStory(t)
	other := s.open()
	s.full = full
	s.push(&wire.Push{Term: 1, Next: 1, Posts: []*wire.Post{{To: s.socket.id, Size: 5, Code: wire.CloseLost}}})
	s.full = false
	s.push(&wire.Push{
		Term: 1, From: 1, Next: 3, Ephemeral: []*wire.Post{{Number: 3, Data: []byte("cursor")}},
		Posts: []*wire.Post{{Number: 1, To: s.socket.id, Data: []byte("behind")}, {Number: 2, To: other.id, Data: []byte("other")}},
	})
	s.want("other", "~cursor")
	s.seen, s.full = nil, full
	return s
}

func (s *story) wantNoHolds() {
	s.Helper()
	var event wire.SocketEvent
	if err := event.UnmarshalVT(s.last.Body); err != nil || s.holds != 0 || event.Kind != wire.SocketEvent_DOWNLOADED {
		s.Fatalf("%d messages are held, and the host was last told %v", s.holds, &event)
	}
}

func TestALargeMessageHoldsUpOnlyItsOwnSocket(t *testing.T) {
	s := behindLarge(t, false)
	s.calls[0](&wire.Reply{Error: wire.Errorf(wire.CodeOverloaded, "not now")})
	s.pass(downloadRetry)
	s.calls[1](&wire.Reply{Body: []byte("large")})
	s.want("large", "behind")
	s.wantNoHolds()
}

func TestASocketClosesIfItsLargeMessageIsLost(t *testing.T) {
	s := behindLarge(t, false)
	s.calls[0](new(wire.Reply))
	s.pass(downloadRetry)
	s.want("close 1012")
	s.wantNoHolds()
}

func TestALargeMessageWaitsForRoomButNotForEver(t *testing.T) {
	s := behindLarge(t, true)
	if s.idle(maxStall - pingEvery); len(s.calls) > 0 {
		t.Fatal("it was fetched with no room")
	}
	s.want()
	s.idle(pingEvery)
	s.want("close 1013")
	s.wantNoHolds()
}

// laggard is a second client, which has no room while it is behind.
type laggard struct {
	*story
	behind bool
}

func (l *laggard) Hold(post *wire.Post) func() {
	if l.behind {
		return nil
	}
	return l.story.Hold(post)
}

func (l *laggard) Deliver(post *wire.Post) bool {
	l.seen = append(l.seen, "late "+string(post.Data))
	return true
}

func TestABroadcastNeitherWaitsForASlowReaderNorLendsItRoom(t *testing.T) {
	for _, slowFirst := range []bool{true, false} {
		s := newStory(t)
		slow, sockets := &laggard{story: s, behind: true}, []*Socket{s.socket, s.open()}
		if slowFirst {
			slices.Reverse(sockets)
		}
		sockets[1].client = slow
		s.push(&wire.Push{Term: 1, Next: 1, Posts: []*wire.Post{{Size: 5, Code: wire.CloseLost}}})
		if s.pass(downloadRetry); len(s.calls) != 1 {
			t.Fatalf("%d downloads have begun", len(s.calls))
		}
		s.calls[0](&wire.Reply{Body: []byte("large")})
		s.want("large")
		slow.behind = false
		s.pass(downloadRetry)
		s.calls[1](&wire.Reply{Body: []byte("large")})
		s.want("large", "late large")
		s.wantNoHolds()
	}
}
