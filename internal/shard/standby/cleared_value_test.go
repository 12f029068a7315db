package standby

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestAClearedValueOfAKilobyteLeavesTheCopy(t *testing.T) {
	knownbug.Expect(t, "inlined-entry-hides-a-large-one", "the table still has 1000 bytes")
	r := newHolderRig(t)
	rest := "v=" + strings.Repeat("x", 100<<10)
	first := r.delta(nil, r.at(1, 1), "u="+strings.Repeat("x", 1000), rest)
	first.Traits = &wire.CopyTraits{StateBytes: wire.SizeOf(first.Entries).State}
	r.expect(taken, first)
	cleared := r.delta(first.Revision, r.at(1, 2), "u=1")
	cleared.Traits = &wire.CopyTraits{StateBytes: first.Traits.StateBytes - 999}
	r.expect(taken, cleared)
	if value, _ := r.states.StoredValue(copyOf(r.records.get(heldKey)), "u"); len(value) > 1 {
		t.Errorf("the table still has %d bytes", len(value))
	}
}
