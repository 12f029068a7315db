package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestAwakeActorsComeFirstAndInFullBundles(t *testing.T) {
	const shards, rounds, perBundle = 2, 30, 100 // and every tenth is awake
	var file bytes.Buffer
	w, err := NewWriter(&file, &wire.BackupHeader{Cluster: "c"})
	left := map[string]uint32{}
	for i := range shards * rounds {
		bundle := &wire.Bundle{Shard: uint32(i % shards)}
		for j := range perBundle {
			a := &wire.ActorState{Key: fmt.Sprint(i, "/", j), Awake: j%10 == 0}
			bundle.Actors, left[a.Key] = append(bundle.Actors, a), bundle.Shard
		}
		err = errors.Join(err, w.Add(wire.Marshal(bundle)))
	}
	if err = errors.Join(err, w.End()); err != nil {
		t.Fatal(err)
	}

	var sizes []int
	asleep := false
	err = AwakeFirst(bytes.NewReader(file.Bytes()), func(_ *wire.BackupHeader, b *wire.Bundle) error {
		for _, a := range b.Actors {
			if shard, ok := left[a.Key]; !ok || shard != b.Shard || asleep && a.Awake {
				return fmt.Errorf("%v came twice, too late, or in the wrong shard", a)
			}
			delete(left, a.Key)
			asleep = !a.Awake
		}
		sizes = append(sizes, len(b.Actors))
		return nil
	})
	if err != nil || len(left) > 0 || !slices.Equal(sizes[:4], []int{256, 256, 44, 44}) {
		t.Errorf("got %v, with %d actors left, after bundles of %v", err, len(left), sizes)
	}
}

// The second file has newer state of every other actor.
func TestOutdatedFindsTheSameInAnyNumberOfPasses(t *testing.T) {
	const actors = 100
	var files []io.ReadSeeker
	for _, seqs := range [][2]uint64{{2, 2}, {3, 1}} {
		bundle := new(wire.Bundle)
		for i := range actors {
			bundle.Actors = append(bundle.Actors, &wire.ActorState{Id: fmt.Sprint(i), Revision: &wire.Revision{Seq: seqs[i%2]}})
		}
		var file bytes.Buffer
		w, err := NewWriter(&file, &wire.BackupHeader{Cluster: "c"})
		if err := errors.Join(err, w.Add(wire.Marshal(bundle)), w.End()); err != nil {
			t.Fatal(err)
		}
		files = append(files, bytes.NewReader(file.Bytes()))
	}
	for _, claimed := range []int{2 * actors, 4 * comparedAtOnce} {
		outdated, err := Outdated(files, claimed)
		if err != nil || len(outdated[1]) > 0 {
			t.Fatalf("got %v, %v", outdated, err)
		}
		for i := range actors {
			if got := outdated[0][fmt.Sprint(i)]; got != (i%2 == 0) {
				t.Errorf("told of %d actors, it gives %v for actor %d", claimed, got, i)
			}
		}
	}
}
