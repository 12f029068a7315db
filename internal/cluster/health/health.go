// Package health says how fast a node is beside the others of its datacenter, and whether a host is slow.
//
// Nothing is judged by a fixed limit alone, so a datacenter that is overloaded throughout moves no leaders.
// The package is pure. Nothing that it says is relied on for safety, and a slow process still does whatever no other can.
//
// # A node's speed
//
// Twice a second a node samples four measures (measure.go): how long its process was paused, how long its threads waited
// for a core, how long its log took to sync, and the round trip of its best link to a neighbour. It tells the others
// its recent peaks, and compares itself with the median of theirs. Its speed is 1 while it is about as good in every
// measure, and otherwise falls with the worst of them. Leaders are placed by it (cluster/balance/leaders.go).
//
// Speed falls within two seconds, and recovers slowly, since a node that has given its shards away looks better than it is.
// Trouble that is too brief for the measures counts as an incident, and so does a shard that the node loses to an election.
// Incidents that recur lower the speed too, and make it recover more slowly (memory.go).
//
// It also tells its capacity, which is its speed without regard to links and disks, and whether it is full: refusing calls.
// Those count once the datacenter is busy, since a late answer is better than none. Capacity comes back in seconds if the node is needed.
//
// A node whose measures are very bad at present calls itself slow, if most of its datacenter is far faster. It is then
// not ready, and is the last choice of clients, relays and gateways abroad. After ten minutes its replicas leave it too.
//
// # A slow host
//
// A node also times each host's echoes of its pings (node/heartbeat.go). A home gives no actor to a host that is three
// times slower than the median of its kind, if there is another (shard/home/level.go: far).
package health

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// SampleEvery is how often a Monitor should be given Readings.
	SampleEvery = 500 * time.Millisecond

	// LeastSpeed is that of a node which should lead only what no other can.
	LeastSpeed = 0.01
	// A node calls itself slow below the first of these speeds, until it is above the second.
	slowBelow, wellAbove = 0.25, 0.7
	// crowdedFor is how long a datacenter counts as short of room after a node was full. Each time that is forgotten, calls are refused again.
	crowdedFor = 10 * time.Minute
	// Meanwhile a node that has its capacity is needed, and calls itself slow only at a speed that is this many times lower.
	neededFactor = 10
	// lastingSlowness is how long a node must have been slow for its replicas to be worth copying elsewhere.
	lastingSlowness = 10 * time.Minute
)

// Readings are what a node observes of itself. All but RoundTrips are running totals.
type Readings struct {
	// Stalled is how long the process has been kept from running.
	Stalled time.Duration
	// Computed is the CPU time that it has had, and Denied how long it waited for a core meanwhile.
	Computed, Denied time.Duration
	// Syncs are the finished writes of the log.
	Syncs Syncs
	// Unseated counts the shards that it was meant to lead, and lost to another node.
	Unseated int
	// Refused counts the calls that it has refused because it was behind.
	Refused uint64
	// RoundTrips has the longest since the last Readings, or 0, for each neighbour to which it has a link.
	RoundTrips map[wire.Addr]time.Duration
}

// Syncs sums up writes of the log.
type Syncs struct {
	count   int64
	took    time.Duration
	squares float64 // of their seconds
}

// Add counts one write.
func (s *Syncs) Add(took time.Duration) {
	s.count, s.took, s.squares = s.count+1, s.took+took, s.squares+took.Seconds()*took.Seconds()
}

// since returns how long a write took in a period, or 0 if there was none. The mean would hide one long write among hundreds
// of quick ones, though all commits wait for it. So that counts for the share of the period that it filled.
func (s Syncs) since(before Syncs, period time.Duration) time.Duration {
	mean := (s.took - before.took) / time.Duration(max(1, s.count-before.count))
	return max(mean, time.Duration((s.squares-before.squares)/period.Seconds()*float64(time.Second)))
}

// Monitor judges the node that it runs in. Only that node can tell its own pauses and links from those of another.
type Monitor struct {
	stalls, computing, sync, link measure
	links                         map[wire.Addr]Window
	memory, capacity              memory
	refusals                      Window
	peersIncidents                float64 // as last known, so that a peer's restart does not make this node's seem many

	samples      int
	sampledAt    time.Duration
	last         *Readings
	reason       string // empty unless the node is slow
	slowSince    time.Duration
	crowdedUntil time.Duration
}

// NewMonitor returns a Monitor that has no samples.
func NewMonitor() *Monitor {
	return &Monitor{
		stalls: measure{kind: stalls}, computing: measure{kind: computing}, sync: measure{kind: syncing}, link: measure{kind: linking},
		memory: memory{speed: 1, halfLife: leastHalfLife}, capacity: memory{speed: 1, halfLife: leastHalfLife},
	}
}

