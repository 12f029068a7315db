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
	fromEachRelease(t, conformUnderOldNodes)
}

func conformUnderOldNodes(t *testing.T, r releases.Release) {
	w, languages := startOld(t, r, 1), buildProbes(t)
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

// namedCallsAcrossTheUpgrade returns a check for while an old node may run, and one for afterwards.
// A call with an ID must not run wherever an old node or host could miss that it repeats one with none.
func (w *oldWorld) namedCallsAcrossTheUpgrade(languages []language) (before, after func()) {
	const order = `{"named": true, "second": ["x"]}`
	var all []*story
	for _, l := range languages {
		s := &story{world: w.world, kind: "naming-" + l.name, dc: usEast}
		s.first = s.host(l, usEast)
		s.serves(s.first, usEast, "k", "sink")
		all = append(all, s)
	}
	refusedFor := func(s *story, reason string) bool {
		a := s.try("k", "tell", order)
		if a.Status == http.StatusOK && a.host() != s.first.name { // the old program gives no ID
			s.change("POST", "k/reschedule", "")
		} else if a.Status == http.StatusOK {
			s.Fatalf("a call with an ID ran, though it should have waited for %q", reason)
		}
		return strings.Contains(a.Body, reason)
	}
	before = func() {
		for _, s := range all {
			s.until("a call with an ID is refused", func() bool { return refusedFor(s, "berth upgrade finish") })
		}
	}
	places := []string{usEast, euWest} // the target's home, and where it might move to
	olds := make([]*probeHost, len(all))
	for i, dc := range places {
		olds[i] = all[i].host(w.oldProbes()[i], dc)
		all[i].serves(olds[i], dc, "sink")
	}
	return before, func() {
		for i, s := range all {
			s.until("the refusal names the old host's datacenter", func() bool { return refusedFor(s, "upgrade those in "+places[i]) })
			olds[i].stop()
			s.until("the call runs", func() bool { return s.try("k", "tell", order).Status == http.StatusOK })

			// An old host opens what that has left: a receipt, and the marks of its family.
			log := s.call("sink", "note", `""`, "").Body
			old := s.host(w.oldProbes()[i], usEast)
			s.first.stop()
			s.serves(old, usEast, "sink")
			if s.expectFrom(old, s.call("sink", "note", `""`, log)); !strings.HasPrefix(log, `"x`) {
				s.Errorf("the call has noted %s", log)
			}
			old.stop()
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

// commandsWaitForTheUpgrade has a line for each that would store or send what an old node cannot take.
func (w *oldWorld) commandsWaitForTheUpgrade() {
	w.Helper()
	for _, command := range []string{
		"namespace set default --datacenters us-east,us-west", "namespace delete default --yes",
		"dc voters us-east us-west eu-west", "dc evacuate us-west", "dc retire us-west --yes",
	} {
		if code, _, notes := w.try(command); code == 0 || !strings.Contains(notes, "berth upgrade finish") {
			w.Errorf("berth %s exited with %d: %s", command, code, notes)
		}
	}
}
