package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

const (
	victimNamespace, attackerNamespace = "victim", "attacker"
	victimKeys                         = 100
)

// host serves the actor "cell" for one tenant.
func (s settings) host(ctx context.Context, namespace string) error {
	config := actor.Config{
		Name: namespace, Nodes: []string{s.Address}, CAFile: s.manifest().CA,
		Token: fixed(s.token("host", auth.Scope{Role: auth.RoleHost, Namespace: namespace})),
	}
	large := make([]byte, wire.MaxBody)
	return actor.Serve(ctx, config, actor.Spec[actor.NoState]{
		Namespace: namespace, Name: "cell",
		Methods: actor.Methods[actor.NoState]{
			"get": func(*actor.Context, *actor.NoState, []byte) ([]byte, error) { return nil, nil },
			"put": func(c *actor.Context, _ *actor.NoState, body []byte) ([]byte, error) {
				c.Put("value", append([]byte(rand.Text()), body...))
				return nil, nil
			},
			"slow": func(*actor.Context, *actor.NoState, []byte) ([]byte, error) {
				time.Sleep(100 * time.Millisecond) // so that calls pile up at the node
				return nil, nil
			},
			"large": func(*actor.Context, *actor.NoState, []byte) ([]byte, error) { return large, nil },
			"endless": func(c *actor.Context, _ *actor.NoState, _ []byte) (_ []byte, err error) {
				for err == nil {
					err = c.Emit(large[:16<<10])
				}
				return nil, err
			},
			"grow": func(c *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
				for range 16 {
					value := make([]byte, 64<<10)
					_, _ = rand.Read(value) // it never fails
					c.Put(rand.Text(), value)
				}
				return nil, nil
			},
		},
		OnMessage: func(_ *actor.Context, _ *actor.NoState, conn actor.Conn, _ actor.Message) error {
			conn.Send(actor.Message{Data: large[:256<<10]})
			return nil
		},
	})
}

func fixed(token string) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return token, nil }
}

func (s settings) dial(ctx context.Context, token string) (*client.Client, error) {
	return client.Dial(ctx, client.Config{Nodes: []string{s.Address}, CAFile: s.manifest().CA, Token: fixed(token)})
}

// dialServed returns a client once its namespace's host serves calls.
func (s settings) dialServed(ctx context.Context, namespace string) (c *client.Client, err error) {
	err = retry(ctx, func() (err error) {
		c, err = s.dial(ctx, s.token("backend", auth.Scope{Role: auth.RoleClient, Namespace: namespace}))
		return err
	})
	for i := 0; i < victimKeys && err == nil; i++ {
		err = retry(ctx, func() error { return put(ctx, c, namespace, i) })
	}
	return c, err
}

func put(ctx context.Context, c *client.Client, namespace string, key int) error {
	_, err := c.Actor(namespace, "cell", strconv.Itoa(key)).Call(ctx, "put", make([]byte, 200))
	return err
}

type victimReport struct{ Writes, Newcomers, Health summary }

// victim prints one line when it is ready, and its report when ctx has ended.
func (s settings) victim(ctx context.Context) error {
	c, err := s.dialServed(ctx, victimNamespace)
	if err != nil {
		return err
	}
	other, err := s.dialServed(ctx, attackerNamespace) // so that no attack meets a cluster that is still starting
	if err != nil {
		return err
	}
	_ = other.Close()
	fmt.Println("ready")

	var report victimReport
	var running sync.WaitGroup
	running.Go(func() {
		report.Writes = every(ctx, 10*time.Millisecond, func(ctx context.Context, i int) error {
			return put(ctx, c, victimNamespace, i%victimKeys)
		})
	})
	running.Go(func() { report.Newcomers = every(ctx, 200*time.Millisecond, s.callAsNewcomer) })
	running.Go(func() {
		report.Health = every(ctx, 500*time.Millisecond, func(ctx context.Context, _ int) error {
			_, err := s.request(ctx, http.MethodGet, "/healthz", "")
			return err
		})
	})
	running.Wait()
	return json.NewEncoder(os.Stdout).Encode(report)
}

// callAsNewcomer connects and writes once, with a token that the node has never seen. It uses the two ports in turn.
func (s settings) callAsNewcomer(ctx context.Context, i int) error {
	token := s.token("user-"+strconv.Itoa(i), auth.Scope{Role: auth.RoleClient, Namespace: victimNamespace})
	if i%2 == 0 {
		_, err := s.request(ctx, http.MethodPost, "/v1/namespaces/"+victimNamespace+"/actors/cell/0/call/put", token)
		return err
	}
	c, err := s.dial(ctx, token)
	if err != nil {
		return err
	}
	go func() { <-ctx.Done(); _ = c.Close() }() // closing is not part of the wait
	return put(ctx, c, victimNamespace, 1)
}

// summary has latencies in milliseconds. Those of failed operations count too.
type summary struct {
	Count, Failed int
	P50, P99, Max float64
	FirstError    string
}

func (s summary) failures() string { return fmt.Sprintf("%d/%d", s.Failed, s.Count) }

// every starts an operation at a fixed interval until ctx ends. Each latency counts from when the operation was due.
func every(ctx context.Context, interval time.Duration, operation func(context.Context, int) error) (s summary) {
	var (
		mu        sync.Mutex
		latencies []float64
		running   sync.WaitGroup
	)
	for i, began := 0, time.Now(); i == 0 || ctx.Err() == nil; i++ {
		due := began.Add(time.Duration(i) * interval)
		time.Sleep(time.Until(due))
		running.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			err := operation(ctx, i)
			latency := time.Since(due)
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, latency.Seconds()*1000)
			if err != nil {
				s.Failed++
			}
			if err != nil && s.FirstError == "" {
				s.FirstError = err.Error()
			}
		})
	}
	running.Wait()
	slices.Sort(latencies)
	s.Count = len(latencies)
	s.P50, s.P99, s.Max = latencies[s.Count/2], latencies[s.Count*99/100], latencies[s.Count-1]
	return s
}
