package gateway

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

const (
	// A route takes about this much in each of the two maps, which are partly empty.
	bytesPerRoute     = 2 * 128
	defaultRouteBytes = 32 << 20
	// An unused route is kept for one or two of these. By then its actor is probably asleep.
	routeLife = 45 * time.Second
)

// route is where a key's calls last went. It holds no pointers, so the garbage collector skips the cache.
type route struct {
	id          [wire.IDLength]byte
	home        wire.DC
	woke        bool // the question that it answers woke the actor
	mayFailOver bool
	failovers   uint8 // of its home, when it was cached
	version     uint64
	host        wire.Addr // 0 if the home is abroad
	generation  uint64
	settledAt   time.Duration // the key has had no other actor since
	check       uint64        // the key's other hash
}

// routes is a bounded cache by two hashes of the key, one of them secret.
// A key that was taken for another would have its calls sent to that one's host, which may be another namespace's.
type routes struct {
	fresh, old map[uint64]route
	dead       map[wire.Addr]bool           // hosts whose routes are not to be followed
	failovers  [quorum.MaxDatacenters]uint8 // by home. A count that wraps costs a call a repeat
	turnAt     time.Duration
	bytes      int // see Config.RouteBytes
}

func (c *routes) get(key string) (route, bool) {
	hash := wire.SecretHash(key)
	r, ok := c.fresh[hash]
	if !ok {
		if r, ok = c.old[hash]; ok {
			c.keep(hash, r)
		}
	}
	return r, ok && r.check == wire.HashKey(key) && !c.dead[r.host] && (!r.mayFailOver || r.failovers == c.failovers[r.home])
}

func (c *routes) put(key string, r route) {
	delete(c.dead, r.host) // it has come back
	r.check, r.failovers = wire.HashKey(key), c.failovers[r.home]
	c.keep(wire.SecretHash(key), r)
}

func (c *routes) keep(hash uint64, r route) {
	if c.fresh == nil || len(c.fresh) >= cmp.Or(c.bytes, defaultRouteBytes)/bytesPerRoute {
		c.turn()
	}
	c.fresh[hash] = r
}

func (c *routes) drop(key string) {
	hash := wire.SecretHash(key)
	delete(c.fresh, hash)
	delete(c.old, hash)
}

// dropHost does not search for the host's routes, since hundreds of hosts may die at once.
// One that is still cached at the next turn costs its call a repeat.
func (c *routes) dropHost(host wire.Addr) {
	if c.dead == nil {
		c.dead = map[wire.Addr]bool{}
	}
	c.dead[host] = true
}

// dropFailedOver drops the routes to the actors that have just failed over from a home. A call that followed one would wait
// a second for that home before it asked again.
func (c *routes) dropFailedOver(home wire.DC) { c.failovers[home]++ }

func (c *routes) age(now time.Duration) {
	if now >= c.turnAt {
		c.turnAt = now + routeLife
		c.turn()
	}
}

func (c *routes) turn() { c.fresh, c.old, c.dead = map[uint64]route{}, c.fresh, nil }
