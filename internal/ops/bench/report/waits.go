package report

import (
	"math"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"berth.dev/berth/internal/ops/check"
)

// Waits describes a group of operations. Skipped ones are in none of the other figures.
type Waits struct {
	Ops          int            `json:"ops"`
	Failed       int            `json:"failed"`
	FailedByCode map[string]int `json:"failed_by_code,omitempty"`
	// Refused and TimedOut are parts of Failed: those that ended as overloaded, and those that had no final answer in time.
	Refused     int         `json:"refused"`
	TimedOut    int         `json:"timed_out"`
	Skipped     int         `json:"skipped"`
	WaitMS      Percentiles `json:"wait_ms"`
	OverFloorMS Percentiles `json:"over_floor_ms"`
	// If any were refused as overloaded: how soon, and the wait over the floor of those that were answered.
	RefusalMS Percentiles `json:"refusal_ms,omitzero"`
	ServedMS  Percentiles `json:"served_ms,omitzero"`
	// Lateness runs from the due time until the generator sent the operation. It is part of every wait.
	Lateness Percentiles `json:"generator_lateness_ms"`
}

// Percentiles are in milliseconds, rounded up to three digits. One that falls on a failure is MaxWait.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// outcome is what became of one operation of the schedule.
type outcome struct {
	skipped     bool
	failure     check.Code // OK if it was answered in time
	wait, floor time.Duration
	late        time.Duration // of the generator
}

// tally adds up outcomes.
type tally struct {
	wait, overFloor, refusal, late histogram
	failed                         [check.Other + 1]int
	skipped                        int
}

func (t *tally) add(o outcome) {
	if o.skipped {
		t.skipped++
		return
	}
	t.late.add(o.late)
	if o.failure != check.OK {
		if t.failed[o.failure]++; o.failure == check.Overloaded {
			t.refusal.add(o.wait)
		}
		return
	}
	t.wait.add(o.wait)
	t.overFloor.add(o.wait - o.floor)
}

func (t *tally) merge(other *tally) {
	t.wait.merge(other.wait)
	t.late.merge(other.late)
	t.overFloor.merge(other.overFloor)
	t.refusal.merge(other.refusal)
	for code, n := range other.failed {
		t.failed[code] += n
	}
	t.skipped += other.skipped
}

func (t *tally) waits() Waits {
	w := Waits{Skipped: t.skipped, FailedByCode: map[string]int{}, Lateness: t.late.percentiles(0)}
	for code, n := range t.failed {
		if n > 0 {
			w.Failed, w.FailedByCode[check.Code(code).String()] = w.Failed+n, n
		}
	}
	w.Refused, w.TimedOut = t.failed[check.Overloaded], t.failed[check.Timeout]
	w.Ops = t.wait.count() + w.Failed
	w.WaitMS, w.OverFloorMS = t.wait.percentiles(w.Failed), t.overFloor.percentiles(w.Failed)
	if t.refusal.count() > 0 {
		w.RefusalMS, w.ServedMS = t.refusal.percentiles(0), t.overFloor.percentiles(0)
	}
	return w
}

// histogram holds microseconds. It takes no memory until it is added to, since most kinds of operation never occur.
type histogram struct{ hdr *hdr.Histogram }

func (h *histogram) grow() *hdr.Histogram {
	if h.hdr == nil {
		h.hdr = hdr.New(1, MaxWait.Microseconds(), 3)
	}
	return h.hdr
}

func (h *histogram) add(d time.Duration) {
	if err := h.grow().RecordValue(min(max(d, 0), MaxWait).Microseconds()); err != nil {
		panic(err) // the value is in range
	}
}

func (h *histogram) merge(other histogram) {
	if other.hdr != nil {
		h.grow().Merge(other.hdr)
	}
}

func (h *histogram) count() int {
	if h.hdr == nil {
		return 0
	}
	return int(h.hdr.TotalCount())
}

// percentiles ranks some failures after everything in the histogram.
func (h *histogram) percentiles(failed int) Percentiles {
	answered := float64(h.count())
	at := func(perMille int) float64 {
		switch rank := math.Ceil(float64((h.count()+failed)*perMille) / 1000); {
		case rank == 0:
			return 0
		case rank > answered:
			return milliseconds(MaxWait)
		default:
			// A quarter short of the rank comes to the rank, whether the library rounds up or to the nearest.
			value := time.Duration(h.hdr.ValueAtPercentile(100*(rank-0.25)/answered)) * time.Microsecond
			return milliseconds(min(value, MaxWait-time.Microsecond))
		}
	}
	return Percentiles{P50: at(500), P99: at(990), P999: at(999), Max: at(1000)}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
