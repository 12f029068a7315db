package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

func TestARepeatThatOvertakesAnOpeningWaitsForIt(t *testing.T) {
	overtaken := func(t *testing.T) (*stage, *wire.Request) {
		s := newStage(t)
		s.g.Stream(s.now, call(), Caller{ID: host2, Send: func(*wire.Part) {}}, func(r *wire.Reply) { s.replies = append(s.replies, r) })
		s.leaderAnswers(runs(x, host1, 1))
		first := takeSent[*wire.Request](s, host1)
		s.wait(timeout)
		s.leaderAnswers(runs(x, host1, 1))
		s.hostReplies(host1, &wire.Error{Code: wire.CodeStreamBroken, Maybe: true})
		return s, first
	}

	t.Run("and takes it", func(t *testing.T) {
		s, first := overtaken(t)
		s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: first.Seq, Id: x, Opened: true}})
		s.callerGets(outcome{id: x})
	})

	t.Run("but never runs the handler again", func(t *testing.T) {
		s, _ := overtaken(t)
		s.wait(timeout)
		s.callerGets(outcome{code: wire.CodeStreamBroken, id: x, maybe: true})
	})
}

func TestAReaderCannotFloodAHostWithFlows(t *testing.T) {
	s := newStage(t)
	request := call()
	seq := request.Seq
	s.g.Stream(s.now, request, Caller{ID: host2, Send: func(*wire.Part) {}}, func(*wire.Reply) {})
	s.leaderAnswers(runs(x, host1, 1))
	sent := takeSent[*wire.Request](s, host1)
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: sent.Seq, Id: x, Opened: true}})
	flows := 0
	s.g.Transmit = func(f wire.Frame) bool {
		if _, is := f.Body.(*wire.Flow); is {
			flows++
		}
		return true
	}
	want := func(count int, after string) {
		t.Helper()
		if flows != count {
			t.Fatalf("the host gets %d Flows after %s, want %d", flows, after, count)
		}
		flows = 0
	}

	for range 1000 {
		s.g.Flow(host2, &wire.Flow{Seq: seq, Taken: stream.Window})
	}
	want(1, "a flood that takes nothing")
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Part{Seq: sent.Seq, Body: make([]byte, stream.Window)}})
	for taken := range uint64(stream.Window + 1) {
		s.g.Flow(host2, &wire.Flow{Seq: seq, Taken: taken})
	}
	want(4, "a window was taken byte by byte")
	s.wait(stream.FlowEvery)
	s.g.Flow(host2, &wire.Flow{Seq: seq, Taken: stream.Window})
	want(1, "a pause")
	s.g.Flow(host2, &wire.Flow{Seq: seq, Cancel: true})
	s.g.Flow(host2, &wire.Flow{Seq: seq, Cancel: true})
	want(1, "two that cancel")
}
