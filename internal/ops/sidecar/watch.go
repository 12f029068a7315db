package sidecar

import (
	"context"
	"errors"
	"time"

	"berth.dev/berth/internal/sdkcore/foreign"
	"berth.dev/berth/internal/sdkcore/host"
)

const (
	// The host pauses within two of these of the program's blocking. It gives handlers back no shorter a pause than that anyway.
	pingEvery = host.TickEvery
	// blockedDrain is how long a host that has been told to end waits for a program that is blocked.
	blockedDrain = 10 * time.Second
)

var errBlocked = errors.New("its event loop is blocked, so its actors cannot be handed over")

// watch keeps the host paused for as long as the program answers no ping. It returns once the program is lost,
// and leaves the host paused: any call that failed now would fail for good, where the next host can answer it.
func (p *program) watch(ctx context.Context, pauser *foreign.Pauser) error {
	ticks := time.NewTicker(pingEvery)
	defer ticks.Stop()
	var (
		resume  func() // set while the host is paused
		waiting bool
		giveUp  <-chan time.Time
	)
	pause := func() {
		if resume == nil {
			resume = pauser.Pause()
		}
	}
	for {
		select {
		case <-p.ended:
			pause()
			return p.err
		case <-giveUp:
			return errBlocked
		case <-p.pongs:
			if resume != nil {
				resume()
			}
			resume, waiting, giveUp = nil, false, nil
		case <-ticks.C:
			if !waiting {
				waiting = true
				ticks.Reset(pingEvery) // a tick that came late would leave the ping no time
				p.ping()
			} else if pause(); ctx.Err() != nil && giveUp == nil {
				giveUp = time.After(blockedDrain)
			}
		}
	}
}
