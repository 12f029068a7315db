// Load is compiled against a past release's client. It calls probes until its input ends, checks every answer, and exits at
// the first failure. Its arguments are its own name, the kinds, and the homes. load.mjs does the same in TypeScript.
//
// It prints "round" whenever every caller has made more progress, and at the end how often it added to the shared counter.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/client"
)

const (
	countersPerHome = 4
	pause           = 40 * time.Millisecond // only to spare a small machine
)

var ctx = context.Background()

func main() {
	name, kinds, homes := os.Args[1], strings.Split(os.Args[2], ","), strings.Split(os.Args[3], ",")
	c, err := client.Dial(ctx, client.Config{})
	must(err)

	var steps []func(n int)
	var sharedAdds atomic.Int64
	for _, kind := range kinds {
		for _, home := range homes {
			for i := range countersPerHome {
				ref := c.Actor("default", kind, fmt.Sprint(name, "-", home, "-", i))
				steps = append(steps, func(n int) { expect(call(ref, "add", nil, home), n) })
			}
			// One actor calls another, which adds.
			relay := c.Actor("default", kind, fmt.Sprint(name, "-relay-", home))
			route := map[string][]string{"keys": {fmt.Sprint(name, "-relayed-", home)}}
			steps = append(steps, func(n int) { expect(call(relay, "relay", route, home), n) })
		}
		if len(homes) > 1 {
			ref := c.Actor("default", kind, name+"-life")
			steps = append(steps, func(n int) { live(ref, homes[n%len(homes)], homes[(n+1)%len(homes)]) })
		}
	}
	if len(homes) > 1 {
		shared, last := c.Actor("default", kinds[0], "shared"), 0
		steps = append(steps, func(int) {
			count := call(shared, "add", nil, homes[0])
			if count <= last {
				log.Fatalf("the shared counter went from %d to %d", last, count)
			}
			last = count
			sharedAdds.Add(1)
		})
	}
	run(steps)
	fmt.Println("shared", sharedAdds.Load())
}

// live takes a new actor of a key through its whole life.
func live(ref client.Ref, home, next string) {
	expect(call(ref, "add", nil, home), 1)
	_, err := ref.Move(ctx, next)
	must(err)
	expect(call(ref, "add", nil, home), 2)
	_, err = ref.Reschedule(ctx)
	must(err)
	expect(call(ref, "add", nil, home), 3)
	_, err = ref.Destroy(ctx)
	must(err)
	if _, err = ref.LookupAuthoritative(ctx); !errors.Is(err, client.ErrNotFound) {
		log.Fatalf("the lookup of a destroyed actor ended with %v", err)
	}
}

// run repeats each step, with n from 1, until the input ends.
func run(steps []func(n int)) {
	var stopping atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stopping.Store(true)
	}()
	var (
		callers sync.WaitGroup
		mu      sync.Mutex
		done    = map[int]bool{} // in this round
	)
	for i, step := range steps {
		callers.Go(func() {
			for n := 1; !stopping.Load(); n++ {
				step(n)
				mu.Lock()
				if done[i] = true; len(done) == len(steps) {
					clear(done)
					fmt.Println("round")
				}
				mu.Unlock()
				time.Sleep(pause)
			}
		})
	}
	callers.Wait()
}

func call(ref client.Ref, method string, in any, home string) (count int) {
	if err := ref.CallJSON(ctx, method, in, &count, client.Home(home)); err != nil {
		log.Fatalf("%s, in %s: %v", method, home, err)
	}
	return count
}

func expect(count, want int) {
	if count != want {
		log.Panicf("a counter is at %d; want %d", count, want)
	}
}

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}
