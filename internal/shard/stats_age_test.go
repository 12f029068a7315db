package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestTheLagOfAStalledLeaderGrows(t *testing.T) {
	stats := &Stats{At: time.Minute, Standby: &wire.StandbyReport{LagMs: 100}}
	for _, c := range []struct {
		age  time.Duration
		want uint64
	}{{10 * time.Second, 9600}, {300 * time.Millisecond, 100}} {
		if got := stats.StandbyAt(stats.At + c.age).LagMs; got != c.want {
			t.Errorf("after %v the lag is %d ms, want %d", c.age, got, c.want)
		}
	}
}
