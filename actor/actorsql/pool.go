package actorsql

import (
	"container/list"
	"sync"

	"berth.dev/berth/actor"
)

// A process keeps so many connections open, all with the smallest of the heaps.
const maxIdle = 50

var (
	idle     = pool{byActor: map[string]*list.Element{}}
	handlers = handlerLocks{held: map[*actor.Context]*handlerLock{}}
)

// pool has the connections that are not in use. One that is has left it, so a hung handler shares nothing with the next.
type pool struct {
	mu      sync.Mutex
	byActor map[string]*list.Element
	order   list.List // of pooled, the least recently used first
}

type pooled struct {
	conn    *conn
	actorID string
	stamp   stamp // of the file that its cache is of
}

// take returns the actor's connection if that has last seen this content of the file, or else a new one.
func (p *pool) take(actorID string, current stamp) *conn {
	p.mu.Lock()
	kept := p.remove(actorID)
	p.mu.Unlock()
	if kept.conn != nil && kept.stamp == current {
		return kept.conn
	}
	kept.conn.close()
	return new(conn)
}

func (p *pool) put(actorID string, current stamp, c *conn) {
	c.detach()
	p.mu.Lock()
	evicted := []*conn{p.remove(actorID).conn}
	p.byActor[actorID] = p.order.PushBack(pooled{c, actorID, current})
	if p.order.Len() > maxIdle {
		evicted = append(evicted, p.remove(p.order.Front().Value.(pooled).actorID).conn)
	}
	p.mu.Unlock()
	for _, old := range evicted {
		old.close()
	}
}

func (p *pool) remove(actorID string) (removed pooled) {
	if element := p.byActor[actorID]; element != nil {
		removed = p.order.Remove(element).(pooled)
		delete(p.byActor, actorID)
	}
	return removed
}

// handlerLocks has the goroutines of one handler take turns at its database.
type handlerLocks struct {
	mu   sync.Mutex
	held map[*actor.Context]*handlerLock
}

type handlerLock struct {
	sync.Mutex
	users int
}

func (l *handlerLocks) lock(ctx *actor.Context) (unlock func()) {
	l.mu.Lock()
	own := l.held[ctx]
	if own == nil {
		own = new(handlerLock)
		l.held[ctx] = own
	}
	own.users++
	l.mu.Unlock()
	own.Lock()
	return func() {
		own.Unlock()
		l.mu.Lock()
		defer l.mu.Unlock()
		if own.users--; own.users == 0 {
			delete(l.held, ctx)
		}
	}
}
