package gateway

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/wire"
)

// callOnce has a key's call answered after 3 ms, of which its handler took some.
func (s *stage) callOnce(key string, handlerUs uint32, err *wire.Error) {
	m := call()
	m.Key = key
	s.submit(m)
	if s.sent[0].To == leader {
		route := runs(x, host1, 1)
		route.Binding.Key = key
		s.leaderAnswers(route)
	}
	sent := takeSent[*wire.Request](s, host1)
	s.now += 3 * time.Millisecond
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: sent.Seq, Host: "h1", Generation: 1, HeldUs: 2999, HandlerUs: handlerUs, Error: err}})
	s.replies = nil
}

func TestARankingCountsOneNamespacesCallsWhileItLasts(t *testing.T) {
	s := newStage(t)
	s.callOnce(key, 1000, nil)
	own, other := s.g.BeginRanking(&wire.Top{Namespace: "default"}), s.g.BeginRanking(&wire.Top{Namespace: "def"})
	s.callOnce(key, 1000, nil)
	s.callOnce(key, 500, wire.Errorf(wire.CodeActorError, "no"))
	s.callOnce(key, 0, wire.Errorf(wire.CodeOverloaded, "too many"))
	got := s.g.EndRanking(own)
	s.callOnce(key, 1000, nil)

	want := &wire.BusyActor{Key: key, Home: "here", Host: "h1", Calls: 2, Refused: 1, HandlerUs: 1500, WaitUs: 4502}
	if len(got) != 1 || !proto.Equal(got[0], want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := s.g.EndRanking(other); len(got) > 0 {
		t.Errorf("another namespace is shown %v", got)
	}
}

func TestARankingFindsTheBusiestAmongFarMoreActorsThanItKeeps(t *testing.T) {
	const often, slow = "default/counter/often", "default/counter/slow"
	s := newStage(t)
	byTime, byCalls := s.g.BeginRanking(&wire.Top{Namespace: "default"}), s.g.BeginRanking(&wire.Top{Namespace: "default", ByCalls: true})
	for i := range 5000 {
		s.callOnce(fmt.Sprint("default/counter/", i), 10, nil)
		if i >= 1000 && i%20 == 0 {
			s.callOnce(often, 10, nil)
		}
		if i >= 1000 && i%1000 == 0 {
			s.callOnce(slow, 2000, nil)
		}
	}
	for want, ranking := range map[string]*Ranking{slow: byTime, often: byCalls} {
		got := s.g.EndRanking(ranking)
		if got[0].Key != want || len(got) > maxRankingBytes/rankingEntrySize {
			t.Errorf("%v is the first of %d, want %s", got[0], len(got), want)
		}
		if want == often && (got[0].Calls < 190 || got[0].Calls > 200) {
			t.Errorf("of 200 calls, %d were counted", got[0].Calls)
		}
	}
}
