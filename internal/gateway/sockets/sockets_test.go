package sockets

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// The simulator tests this package as a whole. These are the stories that it seldom tells.

// story is one open socket, its gateway and its client.
type story struct {
	*testing.T
	all     *Sockets
	socket  *Socket
	now     time.Duration
	calls   []func(*wire.Reply)
	last    *wire.Request
	opened  *wire.Reply
	refusal *wire.Error // of every call, at once
	follow  *wire.Follow
	home    wire.DC // where that went
	pushes  uint64
	holds   int
	full    bool // Hold finds no room
	seen    []string
	freed   []string // what the client has been told that the gateway no longer keeps
}

func newStory(t *testing.T) *story {
	s := &story{T: t}
	s.all = New(Config{
		Cluster: &cluster.Cluster{Datacenters: []cluster.Datacenter{{Name: "home"}, {Name: "next"}}}, Self: wire.NodeAddr(0, 0),
		Now: func() time.Duration { return s.now }, Random: rand.NewPCG(1, 1).Uint64, Note: func(event.Name) {},
		Leader: func(wire.DC) wire.Addr { return wire.NodeAddr(0, 0) },
		Send: func(dc wire.DC, m *wire.Follow) {
			if m.Party != "" && !m.Stop {
				s.follow, s.home, s.pushes = m, dc, 0
			}
		},
		Call: func(m *wire.Request, done func(*wire.Reply)) {
			if s.last = m; s.refusal != nil {
				done(&wire.Reply{Error: s.refusal})
			} else {
				s.calls = append(s.calls, done)
			}
		},
	})
	s.socket = s.open()
	s.push(&wire.Push{Term: 1, Answer: true})
	return s
}

func (s *story) open() *Socket {
	k := s.all.Open(&wire.Request{Key: "k"}, "", s)
	s.calls[0](&wire.Reply{Id: "id", Home: "home", Body: wire.Marshal(&wire.Outbox{Epoch: 1})})
	s.calls = nil
	return k
}

// idle lets time pass with a leader that answers pings.
func (s *story) idle(d time.Duration) {
	for range d / pingEvery {
		s.push(&wire.Push{Term: 1})
		s.pass(pingEvery)
	}
}

// A story's sockets are given each message one by one. The simulator's share an audience.
func (s *story) Join(Audience) Audience { return noAudience{} }
func (s *story) Subscribe()             {}
func (s *story) Unsubscribe()           {}

type noAudience struct{ Audience }

func (noAudience) Takes(*wire.Post) bool { return false }

func (s *story) Opened(reply *wire.Reply) { s.opened = reply }
func (s *story) Handled(int)              { s.freed = append(s.freed, "handled") }
func (s *story) Skipped()                 { s.freed = append(s.freed, "skipped") }
func (s *story) Dropped()                 { s.freed = append(s.freed, "dropped") }
func (s *story) Ended()                   { s.freed = append(s.freed, "ended") }

func (s *story) Offer(post *wire.Post) { s.seen = append(s.seen, "~"+string(post.Data)) }

func (s *story) Hold(*wire.Post) func() {
	if s.full {
		return nil
	}
	s.holds++
	return func() { s.holds-- }
}

func (s *story) Deliver(post *wire.Post) bool {
	s.seen = append(s.seen, string(post.Data))
	return true
}

func (s *story) Close(code uint32, _ string) { s.seen = append(s.seen, fmt.Sprint("close ", code)) }

func (s *story) push(m *wire.Push) {
	s.pushes++
	m.Channel, m.Seq, m.Party = s.follow.Channel, s.pushes, s.follow.Party
	s.all.Receive(wire.Frame{From: wire.NodeAddr(s.home, 0), Body: m})
}

func (s *story) pass(d time.Duration) {
	s.now += d
	s.all.Tick()
}

func (s *story) want(seen ...string) {
	s.Helper()
	if !slices.Equal(s.seen, seen) {
		s.Fatalf("the client saw %q; want %q", s.seen, seen)
	}
}

