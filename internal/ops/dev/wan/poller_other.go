//go:build !linux

package wan

import (
	"sync"
	"time"
)

// poller has a goroutine wait in the runtime for each source, and so is woken by every packet.
type poller struct {
	ready sync.Map // its keys are pipes
	bell  chan struct{}
}

func newPoller() *poller { return &poller{bell: make(chan struct{}, 1)} }

func (p *poller) watch(of *pipe, wanted bool) {
	if wanted {
		p.note(of)
		of.from.notify(func() { p.note(of) })
	}
}

func (p *poller) note(of *pipe) {
	p.ready.Store(of, nil)
	p.rouse()
}

func (p *poller) poll(fill func(*pipe) bool) {
	for key := range p.ready.Range {
		p.ready.Delete(key)
		if of := key.(*pipe); of.watched && fill(of) {
			p.note(of) // only a read that finds nothing shows that there is no more
		}
	}
}

func (p *poller) sleep(d time.Duration, _ bool) {
	select {
	case <-p.bell:
	case <-time.After(d):
	}
}

func (p *poller) rouse() {
	select {
	case p.bell <- struct{}{}:
	default:
	}
}
