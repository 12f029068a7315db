// Package workload reads the files that workloads/README.md describes, and
// turns one into its schedule: every operation, with its due time, origin and key.
//
// A schedule is a function of the file and the scale alone. It is drawn as a
// stream, so that a run can walk it once to plan its setup and again to send
// it, and so that generators on different machines agree without talking.
package workload

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Workload is one open-loop run.
type Workload struct {
	Seed        uint64  `json:"seed"`
	Population  int     `json:"population"`
	Awake       int     `json:"awake"`
	SleepAfterS Seconds `json:"sleep_after_s"`
	StateBytes  Sizes   `json:"state_bytes"`
	Phases      []Phase `json:"phases"`
	Storms      []Storm `json:"storms"`
	Faults      []Fault `json:"faults"`

	// SetUpIn, if it is given, leaves the other datacenters' keys out of the setup. A few cores can then give one its full load.
	SetUpIn []DC `json:"set_up_in,omitempty"`
	// ReplicatedShare is the share of keys whose writes ask to be replicated.
	ReplicatedShare float64 `json:"replicated_share,omitempty"`
	// AllHaveState gives state even to the actors that the run never calls.
	AllHaveState bool `json:"all_have_state,omitempty"`
	// FailoverShare is the share of keys whose kind is replicated, and fails over by itself.
	FailoverShare float64 `json:"failover_share,omitempty"`
}

// Phase is a stretch of steady traffic. Parse has filled in what it inherits.
type Phase struct {
	Name         string    `json:"name"`
	DurationS    Seconds   `json:"duration_s"`
	Rates        PerVerb   `json:"rates"`
	Weights      []float64 `json:"weights"`
	Locality     float64   `json:"locality"`
	Skew         float64   `json:"skew"`
	NewShare     PerVerb   `json:"new_share"`
	ColdShare    PerVerb   `json:"cold_share"`
	RaceShare    PerVerb   `json:"race_share"`
	WriteShare   float64   `json:"write_share"`
	PayloadBytes Sizes     `json:"payload_bytes"`
}

// Storm is a crowd on each of a few keys.
type Storm struct {
	AtS   Seconds `json:"at_s"`
	ForS  Seconds `json:"for_s"`
	In    []DC    `json:"in"`
	Key   *Class  `json:"key"`
	Count int     `json:"count"`
	Rates PerVerb `json:"rates"`
}

// Fault is something done to the cluster, and undone later. Parse has filled in To.
type Fault struct {
	AtS    Seconds `json:"at_s"`
	ForS   Seconds `json:"for_s"`
	Do     string  `json:"do"`
	On     string  `json:"on,omitempty"`
	In     []DC    `json:"in"`
	To     []DC    `json:"to,omitempty"`
	Amount float64 `json:"amount,omitempty"`
	// Restore has the operator of a Lose restore the datacenter's last backup.
	Restore bool `json:"restore,omitempty"`
	// ReconnectS is the time within which the users of a Lose's datacenters turn up in others. If it is 0 they never do.
	ReconnectS Seconds `json:"reconnect_s,omitempty"`

	// Of a Throttle: each machine's cores, the mean length of its random freezes, and how much of the time those take.
	Cores       float64 `json:"cores,omitempty"`
	FreezeS     Seconds `json:"freeze_s,omitempty"`
	FrozenShare float64 `json:"frozen_share,omitempty"`
}

// What a fault does.
const (
	Cut       = "cut"
	CutOneWay = "cut_one_way"
	Latency   = "latency"
	Kill      = "kill"
	Restart   = "restart"
	Roll      = "roll"
	Pause     = "pause"
	Slow      = "slow"
	Throttle  = "throttle"
	Add       = "add"
	Remove    = "remove"
	Wipe      = "wipe"
	Rollback  = "rollback"
	Lose      = "lose"
	Backup    = "backup"
	Evacuate  = "evacuate"
)

// Which machines a fault acts on.
const (
	OnServer = "server"
	OnWorker = "worker"
	OnAll    = "all"
)

// Start is when the fault begins.
func (f Fault) Start() time.Duration { return f.AtS.Duration() }

// End is when the fault is undone, or a loss is declared.
func (f Fault) End() time.Duration { return (f.AtS + f.ForS).Duration() }

func (f Fault) String() string {
	s := fmt.Sprintf("%s in %s", f.Do, strings.Join(Names(f.In), ", "))
	if f.On != "" {
		s += " on " + f.On
	}
	return s
}

// DCs is how many datacenters the workload has, which is how many weights each phase has.
func (w *Workload) DCs() int { return len(w.Phases[0].Weights) }

// Scaled returns the workload at a multiple of its size.
func (w *Workload) Scaled(scale float64) (*Workload, error) {
	if !(scale > 0) || float64(w.Population)*scale > maxPopulation {
		return nil, fmt.Errorf("scale %v: want more than 0, and a population of at most %d", scale, maxPopulation)
	}
	evenly := func(n int) int { return w.DCs() * roundUp(float64(n)*scale/float64(w.DCs())) }
	s := *w
	s.Population, s.Awake = evenly(w.Population), evenly(w.Awake)
	s.Phases, s.Storms = slices.Clone(w.Phases), slices.Clone(w.Storms)
	for i := range s.Phases {
		for verb := range Verbs {
			s.Phases[i].Rates[verb] *= scale
		}
	}
	for i := range s.Storms {
		s.Storms[i].Count = roundUp(float64(s.Storms[i].Count) * scale)
	}
	return &s, nil
}

// roundUp forgives the error of a product such as 0.07 x 100, which is a little over 7.
func roundUp(x float64) int { return int(math.Ceil(x * (1 - 1e-12))) }

// PhaseStart is when a phase begins. The phase after the last begins when the run ends.
func (w *Workload) PhaseStart(phase int) time.Duration {
	var start time.Duration
	for _, p := range w.Phases[:phase] {
		start += p.DurationS.Duration()
	}
	return start
}

// PhaseAt finds the phase in which an operation due at t falls.
func (w *Workload) PhaseAt(t time.Duration) int {
	for i := range w.Phases {
		if t -= w.Phases[i].DurationS.Duration(); t < 0 {
			return i
		}
	}
	return len(w.Phases) - 1
}

// End is when the last phase ends.
func (w *Workload) End() time.Duration { return w.PhaseStart(len(w.Phases)) }

// SetsUp reports whether the setup creates the keys whose first home is a datacenter.
func (w *Workload) SetsUp(home DC) bool {
	return len(w.SetUpIn) == 0 || slices.Contains(w.SetUpIn, home)
}

// Lost reports whether a fault has destroyed a datacenter by time t.
func (w *Workload) Lost(dc DC, t time.Duration) bool {
	for i := range w.Faults {
		if f := &w.Faults[i]; f.Do == Lose && f.Start() <= t && slices.Contains(f.In, dc) {
			return true
		}
	}
	return false
}
