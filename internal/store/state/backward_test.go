package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
)

func TestABackwardScanIsTheReverseOfAScan(t *testing.T) {
	const keys = 10 * firstHelping
	db, random, m := open(t, vfs.NewMem(), "data"), rand.New(rand.NewPCG(4, 4)), model{}
	anyKey := func() string { return fmt.Sprintf("%s%05d", bigActor, random.IntN(keys)) }
	collect := func(scan func(from, to []byte, visit func(key, value []byte) bool), from, to string) (all []string) {
		scan([]byte(from), []byte(to), func(key, value []byte) bool {
			all = append(all, string(key)+"="+string(value))
			return true
		})
		return all
	}
	for round := range 60 {
		apply(t, db, 0, m.bigBatch(random, keys))
		apply(t, db, 0, m.randomBatch(random))
		for _, s := range [][2]string{{"", "\xff"}, {anyKey(), anyKey()}} {
			want, got := collect(db.Reader(0).Scan, s[0], s[1]), collect(db.Reader(0).(kv.BackwardReader).ScanBack, s[0], s[1])
			if slices.Reverse(got); !slices.Equal(got, want) {
				t.Fatalf("round %d: a backward scan of %q has %d entries, and a forward one %d or others", round, s, len(got), len(want))
			}
		}
		if round%13 == 12 {
			must(t, db.Flush(0))
		}
	}
}
