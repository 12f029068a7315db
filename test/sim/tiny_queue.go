package sim

// tinyQueue reports whether senders have less room than any node gives a shard, and so carry only about 4 KiB in a round trip.
func (p standbyPlan) tinyQueue() bool { return p.queueBytes > 0 && p.queueBytes < leastRealQueue }

// copiedAtOnce is how many actors' writes a sender can carry within a call's time.
func (w *world) copiedAtOnce() int {
	switch {
	case !w.plan.standby.tinyQueue():
		return len(w.keys)
	case w.lazy != nil: // each has about 24 KiB
		return 2
	}
	return 32 // it sends each counter in pages, two or three in a round trip
}

// outgrowTinyQueue is for lazy actors, which such a queue takes seconds to copy. They must fail over with it all the same.
// Senders then get the smallest queue of a real node, with which all replicated calls at once, and the next failover, must be in time.
func (w *world) outgrowTinyQueue(alive []*datacenter) {
	if w.lazy == nil || !w.plan.standby.tinyQueue() {
		return
	}
	w.requireFailover(alive, recoveryTime)
	w.plan.standby.queueBytes = leastRealQueue
	w.eachNode(func(n *node) {
		for _, l := range n.leaders {
			if l.core != nil { // an election would wipe out whatever a leader has got wrong so far
				l.core.LimitStandbyQueue(leastRealQueue)
			}
		}
	})
	if w.standbyOn() {
		w.requireReplicatedCalls(w.keys, alive)
		w.awaitCopies(alive)
	}
}
