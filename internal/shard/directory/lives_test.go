package directory

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestLivesAreReadFromTheRightFields(t *testing.T) {
	progress := &wire.Progress{Tail: 7, Secret: []byte("secret"), Seats: []*wire.Seat{{Beat: 1 << 60}, {}, {Life: 9, Beat: 1 << 50}}}
	for _, rejoins := range [][]*wire.Rejoin{nil, {{Epoch: 4}, {Epoch: 6}}, {{Epoch: 4}, {}}} {
		progress.Rejoins, progress.EmptyUntilLife = rejoins, uint32(len(rejoins))
		var wantEpoch uint64
		for _, rejoin := range rejoins {
			wantEpoch = rejoin.Epoch
		}
		for dc, seat := range progress.Seats {
			first, last, epoch := ReadLives(wire.DC(dc))(wire.Marshal(progress))
			if first != uint64(len(rejoins)) || last != uint64(lifeOf(seat.Beat)) || epoch != wantEpoch {
				t.Errorf("datacenter %d read %d, %d and %d from {%v}", dc, first, last, epoch, progress)
			}
		}
	}
}
