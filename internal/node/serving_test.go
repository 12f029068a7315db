package node

import (
	"testing"

	"berth.dev/berth/internal/store"
)

func TestLagKeepsOnlyANodeThatHasJustStartedFromServing(t *testing.T) {
	n := new(node)
	if n.exceptLag(store.ErrOnlyLags) == nil {
		t.Error("a node serves before it has ever caught up")
	}
	n.served.Store(true)
	if err := n.exceptLag(store.ErrOnlyLags); err != nil {
		t.Errorf("a node stops serving for lag alone: %v", err)
	}
	if n.exceptLag(store.ErrFull) == nil {
		t.Error("a full disk is overlooked")
	}
}
