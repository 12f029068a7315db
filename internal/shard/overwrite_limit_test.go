package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// A replica that was set aside may have a lost write of every actor in its shard.
func TestAnyNumberOfActorsCanBeOverwritten(t *testing.T) {
	t.Parallel()
	const actors = 1100
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	for i := range actors {
		s.create(fmt.Sprint(kind, i), []*wire.Entry{{Key: []byte("u0"), Value: []byte{1}}})
	}
	var file bytes.Buffer
	taker := backup.NewTaker(&file, s.wall(), backup.Options{Round: time.Hour})
	for m := taker.Next(); m != nil; m = taker.Next() {
		if err := taker.Take(m, s.ask(dcA, m).(*wire.BackedUp)); err != nil {
			t.Fatal(err)
		}
	}
	r, err := backup.NewReader(&file)
	if err != nil {
		t.Fatal(err)
	}
	verdicts := map[wire.Verdict_Kind]int{}
	for bundle, _ := r.Next(); bundle != nil; bundle, _ = r.Next() {
		for _, actor := range bundle.Actors {
			one := &wire.Bundle{Shard: bundle.Shard, Actors: []*wire.ActorState{actor}}
			offer := backup.NewOffer(r.Header, 1, one, func(_ string, v *wire.Verdict) { verdicts[v.Kind]++ })
			offer.Overwrite = true
			for m := offer.Next(); m != nil; m = offer.Next() {
				offer.Take(s.ask(dcA, m).(*wire.Restored).Verdicts)
			}
		}
	}
	if verdicts[wire.Verdict_RESTORED] != 1+actors {
		t.Fatalf("the verdicts on %d actors are %v", 1+actors, verdicts)
	}
}
