package bench

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/ops/bench/report"
)

const meterEvery = time.Second

// meter adds up the CPU that processes use in the timed phases. It reads them often,
// and again before a fault, because a process that dies takes its figures with it.
type meter struct {
	cluster   *target
	generates bool // this process sends load

	mu       sync.Mutex
	running  bool
	accounts map[string]*account
}

// source is where one process's figures are read. Hosts that share a process share a source.
type source struct {
	tokens     *bearer.Keeper // only for a node
	name, role string
	pid        int    // if it is on this machine
	url        string // of its metrics
}

type reading struct {
	started float64 // tells a process from the one that it replaced
	cpu     float64
	rss     int64
}

type account struct {
	role    string
	last    *reading // nil until it has been read
	cpu     float64
	peakRSS int64
}

func newMeter(cluster *target, generates bool) *meter {
	return &meter{cluster: cluster, generates: generates, accounts: map[string]*account{}}
}

func (g *generator) measure(ctx context.Context, m *meter) {
	start, end := g.w.PhaseStart(1), g.w.End()
	g.await(ctx, start)
	m.start(ctx)
	m.proxyLateness(ctx)
	sentBefore, receivedBefore := g.traffic()
	nodesBefore := m.cluster.nodeMetrics(ctx)
	for t := start; t < end && ctx.Err() == nil; {
		t = min(g.now()+meterEvery, end)
		g.await(ctx, t)
		m.sample(ctx)
	}
	usage, unread := m.stop()
	late := m.proxyLateness(ctx)
	sent, received := g.traffic()
	copyLags := copyLagsBetween(nodesBefore, m.cluster.nodeMetrics(ctx))
	g.mu.Lock()
	for i := range g.facts.Machines { // only its own so far
		g.facts.Machines[i].SentMBPerS = float64(sent-sentBefore) / 1e6 / (end - start).Seconds()
		g.facts.Machines[i].ReceivedMBPerS = float64(received-receivedBefore) / 1e6 / (end - start).Seconds()
	}
	g.facts.Usage, g.facts.ProxyLateness, g.facts.CopyLags = usage, late, copyLags
	g.mu.Unlock()
	if len(unread) > 0 && ctx.Err() == nil {
		g.note("the CPU of %d processes, such as %s, could not be read and is left out", len(unread), unread[0])
	}
	if len(m.cluster.hosts) == 0 {
		g.note("the manifest lists no hosts, so their CPU is left out")
	}
}

// proxyLateness is since the last call, and nil if there is no proxy to ask.
func (m *meter) proxyLateness(ctx context.Context) *report.Percentiles {
	if m.cluster.Control == "" {
		return nil
	}
	late, err := m.cluster.control.Lateness(ctx)
	if err != nil {
		return nil
	}
	ms := milliseconds
	return &report.Percentiles{P50: ms(late.P50), P99: ms(late.P99), P999: ms(late.P999), Max: ms(late.Max)}
}

func (m *meter) start(ctx context.Context) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.read(ctx)
	for _, a := range m.accounts {
		a.cpu = 0
	}
	m.running = true
}

// sample does nothing outside the timed phases.
func (m *meter) sample(ctx context.Context) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.running {
		m.read(ctx)
	}
}

func (m *meter) stop() (usage map[string]report.Usage, unread []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running, usage = false, map[string]report.Usage{}
	for _, name := range slices.Sorted(maps.Keys(m.accounts)) {
		if a := m.accounts[name]; a.last == nil {
			unread = append(unread, name)
		} else {
			usage[a.role] = usage[a.role].Plus(report.Usage{Processes: 1, CPUS: a.cpu, MostCPUS: a.cpu, PeakRSSBytes: a.peakRSS, SumPeakRSSBytes: a.peakRSS})
		}
	}
	return usage, unread
}

func (m *meter) read(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, meterEvery) // a frozen process never answers
	defer cancel()
	var readers sync.WaitGroup
	for _, s := range m.sources(ctx) {
		if m.accounts[s.name] == nil {
			m.accounts[s.name] = &account{role: s.role}
		}
		a := m.accounts[s.name]
		readers.Go(func() {
			if r, err := s.read(ctx); err == nil {
				a.add(r)
			}
		})
	}
	readers.Wait()
}

func (a *account) add(r reading) {
	if a.last != nil && a.last.started == r.started {
		a.cpu -= a.last.cpu
	}
	a.cpu, a.last, a.peakRSS = a.cpu+r.cpu, &r, max(a.peakRSS, r.rss)
}

func (m *meter) sources(ctx context.Context) []source {
	var sources []source
	if m.generates {
		sources = append(sources, source{name: "the generator", role: report.RoleGenerator, pid: os.Getpid()})
	}
	local := m.cluster.control != nil
	if m.cluster.Control != "" {
		sources = append(sources, source{name: "the proxy", role: report.RoleProxy, pid: m.cluster.PID})
	}
	processes, _ := m.cluster.processes(ctx) // the figures are running totals, so the next reading makes up for this one
	urls := map[string]bool{}
	for _, p := range processes {
		s := source{name: p.Name, role: p.Role, url: metricsURL(p), tokens: m.cluster.tokensFor(p)}
		if local {
			s.pid = p.PID
		}
		if isAlive(p) && (s.url == "" || !urls[s.url]) {
			sources, urls[s.url] = append(sources, s), true
		}
	}
	return sources
}

func (s source) read(ctx context.Context) (reading, error) {
	if _, err := procfs.Self(); err != nil || s.pid == 0 {
		m, err := scrape(ctx, s.url, s.tokens)
		if err != nil {
			return reading{}, err
		}
		return m.reading()
	}
	process, err := procfs.NewProc(s.pid)
	if err != nil {
		return reading{}, err
	}
	stat, err := process.Stat()
	return reading{started: float64(stat.Starttime), cpu: stat.CPUTime(), rss: int64(stat.ResidentMemory())}, err
}

func (m metrics) reading() (reading, error) {
	cpu, ok := m["process_cpu_seconds_total"]
	if !ok {
		return reading{}, errors.New("the metrics lack process_cpu_seconds_total")
	}
	return reading{started: m["process_start_time_seconds"], cpu: cpu, rss: int64(m["process_resident_memory_bytes"])}, nil
}
