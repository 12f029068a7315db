package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/wire"
)

func TestACallThatKeepsMissingItsActorAsksForATurn(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	for generation := range uint64(3) {
		if s.leaderAnswers(runs(x, host1, generation+1)).Starved {
			t.Fatalf("it asked for a turn after %d misses", generation)
		}
		s.hostReplies(host1, wire.Errorf(wire.CodeStaleRoute, "stopping"))
		s.wait(maxBackoff)
	}
	if !s.leaderAnswers(runs(x, host1, 4)).Starved {
		t.Error("it did not ask for a turn")
	}
}

func TestAForwardedCallAsksForItsTurnThoughItsRouteIsKnown(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	forwarded := &wire.Request{Op: wire.Op_CALL, Key: key, Id: x, Method: "add", Version: 1, Starved: true}
	s.g.Receive(s.now, wire.Frame{From: wire.NodeAddr(there, 0), Body: forwarded})
	if !s.leaderAnswers(runs(x, host1, 1)).Starved {
		t.Error("it did not ask for a turn")
	}
}

// patientClient is a WebSocket's client that notes the fate of its one message.
type patientClient struct {
	sockets.Client
	handled bool
	closed  uint32
}

func (*patientClient) Join(sockets.Audience) sockets.Audience { return nil }
func (*patientClient) Opened(*wire.Reply)                     {}
func (c *patientClient) Handled(int)                          { c.handled = true }
func (c *patientClient) Close(code uint32, _ string)          { c.closed = code }
func (*patientClient) Dropped()                               {}
func (*patientClient) Ended()                                 {}

// Each generation is stopped before the message comes, unless its home has been asked for a turn.
func TestASocketOutlastsAnActorThatIsAlwaysOneMoveAhead(t *testing.T) {
	s, client := newStage(t), new(patientClient)
	socket := s.g.Sockets(s.now).Open(&wire.Request{Key: key}, "", client)
	s.leaderAnswers(runs(x, host1, 1))
	connect := takeSent[*wire.Request](s, host1)
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: connect.Seq, Id: x, Generation: 1, Body: wire.Marshal(&wire.Outbox{Epoch: 1})}})
	socket.Say([]byte("hello"), true)
	var generation, turn, channel, pushes uint64
	for ; s.now < 40*time.Second; s.wait(50 * time.Millisecond) {
		sent := s.sent
		s.sent = nil
		for _, f := range sent {
			switch m := f.Body.(type) {
			case *wire.Ask:
				if generation++; m.Starved {
					turn = generation + 1
				}
				answer := runs(x, host1, generation+1)
				answer.Seq = m.Seq
				s.g.Receive(s.now, wire.Frame{From: self, Body: answer})
			case *wire.Request:
				reply := &wire.Reply{Seq: m.Seq, Id: x, Generation: m.Generation}
				if m.Generation != turn {
					reply.Error = wire.Errorf(wire.CodeStaleRoute, "stopping")
				}
				s.g.Receive(s.now, wire.Frame{From: host1, Body: reply})
			case *wire.Follow:
				if m.Party != "" {
					channel, pushes = m.Channel, 1
					s.g.Receive(s.now, wire.Frame{From: self, Body: &wire.Push{Channel: channel, Seq: pushes, Party: m.Party, Term: 1, Answer: true}})
				} else {
					pushes++
					s.g.Receive(s.now, wire.Frame{From: self, Body: &wire.Push{Channel: channel, Seq: pushes, Term: 1}})
				}
			}
		}
	}
	if !client.handled || client.closed != 0 {
		t.Errorf("the message was handled: %v, and the socket closed with %d", client.handled, client.closed)
	}
}
