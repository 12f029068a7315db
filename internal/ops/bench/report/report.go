// Package report turns the record of a run into its figures and its verdict.
//
// Nothing is measured while the load runs. Every figure is worked out afterwards from the
// schedule and the record, so a run of one generator and a run of many are judged by the
// same code, and an operation's floor can depend on what other generators were told.
// Later versions of Berth are compared with earlier ones by this report: add fields, but
// change the meaning of none.
package report

import (
	"fmt"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// MaxWait is how long after its due time an operation is given up.
// It is also the wait that is reported for a failure: longer than that of any answer.
const MaxWait = 10 * time.Second

// Report is the outcome of a run. Its first fields are over the timed phases, but for Violations.
type Report struct {
	OpsPerS    float64 `json:"ops_per_s"` // answered, and not failed
	Failed     int     `json:"failed"`    // excused or not; Check tells them apart
	Violations int     `json:"violations"`
	// The worst p99 of calls and get-or-creates on awake, cold and new keys.
	P99OverFloorMS float64 `json:"p99_over_floor_ms"`
	StormSlowestMS float64 `json:"storm_slowest_ms"` // the whole wait, floor included
	CPUUSPerOp     float64 `json:"cpu_us_per_op"`    // nodes and hosts
	// These are the waits of calls from an awake actor's own datacenter that wait for no other.
	LocalReadMS  Percentiles `json:"local_read_ms"`
	LocalWriteMS Percentiles `json:"local_write_ms"`
	// Stages is Timed.Stages.
	Stages *Stages `json:"stages,omitempty"`
	// SpaceAmplification is Space.PeakDiskBytes over Space.LiveBytes, from time 0 on.
	SpaceAmplification float64 `json:"space_amplification"`
	// StandbyLagP99S is absent if nothing was copied. See CopyLags.
	StandbyLagP99S *float64 `json:"standby_lag_p99_s,omitempty"`
	Durability
	Recovery

	Facts
	Space    Space        `json:"space"`
	Timed    Period       `json:"timed"`
	Phases   []Period     `json:"phases"`
	Storms   []Storm      `json:"storms"`
	Turns    []Turn       `json:"turns,omitempty"`
	Timeline []Second     `json:"timeline"`
	Minutes  []Minute     `json:"minutes"`
	Steps    []Step       `json:"steps"`
	Sweep    Sweep        `json:"sweep"`
	Check    check.Result `json:"check"` // of the whole run, warm-up and sweep included
}

// Period is a phase, or all the timed phases together. Operations belong to the period in which they fell due.
type Period struct {
	Name           string  `json:"name"`
	DurationS      float64 `json:"duration_s"`
	OpsPerS        float64 `json:"ops_per_s"`
	P99OverFloorMS float64 `json:"p99_over_floor_ms"`
	Waits
	Rows    []Row    `json:"rows"`
	Origins []Origin `json:"origins"`
	// SurvivorCalls are those whose caller and actor were both outside the first datacenters that are lost, if any are.
	SurvivorCalls *Waits `json:"survivor_calls,omitempty"`
	Profile
}

// Origin is what one datacenter sent in a period.
type Origin struct {
	Name           string  `json:"name"`
	P99OverFloorMS float64 `json:"p99_over_floor_ms"`
	// AnsweredPerS counts answers that came in the period's whole seconds, whenever they fell due.
	AnsweredPerS float64 `json:"answered_per_s"`
	Waits
	// LocalCalls are the calls to actors that the origin is home to, which must not suffer when it is cut off.
	LocalCalls Waits `json:"local_calls"`
	Rows       []Row `json:"rows"`
}

// Row is one kind of operation on one class of key.
type Row struct {
	Op   workload.Verb  `json:"op"`
	Keys workload.Class `json:"keys"`
	Waits
}

// Storm is how one of the workload's storms went.
type Storm struct {
	AtS  workload.Seconds `json:"at_s"`
	Keys workload.Class   `json:"keys"`
	Waits
}

// Second is the operations that fell due in one second, storms apart.
type Second struct {
	AtS         int         `json:"at_s"`
	Ops         int         `json:"ops"`
	Failed      int         `json:"failed"`
	Answered    int         `json:"answered"` // in this second and not failed, whenever they fell due
	WaitMS      Percentiles `json:"wait_ms"`
	OverFloorMS Percentiles `json:"over_floor_ms"`
	// SurvivorsOverFloorMS is of the calls that Period.SurvivorCalls counts.
	SurvivorsOverFloorMS Percentiles `json:"survivors_over_floor_ms,omitzero"`
	// Origins has the same second for each origin, in the order of the datacenters.
	Origins []OriginSecond `json:"origins"`

	// These are as of the end of the second.
	DiskBytes    int64             `json:"disk_bytes"`     // of all nodes' folders
	LiveBytes    int64             `json:"live_bytes"`     // see Space
	HostRSSBytes int64             `json:"host_rss_bytes"` // of the largest host process
	Nodes        map[string]Sample `json:"nodes,omitempty"`
}

// OriginSecond is one origin's part of a Second. All but Answered go by when operations fell due.
type OriginSecond struct {
	Answered int `json:"answered"`
	Refused  int `json:"refused"`
	TimedOut int `json:"timed_out"`
	Failed   int `json:"failed"` // for any reason
	// ServedP99MS is over the floor, of those that were answered.
	ServedP99MS  float64 `json:"served_p99_ms"`
	RefusalP99MS float64 `json:"refusal_p99_ms"`
}

// Sweep counts the reads that follow the last phase.
type Sweep struct {
	Lookups int `json:"lookups"`
	Calls   int `json:"calls"`
	Failed  int `json:"failed"`
}

// New judges the record of a whole run.
func New(facts Facts, history *check.History) (*Report, error) {
	r := &Report{Facts: facts}
	var checking sync.WaitGroup
	defer checking.Wait()
	checking.Go(func() { r.Check = check.Check(history) })
	checking.Go(func() { r.LostWrites = countLostWrites(facts.Workload, history) })
	if err := r.measure(history); err != nil {
		return nil, err
	}
	r.measureSpace(history)
	r.profile()
	r.OpsPerS, r.Failed, r.P99OverFloorMS = r.Timed.OpsPerS, r.Timed.Failed, r.Timed.P99OverFloorMS
	if answered := r.Timed.Ops - r.Timed.Failed; answered > 0 {
		r.CPUUSPerOp = (r.Usage[RoleNode].CPUS + r.Usage[RoleHost].CPUS) * 1e6 / float64(answered)
	}
	r.StandbyLagP99S = r.CopyLags.p99()
	checking.Wait()
	r.Violations = r.Check.Violations + r.WrongAnswers + r.LostWrites.Replicated
	return r, nil
}

// Err is nil if every answer was right and every promise was shown to hold.
func (r *Report) Err() error {
	switch {
	case r.Violations > 0:
		return fmt.Errorf("%d violations", r.Violations)
	case !r.Check.OK():
		return fmt.Errorf("the check of %d keys was inconclusive", len(r.Check.Inconclusive))
	case r.Unswept > 0:
		return fmt.Errorf("the final sweep gave up with %d keys unread, so what was acknowledged may be lost", r.Unswept)
	case r.Check.Failures.Unverified() > 0:
		return fmt.Errorf("%d reads of the final sweep failed, so what was acknowledged may be lost", r.Check.Failures.Unverified())
	case r.SweptLate > 0:
		return fmt.Errorf("nothing was lost, but %d reads of the final sweep were answered only when they were repeated", r.SweptLate)
	case r.FaultErrors > 0:
		return fmt.Errorf("%d faults were not applied or undone as the workload asks", r.FaultErrors)
	}
	return r.needlessFailover()
}
