package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// look puts a question to a datacenter's leader, and returns its answers and all else that it sent to hosts.
func look[A wire.Message](s *stage, dc wire.DC, question wire.Message) (answers []A, toHosts []wire.Message) {
	l := s.leaders[dc]
	l.t.Transmit = func(f wire.Frame) {
		if answer, ok := f.Body.(A); ok {
			answers = append(answers, answer)
			return
		} else if _, lease := f.Body.(*wire.Lease); f.To.IsHost() && !lease {
			toHosts = append(toHosts, f.Body)
		}
		s.send(f)
	}
	l.Receive(s.now, wire.Frame{From: wire.NodeAddr(dc, gatewayNode), Body: question})
	s.run(10 * tick)
	l.t.Transmit = s.send
	return answers, toHosts
}

func (s *stage) create(op wire.Op, key string) *wire.Binding {
	s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Seq: 1, Op: op, Key: key, Create: true}})
	s.run(200 * time.Millisecond)
	return s.leaders[0].dir.Binding(key)
}

func TestAListStopsAmongTombstones(t *testing.T) {
	s := newStage(t, 3)
	for i := range 2500 {
		s.leaders[0].dir.Learn(&wire.Binding{Key: fmt.Sprintf("%s%04d", kind, i), Version: 2, Id: "x", Home: 1, Destroyed: i != 2400})
	}
	var pages []string
	for m := (&wire.List{Prefix: kind, Limit: 10}); len(pages) == 0 || len(m.From) > 0; {
		answers, _ := look[*wire.Listed](s, 0, m) // the first is asked before those bindings are durable
		pages, m.From = append(pages, fmt.Sprintf("%d then %s", len(answers[0].Actors), answers[0].Next)), answers[0].Next
	}
	if got := fmt.Sprintf("%q", pages); got != `["0 then 1024" "0 then 2048" "1 then "]` {
		t.Errorf("the pages were %s", got)
	}
}

func TestInspectionWakesNobody(t *testing.T) {
	s := newStage(t, 3)
	b := s.create(wire.Op_GET_OR_CREATE, kind+"k")
	answers, toHosts := look[*wire.Inspected](s, 0, &wire.Inspect{Key: b.Key, Id: b.Id, Limit: 1})
	if m := answers[0]; m.Id != b.Id || m.Awake || m.Generation != 0 || len(toHosts) > 0 || s.leaders[0].Pending() > 0 {
		t.Errorf("answered %v, and told hosts %v", m, toHosts)
	}
	if answers, _ = look[*wire.Inspected](s, 1, &wire.Inspect{Key: b.Key, Id: b.Id, Limit: 1}); answers[0].Error.GetCode() != wire.CodeStaleRoute {
		t.Errorf("another datacenter answered %v", answers[0])
	}
}

func TestInspectionShowsOnlyWhatHandlersSaved(t *testing.T) {
	s := newStage(t, 3)
	b, h := s.create(wire.Op_CALL, kind+"k"), s.hostNamed(t, "a1")
	save := &wire.Save{Term: h.term, Key: b.Key, Id: b.Id, Generation: 1, Seq: 1}
	for key, size := range map[string]int{"a": 8, "r1": 8, "u": 8, "u1": 8, "u2": 8, "u3": wire.PageBytes, "u4": 8, "v": 8} {
		save.Entries = append(save.Entries, &wire.Entry{Key: []byte(key), Value: make([]byte, size)})
	}
	s.say(h, save)
	s.run(10 * tick)
	var pages [][]string
	for m := (&wire.Inspect{Key: b.Key, Id: b.Id, Limit: 2}); len(pages) == 0 || len(m.From) > 0; {
		answers, _ := look[*wire.Inspected](s, 0, m)
		var keys []string
		for _, e := range answers[0].Entries {
			keys = append(keys, string(e.Key))
		}
		pages, m.From = append(pages, keys), answers[0].Next
	}
	if got := fmt.Sprintf("%q", pages); got != `[["" "1" "2"] ["3"] ["4"]]` {
		t.Errorf("the pages were %s", got)
	}
}

func TestALeaderThatCannotCommitShowsNoState(t *testing.T) {
	s := newStage(t, 3)
	b := s.create(wire.Op_CALL, kind+"k")
	for !s.leaders[0].t.Idle() {
		s.run(tick)
	}
	s.leaders[0].t.Propose = func(kv.Batch) {} // another may lead by now
	if answers, _ := look[*wire.Inspected](s, 0, &wire.Inspect{Key: b.Key, Id: b.Id, Limit: 1}); len(answers) > 0 {
		t.Errorf("answered %v", answers[0])
	}
}
