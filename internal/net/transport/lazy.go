package transport

import (
	"sync"
	"time"

	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/wire"
)

const sweepEvery = wire.MaxLaziness / 2

// sweeper sends the lazy frames that have found no company for a whole period.
// A timer on each connection would wake a thread for each, which costs as much as the packet.
var sweeper sweeps

type sweeps struct {
	mu         sync.Mutex
	count      uint64
	fresh, old []*Conn
}

// add has a connection visited by the sweep after next, and returns how many there have been.
func (s *sweeps) add(c *Conn) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.fresh)+len(s.old) == 0 {
		time.AfterFunc(wakeup.Until(sweepEvery), s.sweep)
	}
	s.fresh = append(s.fresh, c)
	return s.count
}

func (s *sweeps) sweep() {
	s.mu.Lock()
	due, count := s.old, s.count
	s.fresh, s.old, s.count = nil, s.fresh, count+1
	if len(s.old) > 0 {
		time.AfterFunc(wakeup.Until(sweepEvery), s.sweep)
	}
	s.mu.Unlock()
	for _, c := range due {
		c.mu.Lock()
		if !c.nothingQueued() && !c.woken && c.lazySince < count {
			c.woken = true
			c.driver.wake()
		}
		c.mu.Unlock()
	}
}
