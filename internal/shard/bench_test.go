package shard_test

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/shard"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/store/disk"
	"berth.dev/berth/internal/store/state"
	"berth.dev/berth/internal/wire"
)

// One shard's part of workloads/peak.json.
const (
	benchBindings = 2_500_000
	benchSlots    = 25_000 // in each datacenter
)

// BenchmarkLookup takes an Ask to its Answer, on a real store. Give it -benchtime 1000000x.
func BenchmarkLookup(b *testing.B) {
	reader := &countingReader{Reader: storeOfBindings(b)}
	random := rand.New(rand.NewPCG(1, 2))
	b.Run("peak", func(b *testing.B) { benchLookups(b, reader, func() int { return 2 * drawAsAtPeak(random) }) })
	b.Run("new_keys", func(b *testing.B) { benchLookups(b, reader, func() int { return 2*random.IntN(benchBindings) + 1 }) })
}

func benchLookups(b *testing.B, reader *countingReader, draw func() int) {
	before := scannedBytes()
	l := shard.Lead(lead.Config{
		Cluster: &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, 3)}}},
		Self:    wire.NodeAddr(0, 0), Reader: reader, Transmit: func(wire.Frame) {}, Wall: time.Now,
	}, 0)
	reader.gets = 0
	b.ReportAllocs()
	for b.Loop() {
		l.Receive(0, wire.Frame{Body: &wire.Ask{Op: wire.Op_LOOKUP, Key: benchKey(draw())}})
	}
	b.ReportMetric(float64(reader.gets)/float64(b.N), "reads/op")
	b.ReportMetric((scannedBytes()-before)/1e6, "MB/collection")
	runtime.KeepAlive(l)
}

func scannedBytes() float64 {
	runtime.GC()
	sample := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
	metrics.Read(sample)
	return float64(sample[0].Value.Uint64())
}

// drawAsAtPeak has 8% cold keys, a locality of 0.85 and a skew of 0.7.
func drawAsAtPeak(random *rand.Rand) int {
	if random.Float64() < 0.08 {
		return random.IntN(benchBindings)
	}
	slot := int(benchSlots * math.Pow(random.Float64(), 1/(1-0.7)))
	if random.Float64() > 0.85 {
		slot += benchSlots * (1 + random.IntN(4))
	}
	return slot * 7919 % benchBindings
}

func benchKey(n int) string { return fmt.Sprintf("default/board/tidewell-%08d", n) }

func emptyStore(b *testing.B) *state.DB {
	dir := b.TempDir()
	must(b, disk.Create(vfs.Default, dir, disk.Owner{}))
	d, err := disk.Open(vfs.Default, dir, disk.Owner{})
	must(b, err)
	db, err := state.Open(d, state.Config{
		Shards: 1, CacheBytes: 64 << 20, BufferBytes: 64 << 20, Log: slog.New(slog.DiscardHandler), Fail: func(err error) { b.Error(err) },
	})
	must(b, err)
	b.Cleanup(func() { must(b, db.Close()); must(b, d.Close()) })
	db.Hurry()
	return db
}

// storeOfBindings has a binding for each even key.
func storeOfBindings(b *testing.B) kv.Reader {
	db := emptyStore(b)
	var batch kv.Batch
	for i := range benchBindings {
		record := &wire.Record{Binding: &wire.Binding{Version: 1, Id: wire.NewID(rand.Uint64)}}
		if batch.Add(kv.Put, []byte(string(lead.Bindings)+benchKey(2*i)), wire.Marshal(record)); (i+1)%1000 == 0 {
			must(b, db.Apply(0, state.Mark{}, batch))
			batch = nil
		}
	}
	must(b, db.Flush(0))
	return db.Reader(0)
}

type countingReader struct {
	kv.Reader
	gets int
}

func (r *countingReader) Get(key []byte) ([]byte, bool) {
	r.gets++
	return r.Reader.Get(key)
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}
