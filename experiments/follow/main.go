// Command follow measures how many actors follow their callers, and how soon.
//
// It starts `berth dev` and makes counters in us-east. Nine in ten are then called only from eu-west, and the others
// from both at random. It fails if a count is wrong.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
)

var (
	binary      = flag.String("binary", "bin/berth", "the berth program")
	port        = flag.Int("port", dev.DefaultPort, "the first of 500 free ports")
	actors      = flag.Int("actors", 100_000, "how many there are")
	rate        = flag.Int("rate", 40_000, "calls a second, to each actor in turn")
	rounds      = flag.Int("rounds", 40, "calls to each")
	datacenters = flag.Int("datacenters", 5, "3 or more")
	nodes       = flag.Int("nodes", 3, "in each")
)

const first, next = "us-east", "eu-west"

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "berth-follow")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := dev.Start(ctx, dev.Options{Dir: dir, Port: *port, Binary: *binary, Datacenters: *datacenters, NodesPerDC: *nodes})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }()
	m := &measurement{clients: map[string]*client.Client{}, counters: make([]counter, *actors)}
	for _, p := range cluster.Manifest().Processes {
		if p.Role == "node" && m.clients[p.DC] == nil {
			if m.clients[p.DC], err = client.Dial(ctx, client.Config{Nodes: []string{p.Address}, CAFile: cluster.Manifest().CA}); err != nil {
				return err
			}
			defer m.clients[p.DC].Close()
		}
	}
	return m.measure(ctx)
}

type measurement struct {
	clients       map[string]*client.Client
	counters      []counter
	failed, wrong atomic.Int64
}

// counter is what is known of an actor. It has one call at a time.
type counter struct {
	count, doubts int // calls that were answered, and that were not
	home          string
}

func split(actor int) bool { return actor%10 == 0 }

func (m *measurement) measure(ctx context.Context) error {
	m.round(ctx, *rate/4, func(int) string { return first })
	fmt.Printf("%d calls failed while the actors were made\n", m.failed.Swap(0))
	began := time.Now()
	for round := 1; round <= *rounds; round++ {
		m.round(ctx, *rate, func(actor int) string {
			if split(actor) && rand.N(2) == 0 {
				return first
			}
			return next
		})
		if moved := m.moved(); round%5 == 0 || round == *rounds {
			fmt.Printf("after %d calls each and %.0f s, %.2f%% have followed, and %d of those that are split; %d calls have failed\n",
				round, time.Since(began).Seconds(), 100*float64(moved[false])/(0.9*float64(*actors)), moved[true], m.failed.Load())
		}
	}
	if wrong := m.wrong.Load(); wrong > 0 {
		return fmt.Errorf("%d counts were wrong", wrong)
	}
	return nil
}

// moved counts the actors that last answered from their next home, by whether they are split.
func (m *measurement) moved() map[bool]int {
	moved := map[bool]int{}
	for i := range m.counters {
		if m.counters[i].home == next {
			moved[split(i)]++
		}
	}
	return moved
}

// round calls each actor once. One call in five writes.
func (m *measurement) round(ctx context.Context, rate int, from func(actor int) string) {
	var calls sync.WaitGroup
	began := time.Now()
	for i := range m.counters {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		calls.Go(func() {
			c, method := &m.counters[i], "get"
			if rand.N(5) == 0 {
				method = "add"
			}
			result, err := m.clients[from(i)].Actor("default", "following-counter", strconv.Itoa(i)).Call(ctx, method, nil)
			if err != nil {
				m.failed.Add(1)
				c.doubts++
				return
			}
			if c.home = result.Home; method == "add" {
				c.count++
			}
			var count int
			if _, err := fmt.Sscanf(string(result.Body), `{"count":%d}`, &count); err != nil || count < c.count || count > c.count+c.doubts {
				m.wrong.Add(1)
			}
		})
	}
	calls.Wait()
}
