package bench

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// refuser refuses every read of one key for overload, and finds no actor for the others.
type refuser struct{ key string }

func (r refuser) start(_ context.Context, key, _ string, _ client.Request, done func(client.Result, error)) {
	if key == r.key {
		done(client.Result{}, client.ErrOverloaded)
		return
	}
	done(client.Result{}, client.ErrNotFound)
}

func (refuser) close() {}

func TestTheSweepOutlastsRefusalsOnlyWhileOtherReadsAreAnswered(t *testing.T) {
	for othersFor, want := range map[time.Duration]time.Duration{
		0:                report.MaxWait,
		20 * time.Second: 20*time.Second + report.MaxWait,
		2 * repeatFor:    repeatFor,
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &generator{w: new(workload.Workload), zero: time.Now().Add(-time.Hour), history: check.NewHistory(check.Run{})}
			g.Progress = io.Discard
			g.callers[0] = refuser{g.keyName(1)}
			read := func(key workload.Key) *flight {
				f := g.sweepFlight(t.Context(), workload.Op{Verb: workload.LookupAuth, Key: key})
				f.run()
				return f
			}
			began, refused := g.now(), make(chan *flight)
			go func() { refused <- read(1) }()
			for g.now() < began+othersFor {
				time.Sleep(time.Second)
				read(2)
			}
			record := (<-refused).record
			took := record.Answered - began
			if record.Code != check.Overloaded || took < want || took > want+time.Second {
				t.Errorf("with other reads answered for %v, it ended as %v after %v; want a refusal after %v", othersFor, record.Code, took, want)
			}
		})
	}
}

// recovering fails every read of one key in one way until a time, and finds no actor for the others.
type recovering struct {
	key   string
	with  error
	until time.Time
}

func (r recovering) start(_ context.Context, key, _ string, _ client.Request, done func(client.Result, error)) {
	if key == r.key && time.Now().Before(r.until) {
		done(client.Result{}, r.with)
		return
	}
	done(client.Result{}, client.ErrNotFound)
}

func (recovering) close() {}

func TestTheSweepTellsASlowRecoveryFromOneThatNeverEnds(t *testing.T) {
	for _, c := range []struct {
		with   error
		lasts  time.Duration
		failed bool
		late   int
	}{
		{client.ErrUnavailable, repeatFor / 2, false, 1},
		{client.ErrTimeout, repeatFor / 2, false, 1},
		{client.ErrOverloaded, repeatFor / 2, false, 0},
		{client.ErrUnavailable, 2 * repeatFor, true, 0},
		{client.ErrStateLost, time.Second, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &generator{w: new(workload.Workload), zero: time.Now().Add(-time.Hour), history: check.NewHistory(check.Run{})}
			g.Progress, g.callers[0] = io.Discard, recovering{g.keyName(1), c.with, time.Now().Add(c.lasts)}
			read := func(key workload.Key) *flight {
				f := g.sweepFlight(t.Context(), workload.Op{Verb: workload.LookupAuth, Key: key})
				f.run()
				return f
			}
			slow := make(chan *flight)
			go func() { slow <- read(1) }()
			for range c.lasts / time.Second {
				time.Sleep(time.Second)
				read(2)
			}
			if record := (<-slow).record; record.Failed() != c.failed || g.facts.SweptLate != c.late {
				t.Errorf("after %v for %v, it ended as %v, and %d reads count as late", c.with, c.lasts, record.Code, g.facts.SweptLate)
			}
			if err := (&report.Report{Facts: g.facts}).Err(); (err != nil) != (c.late > 0) {
				t.Errorf("with %d late reads the verdict is %v", c.late, err)
			}
		})
	}
}

// mute is a client that never ends a request.
type mute struct{}

func (mute) start(context.Context, string, string, client.Request, func(client.Result, error)) {}
func (mute) close()                                                                            {}

func TestASweepThatIsNeverAnsweredGivesUpAndSaysWhy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 10000
		var log strings.Builder
		g := &generator{
			Slice: Slice{Origins: []workload.DC{0}, Share: Share{Nth: 1, Of: 1}}, zero: time.Now(), history: check.NewHistory(check.Run{}),
			w:    &workload.Workload{Phases: []workload.Phase{{Weights: []float64{1}}}},
			plan: workload.Plan{Population: keys, Touched: keys}, uses: slices.Repeat([]use{rebound}, keys),
		}
		g.Concurrency, g.Progress, g.callers[0] = 4, &lockedWriter{to: &log}, mute{}
		if err := g.sweep(t.Context()); err != nil {
			t.Fatal(err)
		}
		if g.now() > 2*stuckTimeout || !strings.Contains(log.String(), errNeverEnded.Error()) {
			t.Errorf("it took %v, and said:\n%s", g.now(), &log)
		}
		if err := (&report.Report{Facts: g.facts}).Err(); g.facts.Unswept < keys*9/10 || err == nil {
			t.Errorf("%d keys count as unread, and the verdict is %v", g.facts.Unswept, err)
		}
	})
}

type lockedWriter struct {
	sync.Mutex
	to io.Writer
}

func (w *lockedWriter) Write(text []byte) (int, error) {
	w.Lock()
	defer w.Unlock()
	return w.to.Write(text)
}

func TestAWaitSaysWhatItIsForAndWhereItIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		o, never := Output{Progress: &log}, make(chan struct{})
		defer close(never)
		if err := o.within(time.Minute, "a nap", func() { time.Sleep(time.Second) }); err != nil || log.Len() > 0 {
			t.Fatalf("a short wait gave %v, and said %q", err, &log)
		}
		err := o.within(time.Minute, "a reply", func() { <-never })
		if err == nil || !strings.Contains(err.Error(), "a reply") {
			t.Errorf("an endless wait gave %v", err)
		}
		for _, want := range []string{"Still waiting for a reply, after 30s.", t.Name()} {
			if !strings.Contains(log.String(), want) {
				t.Errorf("it did not say %q:\n%s", want, &log)
			}
		}
	})
}
