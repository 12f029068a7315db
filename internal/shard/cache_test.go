package shard

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestEveryDatacenterCachesTheBindingsThatItLearns(t *testing.T) {
	const key = kind + "k"
	s := newStage(t, 3)
	for dc := range s.leaders {
		s.readBeside(t, wire.DC(dc))
	}
	cached := func(version uint64) {
		t.Helper()
		for dc, l := range s.leaders {
			if l.dir.Expect(key); l.t.Unwant() {
				t.Errorf("datacenter %d would read version %d back from its store", dc, version)
			}
			if got := l.dir.Binding(key).GetVersion(); got != version {
				t.Errorf("datacenter %d has version %d, want %d", dc, got, version)
			}
		}
	}
	b := s.answerTo(&wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: key, Create: true}).Binding
	cached(1)
	s.answerTo(&wire.Ask{Seq: 2, Op: wire.Op_DESTROY, Key: key, Id: b.Id, Version: b.Version, Token: 7})
	cached(2)
}
