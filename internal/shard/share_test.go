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
