package workload

// Replicated reports whether a key's writes ask to be replicated.
func (w *Workload) Replicated(key Key) bool { return w.rank(key) < w.ReplicatedShare }

// FailsOver reports whether a key is of the kind that fails over. It takes them from the other end, so the two shares add up.
func (w *Workload) FailsOver(key Key) bool {
	return w.FailoverShare > 0 && w.rank(key) >= 1-w.FailoverShare
}

// rank is from 0 to below 1. It is a hash, so busy and idle keys are alike.
func (w *Workload) rank(key Key) float64 {
	return float64(scramble(w.Seed^scramble(uint64(key)))>>11) / (1 << 53)
}
