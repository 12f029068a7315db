package e2e

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/client"
)

// Its steps run one at a time, since the count of dropped replies is the whole cluster's.
func TestAcknowledgedRepliesAreDropped(t *testing.T) {
	const length = "2000"
	w, languages := start(t, 3), buildProbes(t)
	reply := strconv.Quote(strings.Repeat("x", 2000))
	dropped := func() int { return w.events("dropped an acknowledged reply") }
	for i, l := range languages {
		s := &story{world: w, kind: "acknowledge-" + l.name, dc: usEast, next: languages[(i+1)%len(languages)]}
		s.first = s.host(l, usEast)
		s.serves(s.first, usEast, "k")
		s.expect(s.ask("POST", "k/call/pad", length, "own"), reply)

		for _, dc := range []string{usEast, euCentral} {
			ref, from := w.client(dc).Actor("default", s.kind, "k"), *s
			from.dc = dc
			for caller, call := range map[string]func() (body string, answered bool){
				"the Go client": func() (string, bool) {
					result, err := ref.Do(w.ctx, client.Request{Op: client.OpCall, Method: "pad", Body: []byte(length)})
					return string(result.Body), err == nil
				},
				"HTTP with no idempotency key": func() (string, bool) {
					a := from.try("k", "pad", length)
					return a.Body, !a.Retryable
				},
			} {
				// A ticket may be lost or late, so the call is repeated.
				w.until("a "+l.name+" host's reply to "+caller+" in "+dc+" is dropped", func() bool {
					before := dropped()
					body, answered := call()
					if answered && body != reply {
						t.Fatalf("%s in %s got %.200q", caller, dc, body)
					}
					return answered && within(ticketPatience, func() bool { return dropped() > before })
				})
			}
		}

		// A host in the other language loads the receipts that have lost their replies, and the one that must not have.
		second := s.second()
		s.first.stop()
		s.expectFrom(second, s.expect(s.ask("POST", "k/call/pad", length, "own"), reply))
		s.call("k", "add", "", "")
	}
}

// ticketPatience outlasts a ticket, so that a late drop is not taken for the next caller's.
const ticketPatience = 3 * time.Second

func within(limit time.Duration, happened func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if happened() {
			return true
		}
	}
	return false
}
