package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	hotKeys     = 6   // destroyed and moved about once a second each
	warmKeys    = 60  // live for tens of seconds, and sometimes sleep
	residents   = 12  // of each datacenter; never destroyed or moved
	maxInFlight = 800 // for each datacenter, and again for its residents
	stormEvery  = 500 * time.Millisecond
)

func residentKey(dc string, i int) string { return fmt.Sprintf("%s/resident %s %d", hooked, dc, i) }

// residence is the fixed home of a resident's key, and "" for other keys. The answer to an inner call is judged with no key.
func residence(key string) string {
	if words := strings.Fields(key); len(words) > 1 && words[0] == hooked+"/resident" {
		return words[1]
	}
	return ""
}

func stormKey(key string) bool { return strings.HasPrefix(key, hooked+"/storm ") }

// numbered makes keys of both actor names, with characters that need escaping.
func numbered(family string, i int) string {
	if i%3 == 0 {
		return fmt.Sprintf("%s/%s/é?%%%d", bare, family, i)
	}
	return fmt.Sprintf("%s/%s %d", hooked, family, i)
}

// A load starts stories, each of a request or a few, at a steady rate whether or not earlier ones are answered.
type load struct {
	*recorder
	stories sync.WaitGroup
	due     atomic.Int64
	skipped atomic.Int64
	seen    sync.Map // key to the ID that anyone last heard for it
}

func (l *load) run(ctx context.Context, o options) {
	for i, dc := range l.dcs {
		stream := func(n uint64) *rand.Rand { return rand.New(rand.NewPCG(o.seed, uint64(i+1)<<8|n)) }
		l.every(ctx, time.Second*8/7/time.Duration(o.rate), stream(0), func(rng *rand.Rand, n int) { l.mixed(ctx, rng, dc, n) })
		l.every(ctx, time.Second*8/time.Duration(o.rate), stream(1), func(rng *rand.Rand, _ int) { l.resident(rng, dc, dc) })
		for j := range uint64(2) {
			l.stories.Go(func() { l.keepWriting(ctx, stream(6+j), dc) })
		}
		for j := range uint64(4) {
			l.every(ctx, stormEvery, stream(2+j), func(rng *rand.Rand, _ int) {
				l.ask(rng, dc, op{Kind: pick(rng, create, create, add), Key: fmt.Sprintf("%s/storm %d", hooked, l.now()/stormEvery)})
			})
		}
	}
	l.runLive(ctx, o)
	l.stories.Wait()
	if l.Stories, l.Skipped = l.due.Load(), l.skipped.Load(); l.Skipped > 0 {
		log.Printf("the recorder was short of CPU, and left out %d of %d stories", l.Skipped, l.Stories)
	}
}

func (l *load) every(ctx context.Context, gap time.Duration, rng *rand.Rand, story func(rng *rand.Rand, n int)) {
	l.stories.Go(func() {
		slots := make(chan struct{}, maxInFlight)
		for n, due := 0, time.Now(); sleep(ctx, time.Until(due)); n, due = n+1, due.Add(gap) {
			own := rand.New(rand.NewPCG(rng.Uint64(), 0))
			l.due.Add(1)
			if behind(due) {
				l.skipped.Add(1)
				continue
			}
			select {
			case slots <- struct{}{}:
				l.stories.Go(func() {
					story(own, n)
					<-slots
				})
			default:
			}
		}
	})
}

// keepWriting is never left out, so that a cut-off datacenter is asked to write however short of CPU the recorder is.
func (l *load) keepWriting(ctx context.Context, rng *rand.Rand, dc string) {
	for sleep(ctx, 500*time.Millisecond) {
		l.ask(rng, dc, op{Kind: add, Key: residentKey(dc, rng.IntN(residents))})
	}
}

