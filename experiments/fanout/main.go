//go:build linux

// Fanout measures a board that goes live: how soon many sockets get each post, and what that does to other actors' calls.
// It fails if a socket skips a post. See ../README.md.
package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/wire"
)

var (
	socketCount = flag.Int("sockets", 50_000, "listeners; a node takes 17,000")
	boardCount  = flag.Int("boards", 1, "actors that they are spread over")
	rates       = flag.String("posts", "20", "posts a second, for one phase each, with commas between")
	length      = flag.Duration("length", 10*time.Second, "of a phase")
	postBytes   = flag.Int("bytes", 100, "of a post, from 20 to 60,000")
	nodeCount   = flag.Int("nodes", 3, "")
	secure      = flag.Bool("tls", false, "connect by HTTPS")
	localTrip   = flag.Duration("local-trip", 0, "a round trip to add between nodes, hosts and callers")
	restart     = flag.Duration("restart", 0, "at last kill and start a node, and watch its sockets for this long")
	port        = flag.Int("port", 7700, "the first of 500")
	binaryPath  = flag.String("berth", "", "the build to measure, if not this checkout's")
	profiles    = flag.String("profiles", "", "a folder for the first node's profiles")
	asCrowd     = flag.Bool("crowd", false, "be one of the processes that hold the sockets")
)

func main() {
	flag.Parse()
	run := measure
	if *asCrowd {
		run = runCrowd
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

// run is one cluster, with its listeners and its caller.
type run struct {
	*cluster
	caller *client.Client
	crowds []member
	beside []string // keys of counters that are not in the first board's shard
}

// member is a crowd, as the run sees it.
type member struct {
	in  *json.Encoder
	out *json.Decoder
}

func measure() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	dir, err := os.MkdirTemp("", "berth-fanout-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	r := new(run)
	if r.cluster, err = startCluster(ctx, dir); err != nil {
		return err
	}
	defer func() { _ = r.Stop() }() // its folder is about to go
	if err := r.dial(ctx); err != nil {
		return err
	}
	defer r.caller.Close()
	crowds, dismiss := context.WithCancel(ctx)
	defer dismiss()
	if err := r.connect(crowds); err != nil {
		return err
	}
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err == nil {
			err = r.post(ctx, rate)
		}
		if err != nil {
			return err
		}
	}
	return r.watchRestart(ctx)
}

func (r *run) dial(ctx context.Context) (err error) {
	config := client.Config{CAFile: r.Manifest().CA, Token: func(context.Context) (string, error) { return r.Manifest().Token, nil }}
	for _, node := range r.nodes {
		config.Nodes = append(config.Nodes, node.Address)
	}
	if r.caller, err = client.Dial(ctx, config); err != nil {
		return err
	}
	boards := wire.ShardOf("default/"+testactor.BoardName+"/0", shards)
	for i := 0; len(r.beside) < 200; i++ {
		if key := strconv.Itoa(i); wire.ShardOf("default/counter/"+key, shards) != boards {
			r.beside = append(r.beside, key)
		}
	}
	time.Sleep(8 * time.Second) // for the leaders to settle after the restarts
	calls := openLoop(ctx, 200, 2*time.Second, r.callBeside)
	fmt.Printf("%d cores; other shards' calls with no sockets: %s\n", runtime.NumCPU(), calls)
	return nil
}

// callBeside reads or writes a counter.
func (r *run) callBeside(ctx context.Context, _ time.Time) error {
	_, err := r.caller.Actor("default", "counter", r.beside[rand.N(len(r.beside))]).Call(ctx, []string{"get", "add"}[rand.N(2)], nil)
	return err
}

// connect starts the crowds, which last as long as ctx, and returns once all their sockets are open.
func (r *run) connect(ctx context.Context) error {
	o := order{Boards: *boardCount}
	for _, node := range r.nodes {
		_, address, _ := strings.Cut(node.URL, "://")
		o.Nodes = append(o.Nodes, address)
	}
	if *secure {
		o.CA = r.Manifest().CA
	}
	before, began := r.liveBytes(), time.Now()
	count := max((*socketCount+16_999)/17_000, runtime.NumCPU()*3/8)
	for i := range count {
		crowd := exec.CommandContext(ctx, "/proc/self/exe", "-crowd")
		crowd.Stderr, crowd.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=2")
		in, _ := crowd.StdinPipe() // these fail only if Start does too
		out, _ := crowd.StdoutPipe()
		m := member{json.NewEncoder(in), json.NewDecoder(out)}
		o.From, o.To = *socketCount*i/count, *socketCount*(i+1)/count
		if err := errors.Join(crowd.Start(), m.in.Encode(o)); err != nil {
			return err
		}
		r.crowds = append(r.crowds, m)
	}
	if err := await(ctx, "the sockets", func() bool { t, _ := r.ask(false); return t.Open == *socketCount }); err != nil {
		return err
	}
	took := time.Since(began)
	time.Sleep(2 * time.Second)
	each := (r.liveBytes() - before) / float64(*socketCount)
	_, goroutines := r.metric("go_goroutines ")
	r.profile("heap", "idle")
	fmt.Printf("%d sockets open after %.1f s; idle, each takes %.0f bytes; %.0f goroutines\n", *socketCount, took.Seconds(), each, goroutines)
	return nil
}

// ask adds up the crowds' tallies. A crowd that has died has no sockets open.
func (r *run) ask(reset bool) (sum tally, waits *hdrhistogram.Histogram) {
	sum.Closes, waits = map[int]int{}, newHistogram()
	for _, m := range r.crowds {
		var t tally
		if m.in.Encode(reset) != nil || m.out.Decode(&t) != nil {
			continue
		}
		sum.Open, sum.Gaps = sum.Open+t.Open, sum.Gaps+t.Gaps
		waits.Merge(hdrhistogram.Import(t.Waits))
		for code, count := range t.Closes {
			sum.Closes[code] += count
		}
	}
	return sum, waits
}

func (r *run) postOne(ctx context.Context, due time.Time) error {
	body := binary.BigEndian.AppendUint64(nil, uint64(due.UnixMicro()))
	body = append(body, make([]byte, *postBytes-20)...) // the board adds about 12
	_, err := r.caller.Actor("default", testactor.BoardName, strconv.Itoa(rand.N(*boardCount))).Call(ctx, "edit", body)
	return err
}

// post is one phase. Deliveries a second are counted until the last has arrived.
func (r *run) post(ctx context.Context, rate float64) error {
	const elections = "berth_elections_won_total"
	_, electionsBefore := r.metric(elections)
	cpu, began := r.nodesCPU(), time.Now()
	var calls *outcome
	var others sync.WaitGroup
	others.Go(func() { calls = openLoop(ctx, 200, *length, r.callBeside) })
	others.Go(func() { r.profile("profile?seconds=3", fmt.Sprint("posts-", rate)) })
	posts := openLoop(ctx, rate, *length, r.postOne)
	others.Wait()
	delivered, took := int64(-1), time.Duration(0)
	want := posts.waits.TotalCount() * int64(*socketCount / *boardCount)
	// A kernel that is short of memory for its sockets drops packets, and TCP may wait for many seconds before it sends them again.
	for ; delivered < want && time.Since(began) < took+*length+time.Minute && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if _, waits := r.ask(false); waits.TotalCount() != delivered {
			delivered, took = waits.TotalCount(), max(*length, time.Since(began))
		}
	}
	cpu = r.nodesCPU() - cpu
	t, waits := r.ask(true)
	_, electionsAfter := r.metric(elections)
	fmt.Printf("%v posts a second: %.0f deliveries a second, %s; %.2f µs of the nodes' CPU each; closes %v; %.0f elections\n  posts: %s\n  other shards' calls: %s\n",
		rate, float64(delivered)/took.Seconds(), describe(waits), cpu*1e6/float64(delivered), t.Closes, electionsAfter-electionsBefore, posts, calls)
	if t.Gaps > 0 || len(t.Closes) == 0 && delivered < want {
		return fmt.Errorf("sockets skipped posts: %d gaps, and %d deliveries of %d", t.Gaps, delivered, want)
	}
	return nil
}

