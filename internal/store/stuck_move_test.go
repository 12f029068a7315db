package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/wire"
)

// storeBalance does at each tick what every node's balancer does. A node is fit if its store is willing, as in node.fit.
func storeBalance(s *sim, dead int, slow ...int) {
	balancers := map[int]*balance.Balancer{}
	s.afterStep = func() {
		if s.now%stepsPerTick != 0 {
			return
		}
		var nodes []balance.Node
		for _, m := range s.machines {
			node := balance.Node{Addr: addr(m.index), Health: balance.Unfit, Told: &wire.Health{Speed: 1}}
			if slices.Contains(slow, m.index) {
				node.Told.Speed = 0.1
			}
			if m.index == dead {
				node.Health = balance.Dead
			} else if m.node != nil && m.node.willing() {
				node.Health, node.NoRoom = balance.Fit, m.node.noRoomForReplica()
			}
			nodes = append(nodes, node)
		}
		for _, m := range s.machines {
			if m.node == nil {
				continue
			}
			var shards []balance.Shard
			for shard, members := range m.node.members() {
				shards = append(shards, balance.Shard{Members: members})
				if leader := s.ledgers[shard].leader(); leader >= 0 {
					shards[shard].Leader = addr(leader)
				}
			}
			if balancers[m.index] == nil {
				balancers[m.index] = balance.New(addr(m.index))
			}
			for _, move := range balancers[m.index].Step(time.Duration(s.now/stepsPerTick)*tickInterval, nodes, shards) {
				m.node.reseat(move.Shard, move.Members)
			}
		}
	}
}

// A dead node's "replicas are rebuilt on whichever other nodes have room". Here e has room, and d has too little for a snapshot.
func TestADeadNodesReplicaIsRebuiltOnANodeThatHasRoom(t *testing.T) {
	t.Parallel()
	for name, free := range map[string]uint64{"control: d is full": minFree - 1, "d has 250 MiB": 250 << 20} {
		t.Run(name, func(t *testing.T) {
			s, l := withSpares(t, 5)
			for s.machines[a].node.log.Newest() < 3*tinyLimits.retainSegments {
				l.write(10)
			}
			s.setFree(d, free)
			s.crash(c)
			s.run(100)
			storeBalance(s, c)
			s.run(6000)
			if m := s.members(0); !m.Votes(addr(e)) {
				t.Errorf("after ten minutes the voters are %v and the learner is %v, which says: %v", m.Voting(), m.Learner, s.machines[d].node.readiness())
			}
		})
	}
}

// d has room for half of the shard, which shows only once it has been chosen.
func TestAMoveToANodeThatRunsOutOfRoomIsGivenUp(t *testing.T) {
	s, l := withSpares(t, 5)
	l.grow(200)
	s.crash(c)
	s.run(100)
	storeBalance(s, c)
	move, n := s.afterStep, s.machines[d].node
	s.afterStep = func() {
		left := uint64(100)
		if in := n.replicas[0].incoming; in != nil {
			left -= in.received
		}
		s.setFree(d, uint64(baseReserve+minFree)/2+left*uint64(tinyLimits.chunkBytes))
		n.checkSpace()
		move()
	}
	s.run(600)
	if m := s.members(0); !m.Votes(addr(e)) {
		t.Errorf("after a minute the voters are %v and the learner is %v", m.Voting(), m.Learner)
	}
	if failures := n.replicas[0].backoff.failures; failures != 1 {
		t.Errorf("d has failed %d times", failures)
	}
	if err := n.readiness(); err != nil {
		t.Errorf("d holds nothing, and says: %v", err)
	}
}

// A suspended voter comes back as a learner. While it cannot catch up, it must not keep other shards from moving.
func TestAVoterWithNoRoomToReturnIsNoLearnerUntilItHasRoom(t *testing.T) {
	t.Parallel()
	s := needSnapshots(t, 1, 200)
	s.until("c is a learner", func() bool { return s.members(0).Learner == addr(c) })
	s.setFree(c, 250<<20)
	s.run(3 * abandonTicks)
	before := s.members(0)
	s.run(3 * abandonTicks)
	if m := s.members(0); m.Learner != 0 || m != before {
		t.Errorf("the members were %+v, and are %+v", before, m)
	}
	if err := s.machines[c].node.readiness(); !errors.Is(err, ErrNoRoomForSnapshot) {
		t.Errorf("c says %v", err)
	}
	s.setFree(c, 10<<30)
	s.until("c votes", func() bool { return s.members(0).Votes(addr(c)) })
}

// c's replica is being moved to d. A slow leader hands the shard to c, the only fast voter, and c hands it back, since it is to go.
func TestAMoveFinishesWhileAVoterIsSlow(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		slow []int
		full bool // b's disk
	}{
		"control: one node is slow":     {slow: []int{a}},
		"two of five are slow":          {slow: []int{a, b}},
		"one is slow, and another full": {slow: []int{a}, full: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, l := withSpares(t, 5)
			s.setSlow(story.slow...)
			if story.full {
				s.setFree(b, minFree-1)
			}
			s.run(50)
			elections := l.elections
			l.reseat(l.terms[0], addr(c), addr(d))
			s.run(600)
			if m := s.members(0); m.Has(addr(c)) || l.elections > elections+10 {
				t.Errorf("after a minute the voters are %v and the learner is %v, and the shard has had %d leaders", m.Voting(), m.Learner, l.elections-elections)
			}
		})
	}
}
