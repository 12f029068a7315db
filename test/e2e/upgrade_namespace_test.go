package e2e

import (
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/releases"
)

// Only us-east runs this release. Its lease on a final refusal comes from the others' old leaders.
func TestANewNodeAmongOldOnesDeniesANameOnlyWhileItHearsThem(t *testing.T) {
	w := startOld(t, releases.Last(), 1)
	node := w.processes("node", usEast)[0]
	w.roll(binary, node)
	answers := func(code string) func() bool {
		return func() bool { return fetch("GET", node.URL+"/v1/namespaces/acme/actors/counter/k", "").Code == code }
	}
	w.until("it denies a mistyped name", answers(wire.CodeUnknownNamespace))
	w.must(w.Cut(w.ctx, []string{usEast}, nil, false))
	w.until("it is no longer sure", answers(wire.CodeUnavailable))
	w.must(w.Heal(w.ctx))
	w.until("it is sure again", answers(wire.CodeUnknownNamespace))
}
