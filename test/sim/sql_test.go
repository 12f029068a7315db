package sim

import (
	"strings"
	"testing"
)

func TestSQL(t *testing.T) {
	seeds := inTurn(sqlSeeds|lazySeeds, 0, linkSeeds, standbySeeds, standbySeeds|replicatedKindSeeds, restoreSeeds, wakeSeeds, handoverSeeds, taskSeeds)
	cover(t, seedsToRun(20), seeds, required(t, aboutSQL))
}

func aboutSQL(note string) bool { return strings.HasPrefix(note, "sim: SQL") }

func TestSQLReplaysExactly(t *testing.T) {
	t.Parallel()
	const seed = sqlSeeds | lazySeeds | 1
	if first, second := Run(seed, nil), Run(seed, nil); first.Digest != second.Digest || first.Notes["sim: SQL agreed with a key"] == 0 {
		t.Errorf("the digests are %x and %x, and the notes %v", first.Digest, second.Digest, first.Notes)
	}
}
