package bench

import (
	"context"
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
		0:                  report.MaxWait,
		20 * time.Second:   20*time.Second + report.MaxWait,
		2 * refusalTimeout: refusalTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &generator{w: new(workload.Workload), zero: time.Now().Add(-time.Hour), history: check.NewHistory(check.Run{})}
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
