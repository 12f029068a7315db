package standby

import (
	"testing"
	"time"

	"berth.dev/berth/test/knownbug"
)

// The home has gone on from a state that lacks Save 5, so the holder has the only copy of that. No loss has been reported.
func TestAnOnlyCopyThatIsSetAsideIsKeptUntilAnOperatorActs(t *testing.T) {
	knownbug.Expect(t, "set-aside-copy-expires", "the only copy has been erased")
	r := newHolderRig(t)
	r.expect(taken, r.delta(nil, r.at(1, 5), "ua=5"))
	r.expect(taken, r.delta(nil, r.at(1e9, 1), "ua=2"))
	r.commit()
	if len(r.records.get(heldKey).GetSetAside()) != 1 {
		t.Fatal("no copy was set aside")
	}
	r.pass(SetAsideFor+time.Hour, 4)
	if len(r.records.get(heldKey).GetSetAside()) == 0 {
		t.Error("the only copy has been erased")
	}
}
