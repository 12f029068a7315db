package host

import (
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// A task that takes steps side by side often acts on the first to fail, and a later run finds all their outcomes saved at once.
// A failure's rank lets the driver return them in the same order in every run.

func (r *TaskRun) rank(failed *wire.StepRecord) int {
	if r.failures == nil { // few runs meet any
		r.failures = []uint32{}
		for name, value := range r.task.values.all() {
			if saved := new(wire.StepRecord); strings.HasPrefix(name, wire.TaskStepPrefix) && saved.UnmarshalVT(value) == nil {
				r.noteOutcome(saved)
			}
		}
		slices.Sort(r.failures)
	}
	rank, _ := slices.BinarySearch(r.failures, failed.Order)
	if rank > 0 {
		r.heldFailures++
	}
	return rank
}

func (r *TaskRun) noteOutcome(saved *wire.StepRecord) {
	if saved.Error != nil && saved.Order != 0 && r.failures != nil {
		r.failures = append(r.failures, saved.Order)
	}
}

// TookFailure says that a step has returned its failure. While the driver holds one back, the run does more than wait.
func (s *Shard) TookFailure(now time.Duration, r *TaskRun, rank int) {
	if rank > 0 {
		s.inRun(now, r, func() {
			r.heldFailures--
			r.noteActivity()
		})
	}
}
