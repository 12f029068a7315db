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

// watch measures Pebble after each compaction, until the DB is closed. Pebble's own goroutine tells of those under a lock that Metrics takes.
func (db *DB) watch() {
	for {
		select {
		case <-db.closing:
			return
		case <-db.compacted:
			db.measure()
		}
	}
}

func (db *DB) noteCompaction() {
	select {
	case db.compacted <- struct{}{}:
	default:
	}
}

// measure notes how large the data is, and how far compactions are behind.
func (db *DB) measure() {
	db.measuring.Lock() // or an older measurement could replace the last, and stand for good
	defer db.measuring.Unlock()
	m := db.pebble.Metrics()
	db.dataBytes.Store(int64(m.Table.Local.LiveSize + m.BlobFiles.LiveSize))
	db.sublevels.Store(int64(m.Levels[0].Sublevels))
}

// Level 0 has this many layers when compactions begin to press on writes, and when they stop them. Pebble itself would
// take writes until it has 200, by when every read is very slow, and would then stop them all at once.
const pressingSublevels, fullSublevels = 32, 96

// Pressure says how far flushes or compactions are behind: 0 while they keep up, rising to 1 when the DB should take no
// more. It never waits.
func (db *DB) Pressure() float64 {
	flushes := fraction(db.buffered.Load(), db.bufferBytes+db.bufferBytes/4, 2*db.bufferBytes)
	compactions := fraction(db.sublevels.Load(), pressingSublevels, fullSublevels)
	return max(flushes, compactions)
}

// fraction says how far a value is from low to high, from 0 to 1.
func fraction(value, low, high int64) float64 {
	return min(max(float64(value-low)/float64(high-low), 0), 1)
}
