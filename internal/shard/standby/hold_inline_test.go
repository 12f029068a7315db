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

// An actor with a typed state writes that one key for ever, so no later delta would free the large value.
func TestASmallEntryDoesNotKeepTheLargeOneThatItReplaces(t *testing.T) {
	r := newHolderRig(t)
	var base *wire.Revision
	for i, text := range []string{"u=" + strings.Repeat("x", 100<<10), "u=1", "u=2"} {
		d := r.delta(base, r.at(1, uint64(i+1)), text)
		d.Traits, base = &wire.CopyTraits{StateBytes: wire.SizeOf(d.Entries).State}, d.Revision
		r.expect(taken, d)
	}
	if value, _ := r.states.StoredValue(copyOf(r.records.get(heldKey)), "u"); len(value) > 1 {
		t.Errorf("the table still has %d bytes", len(value))
	}
	r.holds(base, "u=2")
}

func TestAClearedValueOfAKilobyteLeavesTheCopy(t *testing.T) {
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

func TestEachEntryOfARecordIsInOnePage(t *testing.T) {
	r := newHolderRig(t)
	large := "=" + strings.Repeat("x", maxInlined)
	r.expect(taken, r.delta(nil, r.at(1, 1), "ub"+large, "ud"+large, "uf"+large))
	r.expect(taken, r.delta(r.at(1, 1), r.at(1, 2), "ua=1", "uc=2", "ud=3", "ug=4"))
	for _, room := range []int{1, 2 * maxInlined, 3 * maxInlined, wire.PageBytes} {
		var got []string
		for from, more := []byte(nil), true; more; more = from != nil {
			var entries []*wire.Entry
			entries, from = r.records.page(r.records.get(heldKey), from, room)
			for _, e := range entries {
				got = append(got, string(e.Key)+"="+string(e.Value[:1]))
			}
		}
		if all := strings.Join(got, " "); all != "ua=1 ub=x uc=2 ud=3 uf=x ug=4" {
			t.Errorf("pages of %d bytes have %s", room, all)
		}
	}
}
