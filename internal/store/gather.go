package store

import "time"

// A sync costs about as much CPU time as ten Saves, and a busy log would start one as soon as the last has ended. While cores
// are short it leaves a gap instead, unless an urgent entry waits. That one then also finds the disk free more often.
// See journal/smooth-writes.md.
const (
	// syncGap is from the start of one sync to the start of the next.
	syncGap = 3 * time.Millisecond
	// A timer for each gap would cost much of what it saves. So the gap is ended by the store's next turn, and there is none
	// unless it has had this many turns in the last tick. Should they stop, longestGap bounds the wait.
	busyTurns  = 50
	longestGap = 10 * time.Millisecond
)

// gatherer decides whether a write of the log waits for more entries.
type gatherer struct {
	turns   int // in this tick
	busy    bool
	urgent  bool // an entry that waits is
	wroteAt time.Duration
	alarmAt time.Duration
}

func (g *gatherer) tick() { g.busy, g.turns = g.turns >= busyTurns, 0 }

func (g *gatherer) wrote(now time.Duration) { g.wroteAt, g.urgent = now, false }

// holds reports whether a write that is due should wait, and if so whether the caller must ask again within longestGap.
func (g *gatherer) holds(now time.Duration) (wait, setAlarm bool) {
	wait = g.busy && !g.urgent && now < g.wroteAt+syncGap
	if setAlarm = wait && now >= g.alarmAt; setAlarm {
		g.alarmAt = now + longestGap
	}
	return wait, setAlarm
}

// syncOrGather ends a turn.
func (s *Store) syncOrGather() {
	n := s.node
	if n.gatherer.turns++; !n.log.Due() {
		return
	}
	if n.ShortOfCores == nil || !n.ShortOfCores() {
		s.sync()
	} else if wait, setAlarm := n.gatherer.holds(n.Now()); !wait {
		s.sync()
	} else if setAlarm {
		time.AfterFunc(longestGap, s.wake)
	}
}
