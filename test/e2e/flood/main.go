// Command flood is the tenant that wants more than there is, for TestAFloodStarvesNobodyElse.
// It has a process of its own, so that it slows its neighbour only through the cluster.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/client"
)

func main() {
	span, keys := flag.Duration("for", 0, "how long"), flag.Int("keys", 0, "how many actors")
	flag.Parse()
	const clients, callers, bodyBytes, pause = 8, 1000, 4 << 10, 200 * time.Millisecond

	var served, failed atomic.Int64
	var calling sync.WaitGroup
	ctx, end := context.Background(), time.Now().Add(*span)
	for range clients {
		c, err := client.Dial(ctx, client.Config{})
		if err != nil {
			log.Fatal(err)
		}
		for i := range callers {
			ref, body := c.Actor("flood", "cell", strconv.Itoa(i%*keys)), slices.Repeat([]byte("x"), bodyBytes)
			calling.Go(func() {
				for time.Now().Before(end) {
					if _, err := ref.Call(ctx, "put", strconv.AppendInt(body, time.Now().UnixNano(), 10)); err == nil {
						served.Add(1)
					} else {
						failed.Add(1)
						time.Sleep(pause)
					}
				}
			})
		}
	}
	calling.Wait()
	fmt.Printf("%d served, %d failed\n", served.Load(), failed.Load())
}
