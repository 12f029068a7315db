package httpapi

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

const (
	// An audience's turn is for up to this many sockets that wait in its line, and as many of its subscribers.
	socketsInTurn = 16
	// A writer lets other goroutines have its processor this often.
	yieldEvery = time.Millisecond
)

// writerPool is the few goroutines that write all of a node's sockets. There are fewer than cores, so that a broadcast
// leaves some to leases and calls. Audiences take turns, so that a small one does not wait for a large one.
//
// A writer never waits for a client. If a socket turns out to be full, the writer stays with it, and a new one takes its seat.
// The measurements are in journal/fan-out.md.
type writerPool struct {
	mu      sync.Mutex
	turns   list.List // of *audience
	running int
}

var writers writerPool

// line is an audience's sockets that have something in their own queues.
type line struct {
	sockets []*socket
	waiting bool // for a turn
}

// seat is a writer's place in the pool.
type seat struct {
	due  []*socket // the rest of its turn
	room [2 * socketsInTurn]*socket
}

func mostWriters() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// add has a socket written, for a caller that has claimed that.
func (p *writerPool) add(s *socket) {
	if !s.writer.pooled {
		go s.write(nil)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.audience.line.sockets = append(s.audience.line.sockets, s)
	p.enqueue(s.audience)
}

// wake gives an audience a turn.
func (p *writerPool) wake(a *audience) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.enqueue(a)
}

func (p *writerPool) enqueue(a *audience) {
	if a.line.waiting {
		return
	}
	a.line.waiting = true
	p.turns.PushBack(a)
	if p.running < mostWriters() {
		p.running++
		go p.work(new(seat))
	}
}

// work returns once there is nothing to write, or once another writer has its seat.
func (p *writerPool) work(at *seat) {
	for yieldedAt := time.Now(); ; {
		for len(at.due) > 0 {
			s := at.due[0]
			at.due = at.due[1:]
			if !s.writer.pooled {
				p.add(s)
			} else if seated := s.write(at); !seated {
				return
			}
		}
		if time.Since(yieldedAt) >= yieldEvery {
			runtime.Gosched()
			yieldedAt = time.Now()
		}
		a := p.nextTurn(at)
		if a == nil {
			return
		}
		at.due = a.sweep(at.due)
	}
}

// nextTurn gives a seat the first sockets in the line of the next audience, and returns that. If there is none, the seat is gone.
func (p *writerPool) nextTurn(at *seat) *audience {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.turns.Len() == 0 {
		p.running--
		return nil
	}
	a := p.turns.Remove(p.turns.Front()).(*audience)
	l := &a.line
	taken := min(socketsInTurn, len(l.sockets))
	at.due = append(at.room[:0], l.sockets[:taken]...)
	clear(l.sockets[:taken])
	if l.sockets, l.waiting = l.sockets[taken:], false; len(l.sockets) > 0 {
		p.enqueue(a)
	} else {
		l.sockets = nil
	}
	return a
}