// watchRestart prints how the sockets lie, while the boards post twice a second.
func (r *run) watchRestart(ctx context.Context) error {
	if *restart == 0 {
		return nil
	}
	if err := r.restart(ctx, r.nodes[1]); err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < *restart && ctx.Err() == nil; {
		openLoop(ctx, 2, 5*time.Second, r.postOne)
		t, _ := r.ask(true)
		each, _ := r.metric("berth_sockets ")
		fmt.Printf("%.0f s after a restart: the nodes hold %v; closes %v\n", time.Since(began).Seconds(), each, t.Closes)
		if t.Gaps > 0 {
			return fmt.Errorf("sockets skipped posts: %d gaps", t.Gaps)
		}
	}
	return nil
}

// outcome is that of some calls, each timed from when it was due.
type outcome struct {
	waits  *hdrhistogram.Histogram
	failed int
}

func (o *outcome) String() string { return fmt.Sprintf("%s; %d failed", describe(o.waits), o.failed) }

func describe(waits *hdrhistogram.Histogram) string {
	ms := func(percentile float64) float64 { return float64(waits.ValueAtPercentile(percentile)) / 1000 }
	return fmt.Sprintf("p50 %.1f, p99 %.1f, slowest %.1f ms", ms(50), ms(99), ms(100))
}

// openLoop starts calls at a rate, however long they take, and returns when all have ended.
func openLoop(ctx context.Context, rate float64, length time.Duration, call func(context.Context, time.Time) error) *outcome {
	var (
		o     = &outcome{waits: newHistogram()}
		mu    sync.Mutex
		calls sync.WaitGroup
		began = time.Now()
	)
	for i := 0; i < int(rate*length.Seconds()) && ctx.Err() == nil; i++ {
		due := began.Add(time.Duration(float64(i) / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			err := call(ctx, due)
			mu.Lock()
			defer mu.Unlock()
			if err != nil || o.waits.RecordValue(time.Since(due).Microseconds()) != nil {
				o.failed++
			}
		})
	}
	calls.Wait()
	return o
}
