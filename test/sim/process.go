package sim

import (
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

const (
	million = 1_000_000
	// maxGain is in parts per million: just inside what clock.Outlast allows.
	maxGain = 49_000
)

type state int

const (
	running state = iota
	paused
	dead
)

// process is one run of a program on a machine, from its start until it dies.
type process struct {
	cluster *cluster.Cluster // as a node knows it

	w       *world
	dc      *datacenter
	name    string
	addr    wire.Addr // 0 for a client
	machine int       // its place in the network

	origin, gain time.Duration // of its clock
	wallError    time.Duration
	linkDelay    time.Duration // added to whatever it sends or is sent

	state   state
	silent  time.Duration // since when, unless it is running
	backlog []func()      // what fell due while it was paused

	receive func(from *process, f wire.Frame)
	restart func() // starts the machine's next process
	hangUp  func() // tells its peers that its connections have closed
	died    func() // optional
}

func (w *world) newProcess(dc *datacenter, place int, addr wire.Addr, name string) *process {
	p := &process{
		w: w, dc: dc, name: name, addr: addr, machine: int(dc.index)*machinesPerDC + place,
		origin: w.upTo(100 * time.Hour), gain: pick(w, 0, maxGain, w.upTo(maxGain)),
	}
	if w.plan.singleLinks && p.gain == maxGain {
		p.gain = steepestGain
	}
	if w.failovers.used && p.gain > 0 {
		p.gain = pick[time.Duration](w, 0, steepestGain, steepestGain, steepestGain)
	}
	return p
}

// clock keeps running in a pause.
func (p *process) clock() time.Duration { return p.origin + p.w.now + p.w.now*p.gain/million }

// lasts returns how long it takes, at least, for this process's clock to advance by d.
func (p *process) lasts(d time.Duration) time.Duration { return max(0, d)*million/(million+p.gain) + 2 }

// do calls fn now, or when the process thaws, or never.
func (p *process) do(fn func()) {
	switch p.state {
	case running:
		fn()
	case paused:
		p.backlog = append(p.backlog, fn)
	case dead:
	}
}

func (p *process) after(d time.Duration, fn func()) { p.w.after(p.lasts(d), func() { p.do(fn) }) }

// every is a ticker: it drops the ticks of a pause but one.
func (p *process) every(period time.Duration, fn func()) {
	t := new(timer.Timer)
	tick := func() {
		p.w.events.Set(t, p.w.now+p.lasts(period))
		fn()
	}
	t.Fire = func() { p.do(tick) }
	p.w.events.Set(t, p.w.now+p.w.upTo(period))
}

func (p *process) note(event string) {
	p.w.note(event)
	p.logf("%s", event)
}

func (p *process) noteEvent(e event.Name) { p.note(string(e)) }

func (p *process) logf(format string, args ...any) {
	if p.w.trace != nil {
		p.w.logf("%s: "+format, append([]any{p.name}, args...)...)
	}
}

func (p *process) pause() {
	if p.state == running {
		p.logf("paused")
		p.state, p.silent = paused, p.w.now
	}
}

// resume works off the backlog in any order, as the goroutines of a thawed process would.
func (p *process) resume() {
	if p.state != paused {
		return
	}
	p.logf("resumed")
	backlog := p.backlog
	p.state, p.backlog = running, nil
	p.w.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
	for _, fn := range backlog {
		p.do(fn)
	}
}

// powerOff ends the process without a word to anyone.
func (p *process) powerOff() {
	if p.state == running {
		p.silent = p.w.now
	}
	p.logf("died")
	if p.died != nil && p.state != dead {
		p.died()
	}
	p.state, p.backlog = dead, nil
}

// kill ends the process, and its kernel closes its connections.
func (p *process) kill() {
	if p.state != dead {
		p.powerOff()
		p.silent = p.w.now - wire.MaxFrameAge
		p.hangUp()
	}
}
