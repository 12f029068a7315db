package directory

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// Every datacenter has every binding, so each counts a namespace's actors and keys for itself.

// countBinding updates all that is counted from bindings, when one is written or erased. The old one is nil if the key had none.
func (d *Directory) countBinding(old, next *wire.Binding) {
	d.Failover.onBinding(old, next)
	namespace := wire.NamespaceOf(next.Key)
	if namespace == "" || old != nil && old.Live() == next.Live() {
		return
	}
	usage := d.t.ChangeUsage(namespace)
	if old == nil {
		usage.Keys++
	}
	if next.Live() {
		usage.Actors++
	} else if old.Live() {
		usage.Actors--
	}
}

// countCreating counts a version in flight if it would create an actor. Otherwise all the creates that start within one
// wide-area round trip would see the same room.
func (d *Directory) countCreating(v *version, n int64) {
	if namespace := wire.NamespaceOf(v.key); namespace != "" && !v.record.Binding.Live() {
		d.t.CountCreating(namespace, n)
	}
}

// needRoom refuses to create an actor past its namespace's quotas, or on a full disk. The tombstone is nil if the key is new.
// Only the proposer asks: a voter that refused a claim could leave its version hanging.
func (d *Directory) needRoom(key string, tombstone *wire.Binding) *wire.Error {
	if space := d.t.DiskSpace(); space.RefusesGrowth() {
		return space.Refusal()
	}
	if d.t.Elsewhere == nil {
		return nil
	}
	namespace := wire.NamespaceOf(key)
	s := d.t.Standing(namespace)
	switch {
	case s.Used.Actors+s.Used.Creating >= s.Quotas.Actors:
		return wire.QuotaExceeded(namespace, "actors", s.Quotas.Actors)
	case tombstone == nil && s.Used.Keys+s.Used.Creating >= s.Quotas.Keys:
		return wire.QuotaExceeded(namespace, "keys", s.Quotas.Keys)
	}
	return nil
}

// lacksRoomFor reports whether to drop a peer's message because it brings a new key to a disk that takes only deletes, or to a store
// that lags. Other datacenters create at the pace of their quickest majority. They would otherwise use up the space that reads and
// destroys need here, or put seconds of writes before each lease. To them this is a lost message: they decide without this
// datacenter, which pulls their feeds once it has room.
func (d *Directory) lacksRoomFor(body wire.Message) bool {
	feed, _ := body.(*wire.Feed)
	if !d.t.DiskSpace().RefusesWrites() && (feed.GetPulled() || !d.t.Lagging()) { // a pulled page waits for the store by itself
		return false
	}
	isNew := func(key string) bool { return wire.NamespaceOf(key) != "" && d.record(key).Binding == nil }
	switch m := body.(type) {
	case *wire.Consensus:
		return d.open[m.Key] == nil && m.Previous == nil && isNew(m.Key)
	case *wire.Feed:
		return slices.ContainsFunc(m.Bindings, func(b *wire.Binding) bool { return isNew(b.Key) })
	}
	return false
}
