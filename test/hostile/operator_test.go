package hostile

import (
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

func (w *tenants) wipe() {
	w.home.disk = nil
	w.elect(w.home)
	w.pass(4 * time.Second)
}

func (w *tenants) restoring(piece *wire.Piece) *wire.Restore {
	return &wire.Restore{Backup: &wire.BackupHeader{Cluster: w.cluster.ID}, Token: 1, Pieces: []*wire.Piece{piece}}
}

func TestRestoreOfTinyEntries(t *testing.T) {
	w := newTenants(t)
	w.wipe()
	piece := &wire.Piece{Key: evilKey, Id: w.evil.state.Id, Last: true, Entries: slices.Repeat([]*wire.Entry{{Key: []byte("u")}}, 1<<19)}
	w.transmit(wire.Frame{From: w.home.self + 1, To: w.home.self, Body: w.restoring(piece)})
	w.pass(step)
	w.outlive()
}

// FuzzOperator asks what only an admin may, of a home that has lost its disks. A restore's questions come from a file.
func FuzzOperator(f *testing.F) {
	for question := range byte(7) {
		f.Add([]byte{0, question, 0, 0, 0, 1, 0, 2, 0, 2, 0, 1})
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		w := newTenants(t)
		id := w.evil.state.Id
		w.wipe()
		d := wiretest.New(input, evilKey, goodKey, id, w.good.state.Id, "", "a", "b", "a1", "c", "d", "l", "o", "r", "u", "\x00", "\x01", "\xff",
			wire.OlderKey, wire.NamespacePrefix, lead.Number(0))
		restore := func(page uint32) *wire.Restore {
			entries := []*wire.Entry{{Key: []byte("u")}, {Key: []byte(wire.DueKey), Value: []byte(lead.Number(0))}}
			return w.restoring(&wire.Piece{Key: evilKey, Id: id, Page: page, Last: page == 1, Entries: entries})
		}
		for move := 0; move < maxMoves && d.More(); move++ {
			s := wiretest.Pick(d, w.sites...)
			w.transmit(wire.Frame{From: s.self + 1, To: s.self, Body: wiretest.Spoil(d, wiretest.Pick[wire.Message](d,
				restore(0), restore(1), new(wire.Backup), &wire.List{Prefix: "evil/", Limit: 1}, &wire.Inspect{Key: evilKey, Id: id, Limit: 1},
				&wire.Amend{Add: &wire.Enlisted{Name: "a4", Address: "a4:1"}}, &wire.Amend{Remove: "a2"},
			))})
			w.settle()
			if d.Roll(2) == 1 {
				w.ask(s, &wire.Request{Op: wiretest.Pick(d, wire.Op_CALL, wire.Op_MOVE, wire.Op_DESTROY), Key: evilKey, Method: "m", Home: "b"})
				w.pass(step)
			}
		}
		w.outlive()
	})
}
