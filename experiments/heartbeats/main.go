// Command heartbeats measures what a great many idle hosts cost one node. It plays the hosts, and reads the node's CPU time.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

func main() {
	dir, hosts := flag.String("dir", ".berth", "of a running `berth dev`"), flag.Int("hosts", 6000, "how many to play")
	flag.Parse()
	manifest := must(provision.ReadManifest(filepath.Join(*dir, provision.ManifestFile)))
	node, config := manifest.Processes[0], must(pki.ClientTLS(manifest.CA))
	var leases atomic.Int64
	for range *hosts {
		hello := &wire.Hello{Role: wire.Hello_HOST, Addr: uint64(wire.HostAddr(rand.Uint64()))}
		go transport.Keep(context.Background(), node.Address, config, hello, func(conn *transport.Conn, _ *wire.Welcome) {
			go beat(conn)
			log.Print(conn.Run(func(f wire.Frame) {
				if lease, _ := f.Body.(*wire.Lease); lease.GetDuration() > 0 {
					leases.Add(1)
				}
			}))
		})
		time.Sleep(time.Millisecond)
	}
	time.Sleep(5 * time.Second)
	const seconds = 5
	process := must(procfs.NewProc(node.PID))
	for range 3 {
		before, granted := must(process.Stat()).CPUTime(), leases.Load()
		time.Sleep(seconds * time.Second)
		after := must(process.Stat())
		fmt.Printf("%.3f cores, %d leases a second, %d MiB\n", (after.CPUTime()-before)/seconds, (leases.Load()-granted)/seconds, after.ResidentMemory()>>20)
	}
}

func beat(conn *transport.Conn) {
	m := &wire.Heartbeat{Name: "idle", Methods: []string{"default/idle/get"}, Lease: int64(wire.ShortestLease), KnowsTasks: true, KeepsAlarmKeys: true}
	for m.AskedAt = int64(clock.Now()); conn.Send(wire.Frame{Body: m}); {
		time.Sleep(host.HeartbeatEvery)
		m = &wire.Heartbeat{AskedAt: int64(clock.Now()), Patient: true}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
