package dev

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"berth.dev/berth/internal/ops/provision"
)

// Throttle makes a process's machine worse than the others, as its other tenants would. The zero value is a good machine.
type Throttle struct {
	// Cores is how much CPU the process may use. It is stopped whenever it has used that up, so it can be full while this machine is idle.
	Cores float64 `json:"cores,omitempty"`
	// Freeze is the mean length of freezes that come at random, and FrozenShare how much of the time they take. Default: half.
	Freeze      time.Duration `json:"freeze,omitempty"`
	FrozenShare float64       `json:"frozen_share,omitempty"`
}

const (
	governEvery = 2 * time.Millisecond
	// A process can save up what it was allowed in this time.
	burstTime = 20 * time.Millisecond
	// No freeze, and no time between two, is longer than this many times its mean.
	longestDraw = 4
)

// Validate says what is wrong with a throttle that is meant to do something.
func (t Throttle) Validate() error {
	const fewestCores = 0.01
	switch {
	case t.Cores == 0 && t.Freeze == 0:
		return errors.New("a throttle needs a number of cores, the length of a freeze, or both")
	case t.Cores != 0 && !(t.Cores >= fewestCores):
		return fmt.Errorf("%v cores: want at least %v", t.Cores, fewestCores)
	case t.Freeze != 0 && (t.Freeze < governEvery || t.Freeze > time.Hour):
		return fmt.Errorf("a freeze of %v: want %v to an hour", t.Freeze, governEvery)
	case t.FrozenShare != 0 && t.Freeze == 0:
		return errors.New("a frozen share needs the length of a freeze")
	case t.FrozenShare != 0 && !(t.FrozenShare >= 0.001 && t.FrozenShare < 1):
		return fmt.Errorf("a frozen share of %v: want at least 0.001, and under 1", t.FrozenShare)
	}
	return nil
}

// governor decides when a throttled process may run.
type governor struct {
	Throttle
	random *rand.Rand

	at, used time.Duration // the time, and the process's CPU time, when it was last asked
	credit   time.Duration // the CPU time that the process may still use
	frozen   bool
	flipAt   time.Duration // when a freeze next begins or ends
}

// newGovernor draws the same freezes whenever it is given the same name.
func newGovernor(t Throttle, name string, used time.Duration) *governor {
	t.FrozenShare = cmp.Or(t.FrozenShare, 0.5)
	return &governor{Throttle: t, random: rand.New(rand.NewPCG(xxhash.Sum64String(name), 0)), used: used, frozen: t.Freeze > 0}
}

// stops reports whether the process must not run from now until it is next asked. Now counts from the throttle's start.
func (g *governor) stops(now, used time.Duration) bool {
	if g.Cores > 0 {
		if !g.frozen { // or a freeze would only put its work off
			g.credit += time.Duration(g.Cores * float64(now-g.at))
		}
		g.credit = min(g.credit-(used-g.used), time.Duration(g.Cores*float64(burstTime)))
	}
	g.at, g.used = now, used
	if g.Freeze > 0 && now >= g.flipAt {
		mean := float64(g.Freeze)
		if g.frozen = !g.frozen; !g.frozen {
			mean *= (1 - g.FrozenShare) / g.FrozenShare
		}
		g.flipAt = now + time.Duration(mean*min(g.random.ExpFloat64(), longestDraw))
	}
	return g.frozen || g.credit < 0
}

// throttle governs a running child until it is paused, slowed, resumed or told to end.
func (c *child) throttle(t Throttle, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endSlowing()
	ended := make(chan struct{})
	c.slowing, c.throttled = ended, true
	go func() {
		ticker, began := time.NewTicker(governEvery), time.Now()
		defer ticker.Stop()
		g, last := newGovernor(t, name, CPUTime(c.pid)), syscall.SIGCONT
		for {
			select {
			case <-ticker.C:
			case <-ended:
				return
			case <-c.exited:
				return
			}
			signal := syscall.SIGCONT
			if g.stops(time.Since(began), CPUTime(c.pid)) {
				signal = syscall.SIGSTOP
			}
			if signal != last && !c.signalWhileSlowing(ended, signal) {
				return
			}
			last = signal
		}
	}()
}

// setThrottle takes effect now if the member is running, and otherwise once it is started or resumed.
func (m *member) setThrottle(t Throttle) error {
	if t != (Throttle{}) {
		if err := t.Validate(); err != nil {
			return err
		}
	}
	if t.Cores > 0 && !readsCPUTime {
		return errors.New("only Linux can limit a process's cores")
	}
	if m.throttle = t; m.child.Load().state() == provision.StateRunning {
		return m.resume()
	}
	return nil
}

// govern applies the member's throttle, if it has one, to a run that has just been started or resumed.
func (m *member) govern(run *child) {
	if m.throttle != (Throttle{}) {
		run.throttle(m.throttle, m.Name)
	}
}
