package shard

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// busyMove has an actor of 64 MiB in a, which writes and deletes entries for as long as it runs.
type busyMove struct {
	*stage
	t         *testing.T
	b         *wire.Binding
	h         *host
	saves     uint64
	want      map[string][]byte
	stoppedAt time.Duration
	pages     []wire.Frame
}

const busyEntries, busyEntryBytes = 1024, 64 << 10

func newBusyMove(t *testing.T) *busyMove {
	t.Parallel()
	m := &busyMove{stage: newStage(t, 3), t: t, want: map[string][]byte{}}
	m.h = m.wake("k")
	m.b = m.leaders[0].dir.Binding(kind + "k")
	for i := range busyEntries {
		m.write(i, false)
	}
	m.watch()
	return m
}

func (m *busyMove) watch() {
	m.leaders[0].t.Transmit = func(f wire.Frame) {
		if order, ok := f.Body.(*wire.Order); ok && order.Kind == wire.Order_STOP && m.stoppedAt == 0 {
			m.stoppedAt = m.now
		}
		if _, ok := f.Body.(*wire.Copy); ok {
			m.pages = append(m.pages, f)
			m.after(remote, func() { m.leaders[1].Receive(m.now, f) })
			return
		}
		m.send(f)
	}
}

func (m *busyMove) write(i int, deleted bool) {
	m.saves++
	e := &wire.Entry{Key: fmt.Appendf(nil, "u%04d", i), Deleted: deleted}
	if delete(m.want, string(e.Key)); !deleted {
		e.Value = append([]byte(lead.Number(m.saves)), make([]byte, busyEntryBytes)...)
		m.want[string(e.Key)] = e.Value
	}
	m.leaders[0].Receive(m.now, wire.Frame{From: m.h.addr, Body: &wire.Save{
		Term: m.h.term, Key: m.b.Key, Id: m.b.Id, Generation: 1, Seq: m.saves, Entries: []*wire.Entry{e}, StateBytes: m.size(),
	}})
	m.run(5 * tick)
}

func (m *busyMove) size() int64 {
	return int64(len(m.want)) * wire.SizeOf([]*wire.Entry{{Key: []byte("u0000"), Value: make([]byte, 8+busyEntryBytes)}}).State
}

func (m *busyMove) change(op wire.Op, token uint64) {
	m.send(wire.Frame{
		From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0),
		Body: &wire.Ask{Seq: token, Op: op, Key: m.b.Key, Id: m.b.Id, Version: m.b.Version, Home: 1, Token: token << 32},
	})
}

func (m *busyMove) wantArrived() {
	m.t.Helper()
	for limit := m.now + wire.MaxTimeout; m.leaders[1].dir.Binding(m.b.Key).Home != 1; m.run(tick) {
		if m.now > limit {
			m.t.Fatal("the move never ended")
		}
	}
	if paused := m.now - m.stoppedAt; paused > 8*remote {
		m.t.Errorf("the actor was stopped for %v", paused)
	}
	m.run(time.Second)
	got := map[string][]byte{}
	m.leaders[1].states.Scan(states.Of(m.leaders[1].dir.Binding(m.b.Key)), "", []byte("u"), func(key, value []byte) bool {
		got[string(key)] = bytes.Clone(value)
		return true
	})
	if !maps.EqualFunc(got, m.want, bytes.Equal) {
		m.t.Fatalf("torn state: %d entries arrived, which are not the %d that were saved", len(got), len(m.want))
	}
	if counted := m.leaders[1].t.Usage(wire.NamespaceOf(m.b.Key)).GetStateBytes(); counted != m.size() {
		m.t.Errorf("the next home counts %d bytes, of %d", counted, m.size())
	}
}

func TestALargeActorRunsWhileItIsCopied(t *testing.T) {
	m := newBusyMove(t)
	m.change(wire.Op_MOVE, 1)
	for i := 0; m.stoppedAt == 0 && i < 2000; i++ {
		m.write(i*7%busyEntries, i%5 == 0)
	}
	for _, late := range m.pages[:len(m.pages)/2] {
		m.leaders[1].Receive(m.now, late)
		m.run(tick / 2)
	}
	m.wantArrived()
}

