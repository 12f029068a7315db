//go:build linux

package store

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	flags "flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

var (
	stateMiB = flags.Int("state-mib", 600, "BenchmarkCatchUp: the state on each node")
	writeMiB = flags.Int("write-mib", 20, "BenchmarkCatchUp: the writes each second")
	outage   = flags.Duration("outage", 8*time.Second, "BenchmarkCatchUp: how long the follower is away")
	cold     = flags.Bool("cold", false, "BenchmarkCatchUp: drop the files from the page cache before the follower returns")
	linkMiB  = flags.Int("link-mib", 0, "BenchmarkCatchUp: what each connection carries a second, or 0 for no limit")
)

const (
	benchShards     = 12
	benchValueBytes = 1 << 10
	benchBatchBytes = 16 * benchValueBytes
)

// BenchmarkCatchUp takes one of three stores away under a steady load, and times its return.
// They share a process and a disk, and talk through TLS sockets. Run it with -benchtime 1x.
func BenchmarkCatchUp(b *testing.B) {
	for _, disk := range []string{"old", "empty"} {
		b.Run("disk="+disk, func(b *testing.B) {
			c := newBenchCluster(b)
			c.fill()
			stopLoad := c.load()
			defer stopLoad()
			must(b, c.stop(2))
			if disk == "empty" {
				must(b, os.RemoveAll(c.configs[2].Dir))
			}
			time.Sleep(*outage / 2)
			c.takeLatencies()
			time.Sleep(*outage / 2)
			b.ReportMetric(c.takeLatencies(), "p99-before-ms")

			if *cold {
				c.dropPageCache()
			}
			c.snapshots.Store(0)
			c.start(2)
			began, heap := time.Now(), uint64(0)
			for !c.caughtUp(2) && time.Since(began) < time.Minute {
				time.Sleep(tickInterval / 2)
				heap = max(heap, liveHeap())
			}
			b.ReportMetric(time.Since(began).Seconds(), "catch-up-s")
			b.ReportMetric(c.takeLatencies(), "p99-during-ms")
			b.ReportMetric(float64(c.snapshots.Load()), "snapshots")
			b.ReportMetric(float64(c.deposed.Load()), "terms-ended")
			b.ReportMetric(float64(heap>>20), "heap-MiB")
			b.ReportMetric(float64(c.stores[0].Load().DiskBytes()>>20), "disk-MiB")
			b.ReportMetric(timeFileCopy(b, int64(*stateMiB)<<20).Seconds(), "file-copy-s")
		})
	}
}

// benchCluster is a rack with sockets between its stores, and a writer for each shard.
type benchCluster struct {
	*rack
	conns     [3][3][2]atomic.Pointer[transport.Conn] // from, to, and whether it is for bulk
	snapshots atomic.Int64
	deposed   atomic.Int64

	mu        sync.Mutex
	leaders   [benchShards]rackEvent
	proposed  [benchShards][]time.Time
	latencies []time.Duration
}

func newBenchCluster(b *testing.B) *benchCluster {
	c := new(benchCluster)
	c.rack = newRack(b, nil, b.TempDir(), 3, benchShards, func(cfg *Config) {
		self := cfg.Self.Index()
		cfg.Log = slog.New(snapshotCounter{marks{}, &c.snapshots})
		cfg.Notify = func(e Event) { c.notify(rackEvent{e, self}) }
		cfg.Send = func(to wire.Addr, m *wire.Replication) bool {
			conn := c.conns[self][to.Index()][flag(m.Bulk)].Load()
			return conn != nil && conn.Send(wire.Frame{Body: m})
		}
	})
	for _, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
		c.connect(b, pair[0], pair[1], 0)
		c.connect(b, pair[0], pair[1], 1)
	}
	for i := range c.stores {
		for !c.stores[i].Load().Settled() {
			time.Sleep(tickInterval)
		}
	}
	return c
}

func (c *benchCluster) connect(b *testing.B, dialler, listener, bulk int) {
	serve := func(conn *transport.Conn, self, other int) {
		c.conns[self][other][bulk].Store(conn)
		_ = conn.Run(func(f wire.Frame) { // it ends with the benchmark
			if s := c.stores[self].Load(); s.running.Load() {
				s.Receive(addr(other), f.Body.(*wire.Replication))
			}
		})
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	ca := pkitest.New(b)
	admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) { return new(wire.Welcome), nil }
	go func() {
		_ = transport.Serve(b.Context(), l, ca.Node("dc", "node"), admit, func(conn *transport.Conn, _ *wire.Hello) { serve(conn, listener, dialler) })
	}()
	go transport.Keep(b.Context(), slowLink(b, l.Addr().String()), ca.Client(), &wire.Hello{Role: wire.Hello_NODE},
		func(conn *transport.Conn, _ *wire.Welcome) { serve(conn, dialler, listener) })
}

