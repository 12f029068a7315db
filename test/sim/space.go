package sim

import (
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// spaceSeeds is the bit of a seed whose disks fill. Other seeds keep their course.
// Only what a leader is told of its space is simulated. The store's own tests cover how it finds that out.
const spaceSeeds = 1 << 50

func (w *world) planFullDisks() {
	fill := faultKind{name: "fill disks", strike: (*world).fillDisks}
	w.plan.faults = append(w.plan.faults, fill, fill, fill)
}

// fillDisks has a datacenter refuse growth, or all but deletes.
func (w *world) fillDisks(victim *process) {
	dc := victim.dc
	dc.space = &wire.Space{Node: victim.name, WriteRoom: pick[int64](w, 0, 1<<20)}
	w.inflictAWhile(check.Fault{Kind: check.Pause, In: dc.set(), Nodes: w.plan.nodes}, func() { dc.space = nil })
}
