// Bench calls a counter in each language with the Go client, and checks every answer. run.sh starts its cluster and its hosts.
package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/client"
)

const warmUp, timed = 300 * time.Millisecond, 1500 * time.Millisecond

func main() {
	c, err := client.Dial(context.Background(), client.Config{})
	if err != nil {
		log.Fatal(err)
	}
	for _, kind := range []string{"counter", "tally", "py-async", "py-def"} {
		fmt.Printf("%-8s lone read %v; x64 reads %v, writes %v\n", kind,
			measure(c, kind, "a", "get", 1), measure(c, kind, "a", "get", 64), measure(c, kind, "a", "add", 64))
	}
	fmt.Println("a read of a key", measure(c, "py-async", "a", "key", 1))
	for _, kilobytes := range []int{100, 1000} {
		key := fmt.Sprint("large", kilobytes)
		if err := c.Actor("default", "py-async", key+"-0").CallJSON(context.Background(), "pad", kilobytes, nil); err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%d KB: read %v; of the large field %v; write %v\n", kilobytes,
			measure(c, "py-async", key, "get", 1), measure(c, "py-async", key, "touch", 1), measure(c, "py-async", key, "add", 1))
	}
}

// measure gives each caller an actor of its own.
func measure(c *client.Client, kind, prefix, method string, callers int) string {
	waits := make([][]time.Duration, callers)
	var all sync.WaitGroup
	from := time.Now().Add(warmUp)
	for i := range callers {
		all.Go(func() {
			ref := c.Actor("default", kind, fmt.Sprint(prefix, "-", i))
			count := call(ref, "get")
			for began := time.Now(); began.Before(from.Add(timed)) || len(waits[i]) == 0; began = time.Now() {
				if method == "add" {
					count++
				}
				if got := call(ref, method); got != count {
					log.Fatalf("%s.%s answered %d; want %d", kind, method, got, count)
				}
				if began.After(from) {
					waits[i] = append(waits[i], time.Since(began))
				}
			}
		})
	}
	all.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(waits...)))
	if callers > 1 {
		return fmt.Sprintf("%.0f/s", float64(len(sorted))/timed.Seconds())
	}
	return fmt.Sprintf("%.2f ms (p99 %.2f)", 1000*sorted[len(sorted)/2].Seconds(), 1000*sorted[len(sorted)*99/100].Seconds())
}

func call(ref client.Ref, method string) int {
	var reply struct{ Count int }
	if err := ref.CallJSON(context.Background(), method, nil, &reply); err != nil {
		log.Fatal(err)
	}
	return reply.Count
}
