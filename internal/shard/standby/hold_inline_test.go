package standby

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestASmallEntryTakesNoKeyWhileEachDeltaWritesIt(t *testing.T) {
	r := newHolderRig(t)
	inTable := func(key string) bool {
		_, has := r.states.StoredValue(copyOf(r.records.get(heldKey)), key)
		return has
	}
	large := "ub=" + strings.Repeat("x", maxInlined)
	r.expect(taken, r.delta(nil, r.at(1, 1), "ua=1", large))
	r.expect(taken, r.delta(r.at(1, 1), r.at(1, 2), "ua=2"))
	if r.holds(r.at(1, 2), "ua=2", large); inTable("ua") {
		t.Error("the entry has a key of its own")
	}
	if record := r.ask(new(wire.CopyQuery)).Record; len(record.Inlined) > 0 {
		t.Errorf("a record that anyone may relay has %q", record.Inlined)
	}
	r.expect(taken, r.delta(r.at(1, 2), r.at(1, 3), "ub=3"))
	r.holds(r.at(1, 3), "ua=2", "ub=3")
	r.expect(taken, r.delta(r.at(1, 3), r.at(1, 4), "ua=4", "ub"))
	r.holds(r.at(1, 4), "ua=4")
}
