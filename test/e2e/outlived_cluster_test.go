package e2e

import (
	"os"
	"strings"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

func TestAHostThatOutlivesItsClusterTakesNoActors(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 1})
	var all []*story
	for _, l := range buildProbes(t) {
		s := &story{world: w, kind: l.name, dc: usEast, firstLanguage: l}
		s.first = s.host(l, usEast)
		all = append(all, s)
	}
	node := w.processes("node", usEast)
	w.each(w.Kill, node...) // which raises the terms
	w.each(w.Start, node...)
	for _, s := range all {
		s.serves(s.first, usEast, "k")
	}
	w.must(w.cluster.Stop())
	w.must(os.RemoveAll(w.options.Dir))
	w.up()
	for _, s := range all {
		w.until("the old host says why it stays out", func() bool { return strings.Contains(s.first.output(), "restart this host") })
		next := s.host(s.firstLanguage, usEast)
		s.serves(next, usEast, "k")
		s.expectFrom(next, s.call("k", "add", "", "1"))
		for _, h := range w.status(usEast).Hosts {
			if h.Name == s.first.name {
				t.Errorf("%s has joined the new cluster", h.Name)
			}
		}
	}
}
