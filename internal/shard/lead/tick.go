package lead

import "time"

// Tick is the least time between commits for work that comes in a steady trickle, such as tasks' output. Each piece would
// otherwise get a commit, and three syncs, nearly to itself. See journal/task-output.md.
const Tick = 5 * time.Millisecond

// AtNextTick runs work, and lets whatever that leaves waiting for a commit wait until the first tick after the last commit.
// So it waits for nothing on a quiet shard, and anything else that needs a commit takes it along.
func (t *Term) AtNextTick(work func()) {
	b, before := t.open, 0
	if b != nil {
		before = len(b.waiters) - b.patient
	}
	if work(); t.open != nil && (b == nil || b == t.open) {
		t.open.ticking += len(t.open.waiters) - t.open.patient - before
	}
}

// tickAfter goes by the wall clock, so that the shards of a datacenter commit together, and share their syncs and packets.
func tickAfter(b *batch) time.Duration {
	return b.proposed + Tick - time.Duration(b.proposedAt.Nanosecond())%Tick
}
