package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// layoutFile is the name of a Layout in the folder that Prepare writes.
const layoutFile = "machines.json"

// Layout says what runs on which machine. Each list of addresses is split evenly among the
// datacenters, in order. An address that appears several times runs several things.
type Layout struct {
	// Datacenters is how many of the workloads' there are.
	Datacenters int      `json:"datacenters"`
	Nodes       []string `json:"nodes"`
	Hosts       []string `json:"hosts"` // one process for each entry
	Generators  []string `json:"generators"`
	// HostsPerProcess is the --count of each `berth host`.
	HostsPerProcess int `json:"hosts_per_process"`
	// Port is the coordinator's. Two for each node follow it, and then one for each host process and each machine.
	Port int `json:"port"`
}

// Prepare writes the folder that every machine of a run needs a copy of: the layout, and what `berth init`
// makes of it. The binary is the one that will run the nodes, since configurations differ between builds.
func Prepare(ctx context.Context, l Layout, shards int, binary, dir string) error {
	if len(l.Generators) == 0 {
		l.Generators = l.Hosts
	}
	if err := l.validate(); err != nil {
		return err
	}
	binary, err := binaryOrSelf(binary)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "berth-plan-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	plan := filepath.Join(scratch, "plan.json")
	if err := writeJSON(plan, l.plan(shards)); err != nil {
		return err
	}
	output, err := exec.CommandContext(ctx, binary, "init", plan, "--out", dir).CombinedOutput()
	if err != nil {
		return fmt.Errorf("berth init: %w\n%s", err, output)
	}
	return writeJSON(filepath.Join(dir, layoutFile), l)
}

func binaryOrSelf(binary string) (string, error) {
	if binary == "" {
		return os.Executable()
	}
	return filepath.Abs(binary)
}

func readLayout(dir string) (l Layout, err error) {
	text, err := os.ReadFile(filepath.Join(dir, layoutFile))
	if err != nil {
		return l, fmt.Errorf("%w: `berth bench prepare` writes that folder", err)
	}
	if err := json.Unmarshal(text, &l); err != nil {
		return l, fmt.Errorf("%s: %w", layoutFile, err)
	}
	return l, l.validate()
}

func (l Layout) validate() error {
	if l.Datacenters < 2 || l.Datacenters > workload.MaxDCs {
		return fmt.Errorf("%d datacenters: want 2 to %d", l.Datacenters, workload.MaxDCs)
	}
	for _, list := range [][]string{l.Nodes, l.Hosts, l.Generators} {
		if len(list) == 0 || len(list)%l.Datacenters != 0 {
			return fmt.Errorf("%d nodes, %d hosts and %d generators: each must be a positive multiple of the %d datacenters",
				len(l.Nodes), len(l.Hosts), len(l.Generators), l.Datacenters)
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(l.Generators)))) < len(l.Generators) {
		return errors.New("a machine can run only one generator: list each once in --generators")
	}
	if l.HostsPerProcess < 1 {
		return errors.New("--hosts-per-process must be at least 1")
	}
	return nil
}

// plan gives only the fields that every build's `berth init` knows.
func (l Layout) plan(shards int) any {
	dcs := make([]provision.PlannedDatacenter, l.Datacenters)
	for i, address := range l.Nodes {
		dc, _ := l.place(l.Nodes, i)
		dcs[dc].Name = dc.String()
		dcs[dc].Nodes = append(dcs[dc].Nodes, provision.PlannedNode{Address: l.at(address, 1+2*i), HTTP: l.at(address, 2+2*i)})
	}
	return map[string]any{"shards": shards, "datacenters": dcs, "round_trips_ms": dev.RoundTripsMS}
}

// place returns the datacenter of a list's entry, and which of that datacenter's entries it is.
func (l Layout) place(list []string, i int) (workload.DC, Share) {
	perDC := len(list) / l.Datacenters
	return workload.DC(i / perDC), Share{Nth: i%perDC + 1, Of: perDC}
}

func (l Layout) at(address string, offset int) string {
	return net.JoinHostPort(address, strconv.Itoa(l.Port+offset))
}

// coordinator is the machine that the others meet at. It has the whole record in memory at the end.
func (l Layout) coordinator() string { return l.Generators[0] }

// operator is the machine that does what an operator would about a loss. It is in a datacenter that outlives the run.
func (l Layout) operator(w *workload.Workload) string {
	return l.Generators[slices.IndexFunc(l.Generators, func(address string) bool { return !w.Lost(l.datacenter(address), w.End()) })]
}

// machines lists each address once.
func (l Layout) machines() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.Nodes, l.Hosts, l.Generators))))
}

// slice is the part of the load that a machine sends, which has no origins if it runs no generator.
func (l Layout) slice(address string) Slice {
	i := slices.Index(l.Generators, address)
	if i < 0 {
		return Slice{Share: Share{Nth: 1, Of: 1}}
	}
	dc, share := l.place(l.Generators, i)
	return Slice{Origins: []workload.DC{dc}, Share: share}
}

// datacenter is that of the first thing that a machine runs.
func (l Layout) datacenter(address string) workload.DC {
	for _, list := range [][]string{l.Generators, l.Nodes, l.Hosts} {
		if i := slices.Index(list, address); i >= 0 {
			dc, _ := l.place(list, i)
			return dc
		}
	}
	return 0
}

// hostProcess describes the process for an entry of Hosts. Only its own machine reads its metrics.
func (l Layout) hostProcess(i int) dev.Process {
	dc, share := l.place(l.Hosts, i)
	return dev.Process{
		Name: fmt.Sprintf("%s-host-%d", dc, share.Nth), Role: provision.RoleHost, DC: dc.String(),
		Metrics: "http://" + l.at("127.0.0.1", 1+2*len(l.Nodes)+i),
	}
}

// hostNumbers numbers every host of every process, by the names that `berth host --count` gives them.
func (l Layout) hostNumbers() map[string]uint16 {
	numbers := map[string]uint16{}
	for i := range l.Hosts {
		for n := range l.HostsPerProcess {
			name := l.hostProcess(i).Name
			if l.HostsPerProcess > 1 {
				name = fmt.Sprintf("%s-%d", name, n+1)
			}
			numbers[name] = uint16(len(numbers))
		}
	}
	return numbers
}
