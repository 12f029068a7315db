package standby

import (
	"fmt"
	"testing"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

type copyScans struct {
	kv.Reader
	count int
}

func (r *copyScans) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if lead.Table(from[0]) == lead.Copies {
		r.count++
	}
	r.Reader.Scan(from, to, visit)
}

// The records that have a transfer need tending, and are more than one step may take.
func TestANewLeadersSweepCountsEachRecordOnceInFewScans(t *testing.T) {
	const records = 40 * MaxSpares
	r := newHolderRig(t)
	r.pass(8*sweepEvery, 8) // the index is then whole, and needs no scan
	for i := range records {
		record := &wire.CopyRecord{Id: heldID, Home: homeDC, SetAside: []*wire.CopySetAside{{Copy: FirstCopy + 1}}}
		if i >= 10*MaxSpares && i < 13*MaxSpares {
			record.Transfer = &wire.Transfer{Copy: FirstCopy + 2}
		}
		r.records.put(fmt.Sprintf("%s%06d", heldKey, i), record)
	}
	r.commit()
	r.elect()
	scans := &copyScans{Reader: r.t.Reader}
	r.t.Reader = scans
	for ticks := 0; !r.sweep.tally.counted; ticks++ {
		if r.pass(sweepEvery, 1); ticks > 60 {
			t.Fatal("the pass does not end")
		}
	}
	if counted := r.sweep.tally.last.copies; counted != records || scans.count > 12 {
		t.Fatalf("%d of %d records were counted, in %d scans", counted, records, scans.count)
	}
}
