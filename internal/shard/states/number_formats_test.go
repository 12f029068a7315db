package states

import (
	"bytes"
	"slices"
	"testing"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Release 0.3.0 takes any bytes after the numbers for the mark of a vouch, and may have the disks back until the upgrade is finished.
func TestAStateIsNumberedAsInTheLastReleaseUntilTheUpgradeIsFinished(t *testing.T) {
	const beat = 'v' // so its last byte looks like that mark
	last, earlier := SaveNumber{5, 900}, SaveNumber{4, 7}
	for _, written := range []SaveNumber{last, earlier} {
		for _, vouched := range []bool{false, true} {
			old, revision := last.Encode(), (*wire.Revision)(nil)
			if written != last {
				old, revision = slices.Concat(old, written.Encode()), &wire.Revision{Generation: written.Generation, Seq: written.Seq}
			}
			if vouched {
				old = append(old, 'v')
			}
			table := tableWith("id", SaveNumber{})
			table.t.Progress.Seats[0].Beat = beat
			store := func(version uint32) []byte {
				table.t.Version = func() uint32 { return version }
				table.putLast("id", last, revision, vouched)
				value, _ := table.t.Read(lead.LastSaves, "id")
				return value
			}
			expect := func(vouched, hasBeat bool) {
				t.Helper()
				if table.Last("id") != last || table.Written("id") != written || table.SavedOnAVouch("id") != vouched ||
					table.UnchangedSince("id", beat+1) != hasBeat || table.UnchangedSince("id", beat) {
					value, _ := table.t.Read(lead.LastSaves, "id")
					t.Errorf("%x is not read as %v, written at %v, vouched %t, with a beat %t", value, last, written, vouched, hasBeat)
				}
			}

			if got := store(wire.Version3); !bytes.Equal(got, old) {
				t.Errorf("before the upgrade is finished it stores %x, and the release %x", got, old)
			}
			table.t.Version = nil // what the release has stored stays as it is afterwards
			expect(vouched, false)
			store(wire.Version4)
			expect(vouched, true)
			table.ForgetVouch("id")
			expect(false, true)
		}
	}
}
