//go:build !linux

package loop

import "time"

// poller watches no sockets on this system, where connections have goroutines of their own. So the loop is never busy.
type poller struct{ woken chan struct{} }

type sleeper struct{}

func newPoller() *poller { return &poller{woken: make(chan struct{}, 1)} }

func (p *poller) wakeIn(time.Duration) {
	select {
	case p.woken <- struct{}{}:
	default:
	}
}

func (p *poller) wait(*sleeper, pace) { <-p.woken }
func (p *poller) setPace(pace)        {}
func (p *poller) poll(*sleeper)       {}
