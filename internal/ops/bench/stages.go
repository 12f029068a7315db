package bench

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// sampler follows a share of the load's calls to awake actors, and asks the cluster where their time goes.
type sampler struct {
	every uint64
	names []string          // of the cluster's processes, and last of any other
	nodes map[string]uint16 // indexes of names, by address and by URL
	hosts map[uint16]uint16 // and by check.Op.Host

	mu sync.Mutex
	// Copying one long slice as it grew would hold up the answers that are being timed.
	chunks [][]report.SampledCall
}

const samplesPerChunk = 1024

func newSampler(cluster *target, ops uint64) *sampler {
	// One in 32 operations costs the run nothing that can be measured. A short run needs more, and a long one has no room for so many.
	const usual, fewest, most = 32, 10_000, 600_000
	s := &sampler{every: max(1, min(usual, ops/fewest), ops/most), nodes: map[string]uint16{}, hosts: map[uint16]uint16{}}
	indexes := map[string]uint16{}
	for i, p := range cluster.Processes {
		s.names = append(s.names, p.Name)
		indexes[p.Name], s.nodes[p.Address], s.nodes[p.URL] = uint16(i), uint16(i), uint16(i)
	}
	s.names = append(s.names, "a process that is not in the manifest")
	for name, number := range cluster.hosts {
		if _, ok := indexes[name]; !ok { // it is one of several in a process, with a number after that one's name
			name = name[:strings.LastIndexByte(name, '-')]
		}
		s.hosts[number] = indexes[name]
	}
	return s
}

// sample is what is known so far of a call that is followed.
type sample struct {
	node     string // where its last attempt went
	lastSent time.Time
	timing   *wire.Timing
}

// follow returns nil for an operation that is not in the sample.
func (s *sampler) follow(op workload.Op, record *check.Op) *sample {
	if op.Number%s.every != 0 || !op.Verb.Calls() || op.Class != workload.AwakeKey || record.Has(check.WantsReplicated) {
		return nil
	}
	return new(sample)
}

// TimesBerthCall implements wire.CallTimer.
func (f *flight) TimesBerthCall() bool { return f.sample != nil }

// BerthAttemptTimed implements wire.CallTimer.
func (f *flight) BerthAttemptTimed(t *wire.Timing) { f.sample.timing = t }

// parseServerTiming returns nil for the empty header of an older node.
func parseServerTiming(header string) *wire.Timing {
	if header == "" {
		return nil
	}
	t := new(wire.Timing)
	for metric := range strings.SplitSeq(header, ", ") {
		name, text, _ := strings.Cut(metric, ";dur=")
		ms, _ := strconv.ParseFloat(text, 64) // what cannot be read counts as the client's link
		switch us := uint32(math.Round(ms * 1000)); name {
		case "gateway":
			t.GatewayUs = us
		case "network":
			t.HostLinkUs = us
		case "queue":
			t.HostUs = us
		case "handler":
			t.HandlerUs = us
		case "save":
			t.OtherSavesUs = us
		}
	}
	return t
}

// attempted does nothing for a call that is not followed.
func (s *sample) attempted(a client.Attempt) {
	if s != nil {
		s.node, s.lastSent = a.Node, a.Sent
	}
}

// landed keeps a call that was followed, unless it never reached a node or was answered from abroad.
func (s *sampler) landed(f *flight) {
	r := &f.record
	if f.sample == nil || f.sample.node == "" || !r.Failed() && (r.Code != check.OK || r.Home != r.Origin) {
		return
	}
	call := report.SampledCall{Due: f.due, Wait: r.Answered - f.due, Write: r.Has(check.Write), Failed: r.Failed()}
	var known bool
	if call.Node, known = s.nodes[f.sample.node]; !known {
		call.Node = uint16(len(s.names) - 1)
	}
	if call.Host, known = s.hosts[r.Host]; !known {
		call.Host = uint16(len(s.names) - 1)
	}
	if t := f.sample.timing; t != nil && !call.Failed {
		call.SetStages(r.Sent, f.g.runTime(f.sample.lastSent), t)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) == samplesPerChunk {
		s.chunks = append(s.chunks, make([]report.SampledCall, 0, samplesPerChunk))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = append(*last, call)
}

// handIn follows the last answer.
func (s *sampler) handIn(to *report.Readings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	to.Names, to.Calls, s.chunks = s.names, slices.Concat(s.chunks...), nil
}
