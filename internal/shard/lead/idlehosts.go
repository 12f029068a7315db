package lead

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// IdleHosts stands in front of the inboxes of a node's leaders. It holds a host's latest heartbeat for the shards in which that
// has no actor, so that their leaders read it only when they need the host. Otherwise every heartbeat would be work for every shard.
//
// Each leader says which hosts those are, and each term starts with none. See shard/home/idle.go.
type IdleHosts struct {
	mu    Locker
	hosts map[wire.Addr]*idleHost
}

type idleHost struct {
	latest Heard
	shards wire.ShardSet
}

// Heard is a heartbeat, and when the node read it.
type Heard struct {
	*wire.Heartbeat
	At time.Duration
}

// NewIdleHosts returns an empty list.
func NewIdleHosts(mu Locker) *IdleHosts { return &IdleHosts{mu: mu, hosts: map[wire.Addr]*idleHost{}} }

// Hold takes a heartbeat, and returns the shards whose inboxes need not have it.
func (x *IdleHosts) Hold(host wire.Addr, m Heard) (held wire.ShardSet) {
	x.mu.Lock()
	defer x.mu.Unlock()
	h := x.hosts[host]
	if h == nil {
		return held
	}
	h.latest = m
	return h.shards.And(m.Idle())
}

// Add lists a host for a shard, with the last heartbeat that its leader has had from it.
func (x *IdleHosts) Add(shard wire.Shard, host wire.Addr, m Heard) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.hosts[host] == nil {
		x.hosts[host] = &idleHost{latest: m}
	}
	x.hosts[host].shards.Add(shard)
}

// Latest is for a host that some shard has listed. The time may be after a leader's Now, since that is read once in each turn.
func (x *IdleHosts) Latest(host wire.Addr) Heard {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.hosts[host].latest
}

// Remove is Latest, and lets the host's further heartbeats through to a shard.
func (x *IdleHosts) Remove(shard wire.Shard, host wire.Addr) Heard {
	x.mu.Lock()
	defer x.mu.Unlock()
	latest := x.hosts[host].latest
	x.remove(shard, host)
	return latest
}

// Clear removes every host from a shard.
func (x *IdleHosts) Clear(shard wire.Shard) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for host := range x.hosts {
		x.remove(shard, host)
	}
}

func (x *IdleHosts) remove(shard wire.Shard, host wire.Addr) {
	h := x.hosts[host]
	if h.shards.Remove(shard); h.shards == (wire.ShardSet{}) {
		delete(x.hosts, host)
	}
}
