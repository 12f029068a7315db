package check

import (
	"iter"
	"math"
	"math/bits"
	"time"
)

// Forever is the end of a fault that is never undone.
const Forever = time.Duration(math.MaxInt64 / 4)

// Fault is one injected fault, from just before it was asked for until just after it was undone.
type Fault struct {
	Kind FaultKind
	// The End of a Lose is when the operator's declaration was acknowledged, or Forever.
	Start, End time.Duration
	In         DCs
	To         DCs // the far side of a cut or of added latency; none means all that are not In
	// How many nodes of each datacenter a machine fault hit, and whether it left one without a host.
	Nodes    int
	AllHosts bool
	// Silent says that a Kill switched the machine off, so that it did not even refuse connections.
	Silent bool
}

// during reports whether the fault, or the given time after it, touches an interval.
func (f *Fault) during(from, to, after time.Duration) bool {
	return f.Start <= to && from <= f.End+after
}

func (f *Fault) cuts() bool { return f.Kind == Cut || f.Kind == CutOneWay }

// endsOneProcess reports whether the fault took down one node, whose peers could tell that it was not running.
func (f *Fault) endsOneProcess() bool {
	return (f.Kind == Kill || f.Kind == Restart) && f.Nodes == 1 && !f.Silent
}

func (f *Fault) harmsDisks() bool { return (f.Kind == Wipe || f.Kind == Rollback) && f.Nodes > 0 }

// FaultKind is the "do" of a workload's fault.
type FaultKind string

// The faults of workloads/README.md.
const (
	Cut       FaultKind = "cut"
	CutOneWay FaultKind = "cut_one_way"
	Latency   FaultKind = "latency"
	Kill      FaultKind = "kill"
	Restart   FaultKind = "restart"
	Pause     FaultKind = "pause"
	Wipe      FaultKind = "wipe"
	Rollback  FaultKind = "rollback"
	Lose      FaultKind = "lose"
	// Hold is an operator's, for a restore. It is in no datacenter, and excuses only the code Held.
	Hold FaultKind = "hold"
	// NoStandby is an operator's too: some node took the namespace's standby for off. It is in no datacenter.
	NoStandby FaultKind = "no_standby"
)

// DC is a datacenter's index in the cluster's list.
type DC uint8

// DCs is a set of datacenters.
type DCs uint16

// SetOf makes a set of datacenters.
func SetOf(dcs ...DC) DCs {
	var s DCs
	for _, dc := range dcs {
		s |= 1 << dc
	}
	return s
}

// Has reports whether dc is in the set.
func (s DCs) Has(dc DC) bool { return s&(1<<dc) != 0 }

func (s DCs) len() int { return bits.OnesCount16(uint16(s)) }

func (s DCs) all() iter.Seq[DC] {
	return func(yield func(DC) bool) {
		for dc := range DC(maxDCs) {
			if s.Has(dc) && !yield(dc) {
				return
			}
		}
	}
}

const maxDCs = 9
