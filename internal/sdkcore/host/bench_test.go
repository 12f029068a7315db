package host

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// herd is a shard of many awake actors, each with one key of 8 bytes.
type herd struct {
	shard   *Shard
	now     time.Duration
	running *Call
	save    *wire.Save
}

func (h *herd) Heartbeat()  {}
func (h *herd) Run(c *Call) { h.running = c }

func (h *herd) Send(f wire.Frame) {
	if save, ok := f.Body.(*wire.Save); ok {
		h.save = save
	}
}

func (h *herd) hear(m wire.Message) { h.shard.Receive(h.now, wire.Frame{From: nodeA, Body: m}) }

func herdNames(i int) (key, id string) {
	return fmt.Sprintf("default/doc/key-%08d", i), fmt.Sprintf("%020d", i)
}

func newHerd(actors int) *herd {
	h := new(herd)
	kind := &Kind{Name: "default/doc", Methods: []string{"edit"}, SleepAfter: 1000 * time.Hour, CallTimeout: time.Second}
	h.shard = NewShard(&Config{Kinds: []*Kind{kind}}, 0, h)
	h.hear(&wire.Lease{Term: 1, Session: 1, Duration: int64(1000 * time.Hour)})
	for i := range actors {
		key, id := herdNames(i)
		h.hear(&wire.State{
			Term: 1, Session: 1, Key: key, Id: id, Generation: 1,
			Entries: []*wire.Entry{{Key: []byte("un"), Value: make([]byte, 8)}},
		})
	}
	return h
}

// BenchmarkCall spreads 1,000 calls a simulated second over 1,000 actors, so that receipts expire as they would.
func BenchmarkCall(b *testing.B) {
	for _, name := range []string{"read", "write"} {
		b.Run(name, func(b *testing.B) {
			h, reply := newHerd(1000), make([]byte, 200)
			var keys, ids [1000]string
			for i := range keys {
				keys[i], ids[i] = herdNames(i)
			}
			b.ReportAllocs()
			for n := 0; b.Loop(); n++ {
				i := rand.IntN(len(keys))
				h.hear(&wire.Request{Op: wire.Op_CALL, Key: keys[i], Id: ids[i], Generation: 1, Method: "edit", IdempotencyKey: strconv.Itoa(n)})
				value, _ := h.running.Get("n")
				if name == "write" {
					h.running.Put("n", value)
				}
				if h.shard.Finish(h.now, h.running, reply, nil); name == "write" {
					h.hear(&wire.Saved{Term: 1, Id: ids[i], Generation: 1, Seq: h.save.Seq})
				}
				if h.now += time.Millisecond; h.now%TickEvery == 0 {
					h.shard.Tick(h.now)
				}
			}
		})
	}
}

func BenchmarkAwakeActor(b *testing.B) {
	const actors = 100_000
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for b.Loop() {
		before := heap()
		h := newHerd(actors)
		b.ReportMetric((heap()-before)/actors, "B/actor")
		runtime.KeepAlive(h)
	}
}
