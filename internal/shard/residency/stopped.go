package residency

import (
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// MaxStoppedBytes bounds the actors that whoever moves many has stopped at a time, since they share the way abroad.
	MaxStoppedBytes = 8 << 20
	// An actor that is copied first stops for few of its bytes.
	precopiedBytes = 2 << 20
)

// StoppedBytes returns about how much a move sends while its actor is stopped.
func StoppedBytes(t *lead.Term, b *wire.Binding) int64 {
	var p wire.Placement
	t.Get(lead.Placements, b.Key, &p)
	if bytes := p.StateBytes + p.ReceiptBytes; bytes < home.PrecopyBytes {
		return bytes
	}
	return precopiedBytes
}
