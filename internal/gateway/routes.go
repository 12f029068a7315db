package gateway

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

const (
	// A route takes about this much in each of the two tables, which are partly empty.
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
	fresh, old largeTable[route]
	dead       map[wire.Addr]bool           // hosts whose routes are not to be followed
	failovers  [quorum.MaxDatacenters]uint8 // by home. A count that wraps costs a call a repeat
	turnAt     time.Duration
	bytes      int // see Config.RouteBytes
}

func (c *routes) get(key string) (route, bool) {
	hash := hashOf(key)
	r, ok := c.fresh.get(hash)
	if !ok {
		if r, ok = c.old.get(hash); ok {
			c.keep(hash, r)
		}
	}
	return r, ok && r.check == wire.HashKey(key) && !c.dead[r.host] && (!r.mayFailOver || r.failovers == c.failovers[r.home])
}

func (c *routes) put(key string, r route) {
	delete(c.dead, r.host) // it has come back
	r.check, r.failovers = wire.HashKey(key), c.failovers[r.home]
	c.keep(hashOf(key), r)
}

func (c *routes) keep(hash keyHash, r route) {
	if c.fresh.count >= cmp.Or(c.bytes, defaultRouteBytes)/bytesPerRoute {
		c.turn()
	}
	c.fresh.put(hash, r)
}

func (c *routes) drop(key string) {
	hash := hashOf(key)
	c.fresh.remove(hash)
	c.old.remove(hash)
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

func (c *routes) turn() { c.fresh, c.old, c.dead = largeTable[route]{}, c.fresh, nil }
