// Command backlog measures what a great many alarms, all due at once, do to calls.
//
// It starts `berth dev`, gives sleeping reminders of one datacenter an alarm for the same instant,
// and times calls to counters there, at a steady rate, before the alarms and while they run.
// One more reminder is due a second after the others.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/client"
	"berth.dev/berth/examples/reminder"
	"berth.dev/berth/internal/ops/dev"
)

const (
	callsPerS = 1000
	counters  = 100
	callers   = 256
	quiet     = 4 * time.Second
)

var (
	binary = flag.String("binary", "bin/berth", "the berth program")
	port   = flag.Int("port", dev.DefaultPort, "the first of 500 free ports")
	actors = flag.Int("actors", 50_000, "how many have an alarm")
	alone  = flag.Bool("one-shard", false, "have one node with one shard, in place of five datacenters")
	dueIn  = flag.Duration("due-in", 30*time.Second, "when they are due, which must leave time to set them all")
	watch  = flag.Duration("watch", 30*time.Second, "how long to go on calling once they are due")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "berth-backlog")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	options := dev.Options{Dir: dir, Port: *port, Binary: *binary}
	if *alone {
		options.Datacenters, options.NodesPerDC, options.Shards = 1, 1, 1
	}
	cluster, err := dev.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }()
	manifest := cluster.Manifest()
	first := manifest.Processes[slices.IndexFunc(manifest.Processes, func(p dev.Process) bool { return p.Role == "node" })]
	c, err := client.Dial(ctx, client.Config{Nodes: []string{first.Address}, CAFile: manifest.CA})
	if err != nil {
		return err
	}
	defer c.Close()
	return measure(ctx, c)
}

func measure(ctx context.Context, c *client.Client) error {
	ref := func(i int) client.Ref { return c.Actor("default", "reminder", fmt.Sprint(i)) }
	call(ctx, c, time.Now().Add(time.Second))
	began := time.Now()
	due := began.Add(*dueIn)
	if err := each(func(i int) error { return ref(i).CallJSON(ctx, "remind", reminder.Note{At: due}, nil) }); err != nil {
		return err
	}
	if err := ref(*actors).CallJSON(ctx, "remind", reminder.Note{At: due.Add(time.Second)}, nil); err != nil {
		return err
	}
	if fmt.Printf("set in %v\n", time.Since(began).Round(time.Second)); time.Until(due) < quiet {
		return errors.New("that is too close to when they are due: raise -due-in")
	}
	time.Sleep(time.Until(due.Add(-quiet)))
	before, during := call(ctx, c, due), call(ctx, c, due.Add(*watch))

	late := make([]time.Duration, *actors+1)
	check := func(i int) error {
		var in reminder.Inbox
		if err := ref(i).CallJSON(ctx, "inbox", nil, &in); err != nil {
			return err
		}
		if len(in.Due) != 1 {
			return fmt.Errorf("reminder %d has %v: if it is still waiting, watch for longer", i, in)
		}
		late[i] = in.Due[0].At.Sub(due)
		return nil
	}
	if err := errors.Join(each(check), check(*actors)); err != nil {
		return err
	}
	late, other := late[:*actors], late[*actors]-time.Second
	during = during[:min(len(during), 1+int(slices.Max(late).Seconds()*callsPerS))]
	fmt.Printf("calls before: %s\ncalls during: %s\nalarms late:  %s\n", summary(before), summary(during), summary(late))
	fmt.Printf("%.0f alarms a second; the one that was due a second later was %v late\n", float64(*actors)/slices.Max(late).Seconds(), other.Round(time.Millisecond))
	return nil
}

func each(do func(i int) error) error {
	var all errgroup.Group
	all.SetLimit(callers)
	for i := range *actors {
		all.Go(func() (err error) {
			for range 20 {
				if err = do(i); !errors.Is(err, client.ErrOverloaded) {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
			return err
		})
	}
	return all.Wait()
}

// call adds to counters until the given time, and returns how long each call took. One that fails counts as a minute.
func call(ctx context.Context, c *client.Client, until time.Time) []time.Duration {
	start := time.Now()
	waits := make([]time.Duration, max(1, int(until.Sub(start).Seconds()*callsPerS)))
	var all sync.WaitGroup
	for i := range waits {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / callsPerS)))
		sent := time.Now()
		all.Go(func() {
			waits[i] = time.Minute
			if _, err := c.Actor("default", "counter", fmt.Sprint(i%counters)).Call(ctx, "add", nil); err == nil {
				waits[i] = time.Since(sent)
			}
		})
	}
	all.Wait()
	return waits
}

func summary(waits []time.Duration) string {
	slices.Sort(waits)
	at := func(percent int) time.Duration { return waits[(len(waits)-1)*percent/100].Round(10 * time.Microsecond) }
	return fmt.Sprintf("%d, least %v, p50 %v, p99 %v, most %v", len(waits), at(0), at(50), at(99), at(100))
}
