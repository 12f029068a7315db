package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// bigMove moves an actor of 16 MiB from a to b, and loses the pages that lose picks by their count.
// It returns how many were sent, and how long the actor had no home to run in.
func bigMove(t *testing.T, lose func(nth int) bool) (sent int, stopped time.Duration) {
	const key, entries, entryBytes = kind + "k", 256, 64 << 10
	s := newStage(t, 3)
	ask := func(at wire.DC, m *wire.Ask) {
		s.send(wire.Frame{From: wire.NodeAddr(at, gatewayNode), To: wire.LeaderAddr(at), Body: m})
	}
	ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true})
	s.run(200 * time.Millisecond)
	b, h := s.leaders[0].dir.Binding(key), s.hostNamed(t, "a1")
	for i := range entries {
		s.say(h, &wire.Save{
			Term: h.term, Key: key, Id: b.Id, Generation: 1, Seq: uint64(i + 1),
			Entries: []*wire.Entry{{Key: fmt.Append(nil, i), Value: make([]byte, entryBytes)}},
		})
		s.run(tick)
	}
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if _, page := f.Body.(*wire.Copy); !page {
			s.send(f)
		} else if sent++; !lose(sent) {
			s.after(remote, func() { s.leaders[1].Receive(s.now, f) })
		}
	}
	ask(0, &wire.Ask{Seq: 2, Op: wire.Op_MOVE, Key: key, Id: b.Id, Version: b.Version, Home: 1, Token: 7})
	for limit := s.now + wire.MaxTimeout; s.leaders[1].dir.Binding(key).Home != 1; s.run(tick) {
		if s.now > limit {
			t.Fatal("the move never ended")
		}
		if sent > 0 {
			stopped += tick
		}
	}
	arrived := 0
	s.leaders[1].t.Reader.Scan(nil, []byte{0xff}, func(_, value []byte) bool {
		if len(value) == entryBytes {
			arrived++
		}
		return true
	})
	if arrived != entries {
		t.Fatalf("torn state: %d of %d entries arrived", arrived, entries)
	}
	t.Logf("%d pages, stopped for %v", sent, stopped)
	return sent, stopped
}

func TestABigMove(t *testing.T) {
	t.Parallel()
	pages, stopped := bigMove(t, func(int) bool { return false })
	if trips := stopped / (2 * remote); trips > 8 {
		t.Errorf("the actor was stopped for %d round trips", trips)
	}
	for _, lost := range []int{1, 40} {
		if sent, _ := bigMove(t, func(nth int) bool { return 3 < nth && nth <= 3+lost }); sent != pages+lost {
			t.Errorf("sent %d pages to make up for %d", sent-pages, lost)
		}
	}
}

// A leader that has been replaced may write a claim to its own log alone, while the next leader runs the actor on.
// If the other disks then go back, a takeover commits that log, and with it a claim that names an old copy of the state.
func TestAMoveThatWasNeverCommittedIsNotMade(t *testing.T) {
	s := newBackupStage(t)
	b := s.leaders[dcA].dir.Binding(savedKey)
	s.send(wire.Frame{
		From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: dcB, Token: 7},
	})
	for !s.leaders[dcA].dir.InFlight(savedKey) {
		s.run(tick)
	}
	committed := s.diskOf(dcA)
	s.cut[dcA] = true
	s.run(tick)
	withClaim := s.diskOf(dcA)

	s.electOn(dcA, committed)
	s.cut[dcA] = false
	s.run(prologue)
	s.write(s.call(dcA), 2, 1)
	s.run(time.Second)

	s.leadOn(t, dcA, withClaim, true)
	s.run(2 * prologue)
	s.wantRejoined(dcA, true)
	if now := s.leaders[dcB].dir.Binding(savedKey); now.Home != dcA {
		t.Fatalf("the actor moved with state from before its last write: %v", now)
	}
}
