package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// stepTimeout bounds one step of a fault.
const stepTimeout = time.Minute

// saboteur applies a workload's faults, and records when each really began and ended.
type saboteur struct {
	*generator
	meter    *meter
	control  *dev.Control
	machines machines
	catchUps sync.WaitGroup
	backups  string // a folder
	// backingUp is read-locked by each backup, so that a loss which is to be restored waits for one on a slow machine.
	backingUp sync.RWMutex
}

func (g *generator) applyFaults(ctx context.Context, m *meter) {
	s := &saboteur{generator: g, meter: m, control: g.cluster.control}
	if s.control == nil && len(g.w.Faults) > 0 {
		g.note("the manifest has no fault controls: the %d faults are taken to be applied from outside, at the workload's times", len(g.w.Faults))
	}
	s.backups, _ = os.MkdirTemp("", "berth-backups") // or else they are taken here
	defer os.RemoveAll(s.backups)
	var faults sync.WaitGroup
	for i, f := range g.w.Faults {
		if g.machine != nil && f.OnLinks() {
			s.expectFromOutside(f)
			continue
		}
		if s.control == nil && (f.Resizes() || f.Do == workload.Throttle) {
			continue
		}
		if s.control == nil && f.Do != workload.Backup && f.Do != workload.Evacuate {
			if f.Do == workload.Roll { // one machine at a time, all the while
				f.Do, f.Amount = workload.Restart, 0
			}
			s.record(f, f.Start(), f.End(), new(machines).draw(g.cluster.Processes, f, g.w.Seed, i))
			continue
		}
		faults.Go(func() {
			if err := s.apply(ctx, f, i); err != nil && ctx.Err() == nil {
				g.note("%v at %v s: %v", f, f.AtS, err)
				g.mu.Lock()
				defer g.mu.Unlock()
				g.facts.FaultErrors++
			}
		})
	}
	faults.Wait()
	s.catchUps.Wait()
}

// expectFromOutside records a fault of the links between machines, which no process of the run can make.
func (s *saboteur) expectFromOutside(f workload.Fault) {
	if s.machine.Self == s.machine.layout.coordinator() {
		s.note("%v is taken to be applied from outside, from %v s for %v s", f, f.AtS, f.ForS)
		s.record(f, f.Start(), f.End(), nil)
	}
}

func (s *saboteur) apply(ctx context.Context, f workload.Fault, index int) error {
	begin := f.Start()
	if f.Do == workload.Rollback {
		begin -= workload.Seconds(f.Amount).Duration()
	}
	if !s.await(ctx, begin) {
		return nil
	}
	switch {
	case f.OnLinks():
		return s.onLinks(ctx, f)
	case f.Do == workload.Lose:
		return s.lose(ctx, f)
	case f.Do == workload.Backup:
		return s.backUp(ctx, f)
	case f.Do == workload.Evacuate:
		return s.evacuate(ctx, f)
	case f.Do == workload.Throttle:
		return s.throttle(ctx, f, index)
	case f.Resizes():
		return s.resize(ctx, f, index)
	}
	victims, err := s.drawVictims(ctx, index)
	if err != nil {
		return err
	}
	if len(victims) == 0 {
		return errors.New("no such machine is up")
	}
	defer s.machines.release(victims)
	if f.Do == workload.Roll {
		return s.roll(ctx, f, victims)
	}
	return s.onMachines(ctx, f, victims)
}

func (s *saboteur) drawVictims(ctx context.Context, index int) ([]dev.Process, error) {
	if s.machine != nil {
		return plannedVictims(s.cluster.Processes, s.w)[index], nil
	}
	processes, err := s.cluster.processes(ctx)
	return s.machines.draw(processes, s.w.Faults[index], s.w.Seed, index), err
}

// local keeps the victims that run on this machine, with their folders and logs.
func (s *saboteur) local(ctx context.Context, victims []dev.Process) ([]dev.Process, error) {
	processes, err := s.cluster.processes(context.WithoutCancel(ctx))
	return slices.DeleteFunc(processes, func(p dev.Process) bool {
		return !slices.ContainsFunc(victims, func(victim dev.Process) bool { return victim.Name == p.Name })
	}), err
}

func (s *saboteur) onLinks(ctx context.Context, f workload.Fault) error {
	in, to, oneWay := workload.Names(f.In), workload.Names(f.To), f.Do == workload.CutOneWay
	do := func(ctx context.Context) error { return s.control.Cut(ctx, in, to, oneWay) }
	undo := func(ctx context.Context) error { return s.control.Uncut(ctx, in, to, oneWay) }
	if f.Do == workload.Latency {
		do = func(ctx context.Context) error { return s.control.Latency(ctx, in, to, f.Amount) }
		undo = func(ctx context.Context) error { return s.control.Latency(ctx, in, to, 1) }
	}
	what := fmt.Sprintf("%v to %s", f, strings.Join(workload.Names(f.To), ", "))
	start := s.now()
	err := s.step(ctx, what, do)
	s.await(ctx, f.End())
	err = errors.Join(err, s.step(ctx, "end of "+what, undo))
	s.record(f, start, s.now(), nil)
	return err
}

