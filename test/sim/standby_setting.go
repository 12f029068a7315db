package sim

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// standbySetting is the history of whether the namespace is copied to a second datacenter. It starts as off.
type standbySetting struct {
	changes []standbyChange
}

type standbyChange struct {
	settings *wire.StandbySettings
	madeAt   time.Duration
	heardAt  map[wire.Addr]time.Duration // by node. One that is added later knows it from its start.
}

// setStandby turns the standby on or off. Each node hears of that within spread.
func (w *world) setStandby(on bool, spread time.Duration) {
	record := &wire.Namespace{Name: namespace, Standby: wire.ChooseStandby(on)}
	if on || w.standbyNow().EverOn() { // as a node numbers it
		record.StandbyVersion = uint64(len(w.standbySetting.changes) + 1)
	}
	w.publish(record, spread)
}

// publish makes the next version of the namespace's record, with the present list of datacenters.
func (w *world) publish(record *wire.Namespace, spread time.Duration) {
	s := &w.standbySetting
	record.Datacenters, record.DatacentersVersion = uint32(w.residency.within), w.residency.version
	w.uneven.last = record
	change := standbyChange{wire.NewStandbySettings(append(w.withParcels(record), w.uneven.idle...)...), w.now, map[wire.Addr]time.Duration{}}
	if spread > 0 {
		for _, node := range w.cluster.Nodes() {
			change.heardAt[node] = w.now + w.upTo(spread)
		}
	}
	s.changes = append(s.changes, change)
}

func (c standbyChange) heardByAll() time.Duration {
	return slices.Max(append(slices.Collect(maps.Values(c.heardAt)), c.madeAt))
}

// at returns the latest settings that a node has heard of.
func (s *standbySetting) at(node wire.Addr, now time.Duration) *wire.StandbySettings {
	for i := len(s.changes) - 1; i >= 0; i-- {
		if s.changes[i].heardAt[node] <= now {
			return s.changes[i].settings
		}
	}
	return wire.NoStandby
}
