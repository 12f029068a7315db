package workload

// Replicated reports whether a key's writes ask to be replicated. Keys are chosen by hash, so busy and idle ones are alike.
func (w *Workload) Replicated(key Key) bool {
	return float64(scramble(w.Seed^scramble(uint64(key)))>>11) < w.ReplicatedShare*(1<<53)
}
