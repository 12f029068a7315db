package wire

// ShardSet has bit n%8 of byte n/8 for shard n.
type ShardSet [256 / 8]byte

// Has reports whether a shard is in the set.
func (s *ShardSet) Has(shard Shard) bool { return s[shard/8]&(1<<(shard%8)) != 0 }

// Add puts a shard in the set.
func (s *ShardSet) Add(shard Shard) { s[shard/8] |= 1 << (shard % 8) }

// Remove takes a shard out of the set.
func (s *ShardSet) Remove(shard Shard) { s[shard/8] &^= 1 << (shard % 8) }

// And returns the shards that are in both sets.
func (s *ShardSet) And(other ShardSet) ShardSet {
	for i := range other {
		other[i] &= s[i]
	}
	return other
}

// MarkIdle adds a shard to IdleShards.
func (m *Heartbeat) MarkIdle(shard Shard) {
	if missing := int(shard/8) + 1 - len(m.IdleShards); missing > 0 {
		m.IdleShards = append(m.IdleShards, make([]byte, missing)...)
	}
	m.IdleShards[shard/8] |= 1 << (shard % 8)
}

// Idle returns the shards that need not hear a heartbeat. Every shard must hear that a host is leaving.
func (m *Heartbeat) Idle() (idle ShardSet) {
	if !m.Draining && !m.Gone {
		copy(idle[:], m.IdleShards)
	}
	return idle
}

// IdleIn reports whether one shard is among those.
func (m *Heartbeat) IdleIn(shard Shard) bool {
	idle := m.Idle()
	return idle.Has(shard)
}
