package sim

import (
	"fmt"
	"strings"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// deletionSeeds is the bit of a seed in which the parcels' namespace is deleted amid the faults. It needs importSeeds.
// Unlike real nodes, these go on letting in its callers and hosts. The other namespace keeps every promise, and once faults stop,
// every shard finishes, and has no record that names a parcel or holds its state.
const deletionSeeds = 1 << 34

type deletion struct {
	deletes bool
	begun   bool
	last    *wire.Namespace // the other namespace's record
}

// deleted reports whether a key's promises have ended.
func (w *world) deleted(key string) bool { return isParcel(key) && w.imports.begun }

// withParcels adds the parcels' record to the other namespace's. Until it is deleted it has the same settings.
func (w *world) withParcels(record *wire.Namespace) []*wire.Namespace {
	if w.imports == nil {
		return []*wire.Namespace{record}
	}
	own := record.CloneVT()
	if own.Name, w.imports.last = parcelSpace, record; w.imports.begun {
		own.Deleted, own.Standby, own.StandbyVersion = true, wire.StandbyOff, 1<<20
	}
	if w.uneven.used && !w.residency.used {
		own.Datacenters, own.DatacentersVersion = uint32(w.uneven.parcelsIn), w.uneven.version
	}
	return []*wire.Namespace{record, own}
}

func (w *world) troubleDeletion() {
	if d := &w.imports.deletion; d.deletes {
		w.after(w.upTo(w.plan.length), func() {
			w.logf("the operator deletes %s", parcelSpace)
			d.begun = true
			w.publish(d.last, w.spread(8*time.Second))
		})
	}
}

func (w *world) finishDeletion(alive []*datacenter) {
	w.await(3*recoveryTime, "not deleted", func() string {
		for _, dc := range alive {
			for _, g := range dc.groups {
				for _, e := range g.data.entries {
					if name := parcelKind + "/p"; strings.Contains(e.key, name) || strings.Contains(string(e.value), name) {
						return fmt.Sprintf("%s keeps %q", dc.name, e.key)
					}
				}
				if value, _ := g.data.Get([]byte(string(lead.Progress) + "deleted/" + parcelSpace)); string(value) != "erased" {
					return fmt.Sprintf("shard %d of %s has not finished", g.shard, dc.name)
				}
			}
		}
		return ""
	})
}
