package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/dev"
)

// The message's Save commits at the start of the cut. With its host and its leader dead, only the catalog says that it must wait.
func TestAReplicatedKindsMessageWaitsThroughACutADeadHostAndAnElection(t *testing.T) {
	soak(t)
	w, languages := startWith(t, dev.Options{NodesPerDC: 3, Shards: 1, HostsPerDC: 1}), buildProbes(t)
	for i, l := range languages {
		s := &story{world: w, kind: "waiting-" + l.name, dc: usEast, env: []string{"PROBE_REPLICATED=1"}}
		first := s.host(l, usEast)
		s.serves(first, usEast, "k")
		shards, nodes := w.status(usEast).Shards, w.processes("node", usEast)
		leader := shards[slices.IndexFunc(shards, func(s status.Shard) bool { return s.DC == usEast })].Leader
		through := nodes[slices.IndexFunc(nodes, func(n dev.Process) bool { return n.Name != leader })]
		conn, _, err := websocket.Dial(w.ctx, through.URL+"/v1/namespaces/default/actors/"+s.kind+"/k/connect?name=ada", nil) //nolint:bodyclose // Dial does
		w.must(err)
		ada := probeSocket{s, conn}
		allHear("hello ada, one of 1", ada)

		heard := make(chan string, 8)
		ctx, cancel := context.WithCancel(w.ctx)
		go func() {
			defer close(heard)
			for {
				_, text, err := conn.Read(ctx)
				if err != nil {
					heard <- err.Error()
					return
				}
				heard <- string(text)
			}
		}()
		w.isolate(usEast)
		ada.say("one")
		time.Sleep(500 * time.Millisecond)
		first.kill()
		time.Sleep(4 * time.Second) // for its lease
		w.must(w.Kill(w.ctx, leader))
		select {
		case text := <-heard:
			t.Fatalf("during the cut, a socket to a %s actor heard %q", l.name, text)
		case <-time.After(6 * time.Second):
		}

		w.must(w.Heal(w.ctx))
		w.must(w.Start(w.ctx, leader))
		s.host(languages[1-i], usEast)
		ada.say("two")
		for _, want := range []string{"ada: one", "ada: two"} {
			w.until("the socket hears "+want, func() bool { return len(heard) > 0 })
			if text := <-heard; text != want {
				t.Fatalf("heard %q; want %q", text, want)
			}
		}
		cancel()
		w.ready(nodes...)
	}
}
