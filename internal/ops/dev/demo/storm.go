package demo

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/client"
)

// The storm of workloads/storm.json.
const (
	stormClients = 5000
	stormDCs     = 4
	stormWithin  = 200 * time.Millisecond
)

// Outcome is what a storm's clients got back.
type Outcome struct {
	Key    string  `json:"key"`
	Actors []Actor `json:"actors"` // every one that anybody was told of, so more than one breaks a promise
	Crowds []Crowd `json:"crowds"`
}

// Actor is one answer to a get-or-create.
type Actor struct {
	ID   string `json:"id"`
	Home string `json:"home"`
}

// Crowd is the clients of one datacenter. They share its connections.
type Crowd struct {
	DC        string  `json:"dc"`
	Answered  int     `json:"answered"`
	Failed    int     `json:"failed"`
	Error     string  `json:"error,omitempty"` // of one that failed
	SlowestMS float64 `json:"slowest_ms"`      // among the answered, from when each was due

	actors []Actor
}

// Storm has 5,000 clients in four datacenters get or create one new key within 200 ms, and waits for them all.
func (t *Traffic) Storm(ctx context.Context) (Outcome, error) {
	if !t.storming.TryLock() {
		return Outcome{}, errors.New("a storm is already under way")
	}
	defer t.storming.Unlock()

	dcs := t.manifest().Datacenters()
	dcs = dcs[:min(len(dcs), stormDCs)]
	o := Outcome{Key: "storm-" + strings.ToLower(rand.Text()[:8]), Actors: []Actor{}, Crowds: make([]Crowd, len(dcs))}
	var dialing, running sync.WaitGroup
	dialing.Add(len(dcs))
	begin := sync.OnceValue(func() time.Time { dialing.Wait(); return time.Now() })
	for i, dc := range dcs {
		crowd := &o.Crowds[i]
		crowd.DC = dc
		running.Go(func() {
			c, err := t.dial(ctx, dc)
			if dialing.Done(); err != nil {
				crowd.Failed, crowd.Error = stormClients/stormDCs, "none of its nodes answers"
				return
			}
			defer c.Close()
			crowd.rush(ctx, c.Actor(namespace, name, o.Key), begin())
		})
	}
	running.Wait()
	for _, crowd := range o.Crowds {
		o.Actors = include(o.Actors, crowd.actors...)
	}
	return o, nil
}

func (c *Crowd) rush(ctx context.Context, key client.Ref, begin time.Time) {
	const size = stormClients / stormDCs
	type answer struct {
		actor Actor
		wait  time.Duration
		err   error
	}
	answers := make(chan answer, size)
	for i := range time.Duration(size) {
		due := begin.Add(stormWithin * i / size)
		time.Sleep(time.Until(due))
		key.Start(ctx, client.Request{Op: client.OpGetOrCreate}, func(r client.Result, err error) {
			answers <- answer{Actor{r.ID, r.Home}, time.Since(due), err}
		})
	}
	for range size {
		if a := <-answers; a.err != nil {
			c.Failed, c.Error = c.Failed+1, a.err.Error()
		} else {
			c.Answered, c.SlowestMS, c.actors = c.Answered+1, max(c.SlowestMS, a.wait.Seconds()*1000), include(c.actors, a.actor)
		}
	}
}

func include(set []Actor, actors ...Actor) []Actor {
	for _, actor := range actors {
		if !slices.ContainsFunc(set, func(a Actor) bool { return a.ID == actor.ID }) {
			set = append(set, actor)
		}
	}
	return set
}
