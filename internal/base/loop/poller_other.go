//go:build !linux

package loop

import "time"

// poller watches no sockets on this system, where connections have goroutines of their own.
type poller struct {
	woken chan struct{}
	timer *time.Timer
}

type sleeper struct{ timeSlice }

func newPoller() *poller {
	p := &poller{woken: make(chan struct{}, 1)}
	p.timer = time.AfterFunc(0, p.rouse)
	return p
}

func (p *poller) rouse() {
	select {
	case p.woken <- struct{}{}:
	default:
	}
}

func (p *poller) wait(*sleeper, bool, time.Duration) { <-p.woken }
func (p *poller) wakeIn(d time.Duration)             { p.timer.Reset(d) }
func (p *poller) moveSleepers(bool)                  {}
func (p *poller) arm(bool)                           {}
func (p *poller) poll(*sleeper)                      {}
