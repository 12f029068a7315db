package node

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// runAndLearn starts a node on a folder, tells it of each record in turn, and stops it. It returns what the node knew by then.
func runAndLearn(t *testing.T, dir string, records ...*wire.Namespace) *namespace.Set {
	n := new(node)
	synctest.Test(t, func(t *testing.T) {
		n.namespaces = namespace.NewSet(nil) // in the bubble, or Wait would never take keepBlocks for idle
		if err := n.loadBlocks(dir); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go n.keepBlocks(ctx, dir)
		for _, record := range records {
			n.namespaces.Learn(record)
			synctest.Wait()
		}
	})
	return n.namespaces
}

func TestARestartDoesNotBringBackABlockThatHasEnded(t *testing.T) {
	for _, block := range []*wire.Namespace{
		{Name: "acme", Version: 1, Suspended: true},
		{Name: "acme", Version: 1, RevokedSubjects: []string{"mallory"}},
	} {
		dir := t.TempDir()
		runAndLearn(t, dir, block, &wire.Namespace{Name: "acme", Version: 2})
		for range 2 {
			if got := runAndLearn(t, dir, block).Get("acme"); namespace.Blocks(got) { // from a shard 0 that is behind
				t.Fatalf("after a restart, the node has gone back to %v", got)
			}
		}
		runAndLearn(t, dir, &wire.Namespace{Name: "acme", Version: 3, Suspended: block.Suspended, RevokedSubjects: block.RevokedSubjects})
		if got := runAndLearn(t, dir).Get("acme"); !namespace.Blocks(got) {
			t.Errorf("a later block has not survived a restart: the node has %v", got)
		}
	}
}

func TestOnlyOneRecordIsSavedOfEachNamespaceThatHasBlocked(t *testing.T) {
	dir, saved := t.TempDir(), new(wire.Namespaces)
	for v := uint64(1); v <= 4; v++ {
		runAndLearn(t, dir, &wire.Namespace{Name: "acme", Version: v, Suspended: v%2 == 1}, &wire.Namespace{Name: "other", Version: v})
	}
	if err := cluster.LoadFile(filepath.Join(dir, blocksFile), saved); err != nil || len(saved.Namespaces) != 1 {
		t.Errorf("the file has %v (%v)", saved, err)
	}
}
