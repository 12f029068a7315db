package sim

import (
	"testing"

	"berth.dev/berth/test/knownbug"
)

// About one seed in thirty shows it. The first is one, until the protocol changes its course.
func TestASlowCopyRefusesNoWriterDuringACut(t *testing.T) {
	knownbug.Expect(t, "slow-copy-refuses-in-a-cut", `(?s)P5 \(a cut-off datacenter serves its own\).*: overloaded`)
	for n := uint64(54); n < 300; n++ {
		w := newWorld(standbySeeds+n, nil)
		slowStandbys(w)
		w.plan.faults = named("kill", "pause", "depose")
		if err := w.run().Err; err != nil {
			t.Fatalf("seed %d: %v", n, err)
		}
	}
}
