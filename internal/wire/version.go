package wire

// A cluster has a version, which says what its nodes may send and store. A release runs every version up to its newest, so
// nodes are upgraded one at a time, and may go back, while the cluster stays at the version that it had.
// `berth upgrade finish` then raises it. Whatever an earlier release could not run beside waits for that.
//
// A release that needs a new version adds a constant here. Until it is released, further changes join the same version.
const (
	// Version1 is that of release 0.1.0.
	Version1 = 1
	// Version2 adds tasks and standby copies.
	Version2 = 2
	// Version3 keeps a copy until its home releases it, and has each copy carry its state's history.
	Version3 = 3
	// Version4 is for every format and frame that release 0.3.0 could not run beside.
	Version4 = 4

	// NewestVersion is the one that this release starts a new cluster at, and upgrades an old one to.
	NewestVersion = Version4
	// OldestPeer is the newest version of the one earlier release that this one runs beside. It opens the folders of any.
	OldestPeer = Version3
)

// OrFirst returns m, or the versions of a node of the first release, which sends none.
func (m *Versions) OrFirst() *Versions {
	if m == nil {
		return &Versions{Newest: Version1, Floor: Version1, Active: Version1}
	}
	return m
}

// Covers reports whether m has nothing to learn from other.
func (m *Versions) Covers(other *Versions) bool {
	return m.GetFloor() >= other.GetFloor() && m.GetActive() >= other.GetActive()
}

// Merge returns m with the higher floor and the higher active version of the two.
func (m *Versions) Merge(other *Versions) *Versions {
	return &Versions{Newest: m.GetNewest(), Floor: max(m.GetFloor(), other.GetFloor()), Active: max(m.GetActive(), other.GetActive())}
}
