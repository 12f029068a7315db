package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/tenant/auth"
)

// MachineOptions describes one machine's part in a run on separate machines. Only Self differs between them.
type MachineOptions struct {
	Options        // Cluster is the cluster.json in a folder that Prepare wrote
	Self    string // this machine's address, as the layout has it
	Binary  string // runs the nodes and hosts; default: this executable
	Data    string // the nodes' disk folders are made in it, and deleted at the end
	Logs    string // the folder for the output of nodes and hosts
}

// machine is one of the machines of a run. Its generator has no origins if the layout gives it none to run,
// and then only measures this machine's processes and applies their faults.
type machine struct {
	MachineOptions
	g         *generator
	layout    Layout
	addresses map[string]string // of each process's machine
	link      *link
	group     *dev.Group
	network   networkInterface
	loaded    atomic.Bool // time 0 has been agreed
}

// RunMachine runs this machine's nodes, hosts and generator for one workload, on a fresh cluster.
// The first generator's machine also coordinates the run, and reports on all of it. There a violation is an error.
func RunMachine(ctx context.Context, o MachineOptions) error {
	m, err := newMachine(o)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if m.Self == m.layout.coordinator() {
		return m.coordinate(ctx, fail)
	}
	return m.takePart(ctx, fail, func() error { return m.link.sendPart(ctx, m.g.facts, m.g.history) })
}

func newMachine(o MachineOptions) (m *machine, err error) {
	m = &machine{MachineOptions: o, addresses: map[string]string{}, network: findInterface(o.Self)}
	dir := filepath.Dir(o.Cluster)
	if m.layout, err = readLayout(dir); err != nil {
		return nil, err
	}
	if !slices.Contains(m.layout.machines(), o.Self) {
		return nil, fmt.Errorf("--self %q is none of the prepared machines: %v", o.Self, m.layout.machines())
	}
	if m.Binary, err = binaryOrSelf(o.Binary); err != nil {
		return nil, err
	}
	if m.g, err = newGenerator(o.Options, m.layout.slice(o.Self)); err != nil {
		return nil, err
	}
	m.g.machine = m
	if m.g.w.DCs() != m.layout.Datacenters {
		return nil, fmt.Errorf("%s has weights for %d datacenters, and the folder was prepared for %d", o.File, m.g.w.DCs(), m.layout.Datacenters)
	}
	if err := checkFaultsOnMachines(m.g.w); err != nil {
		return nil, err
	}
	manifest, err := dev.ReadManifest(o.Cluster)
	if err != nil {
		return nil, err
	}
	for i := range m.layout.Hosts {
		manifest.Processes = append(manifest.Processes, m.layout.hostProcess(i))
	}
	for i, address := range slices.Concat(m.layout.Nodes, m.layout.Hosts) {
		m.addresses[manifest.Processes[i].Name] = address
	}
	if m.g.cluster, err = newTarget(manifest); err != nil {
		return nil, err
	}
	m.g.cluster.hosts = m.layout.hostNumbers()
	node := manifest.Processes[0].Name
	config, err := sharedTLS(filepath.Join(dir, node, provision.CertFile), filepath.Join(dir, node, provision.KeyFile))
	m.link = newLink(m.layout.at(m.layout.coordinator(), 0), o.Self, config, m.g.cluster.roundTrips[0][m.layout.datacenter(o.Self)])
	return m, err
}

func (m *machine) coordinate(ctx context.Context, fail context.CancelCauseFunc) error {
	c := newCoordinator(m.layout.machines(), fail)
	m.g.outline = new(workload.Outline)
	listener, err := tls.Listen("tcp", provision.ListenAddress(m.layout.at(m.Self, 0)), m.link.tls.Clone())
	if err != nil {
		return err
	}
	server := &http.Server{Handler: c.routes(ctx), ReadHeaderTimeout: report.MaxWait}
	server.ErrorLog = log.New(io.Discard, "", 0) // a machine that is refused at the handshake says so itself
	go func() { _ = server.Serve(listener) }()
	defer func() {
		time.Sleep(5 * pingEvery) // for every machine to hear how the run ended
		_ = server.Close()
	}()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		c.watch(ctx)
	}()
	err = m.takePart(ctx, fail, func() error {
		m.say("Gathering the other machines' records.")
		c.finish(m.Self, m.g.facts, m.g.history)
		return nil
	})
	if err != nil {
		return err
	}
	<-finished
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	facts, history, err := c.merge()
	if err != nil {
		return err
	}
	return m.g.conclude(facts, history)
}

// takePart does this machine's share of the run, and then hands in its part. If it fails, so do all the others.
func (m *machine) takePart(ctx context.Context, fail context.CancelCauseFunc, handIn func() error) error {
	following, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	go func() {
		if err := m.link.followClock(following, &m.g.offset); err != nil {
			fail(err)
		}
	}()
	err := m.run(ctx, fail)
	if err == nil {
		err = handIn()
	}
	if err == nil {
		return nil
	}
	fail(err)
	err = context.Cause(ctx) // the first failure explains the later ones
	m.link.sendFailure(ctx, err)
	return err
}

