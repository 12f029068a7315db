// Command agents times tasks that each emit 50 tokens a second to a reader in the next datacenter, with calls to their actors meanwhile,
// and then their cancels. Last it kills a host, and times the resuming of its tasks. Latencies are above the network's minimum.
//
//	experiments/agents/measure.sh -agents 1000 -language go
//
// For -language typescript, run `make typescript` first. Every token is checked to follow the last.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
)

var (
	agents   = flag.Int("agents", 1000, "in all datacenters together")
	language = flag.String("language", "go", "of the hosts: go or typescript")
	perDC    = flag.Int("hosts", 2, "in each datacenter")
	period   = flag.Duration("for", 10*time.Second, "how long tokens are timed")
	serve    = flag.String("serve", "", "be a host of this kind")
)

var datacenters = []string{"us-east", "us-west", "ap-northeast", "eu-central", "eu-west"}

// warmUp is the time over which the tasks start. They are cancelled over as long.
const warmUp = 3 * time.Second

type bench struct {
	kind    string
	clients []*client.Client
	floors  []time.Duration // the round trip from each datacenter to the next
	hosts   []*exec.Cmd
	timing  atomic.Bool

	mu    sync.Mutex
	times map[string][]time.Duration
}

func main() {
	if flag.Parse(); *serve != "" {
		go func() { check(actor.Serve(context.Background(), actor.Config{TuneCollector: true}, talker(*serve))) }()
		_, err := io.Copy(io.Discard, os.Stdin)
		check(err)
		return
	}
	b := &bench{kind: "talker-" + rand.Text(), times: map[string][]time.Duration{}}
	b.start(flag.Arg(0))
	var all sync.WaitGroup
	for i := range *agents {
		all.Go(func() { b.converse(i) })
	}
	time.Sleep(warmUp + 2*time.Second)
	b.timing.Store(true)
	time.Sleep(*period)
	b.timing.Store(false)
	all.Wait()
	b.crash()
	fmt.Printf("%.1f tokens a second from each\n", float64(len(b.times["token"]))/float64(*agents)/period.Seconds())
	for _, name := range []string{"token", "call", "cancel", "resume"} {
		times := slices.Sorted(slices.Values(b.times[name]))
		at := func(percent int) float64 { return times[(len(times)-1)*percent/100].Seconds() * 1e3 }
		fmt.Printf("%s, %d agents: %7d × %-6s p50 %6.1f ms, p99 %6.1f ms, max %6.1f ms\n", *language, *agents, len(times), name, at(50), at(99), at(100))
	}
}

func (b *bench) start(file string) {
	manifest, err := dev.ReadManifest(file)
	check(err)
	for i, dc := range datacenters {
		config := client.Config{CAFile: manifest.CA}
		for _, node := range manifest.Nodes(dc) {
			config.Nodes = append(config.Nodes, node.Address)
		}
		c, err := client.Dial(context.Background(), config)
		check(err)
		b.clients = append(b.clients, c)
		b.floors = append(b.floors, time.Duration(manifest.RoundTripsMS[dc][datacenters[(i+1)%len(datacenters)]])*time.Millisecond)
		for range *perDC {
			host := exec.Command(os.Args[0], "-serve", b.kind)
			if *language == "typescript" {
				host = exec.Command("node", "sdk/typescript/dist/bench/talker.js", b.kind)
			}
			host.Env = append(os.Environ(), dev.HostEnvironment(manifest, dc, strconv.Itoa(len(b.hosts)))...)
			_, err := host.StdinPipe() // it ends when that closes
			check(errors.Join(err, host.Start()))
			b.hosts = append(b.hosts, host)
		}
	}
	time.Sleep(warmUp)
}

func (b *bench) note(name string, times ...time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.times[name] = append(b.times[name], times...)
}

