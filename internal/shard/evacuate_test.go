package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// C claims a key for a, and is cut off before anyone has heard of that.
func TestAnEvacuationWaitsForAnEarlierClaim(t *testing.T) {
	const key = kind + "late"
	s := newBackupStage(t)
	s.cut[dcC] = true
	s.send(wire.Frame{
		From: wire.NodeAddr(dcC, gatewayNode), To: wire.LeaderAddr(dcC),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true, Home: dcA, NamedHome: true},
	})
	s.send(wire.Frame{From: wire.NodeAddr(dcB, gatewayNode), To: wire.LeaderAddr(dcB), Body: &wire.Evacuate{Close: 1 << dcA}})
	s.run(20 * time.Second)
	dir := s.leaders[dcA].dir
	if dir.Closure.Emptied(dcA) {
		t.Fatal("emptied too soon")
	}
	if r := s.leaders[dcA].evacuator.Report(); r.Actors != 0 || r.Awaited != 1<<dcC || dir.Owns(dir.Binding(savedKey)) {
		t.Fatalf("it should have moved its actor, and wait for c: %v", r)
	}
	s.cut[dcC] = false
	s.run(20 * time.Second)
	if b := dir.Binding(key); !dir.Closure.Emptied(dcA) || b.GetVersion() != 2 || dir.Owns(b) {
		t.Fatalf("the late actor should have come and gone: {%v}, {%v}", b, dir.Closure.Record())
	}
}
