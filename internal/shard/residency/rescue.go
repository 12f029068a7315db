package residency

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// Rescue moves an actor that has no host here to the nearest datacenter that has one. See home.Stranded.
// It may do nothing, since whoever needs the actor tries to wake it again.
func (k *Keeper) Rescue(b *wire.Binding) {
	if !k.Moving(b.Key) && len(k.moving)+len(k.stranded) < maxMoving {
		k.stranded = append(k.stranded, b)
		k.t.Timers.Set(&k.rescuing, k.t.Now) // the home is in the midst of a wake
	}
}

func (k *Keeper) moveStranded() {
	stranded := k.stranded
	k.stranded = nil
	for _, b := range stranded {
		if !k.dir.Serving() || k.dir.Binding(b.Key).GetVersion() != b.Version {
			continue
		}
		// Move alone would also take an actor whose kind runs nowhere, which would then wander from one datacenter to the next.
		needs := k.Needs(b)
		needs.Host = directory.Always
		if _, err := k.dir.NearestHome(needs, quorum.Of(k.t.DC())); err == nil {
			k.Move(b, func(*wire.Error) {})
			k.t.FlushIfFull()
		}
	}
}
