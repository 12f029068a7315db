package state

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/base/kv"
)

// onABudget gives a DB a budget, and a clock that moves only while its work rests. It returns that clock.
func onABudget(db *DB) (rested *atomic.Int64) {
	rested = new(atomic.Int64)
	db.pacer.budget = budget.New(new(sync.Mutex), 4)
	db.pacer.now = func() time.Duration { return time.Duration(rested.Load()) }
	db.pacer.sleep = func(d time.Duration) { rested.Add(int64(max(0, d))) }
	return rested
}

func TestAFlushRestsUnlessWritesOrASnapshotWouldWaitForIt(t *testing.T) {
	const buffers = 4 << 20
	for name, test := range map[string]struct {
		waiting int // bytes in another shard's buffer
		hurried bool
		rests   bool
	}{"at ease": {0, false, true}, "far behind": {2 * buffers, false, false}, "beside a snapshot": {0, true, false}} {
		t.Run(name, func(t *testing.T) {
			db := openSized(t, vfs.NewMem(), "data", 1<<20, buffers)
			rested := onABudget(db)
			for shard, size := range []int{buffers / 2, test.waiting} {
				value := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value) // it cannot fail
				var batch kv.Batch
				batch.Add(kv.Put, statePrefix(0), value)
				apply(t, db, byte(shard), batch)
			}
			if test.hurried {
				defer db.pacer.hurry()()
			}
			if must(t, db.Flush(0)); rested.Load() > 0 != test.rests {
				t.Fatalf("the flush rested for %v", time.Duration(rested.Load()))
			}
			if db.fs.compactions.account != (budget.Account{Patient: true}) {
				t.Error("the flush was charged as a compaction")
			}
		})
	}
}

func TestCompactionsThatFallBehindRestLessAndThenNotAtAll(t *testing.T) {
	rests := func(sublevels int64) time.Duration {
		db := open(t, vfs.NewMem(), "data")
		rested := onABudget(db)
		db.sublevels.Store(sublevels)
		for range 500 {
			db.pacer.budget.Observe(db.pacer.now(), time.Second, time.Second) // calls are always late
			db.fs.compactions.rest(stepTime)
		}
		return time.Duration(rested.Load())
	}
	if easy, overdue, beyond := rests(easySublevels), rests(overdueSublevels), rests(overdueSublevels+1); overdue > easy/2 || overdue == 0 || beyond != 0 {
		t.Fatalf("compactions rested for %v, %v and %v as level 0 filled", easy, overdue, beyond)
	}
}
