package lead

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// IdleHosts stands in front of one leader's inbox. It holds the latest heartbeat of each host that has no actor in the shard,
// so that the leader reads one only when it needs that host. Otherwise every heartbeat would be work for every shard.
//
// The leader says which hosts those are, and each term starts with none. See shard/home/idle.go.
type IdleHosts struct {
	mu     Locker
	latest map[wire.Addr]*Heard
}

// Heard is a heartbeat, and when the node read it.
type Heard struct {
	*wire.Heartbeat
	At time.Duration
}

// NewIdleHosts returns an empty list.
func NewIdleHosts(mu Locker) *IdleHosts { return &IdleHosts{mu: mu, latest: map[wire.Addr]*Heard{}} }

// Hold reports whether it has taken a heartbeat, which the node then does not put in the inbox.
func (x *IdleHosts) Hold(shard wire.Shard, host wire.Addr, m Heard) bool {
	if !m.IdleIn(shard) {
		return false
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	latest := x.latest[host]
	if latest != nil {
		*latest = m
	}
	return latest != nil
}

// Add lists a host, with the last heartbeat that the leader has had from it.
func (x *IdleHosts) Add(host wire.Addr, m Heard) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.latest[host] = &m
}

// Latest is for a host that is listed. The time may be after the leader's Now, since that is read once in each turn.
func (x *IdleHosts) Latest(host wire.Addr) Heard {
	x.mu.Lock()
	defer x.mu.Unlock()
	return *x.latest[host]
}

// Remove is Latest, and lets the host's further heartbeats through.
func (x *IdleHosts) Remove(host wire.Addr) Heard {
	x.mu.Lock()
	defer x.mu.Unlock()
	latest := x.latest[host]
	delete(x.latest, host)
	return *latest
}

// Clear removes every host.
func (x *IdleHosts) Clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	clear(x.latest)
}