// Sample takes the node's readings, and the last word of each other node of its datacenter, or nil for one that it does not hear.
func (m *Monitor) Sample(now time.Duration, r Readings, peers []*wire.Health) {
	before, period := m.last, now-m.sampledAt
	if m.last, m.sampledAt = &r, now; before == nil || period <= 0 {
		return
	}
	m.samples++
	m.stalls.add(min(time.Second, perSecond(r.Stalled-before.Stalled, period)))
	m.computing.add(timeToCompute(r.Computed-before.Computed, r.Denied-before.Denied, period))
	m.sync.add(r.Syncs.since(before.Syncs, period))
	m.sampleLinks(r.RoundTrips)
	m.refusals.Add(time.Duration(r.Refused - before.Refused))

	seen := observation{speed: 1, ceiling: 1, unseated: r.Unseated > before.Unseated}
	var byCores observation
	worst, slight := &m.stalls, negligible(peers)
	for _, measure := range []*measure{&m.stalls, &m.computing, &m.sync, &m.link} {
		typical := measure.typical(peers)
		standard := measure.standard(typical, period, m.memory.troubled())
		if typical == never { // a peer's restart is not this node's recovery
			typical = standard
		}
		if speed := measure.speedBeside(typical, slight); speed < seen.speed {
			worst, seen.speed = measure, speed
		}
		seen.ceiling = min(seen.ceiling, measure.speedBeside(standard, slight))
		seen.spike = seen.spike || measure.spiked(typical)
		if measure == &m.computing { // the last of those that tell of cores
			byCores = seen
		}
	}
	if count, known := median(peers, func(h *wire.Health) (float64, bool) { return float64(h.Incidents), true }); known {
		m.peersIncidents = count
	}
	seen.peersIncidents = m.peersIncidents
	m.memory.observe(period, seen)
	byCores.spike, byCores.peersIncidents, byCores.needed = false, m.peersIncidents, needed(peers)

	if slices.ContainsFunc(peers, (*wire.Health).GetFull) {
		m.crowdedUntil = now + crowdedFor
	}
	if now < m.crowdedUntil && byCores.speed > wellAbove {
		seen.speed *= neededFactor
	}
	switch slow := m.reason != ""; {
	case seen.speed > wellAbove || !m.mostAreFaster(peers, slow):
		m.reason = ""
	case !slow && seen.speed < slowBelow:
		m.reason, m.slowSince = worst.describe(), now
	}
	if m.reason != "" { // or else a busy datacenter would give it all its shards back as soon as it ceased to be slow
		byCores.speed = min(byCores.speed, seen.speed)
	}
	m.capacity.observe(period, byCores)
}

// needed reports whether a datacenter can ill spare a node that is well again: another is full, or with this one over a quarter
// would be out. Stolen cores go from machine to machine, and the last to have had them must take over from the next.
func needed(peers []*wire.Health) bool {
	out := 1
	for _, peer := range peers {
		if peer.GetFull() {
			return true
		}
		if capacity := peer.GetCapacity(); capacity > 0 && capacity < troubledBelow {
			out++
		}
	}
	return out > max(1, (len(peers)+1)/4)
}

// sampleLinks goes by the best link. A commit needs only one follower, and a bad link to one peer may be that peer's fault.
func (m *Monitor) sampleLinks(roundTrips map[wire.Addr]time.Duration) {
	windows := make(map[wire.Addr]Window, len(roundTrips))
	m.link.latest, m.link.level = 0, Level{}
	for _, peer := range slices.Sorted(maps.Keys(roundTrips)) {
		window := m.links[peer]
		if trip := roundTrips[peer]; trip > 0 {
			window.Add(trip)
		}
		if level := window.level(); level.Sustained > 0 && (m.link.level == Level{} || level.Sustained < m.link.level.Sustained) {
			m.link.level = level
		}
		windows[peer] = window
	}
	if m.links = windows; len(roundTrips) > 0 {
		m.link.latest = slices.Min(slices.Collect(maps.Values(roundTrips)))
	}
}

// mostAreFaster keeps slow nodes a minority, since a load balancer drops them. For a node that is slow already a silent peer
// counts as faster, or else that peer's restart would pass for this node's recovery.
func (m *Monitor) mostAreFaster(peers []*wire.Health, slow bool) bool {
	faster, factor := 0, 2.0
	if slow {
		factor = 1 / wellAbove
	}
	for _, peer := range peers {
		if peer == nil && slow || peer != nil && Speed(peer) > factor*m.memory.speed {
			faster++
		}
	}
	return 2*faster > len(peers)+1
}

// Reason says why the node is slow. It is empty if the node is not.
func (m *Monitor) Reason() string { return m.reason }

// Health returns what to tell the other nodes. It is nil for the first few samples, since an empty window looks perfect:
// a node that is as loaded as its peers would take itself for slow if they had just started.
func (m *Monitor) Health() *wire.Health {
	if m.samples < sustainedRank {
		return nil
	}
	return &wire.Health{
		Slow: m.reason != "", Speed: float32(m.memory.speed), Incidents: float32(m.memory.incidents),
		Capacity: float32(m.capacity.speed), Full: m.refusals.level().Sustained > 0,
		Lasting: m.reason != "" && m.sampledAt-m.slowSince >= lastingSlowness,
		Stalled: int64(m.stalls.level.Peak), Computing: int64(m.computing.level.Peak),
		Sync: int64(m.sync.level.Peak), RoundTrip: int64(m.link.level.Peak),
	}
}

// Speed returns the speed that a node has told. One that tells none, as release 0.3.0 does, is either slow or not.
func Speed(h *wire.Health) float64 {
	switch {
	case h.GetSpeed() > 0:
		return min(1, max(LeastSpeed, float64(h.Speed)))
	case h.GetSlow():
		return LeastSpeed
	default:
		return 1
	}
}
