package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"berth.dev/berth/test/releases"
)

// Hosts may be upgraded before nodes. In these stories the new SDKs send and store what an old node must carry without knowing it.
func TestNewHostsConformUnderOldNodes(t *testing.T) {
	w, languages := startOld(t, releases.Last(), 1), buildProbes(t)
	var all sync.WaitGroup
	for n, name := range []string{"alarms", "bound", "carry", "entries", "fields", "kill", "move", "relay", "shared", "sockets", "streams", "trail"} {
		l, next := languages[n%2], languages[1-n%2]
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				own := *w.world
				own.T = t
				s := &story{world: &own, kind: name, dc: usEast, firstLanguage: l, next: next}
				s.first = s.host(l, usEast)
				s.serves(s.first, usEast, "k")
				stories[name](s)
			})
		})
	}
	all.Wait()
}

// They would repeat calls that later hosts have recorded. Nothing is wrong with their releases' clients.
func TestHostsBeforeTheLastReleaseAreRefused(t *testing.T) {
	t.Parallel()
	for _, r := range beforeTheLast {
		t.Run(r.Number, func(t *testing.T) { refuseHostsAndServeClients(t, r) })
	}
}

func refuseHostsAndServeClients(t *testing.T, r releases.Release) {
	w := &oldWorld{world: start(t, 1), old: r.Build(t), hosts: map[string][]*probeHost{}}
	w.startHosts(w.oldProbes(), usWest)
	refused := w.hosts[usWest]
	for _, h := range refused {
		w.until(h.name+" says why", func() bool {
			return strings.Contains(h.output(), "needs hosts to have the SDK of release 0.3.0 or later")
		})
	}
	for _, l := range w.oldProbes() {
		s := &story{world: w.world, kind: l.name, dc: usWest}
		if a := s.try("k", "get", "", "Berth-Timeout-Ms", "2000"); a.Status == http.StatusOK {
			t.Fatalf("%s has run an actor", a.host())
		}
		w.kinds = append(w.kinds, s)
	}

	w.startHosts(buildProbes(t), usEast, usWest, euWest, apNortheast)
	w.awaitHosts(usEast, usWest, euWest)
	w.awaitHosts(apNortheast)
	w.startLoads(usEast, usWest).stop()
	for _, h := range refused {
		if strings.Contains(h.output(), "add ") {
			t.Errorf("%s has run a call", h.name)
		}
	}
}

// namedCallsAcrossTheUpgrade returns a check for before the cluster is at version 2, and one for afterwards.
func (w *oldWorld) namedCallsAcrossTheUpgrade(languages []language) (before, after func()) {
	const order = `{"named": true, "second": ["x"]}`
	var all []*story
	for _, l := range languages {
		s := &story{world: w.world, kind: "naming-" + l.name, dc: usEast}
		s.serves(s.host(l, usEast), usEast, "k", "sink")
		all = append(all, s)
	}
	before = func() {
		for _, s := range all {
			s.until("a call with an ID is refused", func() bool {
				a := s.try("k", "tell", order)
				if a.Status == http.StatusOK {
					s.Fatal("a call with an ID ran before the upgrade was finished")
				}
				return strings.Contains(a.Body, "berth upgrade finish")
			})
		}
	}
	return before, func() {
		for _, s := range all {
			s.until("the call runs", func() bool { return s.try("k", "tell", order).Status == http.StatusOK })
		}
	}
}

// readsAndBacksUp runs one release's command line against the other's nodes, whose answers have fields that it lacks or misses.
func (w *oldWorld) readsAndBacksUp(berth func(args ...string) string) {
	w.Helper()
	id := w.add(usEast, unique(), 1).ID
	backup := filepath.Join(w.TempDir(), "backup")
	w.until("the cluster is ready for a backup", func() bool { code, _, _ := w.try("backup " + backup + " --dc " + usEast); return code == 0 })
	for command, want := range map[string]string{"actor list counter": id, "namespace list": "default", "backup verify " + backup: usEast} {
		if out := berth(strings.Fields(command)...); !strings.Contains(out, want) {
			w.Errorf("berth %s does not show %s: %s", command, want, out)
		}
	}
}

// commandsWaitForTheUpgrade has a line for each that needs version 2.
func (w *oldWorld) commandsWaitForTheUpgrade() {
	w.Helper()
	for _, command := range []string{
		"namespace set default --datacenters us-east,us-west", "namespace delete default --yes", "namespace set default --standby on",
		"dc voters us-east us-west eu-west", "dc evacuate us-west", "dc retire us-west --yes",
	} {
		if code, _, notes := w.try(command); code == 0 || !strings.Contains(notes, "berth upgrade finish") {
			w.Errorf("berth %s exited with %d: %s", command, code, notes)
		}
	}
}
