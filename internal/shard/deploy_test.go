package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestANewHostGetsEveryHandoverButOnlyItsShareOfWakes(t *testing.T) {
	t.Parallel()
	const old, actors = 20, 400
	s := newStage(t, 3)
	var newer *host
	for i := range old + 1 - hostsPerDC {
		newer = &host{addr: wire.HostAddr(uint64(len(s.hosts)))}
		if s.hosts[newer.addr] = newer; i == old-hostsPerDC {
			newer.version = 1
		}
		s.heartbeat(newer)
	}
	call := func(key string) *host {
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true}})
		s.run(60 * time.Millisecond)
		route, err := s.leaders[0].home.Wake(s.leaders[0].dir.Binding(key), 0)
		if err != nil {
			t.Fatal(err)
		}
		return s.hosts[route.Host]
	}

	share := 0
	for i := range actors {
		if call(fmt.Sprint(kind, i)) == newer {
			share++
		}
	}
	if share == 0 || share > 3*actors/old {
		t.Errorf("the one new host among %d got %d of %d wakes", old, share, actors)
	}
	for i := range old {
		if h := s.hosts[wire.HostAddr(uint64(len(names)*hostsPerDC+i))]; h != nil && h != newer {
			s.drain(h)
			if to := call(h.woken.Key); to != newer {
				t.Fatalf("%s was handed to a host of version %d", h.woken.Key, to.version)
			}
		}
	}
}
