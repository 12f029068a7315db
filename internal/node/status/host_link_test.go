package status

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestANodeThatDoesNotHearAHostIsAProblem(t *testing.T) {
	s := newScene()
	s.apply(t, "b1 silence")
	s.reports[s.named("b1")[0]].MissedHosts = []uint64{1} // it has lasted
	problems := Assemble(s.cluster, wire.NodeAddr(0, 0), time.UnixMilli(1_000_000), s.reports).Problems
	if len(problems) != 1 || !strings.HasPrefix(problems[0].Summary, "b1 does not hear b-host") {
		t.Errorf("the problems are %v", problems)
	}
}
