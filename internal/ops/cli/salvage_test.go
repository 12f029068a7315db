package cli

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// undatedArrival is a disk with one actor of another datacenter, whose copy an older build has sent.
type undatedArrival struct{}

func (undatedArrival) Get(key []byte) ([]byte, bool) {
	return wire.Marshal(&wire.Arrival{Id: id, Generation: 2, HasLastPage: true}), lead.Table(key[0]) == lead.Arrivals
}

func (undatedArrival) Scan(from, _ []byte, visit func(key, value []byte) bool) {
	if lead.Table(from[0]) == lead.Bindings {
		visit([]byte(string(from)+"default/counter/arriving"), wire.Marshal(&wire.Record{Binding: &wire.Binding{Id: id, Version: 1, Home: 1}}))
	}
}

func TestSalvageFailsIfItLeavesOutAnActor(t *testing.T) {
	s, notes := sessionAt(t, nil)
	files, err := s.salvageShard(t.Context(), store.Salvaged{Data: undatedArrival{}, Doubtful: func(_, _ []byte) bool { return false }}, t.TempDir())
	if wantNamed(t, err, notes, "arriving"); len(files) != 1 || !exists(files[0].File) {
		t.Fatal("there is no file for the other actors")
	}
}

// twoSetAside is the disk of a holder that has set aside two copies of one actor.
type twoSetAside struct{}

func (twoSetAside) Get([]byte) ([]byte, bool) { return nil, false }

func (twoSetAside) Scan(from, _ []byte, visit func(key, value []byte) bool) {
	if states.ActorOfKey(from) == id {
		visit(append(from[:1+states.PrefixLength:1+states.PrefixLength], "ucount"...), []byte("1"))
	} else if lead.Table(from[0]) == lead.Copies {
		visit([]byte(string(from)+"default/counter/k"), wire.Marshal(&wire.CopyRecord{Id: id, SetAside: []*wire.CopySetAside{{Copy: 1, CompleteUntil: 60_000}, {Copy: 2, CompleteUntil: 120_000}}}))
	}
}

func TestSalvageWritesEachCopyThatWasSetAsideToAnotherFile(t *testing.T) {
	s, _ := sessionAt(t, nil)
	files, err := s.salvageShard(t.Context(), store.Salvaged{Data: twoSetAside{}, Doubtful: func(_, _ []byte) bool { return false }}, t.TempDir())
	if err != nil || len(files) != 3 || files[1].Actors != 1 || files[2].Actors != 1 || files[1].File == files[2].File {
		t.Fatalf("salvage writes %+v, with the error %v", files, err)
	}
}

// An overwrite takes the file that it is given, so the operator must be able to tell which is from before the loss.
func TestSalvageDatesEachCopyOfAnActor(t *testing.T) {
	s, _ := sessionAt(t, nil)
	files, err := s.salvageShard(t.Context(), store.Salvaged{Data: twoSetAside{}, Doubtful: func(_, _ []byte) bool { return false }}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for i, at := range []string{"00:02:00", "00:01:00"} {
		if text := files[1+i].describe(); !strings.Contains(text, `"default/counter/k" is as of 1970-01-01T`+at) {
			t.Errorf("the copy from %s is described as %q", at, text)
		}
	}
}

func TestWhatIsSalvagedWithoutAllOfItsLogIsNotWhole(t *testing.T) {
	s, _ := sessionAt(t, nil)
	shard := store.Salvaged{Data: twoSetAside{}, Doubtful: func(_, _ []byte) bool { return false }, Unread: store.ErrCorrupt}
	shard.Shards = 1
	files, _ := s.salvageShard(t.Context(), shard, t.TempDir())
	if err := s.Verify(files[0].File); err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Fatalf("the file is verified with %v", err)
	}
}
