package wan

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/ops/punctual"
)

const (
	// shortestRound is the least time between two of a courier's rounds, and so what it may add to a delay.
	shortestRound = 125 * time.Microsecond
	// A courier that will be back this soon is not woken for packets. The kernel notes when they came, so they are no later for it.
	backSoon = 2 * shortestRound
)

// courier moves the bytes of many pipes on one goroutine. A goroutine and a timer for each would cost two wake-ups for each packet.
type courier struct {
	poller *poller
	// Others ask the courier to change a pipe, and share no lock with it. It would queue for that behind every connection that
	// was being made or ended, and so delay their handshakes until they were given up and made again.
	errands chan func()
	holding []*pipe // those that have something to pass on
}

var (
	couriers = sync.OnceValue(func() []*courier {
		all := make([]*courier, max(1, runtime.GOMAXPROCS(0)/2))
		for i := range all {
			all[i] = &courier{poller: newPoller(), errands: make(chan func(), 1024)}
			go all[i].run()
		}
		return all
	})
	assigned atomic.Uint64
)

func nextCourier() *courier { return couriers()[assigned.Add(1)%uint64(len(couriers()))] }

func rouseCouriers() {
	for _, c := range couriers() {
		c.poller.rouse()
	}
}

func (c *courier) run() {
	hasProcessor := runtime.GOMAXPROCS(0) > 1
	for {
		began := time.Now()
		next := c.round(began.Add(time.Hour))
		if earliest := began.Add(shortestRound); next.Before(earliest) {
			next = earliest
		}
		switch wait := time.Until(next); {
		case wait <= 0:
		case wait <= backSoon && hasProcessor:
			punctual.Nap(wait)
		default:
			c.poller.sleep(wait, wait > backSoon)
		}
	}
}

// round reads what has come and passes on what is due. It returns when more will be, or next if that is sooner.
func (c *courier) round(next time.Time) time.Time {
	for range len(c.errands) {
		(<-c.errands)()
	}
	c.poller.poll(func(p *pipe) bool {
		defer c.follow(p)
		return p.fill(p.from)
	})
	now := time.Now()
	c.holding = slices.DeleteFunc(c.holding, func(p *pipe) bool {
		if due := p.drain(now); !due.IsZero() && due.Before(next) {
			next = due
		}
		c.watch(p, p.hasRoom())
		p.listed = p.hasWork()
		return !p.listed
	})
	return next
}

// follow has the courier read a pipe's source while it has room, and visit it while it has work.
func (c *courier) follow(p *pipe) {
	c.watch(p, p.from != nil && p.hasRoom())
	if !p.listed && p.hasWork() {
		c.holding, p.listed = append(c.holding, p), true
	}
}

func (c *courier) watch(p *pipe, wanted bool) {
	if p.watched != wanted {
		p.watched = wanted
		c.poller.watch(p, wanted)
	}
}

func (c *courier) ask(errand func()) {
	c.errands <- errand
	c.poller.rouse()
}

// connect gives a pipe its ends. Until it has the second, it only holds what it reads.
func (c *courier) connect(p *pipe, from, to *socket) {
	now := time.Now()
	c.ask(func() {
		p.from, p.to, p.connected = from, to, now
		c.follow(p)
	})
}

// drop returns once the courier will not use some pipes' sockets again.
func (c *courier) drop(pipes ...*pipe) {
	dropped := make(chan struct{})
	c.ask(func() {
		for _, p := range pipes {
			p.atEnd, p.done, p.queue = true, true, nil
			c.watch(p, false)
		}
		close(dropped)
	})
	<-dropped
}
