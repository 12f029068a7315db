package gateway

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"berth.dev/berth/internal/wire"
)

// overTheWire returns a message as its receiver has it, which may be in recycled memory.
func overTheWire[M wire.Message](s *stage, m M) M {
	f, err := wire.ParseFrame(wire.Frame{Body: m}.Append(nil)[wire.LengthSize:])
	if err != nil {
		s.Fatal(err)
	}
	return f.Body.(M)
}

// Calls end out of order, and there are so many that some wait in line. The host echoes each body.
func TestEachCallerGetsItsOwnBytesThoughMemoryIsReused(t *testing.T) {
	s, random := newStage(t), rand.New(rand.NewPCG(1, 2))
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})

	const calls = 5000
	bodyOf := func(seq uint64) []byte { return bytes.Repeat(fmt.Append(nil, seq), int(seq%7*seq%1500)) }
	for seq := uint64(1); seq <= calls || len(s.sent) > 0; {
		if rising := seq/1000%2 == 0; seq <= calls && (len(s.sent) == 0 || rising == (random.IntN(4) > 0)) {
			m := call()
			m.Seq, m.Body = seq, bodyOf(seq)
			s.g.Serve(s.now, overTheWire(s, m), &stageClient{stage: s})
			seq++
			continue
		}
		i := random.IntN(len(s.sent))
		m := s.sent[i].Body.(*wire.Request)
		s.sent[i], s.sent = s.sent[len(s.sent)-1], s.sent[:len(s.sent)-1]
		s.g.Receive(s.now, wire.Frame{From: host1, Body: overTheWire(s, &wire.Reply{Seq: m.Seq, Body: m.Body})})
	}
	for _, reply := range s.replies {
		if !bytes.Equal(reply.Body, bodyOf(reply.Seq)) {
			t.Fatalf("call %d was answered %.20q, %v", reply.Seq, reply.Body, reply.Error)
		}
	}
	if len(s.replies) != calls || len(s.g.recycler.spare) == 0 {
		t.Errorf("%d calls were answered, and %d requests kept for reuse", len(s.replies), len(s.g.recycler.spare))
	}
}

// Its line lists it until its turn would have come, and would then take it for the next call that used its memory.
func TestARequestThatTimedOutInLineIsNotReused(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	for range minPlaces {
		s.submit(call())
	}
	hurried := call()
	hurried.TimeoutMs = 1
	s.submit(hurried)
	if s.wait(minBackoff); len(s.replies) != 1 || len(s.g.recycler.spare) != 0 {
		t.Errorf("%d calls were answered, and %d requests kept for reuse", len(s.replies), len(s.g.recycler.spare))
	}
}
