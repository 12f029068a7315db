// Command archive gives an archive something to store, and times calls while it does. experiments/README.md has the steps.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/client"
)

var (
	prefix  = flag.String("prefix", "k", "of the counters' keys")
	keys    = flag.Int("keys", 1000, "how many counters")
	rate    = flag.Int("rate", 1000, "with load: calls a second, of which 30% write")
	length  = flag.Duration("for", time.Minute, "with load, busy and delay: how long")
	listen  = flag.String("listen", "127.0.0.1:15491", "with delay")
	forward = flag.String("forward", "127.0.0.1:15490", "with delay")
	trip    = flag.Duration("trip", 30*time.Millisecond, "with delay: the round trip to add")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type counters struct{ *client.Client }

func (c counters) at(i int) client.Ref { return c.Actor("default", "counter", fmt.Sprint(*prefix, i)) }

func (c counters) call(i int, method string) (count int, _ error) {
	var reply struct{ Count int }
	err := c.at(i).CallJSON(context.Background(), method, nil, &reply)
	return reply.Count, err
}

func main() {
	flag.Parse()
	if flag.Arg(0) == "delay" {
		delay()
	}
	c := counters{must(client.Dial(context.Background(), client.Config{}))}
	switch flag.Arg(0) {
	case "add", "get":
		c.each(flag.Arg(0))
	case "load":
		c.load()
	case "busy":
		c.busy()
	default:
		log.Fatal("say add, get, load, busy or delay")
	}
}

// each calls every counter once, and prints the sum of their counts.
func (c counters) each(method string) {
	var (
		next, sum atomic.Int64
		callers   sync.WaitGroup
	)
	began := time.Now()
	for range 512 {
		callers.Go(func() {
			for i := int(next.Add(1)) - 1; i < *keys; i = int(next.Add(1)) - 1 {
				count, err := c.call(i, method)
				for tries := 0; err != nil && tries < 10; tries++ {
					count, err = c.call(i, method)
				}
				sum.Add(int64(must(count, err)))
			}
		})
	}
	callers.Wait()
	fmt.Printf("the sum is %d, after %.1f s\n", sum.Load(), time.Since(began).Seconds())
}

// busy has each counter written without a rest until its count falls. It prints the sum of the counts before that, which an undo must restore.
func (c counters) busy() {
	var (
		sum, failed atomic.Int64
		callers     sync.WaitGroup
	)
	longest, end := make([]time.Duration, *keys), time.Now().Add(*length)
	for i := range *keys {
		callers.Go(func() {
			last := 0
			for sent := time.Now(); sent.Before(end); sent = time.Now() {
				count, err := c.call(i, "add")
				if longest[i] = max(longest[i], time.Since(sent)); err != nil {
					failed.Add(1)
				} else if count <= last {
					break
				}
				last = max(last, count)
			}
			sum.Add(int64(last))
		})
	}
	callers.Wait()
	fmt.Printf("the sum was %d; %d calls failed, and the longest took %v\n", sum.Load(), failed.Load(), slices.Max(longest))
}

// load sends calls whether or not earlier ones have ended, mostly to a few keys. It prints when each was sent, and the microseconds that it took.
func (c counters) load() {
	var (
		mu    sync.Mutex
		lines []byte
		calls sync.WaitGroup
	)
	zipf, began := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 100, uint64(*keys-1)), time.Now()
	for sent := 0; time.Since(began) < *length; time.Sleep(time.Millisecond) {
		for ; sent < int(time.Since(began).Seconds()*float64(*rate)); sent++ {
			key, at, method := int(zipf.Uint64()), time.Now(), "get"
			if rand.N(10) < 3 {
				method = "add"
			}
			calls.Go(func() {
				_, err := c.call(key, method)
				took := time.Since(at)
				mu.Lock()
				defer mu.Unlock()
				lines = fmt.Appendln(lines, at.UnixMilli(), took.Microseconds(), err == nil)
			})
		}
	}
	calls.Wait()
	must(os.Stdout.Write(lines))
}

// delay stands between an archive and its bucket.
func delay() {
	listener := must(net.Listen("tcp", *listen))
	time.AfterFunc(*length, func() { os.Exit(0) })
	for {
		in, out := must(listener.Accept()), must(net.Dial("tcp", *forward))
		go relay(in, out)
		go relay(out, in)
	}
}

func relay(from io.Reader, to io.WriteCloser) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	onTheWay := make(chan chunk, 64)
	go func() {
		defer close(onTheWay)
		for {
			data := make([]byte, 64<<10)
			n, err := from.Read(data)
			if onTheWay <- (chunk{data[:n], time.Now().Add(*trip / 2)}); err != nil {
				return
			}
		}
	}()
	for c := range onTheWay {
		time.Sleep(time.Until(c.due))
		_, _ = to.Write(c.data) // the other direction's read then fails too
	}
	_ = to.Close()
}
