// Package actortest runs actors in memory, for unit tests. It needs no cluster, sockets or disks.
//
//	h := actortest.NewHost(counter.Kind())
//	defer h.Close()
//	reply, err := h.Actor("counter", "a").Call("add", nil)
//
// The host is the one that [actor.Serve] runs, so handlers meet the same limits, hooks and rollbacks.
// Only their home, their gateway and the clocks are stand-ins. Errors are a [*client.Error], as a caller's would be.
//
// Each method returns once all that it set going has been saved, so a test has nothing to wait for.
// Alarms run, and idle actors sleep, only in [Host.Advance]. Handlers must read the time from [actor.Context.Now]
// to see it move. A handler that blocks is still given up on after its kind's CallTimeout, of real time.
//
// A Host, with its actors and connections, is for one goroutine. Any number of Hosts may run at once.
package actortest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/sdkcore/harness"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

const (
	term, session = 1, 1
	forever       = 200 * 365 * 24 * time.Hour
	// maxRings bounds the alarms that run at one instant.
	maxRings = 100_000
)

var node = wire.NodeAddr(0, 0)

// Host runs some kinds of actor, and keeps their state.
type Host struct {
	host    harness.Host
	actors  map[string]*Actor            // by full key
	answers map[uint64]func(*wire.Reply) // by the seq of a request
	stream  *inflow
	subject string
	numbers uint64 // for seqs and IDs

	stirred chan struct{} // a frame has been sent, or a handler has returned

	mu      sync.Mutex // for the rest, which handlers reach too
	frames  []wire.Frame
	wall    time.Time
	uptime  time.Duration
	waiting time.Time // since when, really, if the test is waiting for handlers
}

// NewHost returns a host with no actors, whose clock says midnight UTC on 1 January 2000. It panics if a kind is invalid.
func NewHost(kinds ...actor.Kind) *Host {
	h := &Host{
		actors: map[string]*Actor{}, answers: map[uint64]func(*wire.Reply){}, stirred: make(chan struct{}, 1),
		wall: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC),
	}
	var err error
	h.host, err = harness.NewHost(harness.World{
		Name: "test-host", Datacenter: datacenter, Now: h.now, Wall: h.Now, Send: h.post,
		Go: func(handler func()) {
			go func() {
				defer h.stir()
				handler()
			}()
		},
	}, kinds)
	if err != nil {
		panic(fmt.Sprint("actortest: ", err))
	}
	h.tell(&wire.Lease{Term: term, Session: session, Duration: int64(forever), ClusterVersion: wire.NewestVersion, TakesEphemeral: true})
	return h
}

// Close puts every actor to sleep, as a host that shuts down does. The Host must not be used afterwards.
func (h *Host) Close() {
	for _, a := range h.all() {
		a.Sleep()
	}
	h.host.Do((*host.Shard).Close)
}

// Actor returns the handle of a key. A name that is not in the default namespace is given as "namespace/name".
// The actor is created by its first call or connection.
func (h *Host) Actor(name, key string) *Actor {
	if !strings.Contains(name, "/") {
		name = "default/" + name
	}
	return h.actor(name + "/" + key)
}

// SetSubject says who makes the test's calls from now on, as a token's "sub" does: see [actor.Context.Subject].
// A socket keeps the subject that it was opened with.
func (h *Host) SetSubject(subject string) { h.subject = subject }

func (h *Host) actor(key string) *Actor {
	if h.actors[key] == nil {
		h.actors[key] = &Actor{h: h, key: key}
	}
	return h.actors[key]
}

func (h *Host) all() (actors []*Actor) {
	for _, key := range slices.Sorted(maps.Keys(h.actors)) {
		actors = append(actors, h.actors[key])
	}
	return actors
}

// Now returns the time that handlers see.
func (h *Host) Now() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.wall
}

// Advance moves the clock on. On the way each alarm runs, and each idle actor goes to sleep, at its own time.
// Tasks run until they wait or end. If a step blocks for a second of real time, the clock goes on without waiting for any.
// Advance(0) runs the tasks, and the alarms that are due already. It panics if those go on setting others that are.
func (h *Host) Advance(d time.Duration) {
	end := h.Now().Add(max(d, 0))
	for rings, patient := 0, true; ; rings++ {
		patient = patient && h.runTasks()
		a, due := h.nextAlarm()
		switch now := h.Now(); {
		case rings == maxRings:
			panic(fmt.Sprintf("actortest: alarms have run %d times at %v, and more are due", rings, now))
		case a != nil && !due.After(now):
			a.ring()
		case now.Before(end):
			step := min(end.Sub(now), h.untilTimer())
			if a != nil {
				step = min(step, due.Sub(now))
			}
			h.pass(step)
			rings = 0
		default:
			return
		}
	}
}

func (h *Host) nextAlarm() (first *Actor, at time.Time) {
	for _, a := range h.actors {
		if due, ok := a.due(); ok && (first == nil || due.Before(at) || due.Equal(at) && a.key < first.key) {
			first, at = a, due
		}
	}
	return first, at
}

func (h *Host) untilTimer() (d time.Duration) {
	h.host.Do(func(core *host.Shard, now time.Duration) { d = max(0, core.NextTimer()-now) })
	return d
}

func (h *Host) pass(d time.Duration) {
	h.mu.Lock()
	h.wall, h.uptime = h.wall.Add(d), h.uptime+d
	h.mu.Unlock()
	h.settle(func() { h.host.Do((*host.Shard).Tick) })
}

// settle sets something going, and plays the home and the gateway until every actor is at rest.
// The host's own clock runs meanwhile, so that handlers' deadlines pass.
func (h *Host) settle(start func()) {
	h.setWaiting(time.Now())
	defer h.setWaiting(time.Time{})
	ticks := time.NewTicker(host.TickEvery)
	defer ticks.Stop()
	for start(); ; {
		var busy bool // read first: an actor sends its last frame before it rests
		h.host.Do(func(core *host.Shard, _ time.Duration) { busy = core.Busy() })
		frames := h.takeFrames()
		for _, f := range frames {
			h.receive(f.Body)
		}
		switch {
		case len(frames) > 0:
			continue
		case !busy:
			return
		}
		select {
		case <-h.stirred:
		case <-ticks.C:
			h.flow()
			h.host.Do((*host.Shard).Tick)
		}
	}
}

func (h *Host) now() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.uptime + h.waited()
}

// waited is in whole milliseconds, so that quick handlers take no time at all.
func (h *Host) waited() time.Duration {
	if h.waiting.IsZero() {
		return 0
	}
	return time.Since(h.waiting).Truncate(time.Millisecond)
}

func (h *Host) setWaiting(since time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.uptime, h.waiting = h.uptime+h.waited(), since
}

// post takes a frame from the host, which may go on to change it.
func (h *Host) post(f wire.Frame) {
	f, err := wire.ParseFrame(f.Append(nil)[wire.LengthSize:])
	if err != nil {
		panic(err)
	}
	h.mu.Lock()
	h.frames = append(h.frames, f)
	h.mu.Unlock()
	h.stir()
}

func (h *Host) takeFrames() (frames []wire.Frame) {
	h.mu.Lock()
	defer h.mu.Unlock()
	frames, h.frames = h.frames, nil
	return frames
}

func (h *Host) stir() {
	select {
	case h.stirred <- struct{}{}:
	default:
	}
}

func (h *Host) tell(m wire.Message) {
	h.host.Do(func(core *host.Shard, now time.Duration) { core.Receive(now, wire.Frame{From: node, Body: m}) })
}

func (h *Host) number() uint64 {
	h.numbers++
	return h.numbers
}
