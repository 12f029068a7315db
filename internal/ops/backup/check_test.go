package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"berth.dev/berth/internal/wire"
)

// Half of each record's actors have moved to b, and the others to c.
func TestACheckAsksAboutEveryActorAndHoldsFewAtOnce(t *testing.T) {
	const records = 200
	var file bytes.Buffer
	w, err := NewWriter(&file, &wire.BackupHeader{Datacenter: "a", Shards: 1})
	for record := range records {
		bundle := new(wire.Bundle)
		for i := range wire.MaxBundle {
			bundle.Actors = append(bundle.Actors, &wire.ActorState{Key: fmt.Sprint(record, "-", i)})
		}
		err = errors.Join(err, w.Add(wire.Marshal(bundle)))
	}
	err = errors.Join(err, w.End())
	earlier, readErr := NewReader(&file)
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	taker := NewTaker(io.Discard, 1, Options{})
	taker.Header.Datacenter = "a"
	c, askedAtHome := NewChecker(taker, earlier), 0
	for m := c.Next(); m != nil; m = c.Next() {
		bundle := new(wire.Bundle)
		for i, l := range m.Wanted {
			if m.Datacenter == "a" {
				bundle.Elsewhere = append(bundle.Elsewhere, &wire.Location{Key: l.Key, Home: []string{"b", "c"}[i%2]})
			} else {
				askedAtHome++
			}
		}
		if err := c.Take(m, &wire.BackedUp{Datacenter: m.Datacenter, Data: wire.Marshal(bundle)}); err != nil || len(c.due) > 2 || len(c.lookups) > 2 {
			t.Fatalf("unbounded: it holds %d questions and %d counts: %v", len(c.due), len(c.lookups), err)
		}
	}
	if askedAtHome != records*wire.MaxBundle || c.Needed != nil || c.Err != nil {
		t.Fatalf("it asked about %d actors, and ended with {%v} and %v", askedAtHome, c.Needed, c.Err)
	}
}
