package bench

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// machines chooses the processes that faults act on. No two faults have the same one at once.
type machines struct {
	mu    sync.Mutex
	taken []string
}

// draw chooses the same processes whenever the same ones are up.
func (m *machines) draw(processes []dev.Process, f workload.Fault, seed uint64, index int) []dev.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := rand.New(rand.NewPCG(seed, uint64(index)+1))
	var victims []dev.Process
	for _, dc := range f.In {
		up := slices.DeleteFunc(slices.Clone(processes), func(p dev.Process) bool {
			return p.DC != dc.String() || !isUp(p) || !mayHit(f, p) || slices.Contains(m.taken, p.Name)
		})
		for _, i := range r.Perm(len(up))[:f.Machines(len(up))] {
			victims, m.taken = append(victims, up[i]), append(m.taken, up[i].Name)
		}
	}
	return victims
}

func (m *machines) release(victims []dev.Process) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range victims {
		m.taken = slices.DeleteFunc(m.taken, func(name string) bool { return name == p.Name })
	}
}

// plannedVictims draws the victims of every fault from the workload alone, so that separate machines agree on them.
// A throttle keeps its machines only from other throttles.
func plannedVictims(processes []dev.Process, w *workload.Workload) [][]dev.Process {
	order := make([]int, len(w.Faults))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(w.Faults[a].AtS, w.Faults[b].AtS) })
	victims := make([][]dev.Process, len(w.Faults))
	for turn, i := range order {
		var m machines
		for _, earlier := range order[:turn] {
			alike := (w.Faults[earlier].Do == workload.Throttle) == (w.Faults[i].Do == workload.Throttle)
			if alike && w.Faults[earlier].End() >= w.Faults[i].Start() {
				for _, p := range victims[earlier] {
					m.taken = append(m.taken, p.Name)
				}
			}
		}
		if !w.Faults[i].OnLinks() {
			victims[i] = m.draw(processes, w.Faults[i], w.Seed, i)
		}
	}
	return victims
}

func mayHit(f workload.Fault, p dev.Process) bool {
	if p.Role == provision.RoleNode {
		return f.On != workload.OnWorker
	}
	return f.On != workload.OnServer && f.Do != workload.Rollback
}

// isUp is true of every process in a manifest that gives no states.
func isUp(p dev.Process) bool {
	return isAlive(p) && p.State != provision.StatePaused && p.State != provision.StateSlow
}

func isAlive(p dev.Process) bool {
	return p.State != provision.StateDown && p.State != provision.StateLost
}

func count(processes []dev.Process, dc workload.DC, role string) int {
	n := 0
	for _, p := range processes {
		if p.DC == dc.String() && p.Role == role {
			n++
		}
	}
	return n
}
