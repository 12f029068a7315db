package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAKindWithNoHostIsReplicatedOnlyIfItsLastHostsWere(t *testing.T) {
	for name, dropped := range map[string]bool{"kept": false, "dropped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStageWithoutFailover(t)
			s.replaceHosts(func(h *host) { h.replicated = true }, dcA)
			s.first = s.create(savedKey)
			s.put("one")
			s.replaceHosts(func(h *host) { h.replicated = !dropped }, dcA)
			s.run(5 * time.Second)
			s.replaceHosts(unfitHosts["no host"], dcA)
			s.restart(dcA)
			s.run(prologue)
			if got := s.leaders[dcA].home.Replicated.Includes(savedKey); got == dropped {
				t.Errorf("it counts as replicated: %v", got)
			}
			s.cut[dcA] = true
			s.run(prologue)
			if answer := s.ask(dcA, &wire.Inspect{Seq: 1, Key: savedKey, Id: s.latest().Id, Limit: 8}).(*wire.Inspected); dropped && answer.Error != nil {
				t.Errorf("in a cut an inspection gets %v", answer.Error)
			}
		})
	}
}
