package gateway

import (
	"maps"
	"time"

	"berth.dev/berth/internal/wire"
)

// longestAbsentBackoff only makes up for word that does not come, as after an election. A home recalls the calls that wait for a
// host as soon as it may wake their actors elsewhere.
const longestAbsentBackoff = 400 * time.Millisecond

// absentHosts has the hosts to which calls have lately found no connection. Those calls back off by how long their host has been away.
// If each began with short pauses of its own, the calls for a third of the hosts would ask a leader three times as often as all others call.
type absentHosts map[wire.Addr]absence

// absence is when a call first missed a host, and when one last did.
type absence struct{ from, until time.Duration }

// backoff counts a call that has missed a host, and returns the longest that it should pause.
func (a absentHosts) backoff(now time.Duration, host wire.Addr) time.Duration {
	from := now
	if known, ok := a[host]; ok {
		from = known.from
	}
	a[host] = absence{from, now}
	return min(2*(now-from), longestAbsentBackoff)
}

// age forgets the hosts that no call is waiting for.
func (a absentHosts) age(now time.Duration) {
	maps.DeleteFunc(a, func(_ wire.Addr, known absence) bool { return now-known.until > 2*longestAbsentBackoff })
}