func (m *machine) run(ctx context.Context, fail context.CancelCauseFunc) error {
	g := m.g
	if err := g.rehearse(); err != nil {
		return err
	}
	text, err := os.ReadFile(m.File)
	if err != nil {
		return err
	}
	g.say("Waiting for all %d machines.", len(m.layout.machines()))
	agreement := fmt.Sprintf("workload %x at scale %v with http=%v", xxhash.Sum64(text), m.Scale, m.HTTP)
	joined, err := m.link.meet(ctx, "joined", arrival{Agreement: agreement})
	if err != nil {
		return err
	}
	g.name = joined.Run
	if err := errors.Join(os.MkdirAll(m.Data, 0o700), os.MkdirAll(m.Logs, 0o755)); err != nil {
		return err
	}
	disks, err := os.MkdirTemp(m.Data, "berth-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(disks)
	m.group = &dev.Group{Binary: m.Binary, Ended: func(name string, why error) {
		if m.loaded.Load() {
			g.note("%s ended by itself at %.0f s: %v", name, g.now().Seconds(), why)
		} else {
			fail(fmt.Errorf("%s ended before time 0: %w", name, why))
		}
	}}
	defer m.group.Kill()
	if err := m.startProcesses(ctx, disks); err != nil {
		return err
	}
	if err := g.run(ctx); err != nil {
		return err
	}
	g.facts.Machines[0].ClockUncertaintyMS = milliseconds(m.link.clockUncertainty())
	return g.meet(ctx, "swept") // no node may stop while another machine still reads from it
}

// startProcesses returns once every process of every machine is ready.
func (m *machine) startProcesses(ctx context.Context, disks string) error {
	cluster := m.g.cluster
	token, err := cluster.Sign("berth bench", auth.Scope{Role: auth.RoleHost, Namespace: testactor.Namespace}, 7*24*time.Hour)
	if err != nil {
		return err
	}
	m.group.Env = []string{"BERTH_TOKEN=" + token}
	own := slices.DeleteFunc(slices.Clone(cluster.Processes), func(p dev.Process) bool { return !m.runs(p) })
	for _, p := range own {
		if err := m.start(ctx, p, disks); err != nil {
			return fmt.Errorf("starting %s: %w", p.Name, err)
		}
	}
	cluster.control = m.group.Control()
	for _, p := range own {
		if err := awaitReady(ctx, p); err != nil {
			return err
		}
	}
	return m.g.meet(ctx, "serving")
}

// operates reports whether this machine acts for the operator.
func (m *machine) operates() bool { return m.Self == m.layout.operator(m.g.w) }

func (m *machine) runs(p dev.Process) bool { return m.addresses[p.Name] == m.Self }

func (m *machine) start(ctx context.Context, p dev.Process, disks string) error {
	p.Log = filepath.Join(m.Logs, p.Name+".log")
	if err := os.RemoveAll(p.Log); err != nil { // an earlier run's
		return err
	}
	if p.Role == provision.RoleHost {
		var nodes []string
		for _, node := range m.g.cluster.Nodes(p.DC) {
			nodes = append(nodes, node.Address)
		}
		return m.group.Start(p, "host", "--name", p.Name, "--ca", m.g.cluster.CA, "--nodes", strings.Join(nodes, ","),
			"--count", strconv.Itoa(m.layout.HostsPerProcess), "--metrics", strings.TrimPrefix(p.Metrics, "http://"))
	}
	p.Data = filepath.Join(disks, p.Name)
	args := []string{"node", "--config", provision.ConfigPath(filepath.Dir(m.Cluster), p.Name), "--data", p.Data}
	if err := m.group.Run(ctx, p, slices.Concat(args, []string{"--create"})...); err != nil {
		return err
	}
	return m.group.Start(p, args...)
}

func awaitReady(ctx context.Context, p dev.Process) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(metricsURL(p), "/metrics")+"/readyz", nil)
	if err != nil {
		return err
	}
	for last := "no answer"; ; {
		resp, err := http.DefaultClient.Do(req)
		if err == nil {
			_ = resp.Body.Close()
			if resp.StatusCode == http.StatusOK {
				return nil
			}
			last = resp.Status
		} else if ctx.Err() == nil {
			last = err.Error()
		}
		if !pause(ctx, pingEvery) {
			return fmt.Errorf("%s never became ready: %s", p.Name, last)
		}
	}
}

// agreeOnZero returns when time 0 is, on this machine's clock and on the coordinator's wall clock.
// It is leadIn after the last machine has finished its setup.
func (m *machine) agreeOnZero(ctx context.Context) (zero, wall time.Time, err error) {
	m.link.holdClock(ctx)
	ready, err := m.link.meet(ctx, "ready", arrival{})
	return m.link.epoch.Add(ready.At + leadIn), ready.Wall.Add(leadIn), err
}

// checkFaultsOnMachines refuses faults that need a view of the whole cluster, or files from all of it.
func checkFaultsOnMachines(w *workload.Workload) error {
	for _, f := range w.Faults {
		if f.Resizes() || f.Do == workload.Roll || f.Do == workload.Evacuate || f.Do == workload.Backup {
			return fmt.Errorf("the fault %q works only on one machine", f.Do)
		}
	}
	return nil
}
