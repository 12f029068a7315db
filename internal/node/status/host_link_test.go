package status

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// Calls through b1 to that host's actors fail for as long as the link is dead.
func TestANodeThatDoesNotHearAHostIsAProblem(t *testing.T) {
	knownbug.Expect(t, "dead-host-link-passes-for-well", "all is said to be well")
	s := newScene()
	s.apply(t, "b1 silence")
	if len(Assemble(s.cluster, wire.NodeAddr(0, 0), time.UnixMilli(1_000_000), s.reports).Problems) == 0 {
		t.Error("all is said to be well")
	}
}
