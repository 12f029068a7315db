package recovery

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// The standby's setting only starts and stops the sending of copies. It reaches each node in its own time, so "off" does not show
// that an actor has none. A recovery is skipped only if the standby has never been on, by settings that are from after the loss.
// See journal/turning-the-standby-off.md.

// Prospects says which actors must look for a copy after a loss, as of one moment. It may be used aside.
type Prospects struct {
	settings     *wire.StandbySettings
	lossLife     uint32
	checkedAfter []uint32 // as in wire.Progress
	neverStale   bool
}

// Prospects returns those of the present.
func (r *Recoverer) Prospects() Prospects {
	return Prospects{r.t.StandbySettings(), r.home.LossLife(), r.t.Progress.SettingsCheckedAfter, r.neverStale()}
}

// neverStale is true while no standby can be turned on.
func (r *Recoverer) neverStale() bool {
	return r.t.StandbyAsOf == nil || r.t.ClusterVersion() < wire.Version2
}

// MayHaveCopy reports whether some datacenter may have a copy of an actor of this home that has met a loss.
func (p Prospects) MayHaveCopy(b *wire.Binding) bool { return p.expectsCopy(b) || p.unknown(b) }

func (p Prospects) expectsCopy(b *wire.Binding) bool {
	// A failover begins only where the standby is known to be on.
	return p.settings.Of(wire.NamespaceOf(b.Key)).EverOn() || directory.Adoption(b).GetUndeclared()
}

// unknown reports whether such an actor must wait for its home to hear of the setting.
func (p Prospects) unknown(b *wire.Binding) bool {
	switch {
	case !p.settings.Of(wire.NamespaceOf(b.Key)).Known:
		return true
	case p.neverStale || p.expectsCopy(b):
		return false
	}
	a := directory.Adoption(b)
	return p.lossLife > b.HomeLife && !p.checked(b.Home, p.lossLife) || a != nil && !p.checked(a.Home, a.FirstLife)
}

func (p Prospects) checked(dc wire.DC, life uint32) bool {
	return int(dc) < len(p.checkedAfter) && p.checkedAfter[dc] >= life
}

// settingsCheck waits for the node's settings to be from after the last loss. It saves that, so that no later cut stops the actors.
type settingsCheck struct {
	losses []uint32
	since  time.Duration
}

func (c *settingsCheck) watch(r *Recoverer) {
	t := r.t
	if r.neverStale() || r.home.LossLife() == 0 && r.dir.Declarations() == 0 {
		return
	}
	if losses := wire.WithLife(t.Progress.FirstLives, t.DC(), r.home.LossLife()); !slices.Equal(losses, c.losses) {
		c.losses, c.since = losses, t.Now
	}
	if t.StandbyAsOf() >= c.since && !slices.Equal(c.losses, t.Progress.SettingsCheckedAfter) {
		t.Progress.SettingsCheckedAfter = c.losses
		t.SaveProgress()
	}
}
