package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// Sample is what one process held at the end of a second.
type Sample struct {
	RSSBytes int64 `json:"rss_bytes"`

	// The rest are only of nodes.
	DiskBytes int64 `json:"disk_bytes"` // allocated to the files in its folder
	DebtBytes int64 `json:"compaction_debt_bytes"`
	ShardsLed int   `json:"shards_led"`
	Ready     bool  `json:"ready"` // it answered, and said that it was caught up
}

// Series is one process's samples, by the second.
type Series struct {
	Role    string   `json:"role"`
	Samples []Sample `json:"samples"`
}

// Last returns the latest sample, if there is one.
func (s Series) Last() Sample {
	if len(s.Samples) == 0 {
		return Sample{}
	}
	return s.Samples[len(s.Samples)-1]
}

// Set adds the sample of a second. Any seconds that were missed repeat the one before.
func (s *Series) Set(second int, sample Sample) {
	for len(s.Samples) < second {
		s.Samples = append(s.Samples, s.Last())
	}
	s.Samples = append(s.Samples, sample)
}

// Space compares what the disks held with what they had to hold.
type Space struct {
	// PeakDiskBytes is the most that all nodes' folders held together, at any second from time 0 on.
	PeakDiskBytes int64 `json:"peak_disk_bytes"`
	PeakDebtBytes int64 `json:"peak_compaction_debt_bytes"` // of any one node
	// LiveBytes is the sum of the two that follow. They are as of the run's end, and count every required replica.
	// They come from the record and the workload, and owe nothing to what the cluster says of itself.
	LiveBytes    int64 `json:"live_bytes"`
	BindingBytes int64 `json:"binding_bytes"`
	StateBytes   int64 `json:"state_bytes"`
}

// replicasPerDC is how many nodes of a datacenter hold each shard, if it has so many.
const replicasPerDC = 3

// measureSpace fills in the timeline's and the minutes' figures for memory and disk, and the space amplification.
func (r *Report) measureSpace(history *check.History) {
	replicas := int64(min(replicasPerDC, history.Run.NodesPerDC))
	// A binding is the actor's full name, its ID and its home. A key is the run's name, a dot and six characters.
	bindingSize := int64(len(testactor.Namespace) + len(testactor.Name) + len(r.Run) + 1 + 6 + wire.IDLength + 1)
	// Every datacenter holds every binding. The test actor's state is in its home, and in the standby if any write was copied.
	stateReplicas := replicas
	if r.CopyLags.p99() != nil {
		stateReplicas *= 2
	}
	var bindings, state int64
	for i, change := range r.liveChanges(history) {
		bindings, state = bindings+change.bindings, state+change.stateBytes
		r.Space.BindingBytes, r.Space.StateBytes = bindings*bindingSize*replicas*int64(r.Workload.DCs()), state*stateReplicas
		r.Space.LiveBytes = r.Space.BindingBytes + r.Space.StateBytes
		r.Timeline[i].LiveBytes = r.Space.LiveBytes
	}
	for name, series := range r.Samples {
		for i, sample := range series.Samples[:min(len(series.Samples), len(r.Timeline))] {
			r.Timeline[i].add(name, series.Role, sample)
			r.Space.PeakDiskBytes = max(r.Space.PeakDiskBytes, r.Timeline[i].DiskBytes)
			r.Space.PeakDebtBytes = max(r.Space.PeakDebtBytes, sample.DebtBytes)
		}
	}
	r.noteUnmeasuredFolders(history.Run.NodesPerDC * r.Workload.DCs())
	r.Samples = nil
	r.SpaceAmplification = float64(r.Space.PeakDiskBytes) / float64(max(1, r.Space.LiveBytes))
	timed := r.Timeline[r.Workload.PhaseStart(1)/time.Second:]
	for i := range r.Minutes {
		for _, second := range timed[60*i:][:60] {
			r.Minutes[i].add(second)
		}
	}
}

