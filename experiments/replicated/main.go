// Command replicated times writes that wait for a second datacenter, from eu-west, whose standby is 40 ms away.
//
//	go run ./cmd/berth dev &
//	go run ./experiments/replicated .berth/cluster.json
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
)

const period, roundTrip = 4 * time.Second, 40 * time.Millisecond

func main() {
	manifest, err := dev.ReadManifest(os.Args[1])
	check(err)
	config := client.Config{CAFile: manifest.CA}
	for _, node := range manifest.Nodes("eu-west") {
		config.Nodes = append(config.Nodes, node.Address)
	}
	ctx := context.Background()
	c, err := client.Dial(ctx, config)
	check(err)
	add := func(kind string, options ...client.Option) func(string) {
		return func(key string) {
			_, err := c.Actor("default", kind, key).Call(ctx, "add", nil, options...)
			check(err)
		}
	}
	measure("local", 4, 4, add("counter"))
	for _, load := range []struct{ callers, keys int }{{4, 4}, {32, 1}, {200, 200}, {1000, 1000}} {
		measure("replicated call", load.callers, load.keys, add("counter", client.Replicated()))
		measure("replicated kind", load.callers, load.keys, add("replicated-counter"))
	}
}

// measure has each caller write again as soon as it is answered, to new actors that have been woken.
func measure(name string, callers, keys int, write func(key string)) {
	prefix := rand.Text()
	var running sync.WaitGroup
	for key := range keys {
		running.Go(func() { write(prefix + strconv.Itoa(key)) })
	}
	running.Wait()
	times, end := make([][]time.Duration, callers), time.Now().Add(period)
	for i := range callers {
		running.Go(func() {
			time.Sleep(roundTrip * time.Duration(i) / time.Duration(callers)) // or they would move in step
			for began := time.Now(); began.Before(end); began = time.Now() {
				write(prefix + strconv.Itoa(i%keys))
				times[i] = append(times[i], time.Since(began))
			}
		})
	}
	running.Wait()
	all := slices.Concat(times...)
	slices.Sort(all)
	fmt.Printf("%-15s %4d callers, %4d keys: %5.0f a second, p50 %5.1f ms, p99 %5.1f ms\n", name, callers, keys,
		float64(len(all))/period.Seconds(), all[len(all)/2].Seconds()*1e3, all[len(all)*99/100].Seconds()*1e3)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
