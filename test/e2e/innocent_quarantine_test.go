package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// "Other actors of those hosts are not blamed for it", and a dead host costs its actors about 1.3 s.
// Two hosts are killed from outside, as by a deploy or the loss of a rack, each while it runs a harmless call of 800 ms.
func TestAnActorWhoseHostsAreKilledFromOutsideIsNotLockedOut(t *testing.T) {
	soak(t)
	w := start(t, 1)
	l := buildProbes(t)[0]
	s := &story{world: w, kind: "innocent", dc: usEast}
	first := s.host(l, s.dc)
	s.serves(first, s.dc, "k")
	s.call("k", "add", "", "1")
	second := s.host(l, s.dc)
	time.Sleep(time.Second)

	go s.try("k", "pause", "800", "Idempotency-Key", unique())
	time.Sleep(300 * time.Millisecond)
	first.kill()
	s.until("the actor is on the second host", func() bool {
		return strings.Contains(fetch("GET", w.processes("node", usEast)[0].URL+"/v1/admin/namespaces/default/actors/innocent/k", "").Body, `"`+second.name+`"`)
	})
	time.Sleep(300 * time.Millisecond)
	second.kill()
	s.host(l, s.dc)

	var a answer
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		if a = s.try("k", "get", ""); a.Status == http.StatusOK {
			return
		}
	}
	t.Errorf("30 s after its hosts were killed, with a healthy one running: %s", a.Body)
}
