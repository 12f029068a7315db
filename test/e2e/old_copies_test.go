package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"berth.dev/berth/internal/node/status"
)

// oldCopies follows what a home of one node, and its standbys, store about the copying: each state's number and beat, the
// watermarks, and a copy's host version. None of that shows until the home is lost, so check comes last.
type oldCopies struct {
	*oldWorld
	finished bool // the upgrade is
	home     string
	counts   map[string]int // of the counters, by key
	reader   *story         // its kind fails over, and its actor has only read on version 2
}

// write adds one to a counter in each shard. The counters of one name are then left as that stage has stored them.
func (c *oldCopies) write(name string, headers ...string) {
	c.Helper()
	for i := range 12 {
		key := fmt.Sprint(name, "-", i)
		c.counts[key]++
		if a := c.do(http.StatusOK, c.home, "POST", key+"/call/add", "", headers...); a.Count != c.counts[key] {
			c.Fatalf("%s counts %d; want %d", key, a.Count, c.counts[key])
		}
	}
}

// restartBehind restarts the home with a binary while its standbys lack some writes, which it must find from what it has stored.
// So small a home is seeded before any watermark can save that. internal/shard/upgraded_copies_test.go has the scans.
func (c *oldCopies) restartBehind(name, binary string) {
	c.Helper()
	c.write(name)
	c.awaitCopied(c.home)
	c.must(c.Cut(c.ctx, []string{c.home}, nil, false))
	c.write(name)
	nodes := c.processes("node", c.home)
	if c.each(c.Kill, nodes...); !c.finished {
		c.expectNothingNew(nodes...)
	}
	c.must(c.Heal(c.ctx))
	c.install(binary, nodes...)
	c.each(c.Start, nodes...)
	c.ready(nodes...)
	c.awaitCopied(c.home)
}

// readOnANewerHost has an actor write on version 1 and read on version 2, after which that host is gone.
func (c *oldCopies) readOnANewerHost(l language) {
	c.Helper()
	s := &story{world: c.world, kind: "reader", dc: c.home, env: []string{"PROBE_FAILOVER=1"}}
	older := s.host(l, c.home)
	s.serves(older, c.home, "k")
	s.call("k", "note", `"kept;"`, "")
	newer := s.host(l, c.home, "BERTH_HOST_VERSION=2")
	s.serves(newer, c.home, "k")
	older.stop()
	s.expectFrom(newer, s.call("k", "get", "", ""))
	c.awaitCopied(c.home)
	newer.kill()
	s.next, c.reader = l, s
}

// standbys returns those of all the home's shards.
func (c *oldCopies) standbys() []string {
	all := c.status(c.home).Datacenters
	if i := slices.IndexFunc(all, func(d status.Datacenter) bool { return d.Name == c.home && d.Standby != nil }); i >= 0 {
		return all[i].Standby.Datacenters
	}
	return nil
}

// writeUntilSpread returns as soon as the first shard has changed its standby, when others may be in the middle of that.
func (c *oldCopies) writeUntilSpread() {
	c.Helper()
	c.until("the shards spread over their standbys", func() bool {
		c.write("spreading", "Berth-Durability", "replicated")
		return len(c.standbys()) > 1
	})
}

// check is for after the home's loss.
func (c *oldCopies) check(dc string) {
	c.Helper()
	for key, count := range c.counts {
		c.add(dc, key, count+1)
	}
	s := c.reader
	s.dc = dc
	s.serves(s.host(s.next, dc), dc, "k")
	if a := s.try("k", "get", "", "Berth-Timeout-Ms", "3000"); a.Status == http.StatusOK {
		c.Fatalf("an actor that has run on version 2 is served by %s, on version 1", a.host())
	}
	newer := s.host(s.next, dc, "BERTH_HOST_VERSION=2")
	if a := s.expectFrom(newer, s.call("k", "get", "", "")); !strings.Contains(a.Body, `"log":"kept;`) {
		c.Errorf("the actor that had only read has the state %s", a.Body)
	}
}
