package health

import (
	"math"
	"time"
)

const (
	// Lost speed comes back with a half-life between these. It grows with each relapse, and with incidents that are not forgiven.
	// What it has above the least must first pass with no incident.
	leastHalfLife, mostHalfLife = 5 * time.Second, 40 * time.Second

	// neededHalfLife takes their place while a node is needed.
	neededHalfLife = 2 * time.Second

	// dipHalfLife is how fast it is forgotten that the speed has dipped.
	dipHalfLife = 2 * time.Minute

	// An incident counts for spikeWeight if it is one long delay, and for outageWeight if the node lost a shard or half of its speed.
	// The count may be outageWeight above the peers' at no cost, so any node is forgiven one outage.
	spikeWeight, outageWeight = 1, 3
	incidentTolerance         = 1.5
	incidentHalfLife          = time.Minute
	// Signs of trouble belong to one incident until there has been none for this long.
	incidentGap = 2 * time.Second

	// Below troubledBelow a node is likely to have given shards away. From restoredAt on, its speed counts as whole.
	troubledBelow, restoredAt = 0.8, 0.97
)

// observation is what one sample showed.
type observation struct {
	speed           float64
	ceiling         float64 // beyond which lost speed does not come back yet
	spike, unseated bool
	peersIncidents  float64 // the median of their counts
	needed          bool    // the others cannot do without the node, so its past does not hold it back
}

// memory turns observations into a speed that falls at once, and recovers the more slowly the more often it has fallen.
type memory struct {
	speed     float64
	halfLife  time.Duration
	incidents float64
	dips      float64 // a fading count of the times that the node has become troubled

	weight  float64       // of the incident that is under way, or 0
	calmFor time.Duration // since its last sign
}

func (m *memory) troubled() bool { return m.speed < troubledBelow }

func (m *memory) observe(period time.Duration, o observation) {
	m.incidents, m.dips = m.incidents*fade(period, incidentHalfLife), m.dips*fade(period, dipHalfLife)
	recovered := 1 - (1-m.speed)*fade(period, m.halfLife)
	if o.needed {
		recovered, o.ceiling = 1-(1-m.speed)*fade(period, neededHalfLife), 1
	} else if m.calmFor < m.halfLife-leastHalfLife {
		recovered = m.speed
	}
	if recovered >= restoredAt {
		recovered = 1
	}
	if !m.troubled() && o.speed < troubledBelow {
		m.dips++
		m.halfLife = m.halfLifeWith(0)
	}
	m.speed = min(o.speed, max(m.speed, min(recovered, o.ceiling)))

	if m.calmFor += period; m.calmFor > incidentGap {
		m.weight = 0
	}
	switch {
	case o.unseated, o.speed < 0.5:
		m.note(outageWeight, o.peersIncidents)
	case o.spike:
		m.note(spikeWeight, o.peersIncidents)
	}
}

// note takes a sign of trouble. Incidents that the peers have as often are the datacenter's, and no move would help.
func (m *memory) note(weight, peersIncidents float64) {
	if m.calmFor = 0; weight <= m.weight {
		return
	}
	m.incidents, m.weight = m.incidents+weight-m.weight, weight
	forgiven := outageWeight + incidentTolerance*peersIncidents
	excess := max(0, m.incidents-forgiven)
	m.speed = max(LeastSpeed, min(m.speed, square(forgiven/(forgiven+excess))))
	m.halfLife = m.halfLifeWith(excess)
}

// halfLifeWith takes the incidents that are not forgiven. Stolen cores come and go, and each dip costs two elections for a shard.
func (m *memory) halfLifeWith(excess float64) time.Duration {
	doublings := max(excess/2, 2*(math.Round(m.dips)-1))
	return time.Duration(min(float64(mostHalfLife), float64(leastHalfLife)*math.Exp2(doublings)))
}
