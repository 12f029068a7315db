package standby

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func (r *holderRig) wantCounted(copies, bytes uint64) {
	r.Helper()
	r.pass(10*time.Second, 40)
	if got := r.SetAside(); got.Copies != copies || got.Bytes != bytes || got.Counting {
		r.Fatalf("wrong count: {%v}, and not %d copies of %d bytes", got, copies, bytes)
	}
}

// discard goes through every page, and returns how many copies it has erased.
func (r *holderRig) discard(namespace string, olderThan time.Duration) (copies uint64) {
	for m := (&wire.Discard{Namespace: namespace, OlderThanMs: uint64(olderThan.Milliseconds())}); ; {
		answer := r.Discard(m)
		r.commit()
		if copies, m.From = copies+answer.Copies, answer.Next; m.From == "" {
			return copies
		}
	}
}

func TestADiscardErasesOnlyTheCopiesThatWereSetAsideLongEnoughAgo(t *testing.T) {
	r := newHolderRig(t)
	for life := range uint64(3) { // each but the first sets the last aside
		d := r.delta(nil, r.at(1+life*1e9, 1), fmt.Sprint("ua=", life))
		d.Traits = &wire.CopyTraits{StateBytes: 100}
		r.expect(taken, d)
		r.pass(time.Hour, 4)
	}
	r.wantCounted(2, 200)
	r.elect()
	if !r.SetAside().Counting {
		t.Error("a new leader's count passes for whole")
	}
	r.wantCounted(2, 200)

	for _, step := range []struct {
		olderThan    time.Duration
		erased, left uint64
	}{{3 * time.Hour, 0, 2}, {90 * time.Minute, 1, 1}, {90 * time.Minute, 0, 1}, {0, 1, 0}} {
		if erased := r.discard("", step.olderThan); erased != step.erased {
			t.Fatalf("wrong discard: it erased %d copies older than %v", erased, step.olderThan)
		}
		r.stores(int(step.left) + 1)
		r.wantCounted(step.left, 100*step.left)
		r.holds(r.at(1+2e9, 1), "ua=2")
	}
}

func TestADiscardKeepsToItsNamespaceOverManyPages(t *testing.T) {
	const each = 2*MaxSpares + 1
	r := newHolderRig(t)
	for _, namespace := range []string{"a", "a-b", "ab"} {
		for i := range each {
			old := &wire.CopySetAside{Copy: FirstCopy + 1}
			r.records.stamp(old)
			r.records.put(fmt.Sprint(namespace, "/counter/", i), &wire.CopyRecord{Id: heldID, SetAside: []*wire.CopySetAside{old}})
		}
	}
	r.wantCounted(3*each, 0)
	if erased := r.discard("a", 0); erased != each {
		t.Fatalf("wrong discard: it erased %d copies of one namespace", erased)
	}
	r.wantCounted(2*each, 0)
	if erased := r.discard("", 0); erased != 2*each {
		t.Fatalf("wrong discard: it erased %d copies of the others", erased)
	}
	r.wantCounted(0, 0)
}
