package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAReleaseAfreshWakesAnActorThatLostStateInAFailover(t *testing.T) {
	for name, moves := range map[string]uint64{"and stayed": 0, "and then moved": 1, "and then moved twice": 2} {
		t.Run(name, func(t *testing.T) {
			s := newFailoverStage(t)
			holder := s.standbyOf(dcA)
			s.cut[dcA], s.drops = true, func(f wire.Frame) bool { _, found := f.Body.(*wire.FoundCopy); return found }
			s.awaitEnding(5 * time.Second)
			s.run(2 * time.Second)
			s.restart(s.anyBut(holder))
			s.run(2 * prologue)
			s.cut[dcA] = false
			s.wipe()
			s.drops = nil
			if s.run(receiptsExpire); markOf(s.stored(savedKey)) == 0 {
				t.Fatal("its state should be marked as older")
			}
			for i := range moves {
				b := s.latest()
				s.ask(b.Home, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: s.anyBut(b.Home), Token: 7 + i})
				if s.latest().Home == b.Home {
					t.Fatal("it should have moved")
				}
			}
			var told bool
			s.onRing = func(_ *host, m *wire.Ring) { told = told || m.TellsOfLoss }
			s.decide(&wire.Hold{Afresh: true})
			if s.run(10 * time.Second); !told {
				t.Fatal("not told: nothing wakes it")
			}
		})
	}
}
