package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestADialKeepsItsTurnOnlyWhileItsNodeIsStarved(t *testing.T) {
	for name, c := range map[string]struct {
		stalls, lasts, want time.Duration
	}{
		"a quick handshake":      {0, time.Millisecond, time.Millisecond},
		"a peer that is dead":    {0, time.Minute, shortestTurn},
		"a starved node":         {time.Hour, time.Second, time.Second},
		"that, with a dead peer": {time.Hour, time.Minute, longestTurn},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			began := time.Now()
			now := func() time.Duration { return time.Since(began) }
			turns := &dialTurns{make(chan struct{}, 1), now, func() time.Duration { return min(now(), c.stalls) }}
			defer time.AfterFunc(c.lasts, turns.take(ctx)).Stop()
			if turns.take(ctx); now() != c.want {
				t.Errorf("%s: the next dial waited for %v, want %v", name, now(), c.want)
			}
		})
	}
}
