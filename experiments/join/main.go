// Command join measures how soon hosts that are added get their part of the busy actors.
//
// It starts `berth dev` and two hosts, gives those a third more work than they can do, and then starts four more.
// Each host is this program, and has two workers for which its handlers wait, so the machine's cores do not matter.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
)

const (
	actors, callsPerS, callTakes = 300, 260, 20 * time.Millisecond
	period                       = 10 * time.Second
	joinAfter, periods           = 2, 8
)

var (
	binary = flag.String("binary", "bin/berth", "the berth program")
	port   = flag.Int("port", dev.DefaultPort, "the first of 500 free ports")
	asHost = flag.Bool("host", false, "be one of the hosts")
)

func main() {
	flag.Parse()
	run := measure
	if *asHost {
		run = serve
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func serve(ctx context.Context) error {
	workers := make(chan struct{}, 2)
	work := func(*actor.Context, *int, []byte) ([]byte, error) {
		workers <- struct{}{}
		time.Sleep(callTakes)
		<-workers
		return nil, nil
	}
	return actor.Serve(ctx, actor.Config{}, actor.Spec[int]{Name: "worker", Methods: actor.Methods[int]{"work": work}})
}

func measure(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "berth-join")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := dev.Start(ctx, dev.Options{Dir: dir, Port: *port, Binary: *binary, Datacenters: 1})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }()
	manifest := cluster.Manifest()
	c, err := client.Dial(ctx, client.Config{Nodes: []string{manifest.Processes[0].Address}, CAFile: manifest.CA})
	if err != nil {
		return err
	}
	defer c.Close()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	startHosts := func(names ...string) {
		for _, name := range names {
			host := dev.Guest{Command: []string{os.Args[0], "-host"}, Name: name, Output: io.Discard}
			running.Go(func() { _ = host.Run(ctx, manifest) }) // one that fails gets no calls
		}
	}
	startHosts("a", "b")
	time.Sleep(2 * time.Second)

	t := &tally{calls: map[string]int{}}
	for i, next := 0, time.Now(); i < periods; i++ {
		if i == joinAfter {
			startHosts("c", "d", "e", "f")
		}
		for end := next.Add(period); next.Before(end); next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / callsPerS)) {
			time.Sleep(time.Until(next))
			running.Go(func() { t.call(ctx, c, rand.N(actors)) })
		}
		t.print(time.Duration(i+1-joinAfter) * period)
	}
	return nil
}

// tally has the calls that ended in one period, and each actor's moves since the start.
type tally struct {
	mu     sync.Mutex
	calls  map[string]int // by host
	failed int
	last   [actors]client.Result
	moves  [actors]int
}

func (t *tally) call(ctx context.Context, c *client.Client, key int) {
	result, err := c.Actor("default", "worker", strconv.Itoa(key)).Call(ctx, "work", nil)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.failed++
		return
	}
	if t.calls[result.Host]++; result.Generation > t.last[key].Generation {
		if t.last[key].Host != "" && t.last[key].Host != result.Host {
			t.moves[key]++
		}
		t.last[key] = result
	}
}

func (t *tally) print(sinceJoin time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var all, most, moved, twice int
	least := callsPerS * int(period.Seconds())
	for _, calls := range t.calls {
		all, least, most = all+calls, min(least, calls), max(most, calls)
	}
	for _, moves := range t.moves {
		moved, twice = moved+min(moves, 1), twice+min(moves/2, 1)
	}
	mean := float64(all) / float64(len(t.calls))
	fmt.Printf("%v: %d hosts have %.2f to %.2f of the mean; %d calls failed; %d actors have moved, %d twice\n",
		sinceJoin, len(t.calls), float64(least)/mean, float64(most)/mean, t.failed, moved, twice)
	clear(t.calls)
	t.failed = 0
}
