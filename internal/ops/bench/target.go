package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// target is the cluster under test.
type target struct {
	dev.Manifest
	control    *dev.Control // of the processes on this machine; nil for a cluster that someone else runs
	tokens     *bearer.Keeper
	nodes      [workload.MaxDCs][]dev.Process
	nodeNames  map[string]*string // by address and by URL
	hosts      map[string]uint16
	roundTrips report.RoundTrips
	nonVoters  []workload.DC
}

// readTarget reads a cluster.json.
func readTarget(path string) (*target, error) {
	m, err := dev.ReadManifest(path)
	if err != nil {
		return nil, err
	}
	t, err := newTarget(m)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

func newTarget(m dev.Manifest) (*target, error) {
	t := &target{Manifest: m, tokens: bearer.Keep(m.Tokens()), hosts: map[string]uint16{}, nodeNames: map[string]*string{}}
	if m.Control != "" {
		t.control = dev.NewControl(m.Control)
	}
	for _, p := range m.Processes {
		dc, ok := workload.FindDC(p.DC)
		switch {
		case !ok:
			return nil, fmt.Errorf("%s is in %q, which is none of the workloads' datacenters", p.Name, p.DC)
		case p.Role == provision.RoleNode:
			t.nodes[dc] = append(t.nodes[dc], p)
			t.nodeNames[p.Address], t.nodeNames[p.URL] = &p.Name, &p.Name
		default:
			t.hosts[p.Name] = uint16(len(t.hosts))
		}
	}
	for from := range workload.DC(max(1, len(m.Datacenters()))) {
		if m.Voters != nil && !slices.Contains(m.Voters, from.String()) {
			t.nonVoters = append(t.nonVoters, from)
		}
		if len(t.nodes[from]) == 0 {
			return nil, fmt.Errorf("%s has no node", from)
		}
		for to := range from {
			ms, ok := m.RoundTripsMS[from.String()][to.String()]
			if !ok {
				ms, ok = m.RoundTripsMS[to.String()][from.String()]
			}
			if !ok {
				return nil, fmt.Errorf("round_trips_ms lacks %s to %s, and the floors depend on it", from, to)
			}
			trip := time.Duration(ms * float64(time.Millisecond))
			t.roundTrips[from][to], t.roundTrips[to][from] = trip, trip
		}
	}
	return t, nil
}

// processes lists the nodes and hosts that this machine measures, as they are now if that can be known.
func (t *target) processes(ctx context.Context) ([]dev.Process, error) {
	if t.control == nil {
		return t.Processes, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	m, err := t.control.Manifest(ctx)
	return m.Processes, err
}

// tokensFor keeps the token from hosts, which have no use for it.
func (t *target) tokensFor(p dev.Process) *bearer.Keeper {
	if p.Role != provision.RoleNode {
		return nil
	}
	return t.tokens
}

// hostNumber numbers hosts alike in every generator. Those that the manifest leaves out may share a number.
func (t *target) hostNumber(name []byte) uint16 {
	if n, ok := t.hosts[string(name)]; ok {
		return n
	}
	return uint16(xxhash.Sum64(name)) | 1<<15
}
