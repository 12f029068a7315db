package limiter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	ms     = time.Millisecond
	target = 50 * ms
)

// A world is one server behind some limiters, in simulated time. Its answers take a while longer to come back.
type world struct {
	limiters          []Limiter // each request goes through any one
	loads             []int
	service, distance time.Duration
	handler           time.Duration // a tenth of the requests spend this long elsewhere, which is known
	now, busyUntil    time.Duration
	answers           []answer // by time
	random            *rand.Rand
}

type answer struct {
	limiter        int
	sent, at, wait time.Duration
}

type tally struct {
	answered, refused int
	longest           time.Duration // that an admitted request had to queue
}

func newWorld(limiters int, service, distance, handler time.Duration) *world {
	return &world{
		limiters: slices.Repeat([]Limiter{New(target)}, limiters), loads: make([]int, limiters),
		service: service, distance: distance, handler: handler, random: rand.New(rand.NewPCG(1, 2)),
	}
}

// offer sends requests at random times, at a multiple of what the server can carry.
func (w *world) offer(times float64, length time.Duration) (t tally) {
	for end := w.now + length; w.now < end; w.now += time.Duration(w.random.ExpFloat64() * float64(w.service) / times) {
		for ; len(w.answers) > 0 && w.answers[0].at <= w.now; w.answers = w.answers[1:] {
			a := w.answers[0]
			w.limiters[a.limiter].Observe(a.at, a.sent, a.wait, w.loads[a.limiter])
			w.limiters[a.limiter].Done(RequestCost)
			w.loads[a.limiter] -= RequestCost
			t.answered++
		}
		v := w.random.IntN(len(w.limiters))
		if !w.limiters[v].Admits(w.now, w.loads[v]) {
			t.refused++
			continue
		}
		w.busyUntil = max(w.busyUntil, w.now) + w.service
		t.longest = max(t.longest, w.busyUntil-w.now)
		w.loads[v] += RequestCost
		a := answer{limiter: v, sent: w.now, at: w.busyUntil + w.distance, wait: w.busyUntil + w.distance - w.now}
		if w.random.IntN(10) == 0 {
			a.at += w.handler
		}
		i, _ := slices.BinarySearchFunc(w.answers, a, func(a, b answer) int { return int(a.at - b.at) })
		w.answers = slices.Insert(w.answers, i, a)
	}
	return t
}

func eachWorld(t *testing.T, test func(*testing.T, *world)) {
	for name, w := range map[string]*world{
		"near":            newWorld(1, ms/2, 0, 0),
		"slow":            newWorld(1, 10*ms, 0, 0),
		"shared":          newWorld(16, ms/5, 0, 0),
		"shared and slow": newWorld(16, 2*ms, 0, 0),
		"far":             newWorld(1, ms/2, 150*ms, 0),
		"slow handlers":   newWorld(1, ms/2, 0, 2*time.Second),
	} {
		t.Run(name, func(t *testing.T) { test(t, w) })
	}
}

func TestOverloadKeepsTheServerBusyAndItsQueueShort(t *testing.T) {
	for _, times := range []float64{1.2, 2, 5} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			eachWorld(t, func(t *testing.T, w *world) {
				w.offer(0.5, 3*time.Second)
				onset := w.offer(times, 5*time.Second)
				steady := w.offer(times, time.Minute)
				w.offer(0.5, 2*time.Second)
				after := w.offer(0.5, 5*time.Second)
				busy := float64(steady.answered) * w.service.Minutes()
				t.Logf("busy %.3f; longest queue %v at first, then %v", busy, onset.longest, steady.longest)
				if busy < 0.97 || steady.longest > 750*ms || after.refused > 0 {
					t.Errorf("busy %.2f of the time, with a queue of up to %v; refused %d afterwards", busy, steady.longest, after.refused)
				}
			})
		})
	}
}

func TestNothingIsRefusedBelowCapacity(t *testing.T) {
	eachWorld(t, func(t *testing.T, w *world) {
		if refused := w.offer(0.6, 20*time.Second).refused; refused > 0 {
			t.Errorf("refused %d", refused)
		}
	})
}

func TestABurstThatHasDrainedIsNotHeldAgainstTheNext(t *testing.T) {
	for _, work := range []time.Duration{400 * ms, 800 * ms, 3 * time.Second} {
		w := newWorld(1, ms/2, 0, 0)
		w.offer(0.1, 3*time.Second)
		for burst := range 5 {
			if refused := w.offer(100, work/100).refused; refused > 0 {
				t.Errorf("refused %d of burst %d, which is %v of work for an idle server", refused, burst, work)
			}
			w.now = w.busyUntil + 10*ms
		}
	}
}

func TestAWaitThatRefusalsDoNotShortenIsSoonPutUpWith(t *testing.T) {
	for _, more := range []time.Duration{100 * ms, 200 * ms, time.Second} {
		t.Run(more.String(), func(t *testing.T) {
			w := newWorld(1, ms/2, 0, 0)
			w.offer(0.5, 3*time.Second)
			w.distance += more
			seconds := 0
			for second := range 60 {
				if w.offer(0.5, time.Second).refused > 0 {
					seconds = second + 1
				}
			}
			if t.Logf("refused for %d s", seconds); seconds > 30 {
				t.Fail()
			}
		})
	}
}

func TestTheAnswersThatAStallHeldBackShutNothing(t *testing.T) {
	v := New(target)
	v.Observe(ms, 0, ms, 1)
	for i := range 1000 {
		v.Observe(3*time.Second+time.Duration(i)*ms/20, ms, 3*time.Second, 1000-i)
	}
	v.Observe(3*time.Second+roundTime, 3*time.Second, ms, 1)
	if !v.Admits(3*time.Second+roundTime, 1<<20) {
		t.Error("it is shut")
	}
}
