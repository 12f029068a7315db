package shard

import (
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestANodePrefersItsShareOfManyHostsUnlessTheyAreLoaded(t *testing.T) {
	const hosts, perNode = 30, 10
	s := newStage(t, 3)
	all := []*host{s.hosts[wire.HostAddr(0)], s.hosts[wire.HostAddr(1)]}
	for len(all) < hosts {
		h := &host{addr: wire.HostAddr(uint64(100 + len(all)))}
		s.hosts[h.addr], all = h, append(all, h)
		s.heartbeat(h)
	}
	share := all[leaderNode*perNode:][:perNode]
	used := func(prefix string) (inShare, inAll int) {
		s.run(time.Second)
		for i := range 200 {
			s.wake(prefix + strconv.Itoa(i))
		}
		for i, h := range all {
			if h.woken != nil && i/perNode == leaderNode {
				inShare++
			}
			if h.woken != nil {
				inAll++
			}
			h.woken = nil
		}
		return inShare, inAll
	}
	if inShare, inAll := used("a"); inShare != perNode || inAll != perNode {
		t.Errorf("actors went to %d hosts, of which %d are in the node's share", inAll, inShare)
	}
	for _, h := range share {
		h.load = 1000
	}
	if inShare, inAll := used("b"); inAll-inShare != hosts-perNode {
		t.Errorf("with the share loaded, actors went to only %d other hosts", inAll-inShare)
	}
}

// A pool is enough hosts for each of three nodes to have a share.
const poolHosts, poolShare = 30, 10

// growPool adds hosts until there are poolHosts, and returns them all in the order that shares are taken from.
func (s *stage) growPool() []*host {
	all := []*host{s.hosts[wire.HostAddr(0)], s.hosts[wire.HostAddr(1)]}
	for len(all) < poolHosts {
		h := &host{addr: wire.HostAddr(uint64(100 + len(all)))}
		s.hosts[h.addr], all = h, append(all, h)
		s.heartbeat(h)
	}
	s.run(time.Second)
	return all
}

func TestTheLastFitHostOfAShareDoesNotGetAWholeBurst(t *testing.T) {
	t.Parallel()
	const actors = 1000
	for _, reservedAfterwards := range []bool{false, true} {
		s := newStage(t, 3)
		share := s.growPool()[leaderNode*poolShare:][:poolShare]
		if !reservedAfterwards {
			s.createAsleep(actors)
		}
		for _, h := range share[1:] {
			h.full = true
		}
		s.run(time.Second)
		if reservedAfterwards {
			s.createAsleep(actors)
		}
		// It keeps its own tenth of the reservations, is drawn for a tenth of the rest, and gets an equal part of what is left.
		if most := s.wakeAtOnce(t, actors); most > 3*actors/poolShare {
			t.Errorf("reserved afterwards: %v: one host got %d of %d actors", reservedAfterwards, most, actors)
		}
	}
}

func TestABurstOfWakesSpreadsToAPoolThatGrewWhileTheActorsSlept(t *testing.T) {
	const actors = 1000
	s := newStage(t, 3)
	s.createAsleep(actors)
	s.growPool()
	if most := s.wakeAtOnce(t, actors); most > 2*actors/poolShare {
		t.Errorf("one host got %d of %d actors", most, actors)
	}
}

// Each node places a third of the actors. An idle host is in one node's share, and outside those of the other two.
func TestANewHostInAPoolGetsAboutTwiceItsShareAtMost(t *testing.T) {
	t.Parallel()
	const actors = 3000
	got := func(node int) (count int) {
		s := newStage(t, 3)
		all := s.growPool()
		for _, h := range all {
			s.deploy(h, 1) // a new actor gets no reservation on a host with a version
			h.load = 1_000_000
		}
		idle := all[node*poolShare+poolShare/2]
		idle.load = 0
		s.run(2 * time.Second)
		s.createAsleep(actors)
		for i := range actors {
			route, _ := s.leaders[0].home.Wake(s.leaders[0].dir.Binding(kind+strconv.Itoa(i)), 0)
			if route.Host == idle.addr {
				count++
			}
		}
		return count
	}
	const fair = 3 * actors / poolHosts
	if total := got(0) + got(1) + got(2); total < fair || total > fair*5/2 {
		t.Errorf("the new host got %d actors, and an equal part is %d", total, fair)
	}
}