// slowLink returns the address of a proxy that passes on linkMiB a second.
func slowLink(b *testing.B, to string) string {
	if *linkMiB == 0 {
		return to
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	context.AfterFunc(b.Context(), func() { _ = l.Close() })
	pass := func(dst, src net.Conn) {
		defer dst.Close()
		buf, free := make([]byte, 64<<10), time.Now()
		for {
			n, err := src.Read(buf)
			if idle := time.Now().Add(-2 * time.Millisecond); free.Before(idle) {
				free = idle
			}
			free = free.Add(time.Duration(n) * time.Second / time.Duration(*linkMiB<<20))
			time.Sleep(time.Until(free))
			if _, failed := dst.Write(buf[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("tcp", to); err == nil {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return l.Addr().String()
}

func (c *benchCluster) notify(e rackEvent) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case e.Kind == Elected:
		c.leaders[e.Shard], c.proposed[e.Shard] = e, nil
	case e.Term != c.leaders[e.Shard].Term:
	case e.Kind == Committed:
		c.latencies = append(c.latencies, time.Since(c.proposed[e.Shard][0]))
		c.proposed[e.Shard] = c.proposed[e.Shard][1:]
	default:
		c.leaders[e.Shard] = rackEvent{}
		c.deposed.Add(1)
	}
}

// write proposes random values for some consecutive keys, unless the shard has no leader or 16 MiB are in flight.
func (c *benchCluster) write(shard int, random *rand.ChaCha8, firstKey uint64) bool {
	batch, value := make(kv.Batch, 0, benchBatchBytes+512), make([]byte, benchValueBytes)
	for i := range uint64(benchBatchBytes / benchValueBytes) {
		_, _ = random.Read(value)
		batch.Add(kv.Put, binary.BigEndian.AppendUint64([]byte{kv.Bulk}, firstKey+i), value)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	leader := c.leaders[shard]
	if leader.Kind != Elected || len(c.proposed[shard]) >= 16<<20/benchBatchBytes {
		return false
	}
	c.proposed[shard] = append(c.proposed[shard], time.Now())
	c.stores[leader.machine].Load().Propose(leader.Shard, leader.Term, batch)
	return true
}

func keysPerShard() uint64 { return uint64(*stateMiB) << 20 / benchShards / benchValueBytes }

// fill writes every key as fast as the stores allow, and waits for all of them to have it.
func (c *benchCluster) fill() {
	var writers sync.WaitGroup
	for shard := range benchShards {
		writers.Go(func() {
			random := rand.NewChaCha8([32]byte{byte(shard)})
			for key := uint64(0); key < keysPerShard(); key += benchBatchBytes / benchValueBytes {
				for !c.write(shard, random, key) {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	writers.Wait()
	for c.inFlight() > 0 || !c.caughtUp(0) || !c.caughtUp(1) || !c.caughtUp(2) {
		time.Sleep(tickInterval)
	}
}

func (c *benchCluster) inFlight() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(slices.Concat(c.proposed[:]...))
}

// load overwrites random keys at a fixed rate.
func (c *benchCluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() {
		random, gap := rand.NewChaCha8([32]byte{255}), time.Second*benchBatchBytes/time.Duration(*writeMiB<<20)
		for next := time.Now(); ctx.Err() == nil; next = next.Add(gap) {
			time.Sleep(time.Until(next))
			c.write(int(random.Uint64()%benchShards), random, random.Uint64()%keysPerShard())
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}

// takeLatencies returns the p99 of the commits since the last call, in milliseconds.
func (c *benchCluster) takeLatencies() float64 {
	c.mu.Lock()
	all := append(c.latencies, 0)
	c.latencies = nil
	c.mu.Unlock()
	slices.Sort(all)
	return all[len(all)*99/100].Seconds() * 1000
}

func (c *benchCluster) dropPageCache() {
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(c.configs[0].Dir), "*", "store", "*", "*"))
	must(c.t, err)
	for _, path := range paths {
		if f, err := os.Open(path); err == nil { // files come and go meanwhile
			must(c.t, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
			must(c.t, f.Close())
		}
	}
}

func (c *benchCluster) caughtUp(i int) bool {
	s := c.stores[i].Load()
	return s.Ready() == nil && !slices.ContainsFunc(s.Members(), func(m *wire.Members) bool { return m.Absent != 0 })
}

type snapshotCounter struct {
	marks
	sent *atomic.Int64
}

func (snapshotCounter) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (c snapshotCounter) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "sending a snapshot" {
		c.sent.Add(1)
	}
	return nil
}

func liveHeap() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// timeFileCopy sends bytes through a plain socket into a file, and syncs it.
func timeFileCopy(b *testing.B, size int64) time.Duration {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	defer l.Close()
	began := time.Now()
	go func() {
		if conn, err := net.Dial("tcp", slowLink(b, l.Addr().String())); err == nil {
			defer conn.Close()
			block := make([]byte, 1<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(block)
			for sent := int64(0); sent < size && err == nil; sent += int64(len(block)) {
				_, err = conn.Write(block)
			}
		}
	}()
	conn, err := l.Accept()
	must(b, err)
	defer conn.Close()
	f, err := os.Create(filepath.Join(b.TempDir(), fmt.Sprint(size)))
	must(b, err)
	defer f.Close()
	_, err = io.CopyN(f, conn, size)
	must(b, err)
	must(b, f.Sync())
	return time.Since(began)
}
