// Command idle measures what declaring a datacenter lost does to the survivors' own calls, in a cluster with very many idle keys.
//
// With -keys it fills a folder with a cluster that has so many. Otherwise it starts a copy of that, and times local writes in every
// survivor, at a steady rate, before eu-west is lost and after it is declared so.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
)

const (
	lost      = "eu-west"
	callsPerS = 500
	counters  = 100
	creators  = 6000
	failed    = time.Minute // what a call that fails counts as
)

var (
	binary = flag.String("binary", "bin/berth", "the berth program")
	port   = flag.Int("port", dev.DefaultPort, "the first of 500 free ports")
	folder = flag.String("dir", "idle-keys", "the cluster that is filled, or copied")
	keys   = flag.Int("keys", 0, "how many to create")
	shards = flag.Int("shards", 4, "how many each datacenter's one node leads")
	watch  = flag.Duration("watch", 20*time.Second, "how long to call, before the loss and after the declaration")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	dir := *folder
	if *keys == 0 {
		if dir, err = os.MkdirTemp("", "berth-idle"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		if err := command(ctx, "sh", "-c", `cp -a "$0"/. "$1" && sync -f "$1"`, *folder, dir); err != nil {
			return err
		}
	}
	cluster, err := dev.Start(ctx, dev.Options{Dir: dir, Port: *port, Binary: *binary, NodesPerDC: 1, Shards: *shards})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }()
	manifest, clients := cluster.Manifest(), map[string]*client.Client{}
	for _, p := range manifest.Processes {
		if p.Role != "node" {
			continue
		}
		if clients[p.DC], err = client.Dial(ctx, client.Config{Nodes: []string{p.Address}, CAFile: manifest.CA}); err != nil {
			return err
		}
	}
	if *keys > 0 {
		return create(ctx, slices.Collect(maps.Values(clients)))
	}
	delete(clients, lost)
	return measure(ctx, dir, clients)
}

func create(ctx context.Context, clients []*client.Client) error {
	all, ctx := errgroup.WithContext(ctx)
	for first := range creators {
		all.Go(func() error {
			for i := first; i < *keys; {
				switch _, err := clients[i%len(clients)].Actor("default", "counter", fmt.Sprint("k", i)).GetOrCreate(ctx); {
				case err == nil:
					i += creators
				case errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrTimeout):
					time.Sleep(100 * time.Millisecond)
				default:
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func measure(ctx context.Context, dir string, survivors map[string]*client.Client) error {
	berth := func(args ...string) error { return command(ctx, *binary, append(args, "--dir", dir)...) }
	call(ctx, survivors, *watch/2)
	before := call(ctx, survivors, *watch)
	if err := berth("fault", "lose", lost); err != nil {
		return err
	}
	call(ctx, survivors, 5*time.Second)
	var operator errgroup.Group
	operator.Go(func() error {
		return errors.Join(berth("dc", "declare-lost", lost, "--yes"), berth("restore", "release", lost))
	})
	after := call(ctx, survivors, *watch)
	for _, dc := range slices.Sorted(maps.Keys(survivors)) {
		fmt.Printf("%-12s before: %s; declared: %s\n", dc, summary(before[dc]), summary(after[dc]))
	}
	return operator.Wait()
}

func command(ctx context.Context, name string, args ...string) error {
	if out, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, out)
	}
	return nil
}

// call adds to counters in each datacenter, and returns how long each call took.
func call(ctx context.Context, clients map[string]*client.Client, span time.Duration) map[string][]time.Duration {
	start, byDC := time.Now(), map[string][]time.Duration{}
	var all sync.WaitGroup
	for dc, c := range clients {
		waits := slices.Repeat([]time.Duration{failed}, int(span.Seconds()*callsPerS))
		byDC[dc] = waits
		all.Go(func() {
			for i := range waits {
				time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / callsPerS)))
				sent := time.Now()
				all.Go(func() {
					if _, err := c.Actor("default", "counter", fmt.Sprint(dc, i%counters)).Call(ctx, "add", nil); err == nil {
						waits[i] = time.Since(sent)
					}
				})
			}
		})
	}
	all.Wait()
	return byDC
}

func summary(waits []time.Duration) string {
	slices.Sort(waits)
	at := func(percent int) time.Duration { return waits[(len(waits)-1)*percent/100].Round(10 * time.Microsecond) }
	return fmt.Sprintf("p50 %v, p99 %v, most %v", at(50), at(99), at(100))
}
