package workload

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"
)

// convalescence is how long a wiped or rolled-back datacenter stays unhealthy after it is started again.
const convalescence = 30 * time.Second

// OnLinks reports whether the fault acts on wide-area links, and not on machines.
func (f Fault) OnLinks() bool { return f.Do == Cut || f.Do == CutOneWay || f.Do == Latency }

// Resizes reports whether the fault changes how many servers there are.
func (f Fault) Resizes() bool { return f.Do == Add || f.Do == Remove }

// Machines is how many of a datacenter's machines the fault acts on, when so many are up.
func (f Fault) Machines(up int) int {
	if f.Do == Roll {
		return up
	}
	if f.Amount == 0 || f.Do == Rollback || f.Do == Slow {
		return min(1, up)
	}
	return roundUp(f.Amount * float64(up))
}

func (f *Fault) validate(w *Workload) error {
	if f.AtS < 0 || f.End() > w.End() {
		return fmt.Errorf("it runs from %v s to %v s: want it within the phases, which end at %v", f.AtS, f.AtS+f.ForS, w.End())
	}
	if err := errors.Join(f.ForS.validate("for_s"), w.validateIn(f.In), f.validateAmount()); err != nil {
		return err
	}
	onMachines := !f.OnLinks() && f.Do != Lose && f.Do != Backup && f.Do != Evacuate
	switch {
	case onMachines && f.On != OnServer && f.On != OnWorker && f.On != OnAll:
		return fmt.Errorf(`on is %q: want "server", "worker" or "all"`, f.On)
	case !onMachines && f.On != "":
		return fmt.Errorf("%s takes no on", f.Do)
	case f.Do == Roll && f.On == OnAll:
		return errors.New("roll servers and workers apart")
	case f.Restore && (f.Do != Lose || slices.ContainsFunc(f.In, func(dc DC) bool { return !w.backedUp(dc, f.Start()) })):
		return errors.New("restore goes with a lose of datacenters that an earlier fault has backed up")
	case f.Do != Throttle && (f.Cores != 0 || f.FreezeS != 0 || f.FrozenShare != 0):
		return errors.New("only a throttle takes cores, freeze_s and frozen_share")
	case f.ReconnectS != 0 && f.Do != Lose:
		return fmt.Errorf("%s takes no reconnect_s", f.Do)
	case f.ReconnectS != 0 && f.ReconnectS.validate("reconnect_s") != nil:
		return f.ReconnectS.validate("reconnect_s")
	case f.Do == Rollback && f.On == OnWorker:
		return errors.New("a worker has no disk to roll back")
	case f.Resizes() && f.On != OnServer:
		return fmt.Errorf("%s is only on a server", f.Do)
	case !f.OnLinks() && len(f.To) > 0:
		return fmt.Errorf("%s takes no to", f.Do)
	case slices.ContainsFunc(f.To, func(dc DC) bool { return slices.Contains(f.In, dc) }):
		return errors.New("in and to name the same datacenter")
	}
	return nil
}

func (w *Workload) backedUp(dc DC, by time.Duration) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Do == Backup && f.End() <= by && slices.Contains(f.In, dc) })
}

func (f *Fault) validateAmount() error {
	switch f.Do {
	case Cut, CutOneWay, Lose, Backup, Evacuate, Add, Remove:
		if f.Amount != 0 {
			return fmt.Errorf("%s takes no amount", f.Do)
		}
	case Latency:
		if f.Amount <= 0 {
			return errors.New("latency needs an amount above 0: the factor")
		}
	case Rollback:
		if f.Amount <= 0 || f.Amount > float64(f.AtS) {
			return errors.New("rollback needs an amount above 0 and at most at_s: the age of the copy in seconds")
		}
	case Slow:
		if f.Amount < 0.001 || f.Amount > float64(f.ForS) {
			return errors.New("slow needs an amount from 0.001 to for_s: the seconds of each freeze")
		}
	case Roll:
		if f.Amount < 0 || f.Amount != float64(uint32(f.Amount)) || f.Amount != 0 && f.On != OnWorker {
			return errors.New("only a roll of workers takes an amount, which is a whole number: their new version")
		}
	case Kill, Restart, Pause, Wipe, Throttle:
		return within("amount", f.Amount, 1)
	default:
		return fmt.Errorf("unknown do %q: want one of cut, cut_one_way, latency, kill, restart, roll, pause, slow, throttle, wipe, rollback, lose, backup, evacuate, add, remove", f.Do)
	}
	return nil
}

// validateHealth refuses faults that leave no majority, since nothing is promised then.
// Health only worsens when a fault starts, so those are the times to look at.
func (w *Workload) validateHealth() error {
	for i, f := range w.Faults {
		if !w.hasHealthyMajority(f.Start()) {
			return fmt.Errorf("faults[%d]: at %v s, no %d datacenters are healthy and fully linked", i, f.AtS, w.DCs()/2+1)
		}
	}
	return nil
}

func (w *Workload) hasHealthyMajority(t time.Duration) bool {
	for set := range uint(1 << w.DCs()) {
		if bits.OnesCount(set) == w.DCs()/2+1 && !slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.harms(set, t) }) {
			return true
		}
	}
	return false
}

// harms reports whether the fault keeps a set of datacenters from being healthy and fully linked at time t.
// A file does not know how many machines there are, so only stopping all the servers counts as stopping a datacenter.
func (f Fault) harms(set uint, t time.Duration) bool {
	touches := func(dcs []DC) bool {
		return slices.ContainsFunc(dcs, func(dc DC) bool { return set&(1<<dc) != 0 })
	}
	if t < f.Start() || !touches(f.In) || f.On == OnWorker {
		return false
	}
	switch f.Do {
	case Cut, CutOneWay:
		return t < f.End() && touches(f.To)
	case Kill, Restart, Pause:
		return t < f.End() && f.Amount == 1
	case Wipe, Rollback:
		return t < f.End()+convalescence
	}
	return f.Do == Lose
}
