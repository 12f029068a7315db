package node

import (
	"context"
	"sync"
	"time"

	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// maxScrub bounds what a scrub that cannot end costs the node's callers. The next question begins another.
const maxScrub = time.Hour

// scrubber rids the node's files of namespaces that are deleted, or have left its datacenter. Several share one scrub if they are asked for before it begins.
// It forgets them when the node stops, which costs only another scrub.
type scrubber struct {
	asked chan struct{}

	mu       sync.Mutex
	neededBy map[string]int // by namespace: the number of the first scrub to begin after it was asked for
	wanted   int            // the highest of those
	begun    int
	finished int
	obstacle error // of the last, if that failed
}

func newScrubber() *scrubber {
	return &scrubber{asked: make(chan struct{}, 1), neededBy: map[string]int{}}
}

// ask implements admin.Config.Scrub.
func (s *scrubber) ask(namespace string) (waiting string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.neededBy[namespace] == 0 {
		s.neededBy[namespace], s.wanted = s.begun+1, s.begun+1
	}
	if s.finished >= s.neededBy[namespace] {
		return ""
	}
	select {
	case s.asked <- struct{}{}:
	default:
	}
	if s.obstacle != nil {
		return "has yet to rewrite its files. Its last try failed: " + s.obstacle.Error()
	}
	return "is rewriting its files"
}

func (s *scrubber) run(ctx context.Context, disk *store.Store) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.asked:
		}
		s.mu.Lock()
		needed := s.finished < s.wanted
		s.begun++
		s.mu.Unlock()
		if !needed {
			continue
		}
		err := scrub(ctx, disk)
		s.mu.Lock()
		if s.obstacle = err; err == nil {
			s.finished = s.begun
		}
		s.mu.Unlock()
	}
}

func scrub(ctx context.Context, disk *store.Store) error {
	if err := disk.Ready(); err != nil { // a replica that is behind may have yet to apply the erasure
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maxScrub)
	defer cancel()
	return disk.Scrub(ctx)
}

// DeleteNamespace implements httpapi.Growth.
func (n *node) DeleteNamespace(ctx context.Context, name string) (waiting string, _ *wire.Error) {
	return n.admin.DeleteNamespace(ctx, name)
}
