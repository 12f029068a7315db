package state

// Debt is the work that Pebble owes.
type Debt struct {
	Bytes   uint64 // that compactions have yet to rewrite, by its own estimate
	Running int64  // flushes and compactions
}

// Debt may wait for the disk. Any goroutine may call it.
func (db *DB) Debt() Debt {
	m := db.pebble.Metrics()
	return Debt{Bytes: m.Compact.EstimatedDebt, Running: m.Compact.NumInProgress + m.Flush.NumInProgress}
}

// Pressure says how far flushes are behind: 0 while they keep up, rising to 1 when the DB is Full. It never waits.
func (db *DB) Pressure() float64 {
	easy, full := db.bufferBytes+db.bufferBytes/4, 2*db.bufferBytes
	return min(max(float64(db.buffered.Load()-easy)/float64(full-easy), 0), 1)
}
