package shard

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAShardPrefersItsShareOfManyHostsUnlessTheyAreLoaded(t *testing.T) {
	s := newStageOfShard(t, 1, 3)
	all := s.growPool()
	share := all[poolShare:][:poolShare]
	used := func(prefix string) (inShare, inAll int) {
		s.run(time.Second)
		for i := range 200 {
			s.wake(prefix + strconv.Itoa(i))
		}
		for i, h := range all {
			if h.woken != nil && i/poolShare == 1 {
				inShare++
			}
			if h.woken != nil {
				inAll++
			}
			h.woken = nil
		}
		return inShare, inAll
	}
	if inShare, inAll := used("a"); inShare != poolShare || inAll != poolShare {
		t.Errorf("actors went to %d hosts, of which %d are in the shard's share", inAll, inShare)
	}
	for _, h := range share {
		h.load = 1000
	}
	if inShare, inAll := used("b"); inAll-inShare != poolHosts-poolShare {
		t.Errorf("with the share loaded, actors went to only %d other hosts", inAll-inShare)
	}
}

// A pool has a share for each of three shards.
const poolHosts, poolShare = 30, 10

// newStageOfShard has the first datacenter's leader choose hosts as one of several shards would. It still has every key.
func newStageOfShard(t *testing.T, shard wire.Shard, shards int) *stage {
	s := newStage(t, 3)
	term := s.leaders[0].t
	cluster := *term.Cluster
	cluster.Shards, term.Cluster, term.Shard = shards, &cluster, shard
	return s
}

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
		s := newStageOfShard(t, 1, 3)
		share := s.growPool()[poolShare:][:poolShare]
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
	s := newStageOfShard(t, 1, 3)
	s.createAsleep(actors)
	s.growPool()
	if most := s.wakeAtOnce(t, actors); most > 2*actors/poolShare {
		t.Errorf("one host got %d of %d actors", most, actors)
	}
}

// Each shard places a third of the actors. An idle host is in one shard's share, and outside those of the other two.
func TestANewHostInAPoolGetsAboutTwiceItsShareAtMost(t *testing.T) {
	t.Parallel()
	const actors = 3000
	got := func(shard wire.Shard) (count int) {
		s := newStageOfShard(t, shard, 3)
		all := s.growPool()
		for _, h := range all {
			s.deploy(h, 1) // a new actor gets no reservation on a host with a version
			h.load = 1_000_000
		}
		idle := all[poolShare/2]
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

// hostsOfShard returns how many of some new actors each of so many hosts gets. The first few are on the leader's machine.
func hostsOfShard(t *testing.T, shard wire.Shard, shards, hosts, beside int) []int {
	const actors = 600
	s := newStageOfShard(t, shard, shards)
	all := s.growPool()
	for i, h := range all {
		if h.beside = i < beside; i >= hosts {
			s.say(h, &wire.Heartbeat{Gone: true})
			h.frozen = true
		}
	}
	s.run(2 * time.Second)
	s.createAsleep(actors)
	got := make([]int, hosts)
	for i := range actors {
		if i%20 == 0 {
			s.run(500 * time.Millisecond) // a heartbeat, or the wakes would be a burst
		}
		route, _ := s.leaders[0].home.Wake(s.leaders[0].dir.Binding(kind+strconv.Itoa(i)), 0)
		got[slices.IndexFunc(all, func(h *host) bool { return h.addr == route.Host })]++
	}
	return got
}

func TestFewHostsServeTheShardsOfFewNodesAndAreEvenlyLoaded(t *testing.T) {
	t.Parallel()
	const shards, hosts, nodes = 6, 4, 3
	var total [hosts]int
	var nodesOf [hosts][nodes]int
	for shard := range wire.Shard(shards) {
		for host, actors := range hostsOfShard(t, shard, shards, hosts, 0) {
			total[host] += actors
			nodesOf[host][shard%nodes] += actors
		}
	}
	if slices.Max(total[:]) > slices.Min(total[:])*4/3 {
		t.Errorf("the hosts got %v actors", total)
	}
	for host, want := range [hosts]int{1, 2, 2, 1} {
		if got := len(slices.DeleteFunc(nodesOf[host][:], func(actors int) bool { return actors == 0 })); got != want {
			t.Errorf("host %d serves %d nodes, and needs only %d", host, got, want)
		}
	}
}

func TestAShardPrefersTheHostsOnItsLeadersMachineIfThereAreEnough(t *testing.T) {
	t.Parallel()
	for beside, want := range map[int][2]int{2: {0, 2}, 1: {4, 6}, 6: {4, 6}} {
		for host, actors := range hostsOfShard(t, 2, 3, 6, beside) {
			if preferred := host >= want[0] && host < want[1]; preferred != (actors > 0) {
				t.Errorf("with %d of 6 beside the leader, host %d got %d actors", beside, host, actors)
			}
		}
	}
}
