package home

import "slices"

// Each shard prefers a few of the hosts, its *share*. A host whose actors are all of one shard has one busy connection, on
// which calls, acknowledgements and heartbeats share packets, and it is idle in every other shard (idle.go).
//
// A share belongs to the shard and not to its node, so it stays right when the leader moves. Keys hash evenly to shards, so equal
// shares give equal loads. Nothing depends on the shards agreeing about them. See journal/shares-of-hosts.md.

// share returns this shard's part of some hosts, and draws one of those. There must be some.
func (c *chooser) share(kind string, among hosts) (share hosts, drawn *session) {
	if beside := c.beside(kind, among); beside != nil {
		return beside, beside[c.randomIndex(beside)]
	}
	// The shards and the hosts each divide one line evenly. A host that a shard only partly covers is drawn that much less.
	shards := c.h.t.Cluster.Shards
	start := c.position() * len(among)
	return among[start/shards : (start+len(among)+shards-1)/shards], among[(start+c.randomIndex(among))/shards]
}

// position is this shard's place on that line. Those that start out on one node are neighbours, since they may share a host.
func (c *chooser) position() int {
	t := c.h.t
	shard, shards, nodes := int(t.Shard), t.Cluster.Shards, t.Cluster.Datacenters[t.DC()].Founders()
	node := shard % nodes // as in cluster.Replicas
	return node*(shards/nodes) + min(node, shards%nodes) + shard/nodes
}

// beside returns those of the hosts that are on this node's machine, or nil unless they are about its part of them.
// A call to one crosses the network half as often. But a few could not take all that the node leads, and all would be no share.
func (c *chooser) beside(kind string, among hosts) hosts {
	p, version := c.h.byKind[kind], among[0].version
	if len(among) != len(p.hosts.from(version)) { // the actor needs some of them, for a reason other than their version
		return nil
	}
	survey := c.surveyOf(p)
	beside, known := survey.beside[version]
	if !known {
		beside = slices.DeleteFunc(slices.Clone(among), func(s *session) bool { return !s.beside })
		if nodes := len(c.h.t.Roster.NodesOf(c.h.t.DC())); len(beside) == len(among) || 4*len(beside)*nodes < 3*len(among) {
			beside = nil
		}
		survey.beside[version] = beside
	}
	return beside
}
