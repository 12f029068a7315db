package host

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// boundStory has one bound socket, and the handler that accepted it is still in running.
func boundStory(t *testing.T) *story {
	s := awakeStory(t)
	s.kind.Methods, s.kind.BoundSockets = append(s.kind.Methods, wire.SocketMethod), true
	s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CONNECT})
	s.finish("")
	s.ack()
	return s
}

// successor loads the actor on another host, whose kind does not bind sockets.
func successor(t *testing.T, old *story) *story {
	old.order(wire.Order_EVICT)
	s := leasedStory(t)
	s.kind.Methods, s.disk, s.generation = old.kind.Methods, old.disk, old.generation+1
	s.hear(s.leader, s.state())
	return s
}

func TestABoundSocketIsClosedAheadOfWhatAnotherHostSends(t *testing.T) {
	old := boundStory(t)
	kept := old.running
	s := successor(t, old)

	old.shard.LoseSend(old.now, kept, visitor) // its report is slow, or dies with the host
	if posts := s.save.GetOutbox().GetPosts(); len(posts) != 1 || posts[0].Code != wire.CloseLost {
		t.Fatalf("after a send was lost, the socket gets %v", posts)
	}
	s.ack()
	if s.event(&wire.SocketEvent{Kind: wire.SocketEvent_MESSAGE, Number: 1}); s.running != nil {
		t.Fatal("a message of the old socket is handled")
	}
	if s.call("later"); s.running.Connected(visitor) {
		t.Fatal("a handler can still send on it")
	}
	s.finish("")
	if s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE}); s.running == nil {
		t.Fatal("its close hook does not run")
	}
}

func TestOnlyBoundSocketsAreClosedUnlessTheyAreTooManyToName(t *testing.T) {
	for bound, want := range map[int]string{1: visitor, 50_000: ""} {
		old := boundStory(t)
		old.disk["cunbound"] = old.disk["c"+visitor][:0]
		for i := 1; i < bound; i++ {
			old.disk[fmt.Sprint("c", visitor, i)] = old.disk["c"+visitor]
		}
		if posts := successor(t, old).save.Outbox.Posts; len(posts) != 1 || posts[0].To != want {
			t.Errorf("with %d bound sockets it posts %d closes, the first to %q", bound, len(posts), posts[0].To)
		}
	}
}

func TestAnActorStaysAwakeForItsBoundSockets(t *testing.T) {
	s := boundStory(t)
	s.skip()
	s.passLeased(s.kind.SleepAfter + time.Minute)
	if s.event(&wire.SocketEvent{Kind: wire.SocketEvent_MESSAGE, Number: 1}); s.running == nil {
		t.Errorf("the host did %q", s.log)
	}
}
