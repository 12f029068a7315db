package cli

import (
	"testing"

	"berth.dev/berth/internal/shard/lead"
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
	file, err := s.salvageShard(t.Context(), store.Salvaged{Data: undatedArrival{}, Doubtful: func(_, _ []byte) bool { return false }}, t.TempDir())
	if wantNamed(t, err, notes, "arriving"); !exists(file.File) {
		t.Fatal("there is no file for the other actors")
	}
}
