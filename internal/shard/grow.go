package shard

import (
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Regroup tells the leader what its node knows of the cluster's nodes and datacenters. Call Settle next.
func (l *Leader) Regroup(c *cluster.Cluster) {
	switch known := len(l.t.Cluster.Datacenters); {
	case len(c.Datacenters) == known:
		l.t.Roster = c
	case len(c.Datacenters) > known:
		l.dir.Grow(c)
		l.sender.OnGrown()
	}
}

// onAddDatacenter answers "unavailable" until the addition is decided, and the asker repeats.
func (l *Leader) onAddDatacenter(from wire.Addr, m *wire.AddDatacenter) {
	if l.t.Shard == 0 {
		roster, err := l.addDatacenter(m)
		l.t.Send(from, &wire.Amended{Seq: m.Seq, Roster: roster, Error: err})
	}
}

func (l *Leader) addDatacenter(m *wire.AddDatacenter) (*wire.Roster, *wire.Error) {
	if err := l.unavailable(); err != nil {
		return nil, err
	}
	c, err := l.t.Roster.Merge(l.dir.Datacenters())
	next := c
	if err == nil {
		next, err = c.AddDatacenter(m.Name, m.Nodes)
	}
	switch {
	case err != nil:
		return nil, wire.Errorf(wire.CodeBadRequest, "%v", err)
	case next == c:
		return c.Roster(), nil
	case len(c.Datacenters) == len(l.t.Cluster.Datacenters): // or else it must first hear from the last that was added
		if err := l.dir.ProposeDatacenters(next.Roster()); err != nil {
			return nil, err
		}
	}
	return nil, wire.Errorf(wire.CodeUnavailable, "the voters have yet to agree")
}

func (l *Leader) onChangeVoters(from wire.Addr, m *wire.ChangeVoters) {
	voters, err := l.dir.Voters, l.unavailable()
	if err == nil {
		err = voters.Change(quorum.Set(m.Voters), m.Version)
	}
	answer := func(err *wire.Error) {
		peers := l.t.Cluster.Everyone() &^ quorum.Set(l.dir.Lost()).With(l.t.DC())
		l.t.Send(from, &wire.VotersChanged{Seq: m.Seq, Error: err, Voting: voters.Record(), Awaited: uint32(voters.Awaited()), Peers: uint32(peers)})
	}
	if m.Voters == 0 {
		answer(err)
	} else {
		voters.OnceCurrent(err, answer)
	}
}

// tellGrowth gives the leader's own node what the first shard has decided of datacenters and voters, once that is durable.
// The node spreads it.
func (l *Leader) tellGrowth() {
	if l.t.Shard != 0 {
		return
	}
	if decided := l.dir.Datacenters(); decided != nil {
		l.t.Send(l.t.Self, decided)
	}
	if voting, retired := l.dir.Voters.Record(), l.dir.Closure.Record().Retired(); voting.Version > 0 || retired != 0 {
		roster := l.t.Roster.Roster()
		roster.Voting, roster.Retired = voting, roster.Retired|retired
		l.t.Send(l.t.Self, roster)
	}
}
