package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// BenchmarkCommit keeps batches of 200-byte values in flight on three stores with real disks and no network.
// An op is a batch, and the CPU is that of all three.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ shards, inFlight, writes int }{{1, 1, 1}, {16, 1, 1}, {16, 4, 1}, {16, 4, 16}} {
		b.Run(fmt.Sprintf("shards=%d/inflight=%d/writes=%d", load.shards, load.inFlight, load.writes), func(b *testing.B) {
			r := newRack(b, nil, b.TempDir(), 3, load.shards)
			time.Sleep(5 * tickInterval) // each node's rejoining may start a new term
			leaders := make([]rackEvent, load.shards)
			for shard := range leaders {
				leaders[shard] = r.commit(wire.Shard(shard), rackEvent{}, nil)
			}

			var drivers sync.WaitGroup
			waits := make([][]time.Duration, load.shards)
			before := cpuTime(b)
			b.ReportAllocs()
			b.ResetTimer()
			for shard, leader := range leaders {
				drivers.Go(func() { waits[shard] = r.drive(leader, b.N/load.shards+1, load.inFlight, load.writes) })
			}
			drivers.Wait()
			b.StopTimer()

			all := slices.Sorted(slices.Values(slices.Concat(waits...)))
			b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(len(all)), "cpu-µs/op")
			b.ReportMetric(all[len(all)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkFlood writes to a store whose buffers are large, and whose flushes are slow. An op is a batch of 14 KB: run it with -benchtime 100000x.
func BenchmarkFlood(b *testing.B) {
	const shards = 16
	slow := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if kind := filepath.Ext(op.Path); op.Kind == errorfs.OpFileWrite && (kind == ".sst" || kind == ".blob") {
			time.Sleep(8 * time.Millisecond) // for 256 KiB
		}
		return nil
	}))
	r := newRack(b, slow, b.TempDir(), 1, shards, func(cfg *Config) { cfg.BufferBytes = 512 << 20 })
	var drivers sync.WaitGroup
	waits := make([][]time.Duration, shards)
	for shard := range waits {
		leader := r.commit(wire.Shard(shard), rackEvent{}, nil)
		drivers.Go(func() { waits[shard] = r.drive(leader, b.N/shards+1, 4, 64) })
	}
	drivers.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(waits...)))
	b.ReportMetric(all[len(all)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(all[len(all)-1].Seconds()*1000, "max-ms")
}

func (r *rack) drive(leader rackEvent, batches, inFlight, writes int) (waits []time.Duration) {
	var (
		s      = r.stores[leader.machine].Load()
		random = rand.NewChaCha8([32]byte{leader.Shard})
		value  = make([]byte, 200)
		sent   []time.Time
	)
	for len(waits) < batches {
		for len(sent) < min(batches, len(waits)+inFlight) {
			batch := make(kv.Batch, 0, 220*writes)
			for range writes {
				_, _ = random.Read(value)
				batch.Add(kv.Put, binary.BigEndian.AppendUint64(nil, random.Uint64()), value)
			}
			sent = append(sent, time.Now())
			s.Propose(leader.Shard, leader.Term, batch)
		}
		if e := <-r.events[leader.Shard]; e.Kind != Committed {
			r.t.Errorf("shard %d changed leader", leader.Shard)
			break
		}
		waits = append(waits, time.Since(sent[len(waits)]))
	}
	return waits
}

// BenchmarkIdle reports what three stores of 16 shards cost when nothing is written.
func BenchmarkIdle(b *testing.B) {
	newRack(b, nil, b.TempDir(), 3, 16)
	time.Sleep(time.Second)
	before := cpuTime(b)
	for b.Loop() {
		time.Sleep(tickInterval)
	}
	b.ReportMetric(100*float64(cpuTime(b)-before)/float64(b.Elapsed()), "%core")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
