package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestAnAlarmIsOnTimeWheneverItFallsDueOnANodeWhoseClockIsAhead(t *testing.T) {
	knownbug.Expect(t, "fast-clock-delays-alarms", "0 actors were rung within 1s")
	for after := 8 * time.Second; after < time.Minute; after += time.Second {
		s := newAlarmStage(t, 1)
		s.due = s.now + after
		s.setFor(kind+"0", s.due)
		s.wallError = time.Hour
		s.run(s.due - s.now)
		clear(s.rungAt)
		s.wantRung(t, time.Second, 1, 1)
	}
}

func TestAKindIsNotReplicatedIfTheHostsThatDroppedTheOptionEndAtOnce(t *testing.T) {
	knownbug.Expect(t, "dropped-option-stays-replicated", "it counts as replicated")
	s := newStageWithoutFailover(t)
	s.replaceHosts(func(h *host) { h.replicated = true }, dcA)
	s.first = s.create(savedKey)
	s.replaceHosts(func(h *host) { h.replicated = false }, dcA)
	s.replaceHosts(unfitHosts["no host"], dcA)
	s.run(time.Minute)
	if s.leaders[dcA].home.Replicated.Includes(savedKey) {
		t.Error("it counts as replicated")
	}
}

func TestACreateWhoseHomeIsChosenTakesOneRoundTrip(t *testing.T) {
	knownbug.Expect(t, "first-call-picks-a-cut-home", "it takes 2 round trips")
	s := newStageWithoutFailover(t)
	s.listAll(inBC)
	s.run(time.Second)
	began := s.now
	s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: savedKey, Create: true}})
	for !s.leaders[dcA].dir.Binding(savedKey).Live() && s.now < began+time.Second {
		s.run(tick)
	}
	if trips := (s.now - began) / (2 * remote); trips != 1 {
		t.Errorf("it takes %d round trips", trips)
	}
}

// The home's watermark stands still while it recovers a busy actor from its first rollback. Its standby loses nothing.
func TestAnActorThatSavedNothingStartsEmptyThoughTwoDatacentersGoBackInTurn(t *testing.T) {
	knownbug.Expect(t, "lag-hides-orphans", "wrong hold: .*held_for_restore")
	s := newCopiedStage(t, 1)
	other := s.anyBut(s.standbyOf(dcA))
	old, othersOld := s.copyDisk(dcA), s.copyDisk(other)
	s.write(s.call(dcA), 2, 1)
	s.putBack(old)
	s.getOrCreate(other, "elsewhere")
	s.putBack(othersOld)
	s.wantRejoined(other, true)
	s.getOrCreate(dcA, "blank")
	old = s.copyDisk(dcA)
	s.getOrCreate(dcA, "later")
	s.putBack(old)
	s.wantRejoined(dcA, true)
	s.run(time.Minute)
	if err := s.tryCall(dcA, kind+"blank").Error; err != nil {
		t.Fatalf("wrong hold: %v", err)
	}
}
