package e2e

import (
	"strconv"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

func TestActorsFollowTheirCallers(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 3, NodesPerDC: 1, Shards: 1, HostsPerDC: 1})
	languages := append(buildProbes(t), pythonAndGo(t)[0])
	for i, l := range languages {
		near := &story{world: w, kind: "board-" + l.name, dc: usEast, env: []string{"PROBE_FOLLOW=1"}}
		far := &story{world: w, kind: near.kind, dc: usWest, env: near.env}
		first, next := near.host(l, usEast), far.host(languages[(i+1)%len(languages)], usWest)
		near.serves(first, usEast, "k")
		far.serves(next, usWest, "k")

		id := near.call("k", "add", "", "1").ID
		listener := near.visit("ada", 1)
		near.call("split", "get", "", "")
		count := 1
		w.until("the actor has followed its callers", func() bool {
			count++
			near.expectFrom(first, near.call("split", "get", "", ""))
			near.expectFrom(first, far.call("split", "get", "", ""))
			a := far.call("k", "add", "", strconv.Itoa(count))
			if a.ID != id {
				t.Fatalf("its ID was %s, and is %s", id, a.ID)
			}
			return a.host() == next.name
		})
		bob := far.visit("bob", 2) // so the first socket has outlasted the move
		bob.say("hello")
		if _, err := listener.read(); err != nil {
			t.Fatal(err)
		}
	}
}
