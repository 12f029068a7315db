package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// knownStory runs a scripted story on five datacenters of three nodes, with the real store, one shard and no random faults.
func knownStory(t *testing.T, seed uint64, story func(w *world, dc *datacenter, k *key)) {
	t.Helper()
	w := newWorld(storeSeeds+seed, nil)
	defer w.closeStores()
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("at %v the simulator found: %v", w.now, cause)
		}
	}()
	w.plan = plan{
		datacenters: 5, nodes: 3, hosts: 2, shards: 1, commitTime: time.Millisecond,
		sleepAfter: time.Second, callTimeout: wire.MaxTimeout, restores: true,
		realStore: true, logWrites: 1024, rebuildAfter: time.Hour,
	}
	w.found()
	for a := range w.datacenters {
		for b := range w.datacenters {
			if a != b {
				w.network.delay[a][b] = 20 * time.Millisecond
			}
		}
	}
	w.runFor(15 * time.Second)
	story(w, w.datacenters[0], w.newKey())
}

// knownDo makes one request, and returns as soon as it is answered.
func knownDo(w *world, dc *datacenter, k *key, kind wire.Op, flags check.Flags) (op *operation, reply *wire.Reply) {
	op = w.newOperation(dc, k, kind)
	op.Flags, op.plain = flags, true
	return op, knownPerform(w, op)
}

func knownPerform(w *world, op *operation) (reply *wire.Reply) {
	w.perform(op, func(r *wire.Reply) { reply = r })
	for reply == nil {
		w.runFor(time.Millisecond)
	}
	return reply
}

// knownTwoDisksGoBack parts one follower from the other two nodes, and runs work, which must take well under a second.
// Those two then restart on their disks from before the work. The follower and the hosts run throughout.
func knownTwoDisksGoBack(w *world, dc *datacenter, work func()) {
	third := (dc.groups[0].current.leader.node.addr.Index() + 1) % 3
	split := w.splitOff(dc, []int{third})
	w.runFor(10 * time.Millisecond)
	copies, copiedAt := dc.copyDisks(), w.now
	work()

	// The simulator ends a run at this kind of loss, and counts it as passed. Hide the loss from it, to see what callers get.
	for c := dc.groups[0].history.last; c.proposal.when > copiedAt; c = c.parent {
		c.batch = nil
	}
	disks := map[int]*vfs.MemFS{}
	for i := range dc.nodes {
		if i != third {
			disks[i] = copies[i].fs
		}
	}
	restarts := w.swapDisks(check.Rollback, dc, disks)
	knownIgnoreTheDead(dc.nodes[third].process)
	w.end(split)
	for _, restart := range restarts {
		w.end(restart)
	}
}

// knownIgnoreTheDead keeps the simulated network from delivering what a process had yet to send, or to send again, when it died.
func knownIgnoreTheDead(p *process) {
	receive := p.receive
	p.receive = func(from *process, f wire.Frame) {
		if from.state != dead {
			receive(from, f)
		}
	}
}

// P6: "A loss is reported whenever a witness saw any of what was lost", and a running host whose save was lost is a witness.
// Here the host has heard of the commit, and no link between datacenters is cut.
func TestALostWriteIsReportedWhileItsHostRuns(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			knownStory(t, seed, func(w *world, dc *datacenter, k *key) {
				knownDo(w, dc, k, wire.Op_CALL, check.Write)
				w.runFor(200 * time.Millisecond)
				var acknowledged *operation
				knownTwoDisksGoBack(w, dc, func() {
					acknowledged, _ = knownDo(w, dc, k, wire.Op_CALL, check.Write)
					knownDo(w, dc, k, wire.Op_CALL, 0) // its host answers this only once it has heard of the commit
				})
				if acknowledged.Failed() {
					t.Fatal("the write was not acknowledged")
				}
				w.runFor(30 * time.Second)
				read, reply := knownDo(w, dc, k, wire.Op_CALL, 0)
				if read.Failed() {
					t.Fatalf("the datacenter does not serve: %v", reply.Error)
				}
				if read.Count < acknowledged.Count && !read.Has(check.Lost) {
					t.Errorf("a write was answered with the count %d, and 30 s later the count is %d, with no loss reported",
						acknowledged.Count, read.Count)
				}
			})
		})
	}
}