// A lone disk that goes back in time may give a number that has been pushed to another post.
func TestAHomeInANewLifeIsNotFollowed(t *testing.T) {
	s := newStory(t)
	s.push(&wire.Push{Term: 1, Next: 1, Posts: []*wire.Post{{Data: []byte("a")}}})
	s.pass(maxSilence)
	s.push(&wire.Push{Term: 1<<32 | 2, Answer: true, From: 1, Next: 2, Posts: []*wire.Post{{Number: 1, Data: []byte("c")}}})
	s.want("a", "close 1012")
}

func TestASocketFollowsAMoveThoughTheOldHomeHasDied(t *testing.T) {
	s := newStory(t)
	s.pass(maxSilence)
	s.pass(maxAdrift - time.Second)
	s.all.Rebound(&wire.Binding{Key: "k", Id: "id", Version: 3, Home: 1})
	s.all.Rebound(&wire.Binding{Key: "k", Id: "id", Version: 2, Home: 0})
	if s.pass(2 * time.Second); s.home != 1 || s.follow.Learned.GetVersion() != 3 {
		t.Fatalf("it sent %v to datacenter %d", s.follow, s.home)
	}
	s.push(&wire.Push{Term: 1, Answer: true, Next: 1, Posts: []*wire.Post{{Data: []byte("a")}}})
	s.want("a")
}

func TestAConnectThatWasAcceptedNeverFailsWithNo(t *testing.T) {
	s := newStory(t)
	s.all.Open(&wire.Request{Key: "k"}, "", s)
	s.calls[0](&wire.Reply{Id: "id", Home: "home", Body: wire.Marshal(&wire.Outbox{Epoch: 2})}) // not the one that its party follows
	if err := s.opened.Error; !err.Retryable() || !err.Maybe {
		t.Fatalf("the client was told %v", s.opened)
	}
}

func TestMessagesDoNotWaitForEachOther(t *testing.T) {
	s := newStory(t)
	for range 2 * maxWindow {
		s.socket.Say(nil, false)
	}
	if len(s.calls) != maxWindow {
		t.Fatalf("%d calls are under way; want %d", len(s.calls), maxWindow)
	}
}

func TestASocketWhoseActorTakesNothingIsClosedAndForgotten(t *testing.T) {
	s := newStory(t)
	s.refusal = wire.Errorf(wire.CodeOverloaded, "as asked")
	s.socket.Say(nil, false)
	s.idle(3 * maxStall)
	if s.want("close 1012"); s.all.Count() != 0 {
		t.Fatal("the socket is still held")
	}
}

// The error is of one attempt, and another may yet be handled. Only a close in the outbox says that none will be.
func TestOnlyTheActorClosesASocketAsFailed(t *testing.T) {
	s := newStory(t)
	s.socket.Say(nil, false)
	s.calls[0](&wire.Reply{Error: wire.Errorf(wire.CodeActorError, "the actor's hook for waking failed")})
	s.want("close 1012")
}

// The close with 1011 may be far behind, and a client that is closing must not be answered with an echo meanwhile.
func TestAMessageThatTookNoEffectDoesNotPassForHandled(t *testing.T) {
	s := newStory(t)
	s.socket.Say(nil, false)
	s.socket.Say(nil, false)
	s.calls[0](&wire.Reply{})
	s.calls[1](&wire.Reply{Body: wire.Marshal(wire.Errorf(wire.CodeActorError, "as asked"))})
	if want := []string{"handled", "skipped", "handled"}; !slices.Equal(s.freed, want) {
		t.Fatalf("the client was told %q; want %q", s.freed, want)
	}
}

// No home sweeps a party that is followed, so nobody else would ever run this close hook.
func TestACloseOutlastsAnOutageWhileOtherSocketsStay(t *testing.T) {
	s := newStory(t)
	leaver := s.open()
	s.refusal = wire.Errorf(wire.CodeNoHost, "as asked")
	leaver.Close(1000, "")
	s.idle(3 * maxStall)
	s.refusal = nil
	if s.idle(2 * maxBackoff); len(s.calls) != 1 {
		t.Fatal("the actor is never told")
	}
}

