package transport

import (
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/wire"
)

// linkGrid is what the timers of links between nodes are rounded to, so that they share the wake-ups of the store's ticks.
const linkGrid = 100 * time.Millisecond

// pinger is the timer that calls Conn.watch.
type pinger interface {
	Reset(wait time.Duration)
	Stop()
}

// newPinger gives hosts and clients runtime timers with their own phases. A node may have thousands of them, and would
// otherwise ping them all at the same moment.
func newPinger(role wire.Hello_Role, watch func()) pinger {
	if role == wire.Hello_NODE {
		return linkPinger{wakeup.NewTimer(watch)}
	}
	return externalConnPinger{time.AfterFunc(time.Hour, watch)}
}

type externalConnPinger struct{ timer *time.Timer }

func (p externalConnPinger) Reset(wait time.Duration) { p.timer.Reset(wait) }
func (p externalConnPinger) Stop()                    { p.timer.Stop() }

type linkPinger struct{ *wakeup.Timer }

// Reset rounds to the nearest multiple. That is in the future, since watch never waits for less than half of linkGrid.
func (p linkPinger) Reset(wait time.Duration) { p.Set((clock.Now() + wait).Round(linkGrid)) }
