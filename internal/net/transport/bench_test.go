//go:build unix

package transport

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRelay measures the CPU that a call costs a client, a relay and a worker together,
// with a fixed number of callers who each wait for their reply.
func BenchmarkRelay(b *testing.B) {
	for _, c := range []struct{ callers, size int }{{1, 100}, {16, 100}, {256, 100}, {16, 64 << 10}} {
		b.Run(fmt.Sprintf("callers=%d/bytes=%d", c.callers, c.size), func(b *testing.B) {
			client, front := pair(b)
			back, worker := pair(b)
			run := func(c *Conn, receive func(wire.Frame)) { go func() { _ = c.Run(receive) }() }
			run(front, func(f wire.Frame) { back.Send(f) })
			run(back, func(f wire.Frame) { front.Send(f) })
			run(worker, func(f wire.Frame) {
				req := f.Body.(*wire.Request)
				worker.Send(wire.Frame{Body: &wire.Reply{Seq: req.Seq, Body: req.Body}})
			})
			replies := make([]chan struct{}, c.callers)
			for i := range replies {
				replies[i] = make(chan struct{}, 1)
			}
			run(client, func(f wire.Frame) { replies[f.Body.(*wire.Reply).Seq] <- struct{}{} })

			var calls atomic.Int64
			finished := make(chan struct{})
			b.ReportAllocs()
			b.ResetTimer()
			before := cpuTime(b)
			for i := range c.callers {
				go func() {
					call := &wire.Request{Seq: uint64(i), Op: wire.Op_CALL, Key: "default/counter/k", Method: "get", Body: make([]byte, c.size)}
					for calls.Add(1) <= int64(b.N) && client.Send(wire.Frame{Body: call}) {
						<-replies[i]
					}
					finished <- struct{}{}
				}()
			}
			for range c.callers {
				<-finished
			}
			b.ReportMetric(float64((cpuTime(b)-before).Nanoseconds())/1e3/float64(b.N), "cpu-µs/call")
		})
	}
}

// BenchmarkIdle measures the CPU that pings cost. One iteration is a second in the life of 100 connections.
func BenchmarkIdle(b *testing.B) {
	const connections = 100
	s := listen(b, func(c *Conn, _ *wire.Hello) { _ = c.Run(ignore) })
	for range connections {
		c := s.dial(b)
		go func() { _ = c.Run(ignore) }()
	}
	before := cpuTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(b.N)/connections, "cpu-µs/conn/s")
}
