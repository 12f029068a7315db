package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
)

// hangingLog blocks each leader that is elected, in the turn in which it logs that.
type hangingLog struct {
	slog.Handler
	elections *atomic.Int64
	release   <-chan struct{}
}

// Enabled leaves out the store's line of the same name.
func (hangingLog) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (h hangingLog) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "leading" {
		h.elections.Add(1)
		<-h.release
	}
	return nil
}

func TestALeaderThatHangsInATurnGivesUpItsShard(t *testing.T) {
	log := hangingLog{slog.DiscardHandler, new(atomic.Int64), t.Context().Done()}
	startOfThree(t, 3, nil, slog.New(log))
	if !soon(func() bool { return log.elections.Load() >= 3 }) {
		t.Fatalf("the shard has had %d leaders, and each of three nodes should have had its turn", log.elections.Load())
	}
}
