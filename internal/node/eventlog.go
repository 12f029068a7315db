package node

import (
	"context"
	"log/slog"
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/wire"
)

const (
	eventLogEvery = time.Second
	// What happens to requests is logged as a count, this often.
	sumUpEvery = 10 * time.Second
)

// notable has those of a leader's events that an operator should be able to find afterwards.
var notable = map[event.Name]struct {
	level   slog.Level
	message string
}{
	event.HostLapsed:      {slog.LevelWarn, "a host's lease lapsed: its actors will wake elsewhere"},
	event.DataLost:        {slog.LevelError, "the shard lost data: its actors here keep what is left of their state, and will be told"},
	event.SaveLost:        {slog.LevelError, "a host has saved more than the shard's disks have: the shard stops, and rejoins"},
	event.Rejoined:        {slog.LevelInfo, "the shard has resynced with the other datacenters, and serves again"},
	event.SurveyedForFeed: {slog.LevelInfo, "the shard is too far behind another datacenter, and copies its bindings"},
}

func (l *leader) note(e event.Name) {
	l.node.metrics.note(e)
	if line, ok := notable[e]; ok {
		l.node.log.Log(context.Background(), line.level, line.message, "shard", l.shard)
	}
}

// eventLogger logs the changes that no one place in the node sees happen.
type eventLogger struct {
	*node
	waiting  string
	cutOff   map[wire.DC]bool
	gateways gateway.Stats
	budgeted budget.Stats
}

// eventLog runs until either context ends. What follows from stopping is no news.
func (n *node) eventLog(stop, failed context.Context) {
	c := eventLogger{node: n, waiting: "starting", cutOff: map[wire.DC]bool{}}
	look, sumUp := wakeup.Tick(failed, eventLogEvery), wakeup.Tick(failed, sumUpEvery)
	for {
		select {
		case <-stop.Done():
			return
		case <-failed.Done():
			return
		case <-look:
			c.readiness()
			c.reach()
			c.background()
			n.warnings.sample(n.gatewayStats())
		case <-sumUp:
			c.requests()
		}
	}
}

func (c *eventLogger) readiness() {
	switch err := c.Ready(); {
	case err == nil && c.waiting != "":
		c.log.Info("ready")
		c.waiting = ""
	case err != nil && err.Error() != c.waiting:
		c.log.Warn("not ready", "because", err)
		c.waiting = err.Error()
	}
}

func (c *eventLogger) reach() {
	for i, d := range c.nodes().Datacenters {
		dc := wire.DC(i)
		cutOff := c.view.Load().CutOff(dc)
		if cutOff && !c.cutOff[dc] && !d.Retired {
			c.log.Warn("cannot reach a datacenter", "dc", d.Name)
		} else if !cutOff && c.cutOff[dc] {
			c.log.Info("reaches a datacenter again", "dc", d.Name)
		}
		c.cutOff[dc] = cutOff
	}
}

// background tells of a second in which calls were held back, with what shows where they waited.
func (c *eventLogger) background() {
	before := c.budgeted
	if c.budgeted = c.budget.Stats(clock.Now()); c.budgeted.Yielded == before.Yielded {
		return
	}
	_, buffered := c.store.Memory()
	c.log.Info("background work stood aside for calls", "for", (c.budgeted.Yielded - before.Yielded).Round(time.Millisecond),
		"background_took", (c.budgeted.Spent - before.Spent).Round(time.Millisecond), "call_delay", c.budgeted.Delay.Round(time.Millisecond),
		"uncommitted_bytes", c.memory.commits.Used()/commitCopies, "unflushed_bytes", buffered)
}

func (c *eventLogger) requests() {
	before := c.gateways
	c.gateways = c.gatewayStats()
	for i, cause := range gateway.Causes {
		if count := c.gateways.Refusals[i] - before.Refusals[i]; count > 0 {
			c.log.Warn("refused requests for overload", "cause", cause, "count", count)
		}
	}
	for i, code := range gateway.Codes {
		count := c.gateways.Errors[i] - before.Errors[i]
		if count > 0 && (&wire.Error{Code: code}).Retryable() && code != wire.CodeStaleActor && code != wire.CodeOverloaded {
			c.log.Warn("failed requests", "code", code, "count", count)
		}
	}
}
