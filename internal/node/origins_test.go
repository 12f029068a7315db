package node

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestOnlyADiskFromALostLifeIsReplaced(t *testing.T) {
	disk := func(shard, life, replaces uint32) *wire.Origins {
		return &wire.Origins{Shards: map[uint32]*wire.Origin{shard: {Life: life, Replaces: replaces}}}
	}
	replacement := disk(0, 70, 64)
	for name, c := range map[string]struct {
		other *wire.Origins
		want  bool
	}{
		"a founder's":                       {disk(0, 0, 0), true},
		"the last lost life":                {disk(0, 63, 0), true},
		"an empty one":                      {new(wire.Origins), false},
		"an old one of the replacement":     {disk(0, 64, 64), false},
		"one that only holds another shard": {disk(1, 0, 0), false},
	} {
		if got := replaces(replacement, c.other); got != c.want || replaces(c.other, replacement) {
			t.Errorf("wrong for %s: replaced is %v", name, got)
		}
	}
}
