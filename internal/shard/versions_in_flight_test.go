package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// directoryFlood asks a datacenter for so many new actors with keys of 1 KiB, 200 in each millisecond. It waits for no answer.
func (s *backupStage) directoryFlood(dc wire.DC, count int) {
	s.onAnswer = nil
	padding := strings.Repeat("k", wire.MaxKey-8)
	for i := range count {
		ask := &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, padding, i), Create: true, Home: dc}
		s.send(wire.Frame{From: wire.NodeAddr(dc, gatewayNode), To: wire.LeaderAddr(dc), Body: ask})
		if i%200 == 0 {
			s.run(tick)
		}
	}
	s.run(10 * tick)
}

// The store panics at a batch of over MaxBatch. Each case is one event that writes a vote for every version in flight.
func TestVersionsInFlightNeverOverfillABatch(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*backupStage){
		"the sweep of votes": func(*backupStage) {},
		"a new leader":       func(s *backupStage) { s.electOn(dcA, s.diskOf(dcA)) },
		"the end of a rejoin": func(s *backupStage) {
			s.cutPower(dcA)
			s.cut[dcA] = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStageOfFive(t)
			s.cut[dcA] = true
			s.directoryFlood(dcA, 7500)
			then(s)
			s.boundBatches()
			s.run(6 * time.Second)
		})
	}
}

// The first page of a survey has every vote, and a connection drops a frame of over MaxFrame. Batches are not bounded here.
func TestAPowerCutEndsHoweverManyVersionsAreInFlight(t *testing.T) {
	t.Parallel()
	s := newStageOfFive(t)
	largest := 0
	s.drops = func(f wire.Frame) bool {
		largest = max(largest, f.Length())
		return f.Length() > wire.LengthSize+wire.MaxFrame
	}
	s.cut[dcA] = true
	s.directoryFlood(dcA, 16000)
	for dc := range wire.DC(len(s.leaders)) {
		s.cutPower(dc)
	}
	s.cut[dcA] = false
	s.run(15 * time.Second)
	for dc, l := range s.leaders {
		if err := l.Waiting(); err != nil {
			t.Errorf("15 s after the power came back, %c %v; the largest frame had %d bytes", fiveNames[dc], err, largest)
		}
	}
}

// b creates an actor in c while a is cut off, and then goes out of reach. a and c are a majority.
func TestOnlyAKeyWithNoActorIsRefusedACreate(t *testing.T) {
	for name, c := range map[string]struct {
		method  string
		prepare func(*quotaStage)
	}{
		"control":               {"add", func(*quotaStage) {}},
		"a method that a lacks": {"newer", func(*quotaStage) {}},
		"a quota":               {"add", func(s *quotaStage) { s.standing.Quotas.Actors = 0 }},
		"a full disk":           {"add", func(s *quotaStage) { s.setSpace(dcA, 0, 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpaceStage(t)
			s.cut[dcA] = true
			created := s.ask(dcB, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey, Create: true, Home: dcC}).(*wire.Answer)
			s.run(time.Second)
			s.cut[dcA], s.cut[dcB] = false, true
			c.prepare(s)
			s.run(time.Second) // too short for a to have read c's log

			answer := s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Method: c.method, Create: true, Home: dcA}).(*wire.Answer)
			if answer.Binding.GetId() != created.Binding.Id {
				t.Errorf("the actor is alive in c, and a call in a gets {%v}, retryable: %v", answer.Error, answer.Error.Retryable())
			}
		})
	}
}
