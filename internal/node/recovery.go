package node

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/wire"
)

// recoveryLogEvery is how often at most a leader logs its work on the actors of a loss.
const recoveryLogEvery = 2 * time.Second

func newRecoverySteps() *prometheus.CounterVec {
	steps := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "berth_loss_steps_total", Help: "What this node's leaders have done for actors whose home or state was lost.",
	}, []string{"step"})
	for step := range (recovery.Counts{}) {
		steps.WithLabelValues(recovery.Step(step).String())
	}
	return steps
}

// recoveryLog turns one leader's reports into metrics, and into lines of the log.
type recoveryLog struct {
	last, unlogged recovery.Counts
	loggedAt       time.Duration
}

// count takes a report. One that is the first of its term counts from nothing.
func (g *recoveryLog) count(steps *prometheus.CounterVec, counts recovery.Counts, firstOfTerm bool) {
	for step, n := range counts {
		if !firstOfTerm && n >= g.last[step] { // a shard that must rejoin starts over within its term
			n -= g.last[step]
		}
		if n > 0 {
			g.unlogged[step] += n
			steps.WithLabelValues(recovery.Step(step).String()).Add(float64(n))
		}
	}
	g.last = counts
}

// log tells of the steps since the last line, if there are any and that is old enough.
func (g *recoveryLog) log(to *slog.Logger, now time.Duration, shard wire.Shard, r recovery.Report) {
	if g.unlogged == (recovery.Counts{}) || now < g.loggedAt+recoveryLogEvery {
		return
	}
	fields := []any{"shard", shard, "under_way", r.UnderWay, "queueing", r.Queueing.Round(time.Millisecond)}
	for step, n := range g.unlogged {
		if n > 0 {
			fields = append(fields, recovery.Step(step).String(), n)
		}
	}
	to.Info("recovers actors after a loss", fields...)
	g.unlogged, g.loggedAt = recovery.Counts{}, now
}
