package host

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const visitor = "0123456789abcdefghjk-1"

// connectedStory has an actor with one connection.
func connectedStory(t *testing.T) *story {
	s := awakeStory(t)
	kind := s.shard.cfg.Kinds[0]
	kind.Methods = append(kind.Methods, wire.SocketMethod)
	s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CONNECT})
	s.running.Attach(visitor, []byte("ann"))
	s.finish("")
	s.ack()
	return s
}

func (s *story) event(e *wire.SocketEvent) {
	e.Connection = visitor
	m := s.request("event")
	m.Method, m.Body, m.IdempotencyKey = wire.SocketMethod, wire.Marshal(e), ""
	s.running = nil
	s.hear(nodeA, m)
}

func TestAConnectionClosesThoughItsHookFails(t *testing.T) {
	s := connectedStory(t)
	s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE})
	if s.running.Connected(visitor) || string(s.running.Attachment(visitor)) != "ann" {
		t.Fatal("the hook sees its connection open, or not its attachment")
	}
	s.write("x=1")
	s.shard.Finish(s.now, s.running, nil, wire.Errorf(wire.CodeActorError, "no"))
	if e := s.save.Entries; len(e) != 1 || !e[0].Deleted || len(s.save.Outbox.Parties) > 0 {
		t.Fatalf("it saves %v", s.save)
	}
}

func TestAnActorHearsNoMoreFromAConnectionThatItClosed(t *testing.T) {
	s := connectedStory(t)
	s.call("a")
	s.running.Disconnect(visitor, 4000, "")
	s.running.Send(visitor, []byte("too late"), true)
	s.finish("")
	if posts := s.save.Outbox.Posts; len(posts) != 1 || posts[0].Code != 4000 {
		t.Fatalf("it posts %v", posts)
	}
	if s.event(&wire.SocketEvent{Kind: wire.SocketEvent_MESSAGE, Number: 1}); s.running != nil {
		t.Fatal("the hook runs")
	}
}

func TestABroadcastToNobodyIsNoWrite(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.running.Broadcast([]byte("hello"), true, nil)
	if s.finish(""); s.save != nil {
		t.Fatalf("it saves %v", s.save)
	}
}

func TestWhatCannotBeSentFailsTheCall(t *testing.T) {
	for name, misuse := range map[string]func(*Call){
		"a large message":    func(c *Call) { c.Send(visitor, make([]byte, wire.MaxMessage+1), false) },
		"a large attachment": func(c *Call) { c.Attach(visitor, make([]byte, wire.MaxAttachment+1)) },
		"bytes as text":      func(c *Call) { c.Broadcast([]byte{0xff}, true, nil) },
		"one of our codes":   func(c *Call) { c.Disconnect(visitor, wire.CloseLost, "") },
		"too much in all": func(c *Call) {
			c.Put("k", make([]byte, MaxWrites-wire.MaxPost))
			c.Broadcast(make([]byte, wire.MaxPost), false, nil)
		},
	} {
		s := connectedStory(t)
		s.call("a")
		s.running.Send(visitor, []byte("first"), true)
		misuse(s.running)
		if s.finish(""); s.running.err == nil || s.save.Seq != 1 {
			t.Errorf("%s is let through", name)
		}
	}
}

// A timeout is retried, so the hook would hold up its actor again and again, for good.
func TestAConnectionClosesThoughItsHookHangsForAsLongAsTheKindAllows(t *testing.T) {
	s := connectedStory(t)
	s.kind.CallTimeout = time.Minute
	s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE})
	s.spend(s.running.Deadline - s.now)
	if s.finish(""); len(s.save.Outbox.Parties) > 0 {
		t.Fatal("the connection stays")
	}
}

func (s *story) message(number uint64) {
	s.event(&wire.SocketEvent{Kind: wire.SocketEvent_MESSAGE, Number: number})
}

// wantClose requires that the last Save posts one close and nothing else.
func (s *story) wantClose(code uint32) *wire.Post {
	s.t.Helper()
	posts := s.save.Outbox.GetPosts()
	if len(posts) != 1 || posts[0].Code != code {
		s.t.Fatalf("the last Save posts %v; want a close with %d", posts, code)
	}
	return posts[0]
}

// A gateway takes an empty reply to mean that the message has been handled, and may then echo its client's close.
func TestTheReplyToASkippedMessageIsNotEmpty(t *testing.T) {
	s := connectedStory(t)
	s.message(1)
	s.running.Disconnect(visitor, 4000, "")
	s.finish("")
	s.ack()
	for number, skipped := range map[uint64]bool{1: false, 2: true} {
		s.message(number)
		if s.reply.Error != nil || skipped != (len(s.reply.Body) > 0) {
			t.Errorf("message %d gets the reply %v", number, s.reply)
		}
	}
}

// A gateway repeats a message that is slow to be answered, so a copy of it may wait behind the one that fails.
func TestNoMessageIsHandledAfterOneHasFailed(t *testing.T) {
	for name, fail := range map[string]func(*story, *Call){
		"error":   func(s *story, c *Call) { s.shard.Finish(s.now, c, nil, wire.Errorf(wire.CodeActorError, "no")) },
		"overrun": func(s *story, _ *Call) { s.pass(s.kind.CallTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			s := connectedStory(t)
			s.message(1)
			first := s.running
			s.write("x=1")
			first.Send(visitor, []byte("undone"), true)
			for _, number := range []uint64{2, 3, 1, 2, 3} {
				s.message(number)
			}
			s.skip()
			fail(s, first)
			if s.running != nil {
				t.Fatalf("message %d is handled after the failure", s.running.Event().Number)
			}
			s.want("save 2 in term 1: age") // only the connection's entry, and no reply before it is saved
			reason := s.wantClose(wire.CloseFailed).Reason

			s.ack()
			s.restart()
			s.message(1)
			if s.running != nil {
				t.Fatal("the next generation handles the message that failed")
			}
			s.call("a")
			if !s.running.Connected(visitor) {
				t.Fatal("the connection is hidden before its close hook has run")
			}
			s.finish("")
			s.event(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE, Code: 1000}) // its client had left already
			if e := s.running.Event(); e.Code != wire.CloseFailed || e.Reason != reason {
				t.Fatalf("the close hook sees %v", e)
			}
		})
	}
}

func TestLateSendsInALoopPostOneClose(t *testing.T) {
	s := connectedStory(t)
	returned := s.running
	s.skip()
	for range 3 {
		s.shard.LoseSend(s.now, returned, visitor)
	}
	s.wantClose(wire.CloseLost)
	s.ack()
	s.want("save 2 in term 1:")
}

func TestLateBroadcastsCannotOverfillASave(t *testing.T) {
	s := connectedStory(t)
	returned := s.running
	for i := range 10_000 {
		s.shard.LoseBroadcast(s.now, returned, []string{fmt.Sprintf("%01000d", i)})
	}
	s.ack()
	posts := s.save.Outbox.Posts
	if last := posts[len(posts)-1]; s.save.SizeVT() > 2*maxBacklog || last.To != "" || len(last.Except) > 0 {
		t.Fatalf("a Save of %d bytes ends with %.80v", s.save.SizeVT(), last)
	}
}
