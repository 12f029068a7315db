package lead

import "time"

const (
	// maxLag is how much of the store's time a term may have queued. That is well short of any lease.
	maxLag = 500 * time.Millisecond
	// A shorter wait, or fewer bytes, may be only one large write or a slow disk. To take less work would not help with those.
	leastLag, leastLagging = 150 * time.Millisecond, 32 << 10
)

// throughput counts the bytes that have been committed in about the last maxLag.
type throughput struct {
	bytes int64
	at    time.Duration
}

func (p *throughput) read(now time.Duration) int64 {
	return p.bytes - p.bytes*int64(min(now-p.at, maxLag))/int64(maxLag)
}

func (p *throughput) add(now time.Duration, bytes int) { p.bytes, p.at = p.read(now)+int64(bytes), now }

// Lagging reports that writes queue for the store, so that work which can wait or go elsewhere should. Every lease waits in that queue.
// Congested comes too late for this: it allows each shard megabytes, and dozens of shards may share one slow follower.
// So does the age of the oldest write, since a flood has by then queued several times as much behind it.
func (t *Term) Lagging() bool {
	return len(t.inFlight) > 0 && t.Now-t.inFlight[0].opened >= leastLag && int64(t.uncommitted()) >= max(leastLagging, t.throughput.read(t.Now))
}