// behind reports whether this process is so short of CPU that another story would only keep it from reading the answers to the last.
func behind(due time.Time) bool {
	const late = 200 * time.Millisecond
	if time.Since(due) < late {
		runtime.Gosched() // to wait as long as they do
	}
	return time.Since(due) >= late
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// ask sends a request from dc, by either interface.
func (l *load) ask(rng *rand.Rand, dc string, request op) *op {
	o := l.send(l.from(rng, dc, request))
	if o.ok() {
		l.seen.Store(o.Key, o.ID)
	}
	return o
}

func (l *load) from(rng *rand.Rand, dc string, request op) op {
	request.DC, request.Node = dc, ""
	if rng.IntN(2) == 0 {
		request.Node = pick(rng, l.nodes[dc]...).Name
	}
	return request
}

func (l *load) mixed(ctx context.Context, rng *rand.Rand, dc string, n int) {
	switch p := rng.IntN(100); {
	case p < 45:
		l.contend(ctx, rng, dc, numbered("hot", rng.IntN(hotKeys)))
	case p < 90:
		l.contend(ctx, rng, dc, numbered("warm", rng.IntN(warmKeys)))
	case p < 98:
		l.resident(rng, dc, pick(rng, l.dcs...))
	default:
		l.private(ctx, rng, dc, numbered("private-"+dc, n))
	}
}

func (l *load) resident(rng *rand.Rand, dc, home string) {
	kind := pick(rng, add, add, add, get, create, lookup, consistent)
	if rng.IntN(30) == 0 {
		kind = reschedule
	}
	l.ask(rng, dc, op{Kind: kind, Key: residentKey(home, rng.IntN(residents))})
}

// contend does anything at all to a key that everyone uses, and perhaps repeats it later from somewhere else.
func (l *load) contend(ctx context.Context, rng *rand.Rand, dc, key string) {
	request := op{Key: key, Kind: pick(rng, add, add, add, add, add, get, get, create, create, consistent, consistent, lookup, fail)}
	switch p := rng.IntN(1000); {
	case p < 5:
		request.Kind = destroy
	case p < 12:
		request.Kind, request.To = move, pick(rng, l.dcs...)
	case p < 22:
		request.Kind = reschedule
	}
	if request.Kind != create && request.Kind != lookup && request.Kind != consistent {
		request.Keyed = rng.IntN(3) == 0
		if id, ok := l.seen.Load(key); rng.IntN(3) == 0 && ok {
			request.Pin = id.(string)
		}
	}
	if request.call() {
		request.NoCreate = rng.IntN(5) == 0
		if rng.IntN(20) == 0 {
			request.Work = time.Duration(rng.IntN(20)) * time.Millisecond
		}
	}
	if (request.call() || request.Kind == create) && rng.IntN(5) == 0 {
		request.To = pick(rng, l.dcs...)
	}
	if (request.Kind == add || request.Kind == fail) && in(key, room) {
		l.enliven(rng, &request)
	}
	o := l.ask(rng, dc, request)
	if !o.Keyed || o.Kind == get || o.Kind == fail || o.target() == "" && !o.call() {
		return
	}
	if (o.Maybe || !o.call() || rng.IntN(3) == 0) && sleep(ctx, pick(rng, 0, 100*time.Millisecond, time.Second, 4*time.Second)) {
		request.Repeats, request.Pin = o.N, o.target()
		if request.Stream != nil && rng.IntN(2) == 0 {
			request.Stream = nil
		}
		l.ask(rng, pick(rng, l.dcs...), request)
	}
}

// private uses a key once and leaves it alone, so that nothing else can explain or repair what the end finds there.
func (l *load) private(ctx context.Context, rng *rand.Rand, dc, key string) {
	made := l.ask(rng, dc, op{Kind: create, Key: key, To: pick(rng, "", pick(rng, l.dcs...))})
	if !made.ok() || rng.IntN(4) == 0 {
		return
	}
	l.ask(rng, pick(rng, l.dcs...), op{Kind: add, Key: key, Pin: made.ID})
	if ctx.Err() != nil {
		return
	}
	change := op{Kind: pick(rng, destroy, move, reschedule), Key: key, Keyed: rng.IntN(3) == 0}
	if change.Kind == move {
		change.To = pick(rng, l.dcs...)
	}
	if o := l.ask(rng, pick(rng, l.dcs...), change); o.Keyed && ctx.Err() == nil {
		change.Repeats, change.Pin = o.N, made.ID
		l.ask(rng, pick(rng, l.dcs...), change)
	}
	if rng.IntN(2) == 0 && ctx.Err() == nil {
		l.ask(rng, pick(rng, l.dcs...), pick(rng, op{Kind: add, Key: key, Pin: made.ID}, op{Kind: add, Key: key, NoCreate: true}))
	}
}
