package home

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestOnlyScarceSpaceIsDividedAmongTheShards(t *testing.T) {
	const reserve, shards = 384 << 20, 20
	rate := func(free int64) float64 {
		return writeRate(&wire.Space{GrowRoom: free - reserve, WriteRoom: free - 256<<20, Reserve: reserve}, shards)
	}
	if got := rate(5 << 30); got < 250<<20 {
		t.Errorf("with 5 GiB free, one busy shard may write only %.0f MiB a second", got/(1<<20))
	}
	if got := rate(1<<30) * shards * spaceHorizon.Seconds(); got > 1<<30 {
		t.Errorf("with 1 GiB free, all shards may write %.0f MiB within the horizon", got/(1<<20))
	}
}