// P4 and P7: "Bindings are recovered from the other datacenters", and "Disks never vouch for themselves".
// The datacenter is cut off as the two nodes restart, so it may refuse the call.
func TestADestroyedActorStaysDestroyedThoughTwoDisksGoBack(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			knownStory(t, seed, func(w *world, dc *datacenter, k *key) {
				_, first := knownDo(w, dc, k, wire.Op_CALL, check.Write)
				w.runFor(5 * time.Second)
				knownTwoDisksGoBack(w, dc, func() {
					if _, reply := knownDo(w, dc, k, wire.Op_DESTROY, 0); reply.Error != nil {
						t.Fatalf("the destroy was not acknowledged: %v", reply.Error)
					}
					w.isolate(dc)
				})
				w.runFor(15 * time.Second)
				for _, kind := range []wire.Op{wire.Op_LOOKUP_AUTHORITATIVE, wire.Op_CALL} {
					if _, reply := knownDo(w, dc, k, kind, 0); reply.Error == nil && reply.Id == first.Id {
						t.Errorf("15 s after its destroy was acknowledged, %s answers a %v", first.Id, kind)
					}
				}
			})
		})
	}
}

// P1: a key has one live actor. Here the old home forgets a move, and both homes then take writes.
func TestAMovedActorHasOneCopyThoughTwoDisksGoBack(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			knownStory(t, seed, func(w *world, dc *datacenter, k *key) {
				knownDo(w, dc, k, wire.Op_CALL, check.Write)
				w.runFor(5 * time.Second)
				next := w.datacenters[1]
				knownTwoDisksGoBack(w, dc, func() {
					move := w.newOperation(dc, k, wire.Op_MOVE)
					move.intent.Home, move.To, move.plain = next.name, check.DC(next.index), true
					if reply := knownPerform(w, move); reply.Error != nil {
						t.Fatalf("the move was not acknowledged: %v", reply.Error)
					}
					w.isolate(dc)
				})
				w.runFor(15 * time.Second)
				_, there := knownDo(w, next, k, wire.Op_CALL, check.Write)
				if there.Error != nil || there.Home != next.name {
					t.Fatalf("the new home does not serve: %v", there)
				}
				if _, here := knownDo(w, dc, k, wire.Op_CALL, check.Write); here.Error == nil {
					t.Errorf("the actor takes writes in %s and in %s", there.Home, here.Home)
				}
			})
		})
	}
}

// P6's first witness is a host whose save was lost. It must be one even if the nodes stop just after the caller has its answer.
func TestARunningHostWitnessesEveryWriteThatWasAnswered(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			knownStory(t, seed, func(w *world, dc *datacenter, k *key) {
				knownDo(w, dc, k, wire.Op_CALL, check.Write)
				w.runFor(500 * time.Millisecond)
				copies := dc.copyDisks()
				acknowledged, _ := knownDo(w, dc, k, wire.Op_CALL, check.Write)
				w.runFor(2 * time.Millisecond)

				w.diskWillWitness = true // or the simulator would end the run here, and count it as passed
				restarts := w.swapDisks(check.Rollback, dc, map[int]*vfs.MemFS{0: copies[0].fs, 1: copies[1].fs, 2: copies[2].fs})
				for _, h := range dc.hosts {
					knownIgnoreTheDead(h.process)
				}
				for _, restart := range restarts {
					w.end(restart)
				}
				w.runFor(30 * time.Second)
				read, reply := knownDo(w, dc, k, wire.Op_CALL, 0)
				if read.Failed() {
					t.Fatalf("the datacenter does not serve: %v", reply.Error)
				}
				if read.Count < acknowledged.Count && !read.Has(check.Lost) {
					t.Errorf("a write was answered with the count %d, and 30 s later the count is %d, with no loss reported",
						acknowledged.Count, read.Count)
				}
			})
		})
	}
}