func (s *saboteur) onMachines(ctx context.Context, f workload.Fault, victims []dev.Process) error {
	own, err := s.local(ctx, victims)
	if err != nil || len(own) == 0 {
		return err
	}
	c := s.control
	do := map[string]func(context.Context, string) error{
		workload.Kill: c.Kill, workload.Restart: c.Stop, workload.Pause: c.Pause, workload.Wipe: c.Wipe, workload.Rollback: c.Rollback,
	}[f.Do]
	undoing, undo := "start", c.Start
	if f.Do == workload.Slow {
		do = func(ctx context.Context, name string) error {
			return c.Slow(ctx, name, workload.Seconds(f.Amount).Duration())
		}
	}
	if f.Do == workload.Pause || f.Do == workload.Slow {
		undoing, undo = "resume", c.Resume
	}
	if f.Do == workload.Rollback {
		// The node is frozen while its disk is copied, which is a fault too.
		start := s.now()
		err := s.stepEach(ctx, "copy the disk of", own, c.Snapshot)
		s.record(workload.Fault{Do: workload.Pause, In: f.In}, start, s.now(), victims)
		if err != nil || !s.await(ctx, f.Start()) {
			return err
		}
	}
	s.meter.sample(ctx)
	start := s.now()
	err = s.stepEach(ctx, f.Do, own, do)
	s.await(ctx, f.End())
	err = errors.Join(err, s.stepEach(ctx, undoing, own, undo))
	s.record(f, start, s.now(), victims)
	for _, p := range own {
		if undoing == "start" && p.Role == provision.RoleNode {
			s.catchUps.Go(func() {
				s.watchCatchUp(ctx, p, f.Do)
				if f.Do == workload.Wipe && s.wipesAll(ctx, p.DC, victims) {
					s.releaseWiped(ctx, p.DC, start)
				}
			})
		}
	}
	return err
}

// wipesAll reports whether every node of a datacenter is among the victims.
func (s *saboteur) wipesAll(ctx context.Context, dc string, victims []dev.Process) bool {
	all, err := s.cluster.processes(ctx)
	return err == nil && !slices.ContainsFunc(all, func(p dev.Process) bool {
		return p.Role == provision.RoleNode && p.DC == dc && !slices.ContainsFunc(victims, func(v dev.Process) bool { return v.Name == p.Name })
	})
}

func (s *saboteur) lose(ctx context.Context, f workload.Fault) error {
	if f.Restore {
		s.backingUp.Lock()
		defer s.backingUp.Unlock()
	}
	s.meter.sample(ctx)
	start, errs := s.now(), make([]error, len(f.In))
	var losses sync.WaitGroup
	for i, dc := range f.In {
		losses.Go(func() {
			if s.machine != nil && !s.machine.operates() { // each machine destroys its own share, but one declares the loss and records it
				errs[i] = s.control.Lose(ctx, dc.String())
				return
			}
			end := check.Forever
			errs[i] = s.step(ctx, "lose "+dc.String(), func(ctx context.Context) error { return s.control.Lose(ctx, dc.String()) })
			if errs[i] == nil && s.await(ctx, f.End()) {
				if errs[i] = s.recoverFrom(ctx, dc, f.Restore); errs[i] == nil {
					end = s.now()
				}
			}
			s.record(workload.Fault{Do: workload.Lose, In: []workload.DC{dc}}, start, end, nil)
		})
	}
	losses.Wait()
	return errors.Join(errs...)
}

// step goes ahead even if ctx has ended, so that an interrupted run undoes its faults.
func (s *saboteur) step(ctx context.Context, what string, do func(context.Context) error) error {
	return s.try(context.WithoutCancel(ctx), what, do)
}

// try is a step that ends with ctx.
func (s *saboteur) try(ctx context.Context, what string, do func(context.Context) error) error {
	s.announce(what)
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return do(ctx)
}

func (s *saboteur) announce(what string) {
	at := s.now().Seconds()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.say("%4.0f s  %s", at, what)
	s.facts.Faults = append(s.facts.Faults, report.Event{AtS: at, What: what})
}

func (s *saboteur) stepEach(ctx context.Context, what string, victims []dev.Process, do func(context.Context, string) error) error {
	errs := make([]error, len(victims))
	var steps sync.WaitGroup
	for i, p := range victims {
		steps.Go(func() {
			errs[i] = s.step(ctx, what+" "+p.Name, func(ctx context.Context) error { return do(ctx, p.Name) })
		})
	}
	steps.Wait()
	return errors.Join(errs...)
}

// record tells the checkers of a fault in each datacenter apart, if it is one of machines.
func (s *saboteur) record(f workload.Fault, start, end time.Duration, victims []dev.Process) {
	if f.Do == workload.Slow {
		return // it excuses no failure
	}
	fault := check.Fault{Kind: check.FaultKind(f.Do), Start: start, End: end, In: setOf(f.In), To: setOf(f.To)}
	if f.OnLinks() || f.Do == workload.Lose {
		s.history.AddFault(fault)
		return
	}
	for _, dc := range f.In {
		// Only the first victim's machine records it. Two records would count as two faults, and excuse more.
		first := slices.IndexFunc(victims, func(p dev.Process) bool { return p.DC == dc.String() })
		if s.machine != nil && (first < 0 || !s.machine.runs(victims[first])) {
			continue
		}
		hosts := count(victims, dc, provision.RoleHost)
		fault.In, fault.Nodes = check.SetOf(check.DC(dc)), count(victims, dc, provision.RoleNode)
		fault.AllHosts = hosts > 0 && hosts == count(s.cluster.Processes, dc, provision.RoleHost)
		s.history.AddFault(fault)
	}
}

func setOf(dcs []workload.DC) check.DCs {
	var set check.DCs
	for _, dc := range dcs {
		set |= check.SetOf(check.DC(dc))
	}
	return set
}
