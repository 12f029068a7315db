package demo

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"berth.dev/berth/client"
)

// The load is bounded in rate, keys and time.
const (
	loadLasts = 10 * time.Minute
	loadTick  = 20 * time.Millisecond // each datacenter makes at most one request in each
	tide      = 50 * time.Second      // the period of its rise and fall

	keysPerDC = 40
	guestKeys = 4 // in each datacenter
)

// SetLoad stops the load, or starts it afresh.
func (t *Traffic) SetLoad(on bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopLoad()
	if t.loadEnds = (time.Time{}); !on || t.closed {
		return
	}
	t.loadEnds = time.Now().Add(loadLasts)
	ctx, cancel := context.WithDeadline(context.Background(), t.loadEnds)
	var running sync.WaitGroup
	all := t.manifest().Datacenters()
	for _, dc := range all {
		running.Go(func() { t.load(ctx, dc, all) })
	}
	t.stopLoad = func() { cancel(); running.Wait() }
}

// LoadLeft is how long the load will go on.
func (t *Traffic) LoadLeft() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(0, time.Until(t.loadEnds))
}

func (t *Traffic) load(ctx context.Context, dc string, all []string) {
	c, err := t.dial(ctx, dc)
	for err != nil { // every node there is down
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
			c, err = t.dial(ctx, dc)
		}
	}
	defer c.Close()
	ticker := time.NewTicker(loadTick)
	defer ticker.Stop()
	var waiting sync.Map // the keys with a request under way, so that retries do not pile up behind a cut
	for began := time.Now(); ctx.Err() == nil; <-ticker.C {
		if rand.Float64() > 0.8+0.2*math.Sin(2*math.Pi*time.Since(began).Seconds()/tide.Seconds()) {
			continue
		}
		key, request := draw(dc, all)
		if _, busy := waiting.LoadOrStore(key, nil); !busy {
			c.Actor(namespace, name, key).Start(ctx, request, func(client.Result, error) { waiting.Delete(key) })
		}
	}
}

// draw picks a request. Guests come and go, so that the directory has something to decide, and all race for one of them.
func draw(dc string, all []string) (key string, _ client.Request) {
	guest := client.Request{Op: pick(client.OpGetOrCreate, client.OpDestroy)}
	call := client.Request{Op: client.OpCall, Method: pick("add", "get"), Home: dc}
	switch dice := rand.IntN(100); {
	case dice < 3:
		return "demo-guest", guest
	case dice < 10:
		return fmt.Sprintf("demo-guest-%s-%d", dc, rand.IntN(guestKeys)), guest
	case dice < 20:
		call.Home = pick(all...)
		return fmt.Sprintf("demo-%s-00", call.Home), call
	default:
		return fmt.Sprintf("demo-%s-%02d", dc, rand.IntN(keysPerDC)), call
	}
}

func pick[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }
