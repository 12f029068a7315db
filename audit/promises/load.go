//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	hotKeys = 20 // the first half are never destroyed
	ownKeys = 60 // in each datacenter; never destroyed or moved, and about half asleep
)

func pick[V any](from []V) V         { return from[rand.N(len(from))] }
func chance(p float64) bool          { return rand.Float64() < p }
func hotKey(i int) string            { return fmt.Sprintf("%c/hot-%d", "abqhs"[i%5], i/5) }
func ownKey(dc string, i int) string { return fmt.Sprintf("%c/own-%s-%d", "aq"[i%2], dc, i) }
func (r *run) freshKey() string      { return fmt.Sprintf("%c/fresh-%d", "bbqh"[rand.N(4)], r.ops.Add(1)) }

func (r *run) idOf(key string) string { id, _ := r.lastID.Load(key); s, _ := id.(string); return s }

// somewhere is mostly where the faults are.
func (r *run) somewhere() string {
	if len(r.focus) > 0 && chance(0.75) {
		return pick(r.focus)
	}
	return pick(dcs)
}

func viaSDK(p float64) string { return map[bool]string{true: "sdk"}[chance(p)] }

// every runs f so many times a second, however long each takes, until the load stops.
// An untimed run leaves calls out while over a second's worth are under way, or a slow machine would never catch up with its load.
func (r *run) every(perSecond float64, f func()) {
	var underWay atomic.Int64
	r.busy.Go(func() {
		for next := now(); !r.stopped.Load(); time.Sleep(next - now()) {
			if !r.rec.Untimed || float64(underWay.Load()) < perSecond+8 {
				underWay.Add(1)
				r.busy.Go(func() { f(); underWay.Add(-1) })
			}
			next = max(next, now()-sec/10) + T(rand.ExpFloat64()*float64(sec)/perSecond)
		}
	})
}

func each[V any](all []V, f func(V)) {
	var wg sync.WaitGroup
	slots := make(chan bool, 200)
	for _, v := range all {
		slots <- true
		wg.Go(func() { f(v); <-slots })
	}
	wg.Wait()
}

// probes are what progress is judged on. They go to a ready node, once, with no retry.
func (r *run) probes() {
	each(dcs, func(dc string) {
		each(rand.Perm(ownKeys), func(i int) {
			within(r.eventually(patience), func() bool { return r.send(Attempt{Kind: "add", Class: "setup", Key: ownKey(dc, i), DC: dc}).ok() })
		})
	})
	time.Sleep(sec) // a routine lookup may lag a create (K9), so the probes' keys must first have reached every datacenter
	for _, dc := range dcs {
		r.every(map[bool]float64{true: 60, false: 15}[slices.Contains(r.focus, dc)], func() {
			a := Attempt{Kind: pick([]string{"add", "add", "add", "get", "get", "create"}), Class: "own", Key: ownKey(dc, rand.N(ownKeys)), DC: dc, To: dc}
			if chance(0.02) {
				a.Kind = "reschedule"
			}
			if a.call() && chance(0.3) {
				a.Pin = r.idOf(a.Key)
			}
			a.Node = viaSDK(0.25)
			r.send(a)
		})
		r.every(5, func() {
			if len(dcs) > 1 {
				home := pick(except(dc))
				r.send(Attempt{Kind: "add", Class: "far", Key: ownKey(home, rand.N(ownKeys)), DC: dc, To: home, Node: viaSDK(0.25)})
			}
		})
		r.every(4, func() {
			r.send(Attempt{Kind: "lookup", Class: "look", Key: ownKey(pick(dcs), rand.N(ownKeys)), DC: dc, To: dc})
		})
		r.every(4, func() { r.send(Attempt{Kind: "create", Class: "new", Key: r.freshKey(), DC: dc, To: dc}) })
	}
}

// contend is the load that safety is judged on.
func (r *run) contend() {
	r.every(130, func() { i := rand.N(hotKeys); r.mixed(hotKey(i), i >= hotKeys/2, 0.015) })
	r.every(60, func() { i := rand.N(120); r.mixed(fmt.Sprintf("%c/warm-%d", "qqh"[i%3], i), i >= 60, 0.06) }) // mostly asleep
	r.every(3, func() {
		r.repeat(Attempt{Order: Order{Fat: 30_000 + rand.N(90_000)}, Kind: "add", Class: "hot", Key: fmt.Sprint("q/fat-", rand.N(4)), DC: r.somewhere(), Keyed: true})
	})
	r.every(0.7, func() {
		r.repeat(Attempt{Kind: "move", Class: "hot", Key: fmt.Sprint("q/fat-", rand.N(4)), DC: pick(dcs), To: r.somewhere()})
	})
	r.every(5, r.life)
	r.every(6, r.alarm)
	r.every(3, func() { i := rand.N(hotKeys/5)*5 + 4; r.socket(hotKey(i), r.somewhere(), rand.N(12*sec)/2) })
	r.every(1.5, func() { r.socket(fmt.Sprint("s/room-", rand.N(6)), r.somewhere(), rand.N(12*sec)) })
	r.every(0.5, func() {
		r.repeat(Attempt{Kind: pick([]string{"move", "reschedule"}), Class: "hot", Key: fmt.Sprint("s/room-", rand.N(6)), DC: pick(dcs), To: r.somewhere()})
	})
}

// mixed makes any one request of a key. Rare is the share of moves.
func (r *run) mixed(key string, mortal bool, rare float64) {
	a := Attempt{Class: "hot", Key: key, DC: r.somewhere()}
	switch p := rand.Float64(); {
	case p < rare && mortal:
		a.Kind = "destroy"
	case p > 1-rare:
		a.Kind, a.To = "move", r.somewhere()
	case p > 1-2*rare:
		a.Kind = "reschedule"
	case chance(0.06):
		a.Kind = pick([]string{"fail", "stream", "relay", "relay"})
		a.Seq, a.Relation = 1+rand.N(4), fmt.Sprint("q/inner-", rand.N(20))
	default:
		a.Kind = pick([]string{"add", "add", "add", "add", "add", "get", "get", "get", "create", "auth", "lookup", "inspect"})
	}
	if a.call() || a.change() {
		if a.Keyed = a.Kind != "get" && a.Kind != "stream" && chance(0.5); chance(0.4) {
			a.Pin = r.idOf(a.Key)
		}
		if a.Kind == "add" && chance(0.08) {
			a.Pad = pick([]int{300, 2_000, 5_000, 40_000, 300_000})
		}
		if a.call() && chance(0.05) {
			a.Work = rand.N(60 * ms)
		}
		a.NoCreate = a.call() && a.Pin == "" && chance(0.1)
	}
	if a.Kind != "stream" && a.Kind != "inspect" {
		a.Node = viaSDK(0.25)
	}
	if a.Node == "" && a.Kind != "inspect" && chance(0.08) {
		a.Timeout = 50*ms + rand.N(700*ms)
	}
	r.repeat(a)
}

// repeat makes a request, and repeats it as the documents say to: from anywhere, at the same time, and when there is no need.
func (r *run) repeat(a Attempt) *Attempt {
	a.Op = r.ops.Add(1)
	wait := patience
	if chance(0.05) {
		wait = rand.N(400 * ms)
	}
	if twin := a; a.Keyed && a.Pin != "" && chance(0.1) {
		twin.DC, twin.Node = pick(dcs), viaSDK(0.4)
		r.busy.Go(func() { r.send(twin) })
	}
	got := r.sendFor(a, wait)
	for try := 0; a.Keyed && try < 3 && (got.Outcome == "maybe" || got.ok() && chance(map[bool]float64{true: 0.6, false: 0.15}[a.Pad > 0 || a.change()])); try++ {
		if a.Pin == "" {
			a.Pin = got.ID
		}
		if a.DC, a.Node, a.Timeout = pick(dcs), viaSDK(0.4), 0; a.Pin == "" && a.Kind != "add" {
			break
		}
		if got.ok() && !r.stopped.Load() {
			time.Sleep(pick([]T{0, 100 * ms, sec, 4 * sec}))
		}
		got = r.send(a)
	}
	if got.ok() && (got.change() || got.Kind == "add" && chance(0.1)) {
		r.chase(got)
	}
	if got.ok() && got.Keyed && got.Kind == "add" && chance(0.03) {
		r.send(Attempt{Kind: "add", Class: "hot", Key: a.Key, Pin: got.ID, Keyed: true, Reuses: a.Op, DC: pick(dcs)})
	}
	return got
}

// chase looks for the past, the moment that a change is acknowledged.
func (r *run) chase(a *Attempt) {
	each(dcs, func(dc string) {
		if dc == a.Home || chance(0.3) {
			r.busy.Go(func() { r.send(Attempt{Kind: "get", Class: "hot", Key: a.Key, Pin: a.ID, DC: dc}) })
			if !a.call() {
				r.send(Attempt{Kind: "auth", Class: "hot", Key: a.Key, DC: dc})
			}
		}
	})
}

// life races for a fresh key, may move or destroy it, and later asks the local copies.
func (r *run) life() {
	key := r.freshKey()
	each(dcs, func(dc string) {
		if chance(0.6) {
			time.Sleep(rand.N(80 * ms))
			a := Attempt{Kind: pick([]string{"create", "add"}), Class: "life", Key: key, DC: dc, Node: viaSDK(0.25)}
			if chance(0.3) {
				a.Place = r.somewhere()
			}
			if r.send(a).ok() && chance(0.5) {
				r.send(Attempt{Kind: "auth", Class: "life", Key: key, DC: pick(dcs)})
			}
		}
	})
	for _, kind := range []string{"move", "destroy"} {
		if id := r.idOf(key); id != "" && chance(0.4) {
			if a := r.send(Attempt{Kind: kind, Class: "life", Key: key, Pin: id, Keyed: true, To: r.somewhere(), DC: pick(dcs)}); a.ok() && chance(0.5) {
				r.chase(a)
			}
		}
	}
	if !r.stopped.Load() {
		time.Sleep(5100 * ms)
		r.send(Attempt{Kind: "lookup", Class: "life", Key: key, DC: pick(dcs)})
	}
}

// alarm sets some on a key that nothing else calls, and may then cancel one, or disturb the actor.
func (r *run) alarm() {
	key, dc := fmt.Sprintf("%c/alarm-%d", "qqh"[rand.N(3)], r.ops.Add(1)), r.somewhere()
	var got *Attempt
	for range 1 + rand.N(3) {
		got = r.send(Attempt{Order: Order{Name: fmt.Sprint("alarm-", rand.N(3)), In: rand.N(7 * sec)}, Kind: "set", Class: "alarm", Key: key, DC: dc})
	}
	if got.ok() && chance(0.6) {
		time.Sleep(rand.N(2 * sec))
		r.send(Attempt{Order: Order{Name: got.Name}, Kind: pick([]string{"cancel", "move", "move", "reschedule", "destroy"}), Class: "alarm",
			Key: key, Pin: got.ID, DC: dc, To: r.somewhere()})
	}
}

