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

// Level 0 has this many layers when compactions begin to press on writes, and when they stop them. Pebble itself would
// take writes until it has 200, by when every read is very slow, and would then stop them all at once.
const pressingSublevels, fullSublevels = 32, 96

// Pressure says how far flushes or compactions are behind: 0 while they keep up, rising to 1 when the DB should take no
// more. It never waits.
func (db *DB) Pressure() float64 {
	flushes := fraction(db.buffered.Load(), db.bufferBytes+db.bufferBytes/4, 2*db.bufferBytes)
	compactions := fraction(db.fs.sublevels.Load(), pressingSublevels, fullSublevels)
	return max(flushes, compactions)
}

// fraction says how far a value is from low to high, from 0 to 1.
func fraction(value, low, high int64) float64 {
	return min(max(float64(value-low)/float64(high-low), 0), 1)
}
