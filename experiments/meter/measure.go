package main

import (
	"context"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"berth.dev/berth/experiments/meter/knob"
	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/ops/dev"
)

// meter turns the knobs, and watches the load.
type meter struct {
	panel     *knob.Panel
	settings  []setting
	processes []dev.Process
	links     links
	zero      chan time.Time

	mu       sync.Mutex
	answered int
	waits    []waits // by setting
	current  *waits  // nil between slices
}

// waits has one setting's failures, and the microseconds of its local reads and writes.
type waits struct {
	reads, writes *hdr.Histogram
	failed        int
}

// span is what one slice of time has taken.
type span struct {
	ops  float64
	cpu  []float64           // microseconds, by process
	sent map[uint32]segments // by socket
}

func newMeter(cluster dev.Manifest, panel *knob.Panel, settings []setting) *meter {
	m := &meter{panel: panel, settings: settings, zero: make(chan time.Time, 1)}
	m.processes = append(cluster.Processes, dev.Process{Role: report.RoleProxy, PID: cluster.PID}, dev.Process{Role: report.RoleGenerator, PID: os.Getpid()})
	for range settings {
		m.waits = append(m.waits, waits{reads: hdr.New(1, report.MaxWait.Microseconds(), 3), writes: hdr.New(1, report.MaxWait.Microseconds(), 3)})
	}
	return m
}

// Starting implements bench.Watcher.
func (m *meter) Starting(zero time.Time) { m.zero <- zero }

// Ended implements bench.Watcher.
func (m *meter) Ended(op *check.Op, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !op.Failed() {
		m.answered++
	}
	microseconds := min(wait, report.MaxWait).Microseconds()
	switch w := m.current; {
	case w == nil:
	case op.Failed():
		w.failed++
	case op.Kind != check.Call || op.Code != check.OK || op.Home != op.Origin:
	case op.Has(check.Write):
		_ = w.writes.RecordValue(microseconds) // it is in range
	default:
		_ = w.reads.RecordValue(microseconds)
	}
}

// measure returns each setting's span in each round. A round has every setting once, in a random order, so that nothing which
// comes at a fixed period can favour one.
func (m *meter) measure(ctx context.Context, from, to time.Duration) (spans [][]span, err error) {
	spans = make([][]span, len(m.settings))
	var zero time.Time
	select {
	case zero = <-m.zero:
	case <-ctx.Done():
		return spans, nil
	}
	select {
	case <-time.After(time.Until(zero.Add(from))):
	case <-ctx.Done():
	}
	if m.links, err = findLinks(m.processes); err != nil {
		return spans, err
	}
	defer m.panel.Set(m.settings[0].values)
	round := time.Duration(len(m.settings)) * (*settle + *slice)
	for ctx.Err() == nil && time.Since(zero)+round*11/10 < to {
		for _, i := range rand.Perm(len(m.settings)) {
			m.panel.Set(m.settings[i].values)
			time.Sleep(*settle)
			before := m.read(&m.waits[i])
			time.Sleep(*slice)
			spans[i] = append(spans[i], m.read(nil).minus(before))
		}
	}
	return spans, nil
}

// read returns the totals so far, and has the next answers' waits go to a setting.
func (m *meter) read(next *waits) span {
	m.mu.Lock()
	s := span{ops: float64(m.answered)}
	m.current = next
	m.mu.Unlock()
	for _, p := range m.processes {
		s.cpu = append(s.cpu, dev.CPUTime(p.PID).Seconds()*1e6)
	}
	s.sent = m.links.read()
	return s
}

func (s span) minus(earlier span) span {
	s.ops = max(1, s.ops-earlier.ops)
	for i := range s.cpu {
		s.cpu[i] -= earlier.cpu[i]
	}
	for inode, sent := range s.sent {
		s.sent[inode] = sent.plus(-1, earlier.sent[inode])
	}
	return s
}
