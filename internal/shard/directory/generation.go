package directory

import "berth.dev/berth/internal/wire"

// A shard that has lost data does not know which generations it has given out. So each incarnation of a home has its
// own range of generations for each actor, and never leaves that range. The first range starts at the binding's
// Generation, and belongs to the incarnation that the binding names. Whoever sets one of those two fields must set both.
const (
	generationsPerLife = 1_000_000_000

	// MaxGeneration keeps generations exact in a double, which is how JavaScript holds them. It leaves room for the
	// receipt of a destroyed actor, which is sent under the generation after its last.
	MaxGeneration = 1<<53 - 2
)

// GenerationFloor is at least every generation that an actor can have had before the given incarnation of its home.
// It stops at MaxGeneration, so that an orphan that has run out can still be adopted, and then destroyed.
func GenerationFloor(b *wire.Binding, life uint32) uint64 {
	since := uint64(max(life, b.HomeLife) - b.HomeLife)
	return min(b.Generation+since*generationsPerLife, MaxGeneration)
}

// Generations returns the range from which this home may give generations to an actor: above floor, and up to ceiling.
// An incarnation from before the actor came has no range, and its ceiling is 0.
func (d *Directory) Generations(b *wire.Binding) (floor, ceiling uint64) {
	life, offset := d.own().Life, uint64(0)
	if d.t.Progress.ServesAsHome { // see vouch.go
		life, offset = d.servedLife(), uint64(uint32(d.t.Progress.HostBase))
	}
	floor = GenerationFloor(b, life)
	if life < b.HomeLife {
		return floor, 0
	}
	return min(floor+offset, MaxGeneration), min(floor+generationsPerLife, MaxGeneration)
}
