package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/tenant/quota"
	"berth.dev/berth/internal/wire"
)

func TestStateThatHasFailedOverCountsOnce(t *testing.T) {
	s := newFailoverStage(t)
	const size, counter = 5000, dcC
	h := s.first
	h.saves++
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Entries: []*wire.Entry{{Key: []byte("ularge"), Value: make([]byte, size)}}, StateBytes: size + 200,
	})
	ledger := quota.NewLedger(counter, namespace.NewSet([]string{"default"}))
	wantOnce := func(when string) {
		t.Helper()
		s.run(6 * time.Second)
		for dc, l := range s.leaders {
			if s.cut[wire.DC(dc)] {
				continue
			}
			if m := l.TakeUsage(); m != nil {
				ledger.Learn(wire.DC(dc), &wire.UsageReport{Shards: []*wire.ShardUsage{m}})
			}
		}
		if got := ledger.Total("default").StateBytes; got < size || got > size+200 {
			t.Fatalf("%s, a state of %d bytes counts as %d", when, size, got)
		}
	}
	wantOnce("at first")
	s.cut[dcA] = true
	s.awaitEnding(5 * time.Second)
	s.wantRunning("one")
	wantOnce("while its first home is silent")
	s.cut[dcA] = false
	wantOnce("after the heal")
}
