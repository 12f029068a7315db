package directory

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// A home may send a copy to any datacenter, so an ordinary recovery asks them all. If a failover did, any one that is down would
// prevent it. So an actor that fails over counts a copy only in a datacenter that its home has *named* to a majority. Any majority can
// then say who must be asked. A name is never taken back, and a home seldom has more than two or three.

// holders returns those that this home names in a Renew. It names its standbys before any actor has to wait for that.
func (f *Failover) holders() uint32 {
	for _, stream := range f.d.t.Progress.Streams {
		f.addHolders(f.d.t.DC(), quorum.Of(stream.Standby))
	}
	return f.of(f.d.t.DC()).saved.Holders
}

func (f *Failover) addHolders(home wire.DC, holders quorum.Set) (added bool) {
	l := f.of(home)
	if added = holders&^f.Holders(home) != 0; added {
		l.saved.Holders |= uint32(holders)
		f.save(l)
	}
	return added
}

// Holders returns the datacenters that a home is known here to have named.
func (f *Failover) Holders(home wire.DC) quorum.Set { return quorum.Set(f.of(home).saved.Holders) }

// Name reports whether a majority has saved that a datacenter holds this home's copies. If not, it soon will have.
func (f *Failover) Name(holder wire.DC) bool {
	d := f.d
	if f.addHolders(d.t.DC(), quorum.Of(holder)) {
		d.t.Note("named another holder for a failover")
		d.t.SaveProgress()
		d.renewEach()
	}
	knowing := d.peersThat(func(p *peer) bool { return f.of(p.dc).knowsOurHolders.Has(holder) })
	return d.consensus.Voters.Quorum(knowing.With(d.t.DC()))
}

// Needless returns the datacenters that are out of reach, and that none of some others has named as a holder of a home's copies.
// Those others must be a majority, without that home.
func (f *Failover) Needless(home wire.DC, asked, named quorum.Set) quorum.Set {
	if !f.d.consensus.Voters.Quorum(asked &^ quorum.Of(home)) {
		return 0
	}
	return f.absent(home) &^ named
}

// absent returns the datacenters, other than a home, that are neither heard nor declared lost.
func (f *Failover) absent(home wire.DC) quorum.Set {
	d := f.d
	return d.peersThat(func(p *peer) bool { return p.dc != home && !d.lost(p) && !d.hears(p) })
}

// InReach returns this datacenter and those that it hears.
func (d *Directory) InReach() quorum.Set { return d.peersThat(d.hears).With(d.t.DC()) }
