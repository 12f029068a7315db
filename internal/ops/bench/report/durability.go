package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// Durability is what waiting for a second datacenter cost, and what it saved.
type Durability struct {
	// ReplicatedWriteMS is the wait over the floor of the timed writes that asked to be replicated, on awake keys.
	// Their floor includes one round trip from their home to the nearest other datacenter.
	ReplicatedWriteMS Percentiles `json:"replicated_write_over_floor_ms,omitzero"`
	LostWrites        LostWrites  `json:"lost_writes"`
}

// LostWrites counts the acknowledged writes that a later call, such as the final sweep's, did not find.
type LostWrites struct {
	Local      int `json:"local"`
	Replicated int `json:"replicated"` // each is a violation
}

func isTimedAsReplicated(op workload.Op, record *check.Op) bool {
	return record != nil && record.Has(check.WantsReplicated) && op.Class == workload.AwakeKey
}

func countLostWrites(w *workload.Workload, history *check.History) (lost LostWrites) {
	if len(w.Faults) == 0 { // any loss is then a violation of P6, and a run at peak is spared sorting its calls again
		return lost
	}
	calls := map[check.ID][]*check.Op{}
	for part := range history.Parts() {
		for op := range part {
			if op.Kind == check.Call && op.Code == check.OK {
				calls[op.ID] = append(calls[op.ID], op)
			}
		}
		for _, ops := range calls {
			lost.add(ops, history.Run.Skew)
		}
		clear(calls)
	}
	return lost
}

// add goes through one actor's calls. The final count alone would not do, since new writes raise it past the lost ones.
func (l *LostWrites) add(calls []*check.Op, skew time.Duration) {
	slices.SortFunc(calls, func(a, b *check.Op) int { return cmp.Compare(a.Sent, b.Sent) })
	leastFound := make([]uint32, len(calls)+1) // by this call, or by any that was sent later
	leastFound[len(calls)] = math.MaxUint32
	for i, op := range slices.Backward(calls) {
		found := op.Count
		if op.Has(check.Write) {
			found--
		}
		leastFound[i] = min(found, leastFound[i+1])
	}
	for _, op := range calls {
		later := sort.Search(len(calls), func(i int) bool { return calls[i].Sent > op.Answered+skew })
		switch {
		case !op.Has(check.Write) || leastFound[later] >= op.Count:
		case op.Has(check.Replicated):
			l.Replicated++
		default:
			l.Local++
		}
	}
}

func (d *Durability) printDurability(to io.Writer) {
	if p := d.ReplicatedWriteMS; p != (Percentiles{}) {
		_, _ = fmt.Fprintf(to, "Replicated writes took %.1f ms more than their round trips at p50, and %.1f at p99.\n", p.P50, p.P99)
	}
	if lost := d.LostWrites; lost != (LostWrites{}) {
		_, _ = fmt.Fprintf(to, "%d local and %d replicated writes were acknowledged, and then lost.\n", lost.Local, lost.Replicated)
	}
}