// begin starts a task in a datacenter, and returns its ID and its host.
func (b *bench) begin(home int, key string) (id, host string) {
	var task actor.TaskRef
	reply, err := b.clients[home].Actor("default", b.kind, key).Call(context.Background(), "start", nil)
	check(err)
	check(json.Unmarshal(reply.Body, &task))
	return task.ID, reply.Host
}

func (b *bench) converse(i int) {
	ctx, home, key, offset := context.Background(), i%len(datacenters), strconv.Itoa(i), warmUp*time.Duration(i)/time.Duration(*agents)
	time.Sleep(offset)
	id, _ := b.begin(home, key)
	agent, floor := b.clients[(home+1)%len(datacenters)].Actor("default", b.kind, key), b.floors[home]
	timeCall := func(name, method string) {
		began := time.Now()
		_, err := agent.Call(ctx, method, []byte(strconv.Quote(id)))
		if check(err); name == "cancel" || b.timing.Load() {
			b.note(name, time.Since(began)-floor)
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() {
		for end := time.Now().Add(warmUp + 2*time.Second + *period); time.Now().Before(end); time.Sleep(time.Second) {
			timeCall("call", "get")
		}
		timeCall("cancel", "cancel")
	})

	var late []time.Duration
	output, next := agent.Output(ctx, id, ""), int64(0)
	for event := range output.Events() {
		var token [2]int64
		if check(json.Unmarshal(event.Data, &token)); token[0] != next {
			log.Panicf("agent %d: token %d came in place of %d", i, token[0], next)
		}
		if next++; b.timing.Load() {
			late = append(late, time.Since(time.UnixMicro(token[1]))-floor/2)
		}
	}
	if _, err := output.Result(); !errors.Is(err, client.ErrTaskCancelled) {
		log.Panicf("agent %d ended with %v", i, err)
	}
	b.note("token", late...)
}

// crash times from the kill of the first host to the first token of each of its tasks' next runs.
func (b *bench) crash() {
	var all sync.WaitGroup
	killAt := time.Now().Add(warmUp)
	for i := range *agents / len(datacenters) {
		all.Go(func() {
			key := fmt.Sprint("crash", i)
			id, host := b.begin(0, key)
			agent, retried := b.clients[0].Actor("default", b.kind, key), false
			for event := range agent.Output(context.Background(), id, "").Events() {
				if retried {
					b.note("resume", time.Since(killAt))
				}
				if retried || host != "0" {
					break
				}
				retried = event.Discard > 0
			}
			_, err := agent.Call(context.Background(), "cancel", []byte(strconv.Quote(id)))
			check(err)
		})
	}
	time.Sleep(time.Until(killAt))
	check(b.hosts[0].Process.Kill())
	all.Wait()
}

// talker has a twin in sdk/typescript/bench/talker.ts. A token is its number, and when it was emitted.
func talker(name string) actor.Kind {
	type none = actor.NoState
	talk := func(s *actor.StepContext) (_ none, err error) {
		tokens := time.NewTicker(20 * time.Millisecond)
		for n := 0; err == nil; n++ {
			<-tokens.C
			err = s.Emit(fmt.Appendf(nil, "[%d,%d]", n, time.Now().UnixMicro()))
		}
		return none{}, err
	}
	return actor.Spec[none]{
		Name:  name,
		Tasks: actor.Tasks[none]{"answer": actor.JSONTask(func(t *actor.Task[none], _ none) (none, error) { return actor.Step(t, "talk", talk) })},
		Methods: actor.Methods[none]{
			"start": actor.JSON(func(ctx *actor.Context, _ *none, _ any) (actor.TaskRef, error) {
				return ctx.StartTask("answer", nil), nil
			}),
			"get":    actor.JSON(func(ctx *actor.Context, _ *none, _ any) (int, error) { return len(ctx.Tasks()), nil }),
			"cancel": actor.JSON(func(ctx *actor.Context, _ *none, id string) (bool, error) { return ctx.CancelTask(id), nil }),
		},
	}
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