// noteUnmeasuredFolders warns of nodes that were never read, since they count as empty.
func (r *Report) noteUnmeasuredFolders(nodes int) {
	measured := 0
	for _, series := range r.Samples {
		if series.Role == RoleNode && slices.ContainsFunc(series.Samples, func(s Sample) bool { return s.DiskBytes > 0 }) {
			measured++
		}
	}
	if measured < nodes {
		r.Notes = append(r.Notes, fmt.Sprintf("only %d of %d nodes' folders were measured, so the space amplification is too low", measured, nodes))
	}
}

func (s *Second) add(name, role string, sample Sample) {
	if role != RoleNode {
		s.HostRSSBytes = max(s.HostRSSBytes, sample.RSSBytes)
		return
	}
	if s.Nodes == nil {
		s.Nodes = map[string]Sample{}
	}
	s.Nodes[name] = sample
	s.DiskBytes += sample.DiskBytes
}

func (m *Minute) add(s Second) {
	m.HostRSSBytes = max(m.HostRSSBytes, s.HostRSSBytes)
	m.SpaceAmplification = max(m.SpaceAmplification, float64(s.DiskBytes)/float64(max(1, s.LiveBytes)))
	for _, node := range s.Nodes {
		m.NodeRSSBytes = max(m.NodeRSSBytes, node.RSSBytes)
		m.DiskBytes = max(m.DiskBytes, node.DiskBytes)
		m.DebtBytes = max(m.DebtBytes, node.DebtBytes)
	}
}

// liveChange is how much more there was to keep after a second than before it, on one replica.
type liveChange struct{ bindings, stateBytes int64 }

// lifetime is when the record first shows an actor, its state, and its end. Each is check.Forever if it never does.
type lifetime struct {
	id                          check.ID
	created, written, destroyed time.Duration
	// mostBytes is what its state can have grown to. Setup gives an actor all of it, and a write only so much more.
	mostBytes int
}

// liveChanges has an entry for each second of the timeline. The first includes what setup made.
func (r *Report) liveChanges(history *check.History) []liveChange {
	changes := make([]liveChange, len(r.Timeline))
	note := func(at time.Duration, bindings, stateBytes int) {
		change := &changes[min(int(at/time.Second), len(changes)-1)]
		change.bindings += int64(bindings)
		change.stateBytes += int64(stateBytes)
	}
	untouched := r.Plan.Population
	for index, actors := range r.lifetimes(history) {
		if index < r.Plan.Touched && len(actors) > 0 {
			untouched--
		}
		slices.SortFunc(actors, func(a, b lifetime) int { return cmp.Compare(a.created, b.created) })
		for i, actor := range actors {
			if i+1 < len(actors) { // its destroy may have gone unanswered
				actor.destroyed = min(actor.destroyed, actors[i+1].created)
			}
			size := 0
			if actor.written != check.Forever {
				size = min(actor.mostBytes, r.Workload.StateSize(r.Plan.Key(index)))
			}
			note(actor.created, 1, 0)
			note(actor.written, 0, size)
			if actor.destroyed != check.Forever {
				note(actor.destroyed, -1, -size)
			}
		}
	}
	note(0, untouched, 0)
	return changes
}

// lifetimes lists the actors that each key has had, by the plan's index.
func (r *Report) lifetimes(history *check.History) [][]lifetime {
	keys := make([][]lifetime, r.Plan.Keys())
	find := func(key check.Key, id check.ID) *lifetime {
		actors := &keys[r.Plan.Index(workload.Key(key))]
		i := slices.IndexFunc(*actors, func(l lifetime) bool { return l.id == id })
		if i < 0 {
			i, *actors = len(*actors), append(*actors, lifetime{id: id, created: check.Forever, written: check.Forever, destroyed: check.Forever})
		}
		return &(*actors)[i]
	}
	for actor := range history.Actors() {
		l := find(actor.Key, actor.ID)
		l.created, l.written, l.mostBytes = 0, 0, math.MaxInt
	}
	for op := range history.Ops() {
		if op.Code != check.OK {
			continue
		}
		l := find(op.Key, op.ID)
		l.created = min(l.created, op.Answered)
		if op.Count > 0 {
			l.written = min(l.written, op.Answered)
			l.mostBytes = max(l.mostBytes, int(op.Count)*testactor.SeedBytes)
		}
		if op.Kind == check.Destroy {
			l.destroyed = min(l.destroyed, op.Answered)
		}
	}
	return keys
}
