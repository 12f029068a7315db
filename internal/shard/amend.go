package shard

import (
	"fmt"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// onAmend puts a datacenter's changes of its nodes in one order, so that no two get the same address, and too many do not leave.
// It needs no other datacenter.
func (l *Leader) onAmend(from wire.Addr, m *wire.Amend) {
	if l.t.Shard != 0 || from.DC() != l.t.DC() {
		return
	}
	answer := &wire.Amended{Seq: m.Seq}
	if next, err := l.amend(m); err != nil {
		answer.Error = wire.Errorf(wire.CodeBadRequest, "%v", err)
	} else {
		answer.Roster = next.Roster()
		l.t.Put(lead.Rosters, "", answer.Roster)
		l.tellRoster()
	}
	l.t.Confirm(func() { l.t.SendNow(from, answer) }) // a refusal too, since a deposed leader may lack the last change
}

// tellRoster gives the leader's own node the stored roster, once that is durable, and the node spreads it. If that were left to
// whoever asked, a change whose answer was lost would take effect only with the next, which may be months later.
func (l *Leader) tellRoster() {
	if stored := new(wire.Roster); l.t.Get(lead.Rosters, "", stored) {
		l.t.Send(l.t.Self, stored)
	}
}

func (l *Leader) amend(m *wire.Amend) (*cluster.Cluster, error) {
	stored := new(wire.Roster)
	l.t.Get(lead.Rosters, "", stored)
	c, err := l.t.Roster.Merge(stored)
	if err != nil {
		return nil, err
	}
	if m.Add != nil {
		return c.Add(l.t.DC(), m.Add)
	}
	node, known := c.Find(m.Remove)
	if !known || node.DC() != l.t.DC() {
		return nil, fmt.Errorf("%s has no node named %.64q", c.Datacenters[l.t.DC()].Name, m.Remove)
	}
	return c.Demote(node, cluster.Leaving)
}
