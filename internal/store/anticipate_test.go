package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestALoneWriterOnASlowDiskWaitsForOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync, writes = 100 * time.Millisecond, 50
		var slow atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && slow.Load() {
				time.Sleep(sync)
			}
			return nil
		}))
		r := newRack(t, fs, "", 3, 2, inBubble)
		time.Sleep(10 * time.Second)
		leader, other := r.commit(0, rackEvent{}, nil), r.commit(1, rackEvent{}, nil)
		slow.Store(true)
		go func() { // as a leader that keeps its leases
			for ; slow.Load(); time.Sleep(125 * time.Millisecond) {
				r.stores[other.machine].Load().Propose(1, other.Term, nil)
			}
		}()
		began := time.Now()
		for range writes {
			time.Sleep(time.Millisecond) // to the caller and back
			leader = r.commit(0, leader, put("key", "value"))
		}
		if each := time.Since(began) / writes; each > sync+sync/10 || each < sync {
			t.Errorf("a write took %v, and a sync %v", each, sync)
		}
		slow.Store(false)
		time.Sleep(time.Second)
	})
}

func TestOneStallIsFollowedByNoRest(t *testing.T) {
	var a anticipator
	for _, took := range []time.Duration{time.Millisecond, time.Second, time.Millisecond} {
		if rest := a.rest(took); rest != 0 {
			t.Errorf("the log rests for %v after a sync of %v", rest, took)
		}
	}
}