// The first move's pages stay at the next home, and have an entry that is deleted afterwards.
func TestAMoveTakesNothingFromOneThatWasForgotten(t *testing.T) {
	m := newBusyMove(t)
	m.change(wire.Op_MOVE, 1)
	for len(m.pages) < 32 {
		m.run(tick)
	}
	(&backupStage{stage: m.stage, T: t}).electOn(0, maps.Clone(m.leaders[0].t.Reader.(memory)))
	m.watch()
	m.run(prologue)
	m.write(0, true)
	m.change(wire.Op_MOVE, 2)
	m.wantArrived()
}

func TestADestroyDoesNotWaitForALargeCopy(t *testing.T) {
	m := newBusyMove(t)
	m.change(wire.Op_MOVE, 1)
	for len(m.pages) == 0 {
		m.run(tick)
	}
	m.change(wire.Op_DESTROY, 2)
	if m.run(10 * remote); m.leaders[0].dir.Binding(m.b.Key).Live() {
		t.Error("the actor is still alive")
	}
}

func TestALargeActorIsCopiedAtOnceAfterItsMove(t *testing.T) {
	for name, evacuated := range map[string]bool{"the former home is the standby": false, "it is not": true} {
		t.Run(name, func(t *testing.T) {
			m := newBusyMove(t)
			m.setStandby(true)
			m.run(10 * time.Second)
			if evacuated {
				m.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Evacuate{Close: 1}})
			}
			m.change(wire.Op_MOVE, 1)
			for m.leaders[1].dir.Binding(m.b.Key).Home != 1 {
				m.run(tick)
			}
			copied := false
			m.leaders[1].sender.Await(m.leaders[1].dir.Binding(m.b.Key), func(_ standby.Copied, ok bool) { copied = ok })
			if m.run(4 * remote); !copied {
				t.Fatal("not copied within two round trips")
			}
			m.run(20 * time.Second)
			if m.leaders[0].holder.HasCopy(m.b.Key) == evacuated || m.leaders[2].holder.HasCopy(m.b.Key) != evacuated {
				t.Error("the copy is not at the standby alone")
			}
		})
	}
}

// An evacuation tries again several times a second, for as long as the next home is full.
func TestRefusedCopiesDoNotUseUpAnActorsGenerations(t *testing.T) {
	m := newBusyMove(t)
	m.leaders[1].t.Space = func() *wire.Space { return &wire.Space{Node: "n7", Reserve: 32 << 20} }
	const refusals = 10
	for token := range uint64(refusals) {
		m.change(wire.Op_MOVE, 1+token)
		m.run(time.Second)
	}
	if used := m.pages[len(m.pages)-1].Body.(*wire.Copy).Generation - m.pages[0].Body.(*wire.Copy).Generation + 1; used != refusals {
		t.Errorf("%d refused moves used up %d generations", refusals, used)
	}
}

func TestTheCopyOfAForgottenMoveIsErased(t *testing.T) {
	m := newBusyMove(t)
	m.change(wire.Op_MOVE, 1)
	for len(m.pages) < 32 {
		m.run(tick)
	}
	(&backupStage{stage: m.stage, T: t}).electOn(0, maps.Clone(m.leaders[0].t.Reader.(memory)))
	m.run(5 * time.Minute)
	if !m.leaders[1].states.Blank(states.Copy{ID: m.b.Id, Number: m.pages[0].Body.(*wire.Copy).Generation}) {
		t.Error("the next home still has the pages")
	}
}

func TestALargeActorsCallsDoNotWaitForTheStandbyThatReplacesAnEvacuatedOne(t *testing.T) {
	m := newBusyMove(t)
	m.setStandby(true)
	m.run(10 * time.Second)
	m.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Evacuate{Close: 1 << dcB}})
	var slowest time.Duration
	for i := range 100 {
		m.write(i, false)
		began := m.now
		m.leaders[0].sender.Await(m.b, func(_ standby.Copied, ok bool) {
			if slowest = max(slowest, m.now-began); !ok {
				t.Error("a write was not copied")
			}
		})
		m.run(100 * time.Millisecond)
	}
	if m.run(20 * time.Second); slowest > 600*time.Millisecond {
		t.Errorf("a write waited %v for its copy", slowest)
	}
	if m.leaders[dcB].holder.HasCopy(m.b.Key) || !m.leaders[dcC].holder.HasCopy(m.b.Key) {
		t.Error("the copy is not at the new standby alone")
	}
}
