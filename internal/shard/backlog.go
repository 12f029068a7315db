package shard

import (
	"math"
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

const (
	reportEvery = 50 * time.Millisecond
	// A shorter backlog is not worth a message: it is under any gateway's target.
	minBacklog = 5 * time.Millisecond
)

// backlog is how far a leader is behind. It tells its datacenter's gateways, which then admit less.
type backlog struct {
	// These time the inbox. They are apart because senders take turns there, so Saves may queue while Asks do not.
	asks, saves limiter.Gauge
	reportAt    time.Duration
}

// Waited says how long a message was in the inbox before it was given to Receive.
func (l *Leader) Waited(now time.Duration, m wire.Message, wait time.Duration) {
	l.t.Now = now
	switch m := m.(type) {
	case *wire.Ask:
		l.backlog.asks.Add(now, wait)
		l.t.CallWaited(wait)
	case *wire.Save:
		if m.Timing != nil {
			m.Timing.InboxUs = wire.Microseconds(wait)
		}
		l.backlog.saves.Add(now, wait)
		l.t.CallWaited(wait)
	case *wire.Heartbeat:
		l.home.NoteHeartbeatWait(wait)
	}
}

// reportBacklog returns when it must be called again at the latest. A gateway forgets a report that is not repeated.
func (l *Leader) reportBacklog(now time.Duration) time.Duration {
	b := &l.backlog
	wait := max(b.asks.Read(now), b.saves.Read(now), l.t.Backlog(), l.home.CommitWait())
	l.t.Queueing = l.queueing(now)
	l.t.ReportCallWait()
	if wait < minBacklog {
		return math.MaxInt64
	}
	if now >= b.reportAt {
		b.reportAt = now + reportEvery
		for _, node := range l.t.Roster.NodesOf(l.t.DC()) {
			l.t.SendNow(node, &wire.Answer{BacklogUs: wire.Microseconds(wait)})
		}
	}
	return b.reportAt
}

// queueing is for lead.Term.Queueing. While there are cores to spare, a slow commit of a small batch shows only a slow disk.
// Less work would not shorten that, and one such disk in the world would hold up all of its shard's recoveries.
func (l *Leader) queueing(now time.Duration) time.Duration {
	commit := l.home.CommitWait()
	if !l.t.CoresAreShort() {
		commit = min(commit, l.t.Backlog())
	}
	return l.backlog.saves.Read(now) + commit
}