// Actors show connections' IDs to clients. A caller who left a receipt under the next one would have its own reply
// taken for the actor's acceptance, and the connect hook would not run.
func TestAConnectsIdempotencyKeyCannotBeGuessed(t *testing.T) {
	s := newStory(t)
	s.open()
	if key := s.last.IdempotencyKey; key == "" || strings.Contains(key, wire.PartyOf(s.socket.id)) {
		t.Fatalf("after %s comes a connect with the key %q", s.socket.id, key)
	}
}

// A host names its actors' parties, and says when a sweep is over.
func TestOneNamespacesSweepsLeaveRoomForOthers(t *testing.T) {
	s := newStory(t)
	for party := range 2 * maxSweeps {
		s.all.Receive(wire.Frame{Body: &wire.Sweep{Key: "greedy/room/k", Party: fmt.Sprint(party)}})
	}
	s.all.Receive(wire.Frame{Body: &wire.Sweep{Key: "modest/room/k", Party: "another"}})
	if len(s.calls) != maxSweeps+1 || s.last.Key != "modest/room/k" {
		t.Fatalf("%d sweeps began, the last of %s", len(s.calls), s.last.Key)
	}
	for _, done := range s.calls {
		done(new(wire.Reply))
	}
	if len(s.all.sweeping) > 0 {
		t.Errorf("left: %v", s.all.sweeping)
	}
}

// Its client is charged for a socket and its messages until it is told.
func TestAClientThatHasGoneIsToldWhatIsNoLongerKept(t *testing.T) {
	s := newStory(t)
	want := func(freed ...string) {
		t.Helper()
		if !slices.Equal(s.freed, freed) {
			t.Fatalf("the client is told %q, want %q", s.freed, freed)
		}
	}
	s.socket.Say([]byte("taken"), false)
	s.socket.Say([]byte("never taken"), false)
	s.socket.Close(1000, "")
	want()
	s.refusal = wire.Errorf(wire.CodeUnavailable, "no host")
	s.calls[0](new(wire.Reply))
	s.calls[1](&wire.Reply{Error: s.refusal})
	s.idle(maxStall / 2)
	want("handled")
	s.idle(maxStall)
	want("handled", "dropped")
	s.idle(maxStall)
	want("handled", "dropped", "ended")

	s.freed = nil
	s.all.Open(&wire.Request{Key: "k"}, "", s)
	want("ended")
	s.all.Stop()
	s.all.Open(&wire.Request{Key: "k"}, "", s)
	want("ended", "ended")
}

func TestASilentActorWithBoundSocketsIsCalled(t *testing.T) {
	s := newStory(t)
	s.all.Open(&wire.Request{Key: "k"}, "", s)
	s.calls[0](&wire.Reply{Id: "id", Home: "home", Body: wire.Marshal(&wire.Outbox{Epoch: 1, Bound: true})})
	s.calls = nil
	s.push(&wire.Push{Term: 1, Ephemeral: []*wire.Post{{}}})
	for round, want := range []int{0, 1, 1} { // it has spoken, then it is silent, and then a call is under way
		if s.idle(probeEvery); len(s.calls) != want {
			t.Fatalf("there are %d calls after round %d", len(s.calls), round)
		}
	}
}

// The home would otherwise sweep the connection up, and its hook would not hear the client's code.
func TestACloseWaitsForAnActorThatIsOnlyBusy(t *testing.T) {
	s := newStory(t)
	s.refusal = wire.Errorf(wire.CodeTimeout, "it is behind a stream")
	s.socket.Close(4000, "resign")
	s.idle(5 * time.Minute)
	if slices.Contains(s.freed, "ended") {
		t.Fatal("the close was given up")
	}
	if s.idle(maxBusyClose); !slices.Contains(s.freed, "ended") {
		t.Error("the close is kept for ever")
	}
}
