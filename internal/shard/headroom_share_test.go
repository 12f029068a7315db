package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// The fetches themselves make writes queue, which cuts the limit to fewer than are under way.
func TestTheSweepsLargeStatesLeaveCallersSomeHeadroom(t *testing.T) {
	const orphans, pages = 12, 24
	s := newCopiedStage(t, 0)
	s.takeovers = false
	var saves [][]*wire.Entry
	for i := range pages {
		saves = append(saves, []*wire.Entry{{Key: fmt.Append(nil, "u", i), Value: make([]byte, wire.PageBytes)}})
	}
	for i := range orphans {
		s.create(fmt.Sprint(kind, "b", i), saves...)
	}
	s.run(receiptsExpire)
	holder := s.standbyOf(0)
	s.leaveRoom(holder, 0) // so that all are under way at once
	s.destroyDatacenter(0, prologue)
	s.run(time.Second)
	s.queueSaves(holder, new(50*time.Millisecond))
	s.leaders[holder].t.Space, s.commitDelay = nil, 300*time.Millisecond
	if s.run(2 * time.Second); s.leaders[holder].home.Recovery.Pending() < orphans {
		t.Fatal("the story needs the fetches to be under way")
	}
	if s.callOrphans(holder, 10) == 0 {
		t.Error("starved: no caller's actor is adopted")
	}
}

func TestAnOrphansAlarmRingsThoughTheSweepWaitsForRoom(t *testing.T) {
	s := newCopiedStage(t, 0)
	for i := range 600 {
		s.create(fmt.Sprint(kind, "b", i), []*wire.Entry{{Key: []byte("u")}})
	}
	const dueIn = 2 * time.Minute
	due := lead.Number(s.wall() + uint64(dueIn.Milliseconds()))
	s.create(kind+"z", []*wire.Entry{{Key: []byte(wire.DueKey), Value: []byte(due)}})
	rung := false
	s.onRing = func(_ *host, m *wire.Ring) {
		rung = rung || m.Key == kind+"z" && s.leaders[dcB].dir.Binding(m.Key).Home != 0
	}
	s.run(copyTime)
	s.queueSaves(s.standbyOf(0), new(25*time.Millisecond))
	s.destroyDatacenter(0, prologue)
	if s.run(dueIn); !rung {
		t.Error("late alarm: it waits for the actors that nobody needs")
	}
}