// storm has every datacenter call one new key at once, and may destroy or move it while they do.
func (r *run) storm(callers int) {
	key := r.freshKey()
	var once sync.Once
	each(rand.Perm(callers), func(i int) {
		time.Sleep(rand.N(200 * ms))
		a := Attempt{Kind: "add", Class: "storm", Key: key, DC: dcs[i%len(dcs)], Keyed: chance(0.3), Node: viaSDK(0.3)}
		if chance(0.1) {
			a.Place = pick(dcs)
		}
		if a.Node == "" && chance(0.15) {
			a.Timeout = 100*ms + rand.N(sec)
		}
		if got := r.repeat(a); got.ok() {
			once.Do(func() {
				if chance(0.5) {
					r.repeat(Attempt{Kind: pick([]string{"destroy", "move"}), Class: "hot", Key: key, Pin: got.ID, DC: got.DC, To: pick(dcs)})
				}
			})
		}
	})
}

// sweep reads every key until it has an answer: first the truth, then the state.
func (r *run) sweep(class string, from []string) {
	keys := map[string]bool{}
	r.locked(func() {
		for _, a := range r.rec.Attempts {
			if keys[a.Key] = true; a.Kind == "relay" || a.Kind == "start" && a.Relation != "" {
				keys[a.Relation] = true
			}
		}
	})
	var all []string
	for key := range keys {
		all = append(all, key)
	}
	var held, holding []string
	if class == "sweep" {
		r.locked(func() { holding = r.released.mayHold(&r.rec) })
	}
	r.readAll(all, class, from, func(a *Attempt) bool {
		if a.Code != "held_for_restore" || len(holding) == 0 {
			return a.ok() || !a.Retryable
		}
		r.locked(func() { held = append(held, a.Key) })
		return true
	})
	if len(held) > 0 {
		r.releaseEmptied(holding, held, class, from)
	}
}

// readAll reads each key until an answer is final, or its time is up.
func (r *run) readAll(keys []string, class string, from []string, final func(*Attempt) bool) {
	end := now() + 40*sec
	if r.rec.Untimed {
		end = now() + 180*sec
	}
	each(keys, func(key string) {
		within(max(end-now(), ms), func() bool {
			a := r.send(Attempt{Kind: "auth", Class: class, Key: key, DC: pick(from)})
			if a.ok() {
				a = r.send(Attempt{Kind: "get", Class: class, Key: key, Pin: a.ID, DC: pick(from)})
			}
			done := final(a) && (!r.rec.Untimed || a.Reply == nil || !a.Reply.Owes)
			if !done {
				time.Sleep(sec)
			}
			return done
		})
	})
}

func (r *run) list(dc string) (all []string) {
	for cursor := ""; ; {
		var page struct {
			Actors []struct{ Name, Key, ID, Home string }
			Cursor string
		}
		path := strings.TrimSuffix("/v1/namespaces/default/actors?limit=300&cursor="+url.QueryEscape(cursor), "&cursor=")
		if !within(r.eventually(20*sec), func() bool { return r.fetch(dc, path, &page) == nil }) {
			r.saw("R8", "%s cannot list its actors", dc)
			return nil
		}
		for _, a := range page.Actors {
			all = append(all, a.Name+"/"+a.Key+" "+a.ID)
		}
		if cursor = page.Cursor; cursor == "" {
			return all
		}
	}
}

// finish stops the load, waits for alarms and close hooks, and reads everything.
func (r *run) finish() {
	r.stopped.Store(true)
	r.busy.Wait()
	dcs = append(except(r.retired...), r.added...)
	if !within(r.eventually(60*sec), func() bool { return !slices.ContainsFunc(dcs, func(dc string) bool { return !r.allReady(dc) }) }) {
		r.saw("R8", "a minute after the last fault, not every node is ready: %q", r.problems(dcs[0]))
	}
	r.awaitTasks()
	r.phase(Phase{Name: "quiet"}, 8*sec, nil)
	r.rec.Quiet = now()
	if r.rec.Outages != nil && len(r.rec.Lost) == 0 {
		r.requireBackups()
	}
	r.sweep("sweep", dcs)
	for _, dc := range dcs {
		r.rec.Listings[dc] = r.list(dc)
	}
	r.rec.Problems = r.problems(dcs[0])
}
