package transport

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestLazyFramesKeepTheirPlaceAndLeaveAloneAtLast(t *testing.T) {
	a, b := pair(t)
	arrived := make(chan uint64, 3)
	go func() { _ = a.Run(ignore) }()
	go func() { _ = b.Run(func(f wire.Frame) { arrived <- f.Body.(*wire.Request).Seq }) }()
	for _, burst := range [][]bool{{true, false, true}, {true}} {
		for seq, lazy := range burst {
			f := request(uint64(seq), 1)
			f.Lazy = lazy
			a.Send(f)
		}
		for seq := range uint64(len(burst)) {
			if got := <-arrived; got != seq {
				t.Fatalf("got frame %d, want %d", got, seq)
			}
		}
	}
}
