//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const hostsPerDC = 3

var (
	allDCs = []string{"us-east", "us-west", "eu-west", "eu-central", "ap-northeast", "us-central", "eu-north"}
	dcs    = allDCs[:5:5] // those that the cluster was founded with, and once the load has stopped, those that it has
)

func nodeName(dc string, i int) string { return fmt.Sprintf("%s-node-%d", dc, i+removed[dc]) }
func hostName(dc string, i int) string { return fmt.Sprintf("%s-audit-%d", dc, i) }
func hostsOf(dc string) []string       { return []string{hostName(dc, 1), hostName(dc, 2), hostName(dc, 3)} }

// These differ only in the scenarios that say so.
var (
	nodesPerDC, rebuildAfter = 3, "15s"
	removed                  = map[string]int{} // how many of a datacenter's first nodes were replaced before the load
)

func nodesOf(dc string) (all []string) {
	for i := range nodesPerDC {
		all = append(all, nodeName(dc, i+1))
	}
	return all
}

type node struct {
	Name, Role, State, URL, Address string
	Pid                             int
	down, ready                     atomic.Bool
}

type host struct {
	*exec.Cmd
	doomed atomic.Bool
	ended  chan bool
}

// A run is one `berth dev`, the audit's own hosts, and the record of both.
type run struct {
	berth, host, dir string
	control, token   string
	shards           int
	localTrip        T
	rng              *rand.Rand // for the schedule alone, so that a seed fixes it
	dev              *exec.Cmd
	bridges          []*exec.Cmd
	nodes            map[string]*node
	hosts            sync.Map // name to *host
	version          atomic.Int64
	port             int
	wires            []*wire
	nodesOnly        bool     // use the wires
	held             sync.Map // "from to" to how many faults hold that back
	order0           []string // the datacenters, if a scenario has drawn them before the load
	added            []string // the datacenters that have joined since the load began
	retired          []string // and those that have left
	focus            []string // where most of the contended load goes
	replicating      bool     // the load has calls that ask for a second datacenter
	more             func()   // adds to the whole load
	afterSweep       func()
	cargo            bool // every call carries bytes that its host checks
	farApart         bool // neither of the first two datacenters that are drawn has the other's copies
	releases         *releases

	operator sync.Mutex // held through a command that several may want to run

	mu       sync.Mutex
	rec      Record
	released releaseTimes
	ops      atomic.Int64
	stopped  atomic.Bool // the load
	over     atomic.Bool // the run
	busy     sync.WaitGroup
	lastID   sync.Map // key to an ID that it has had
}

func (r *run) spawn(log string, env []string, args ...string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	f, err := os.OpenFile(filepath.Join(r.dir, log), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err)
	defer f.Close()
	cmd.Stdout, cmd.Stderr = f, f
	cmd.Env = append(append(os.Environ(), "GOMAXPROCS=2", "BERTH_CA="+r.dir+"/cluster/nodes/ca.pem"), env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	return cmd
}

type manifest struct {
	Token, Control string
	Processes      []*node
	RTT            map[string]map[string]int `json:"round_trips_ms"`
}

func (r *run) manifest() (m manifest) {
	data, _ := os.ReadFile(r.dir + "/cluster/cluster.json")
	_ = json.Unmarshal(data, &m)
	return m
}

func (r *run) addresses(dc string) string {
	var all []string
	for _, n := range nodesOf(dc) {
		all = append(all, r.nodes[n].Address)
	}
	return strings.Join(all, ",")
}

// bridge returns the address of the process that has a datacenter's SDK clients. One for all would need more of a core than a busy machine gives a thread.
func (r *run) bridge(dc string) string {
	return fmt.Sprint("127.0.0.1:", r.port+3+slices.Index(allDCs, dc))
}

// meetNodes takes note of the nodes that are new in the manifest, and stops the hosts that came with them: the audit has its own.
func (r *run) meetNodes() {
	for _, listed := range r.manifest().Processes {
		if listed.Role != "node" {
			_ = r.order("stop", listed.Name)
			continue
		}
		if r.nodes[listed.Name] == nil {
			r.nodes[listed.Name] = &node{Name: listed.Name}
		}
		if n := r.nodes[listed.Name]; n.URL == "" {
			n.URL, n.Address, n.Pid = listed.URL, listed.Address, listed.Pid
			go func() { // as a load balancer would
				for range time.Tick(250 * ms) {
					n.ready.Store(ready(n))
				}
			}()
		}
	}
}

// startClients starts a datacenter's hosts, and its bridge to the SDK's client.
func (r *run) startClients(dc string) {
	r.do("start", hostsOf(dc)...)
	var urls []string
	for _, n := range nodesOf(dc) {
		urls = append(urls, r.nodes[n].URL)
	}
	command := []string{r.releases.host("", r.host), "bridge", r.bridge(dc), dc + "=" + r.addresses(dc) + "=" + strings.Join(urls, ",")}
	if r.rec.TypeScript || strings.HasSuffix(r.host, ".py") {
		// Its one thread needs a tenth of a core, which is more than its share beside a starved cluster, and the load does not wait for it.
		// Without the right to raise a priority, nice says so in the log and runs it as it is. See journal/bugs/audit-bridge-starves.md.
		command = append([]string{"nice", "-n", "-10"}, command...)
	}
	r.bridges = append(r.bridges, r.spawn("bridge.log", nil, command...))
}

func (r *run) start(port int, dcs []string) {
	r.port = port
	dev := []string{r.berth, "dev", "--dir", r.dir + "/cluster", "--port", fmt.Sprint(port), "--hosts-per-dc", "1",
		"--shards", fmt.Sprint(r.shards), "--node-memory", "2GiB", "--nodes-per-dc", fmt.Sprint(nodesPerDC), "--rebuild-after", rebuildAfter}
	if r.releases != nil {
		dev[0] = r.releases.install(r.releases.oldBerth)
	}
	if r.localTrip != 0 {
		dev = append(dev, "--local-trip", r.localTrip.String())
	}
	if len(dcs) != 5 {
		dev = append(dev, "--datacenters", fmt.Sprint(len(dcs)))
	}
	r.dev = r.spawn("dev.log", nil, dev...)
	if !within(90*sec, func() bool { b, _ := os.ReadFile(r.dir + "/dev.log"); return bytes.Contains(b, []byte("is serving")) }) {
		must(fmt.Errorf("berth dev did not start: see %s/dev.log", r.dir))
	}
	if r.rec.Scenario == "founders" {
		r.replaceFounders()
	}
	m := r.manifest()
	r.control, r.token, r.rec.RTT, r.nodes = m.Control, m.Token, m.RTT, map[string]*node{}
	if r.rec.Scenario == "grown" { // the load reads the map while they are added
		for _, name := range slices.Concat(nodesOf(allDCs[len(dcs)]), nodesOf(allDCs[len(dcs)+1])) {
			r.nodes[name] = &node{Name: name}
		}
	}
	r.meetNodes()
	if slices.Contains(strings.Fields(uncopied), r.rec.Scenario) {
		r.setStandby("off")
	}
	for _, dc := range dcs {
		r.startClients(dc)
	}
	for _, dc := range dcs {
		each(hostsOf(dc), r.awaitHost)
	}
	go func() {
		for range time.Tick(5 * sec) {
			var load float64
			data, _ := os.ReadFile("/proc/loadavg")
			_, _ = fmt.Sscan(string(data), &load)
			r.locked(func() { r.rec.Load = append(r.rec.Load, load) })
		}
	}()
	go r.watchMachine()
	time.Sleep(sec)
}

// watchMachine records each time that this process, or a sync of its disk, was held up for long.
func (r *run) watchMachine() {
	f, err := os.CreateTemp(r.dir, "sync")
	must(err)
	os.Remove(f.Name())
	for last := now(); ; last = now() {
		time.Sleep(100 * ms)
		_, _ = f.WriteAt([]byte{byte(last)}, 0)
		if _ = f.Sync(); now()-last > 700*ms {
			r.locked(func() { r.rec.Stalls = append(r.rec.Stalls, [2]T{last, now()}) })
		}
	}
}

func (r *run) awaitHost(name string) {
	h, _ := r.hosts.Load(name)
	within(r.eventually(20*sec), func() bool {
		_, err := os.Stat(fmt.Sprint(r.dir, "/", name, ".execs.", h.(*host).Process.Pid, ".ready"))
		return err == nil
	})
}

func (r *run) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// saw records a violation that is not in any request's answer.
func (r *run) saw(promise, format string, args ...any) {
	r.locked(func() {
		r.rec.Seen[promise] = append(r.rec.Seen[promise], fmt.Sprintf("at %.3f, ", now().Seconds())+fmt.Sprintf(format, args...))
	})
}

func ready(n *node) bool {
	resp, err := (&http.Client{Timeout: 2 * sec}).Get(n.URL + "/readyz")
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*|.*a process ended.*`)

func (r *run) stop() {
	r.over.Store(true)
	r.hosts.Range(func(_, h any) bool { h.(*host).end(syscall.SIGKILL); return true })
	for _, bridge := range r.bridges {
		_ = bridge.Process.Kill()
		_ = bridge.Wait()
	}
	for _, n := range r.manifest().Processes {
		if r.control != "" {
			_ = r.order("kill", n.Name)
		}
	}
	_ = r.dev.Process.Signal(syscall.SIGTERM)
	_ = r.dev.Wait()
	_ = os.Rename(r.dir+"/cluster/logs", r.dir+"/logs")
	os.RemoveAll(r.dir + "/cluster")
	glob := func(pattern string) []string { paths, _ := filepath.Glob(r.dir + pattern); return paths }
	for _, path := range append(glob("/*.log"), glob("/logs/*.log")...) {
		data, _ := os.ReadFile(path)
		for _, line := range damaged.FindAll(data, 20) {
			r.saw("E18", "%s has: %s", filepath.Base(path), line)
		}
		for _, line := range crash.FindAll(data, 3) {
			spoiled := r.rec.Scenario == "corrupt" && bytes.Contains(line, []byte("exit status 1")) // it may stop, if it then comes back
			r.saw(map[bool]string{true: "(R9,damaged-disk)", false: "R9"}[spoiled], "%s has: %s", filepath.Base(path), line)
		}
	}
	r.rec.Execs, r.rec.Deeds = r.execs(), logged[Deed](r.dir+"/*.execs.deeds")
	r.readLags()
	for _, path := range slices.Concat(glob("/*.execs*"), glob("/*.backup*"), glob("/*.salvaged"), glob("/berth")) {
		os.RemoveAll(path)
	}
}

// execs returns what the hosts have logged so far.
func (r *run) execs() []*Exec { return logged[Exec](r.dir + "/*.execs") }

// logged reads the lines of JSON in some files.
func logged[V any](pattern string) (all []*V) {
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		for line := range bytes.Lines(data) {
			if e := new(V); json.Unmarshal(line, e) == nil {
				all = append(all, e)
			}
		}
	}
	return all
}

// note records a fault, and returns it so that it can be ended.
func (r *run) note(verb, name string, to T) *Fault {
	f := &Fault{verb, name, now(), max(to, now())}
	r.locked(func() { r.rec.Faults = append(r.rec.Faults, f) })
	return f
}

func (r *run) undo(name string) {
	r.locked(func() {
		for _, f := range r.rec.Faults {
			if f.To == never && f.Name == name && f.Verb != "isolate" {
				f.To = now()
			}
		}
	})
}

func (r *run) lost(dc string) {
	r.locked(func() {
		if r.rec.Lost[dc] == 0 {
			r.rec.Lost[dc] = now()
		}
	})
}

func (r *run) cli(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 90*sec)
	defer cancel()
	f := r.note("berth", strings.ReplaceAll(strings.Join(args, " "), r.dir+"/", ""), 0)
	out, err := exec.CommandContext(ctx, r.berth, append(args, "--dir", r.dir+"/cluster")...).CombinedOutput()
	said := map[bool][]byte{true: out}[args[0] != "token"]
	r.locked(func() { f.Name, f.To = fmt.Sprintf("%s: %v %.300q", f.Name, err, said), now() })
	if err != nil {
		err = fmt.Errorf("berth %v: %w: %s", args, err, out)
	}
	return string(out), err
}

// cliAt runs a command that takes either a URL or the cluster's folder, at a URL.
func (r *run) cliAt(ctx context.Context, url string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 90*sec)
	defer cancel()
	cmd := exec.CommandContext(ctx, r.berth, append(args, "--url", url)...)
	cmd.Env = append(os.Environ(), "BERTH_TOKEN="+r.token)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("berth %v: %w: %s", args, err, out)
	}
	return string(out), err
}

// post gives an order to the controls of `berth dev`, as `berth fault` does, but some tens of milliseconds sooner.
func (r *run) post(order map[string]any) error {
	body, _ := json.Marshal(order)
	resp, err := http.Post(r.control, "application/json", bytes.NewReader(body))
	if err != nil {
		return fmt.Errorf("%v: no answer from berth dev", order)
	}
	defer resp.Body.Close()
	if answer, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%v: %s", order, answer)
	}
	return nil
}

func (r *run) order(verb, name string) error { return r.post(map[string]any{"do": verb, "name": name}) }

// cut cuts the links from some datacenters to some (or all) others, and returns what undoes that.
func (r *run) cut(from, to []string, oneWay bool) (uncut func()) {
	f := r.note("cut", fmt.Sprint("links ", from, " to ", to, map[bool]string{true: ", one way"}[oneWay]), never)
	must(r.post(map[string]any{"do": "cut", "from": from, "to": to, "one_way": oneWay}))
	return func() {
		must(r.post(map[string]any{"do": "uncut", "from": from, "to": to, "one_way": oneWay}))
		r.locked(func() { f.To = now() })
	}
}

// do applies one verb of `berth fault` to nodes and hosts, all at once.
func (r *run) do(verb string, names ...string) {
	if (verb == "kill" || verb == "wipe" || verb == "rollback") && len(names) > 1 { // so that none outlives another
		for _, n := range r.manifest().Processes {
			if slices.Contains(names, n.Name) && n.State == "running" {
				r.note("freeze", n.Name, never)
				_ = syscall.Kill(n.Pid, syscall.SIGSTOP)
			}
		}
	}
	each(names, func(name string) {
		mends := verb == "start" || verb == "resume" || verb == "snapshot"
		if !mends || verb == "snapshot" {
			r.note(verb, name, never)
		}
		if n := r.nodes[name]; n == nil {
			r.doHost(verb, name)
		} else {
			n.down.Store(n.down.Load() || verb != "snapshot")
			if verb == "start" {
				r.plug(name, true)
			}
			must(r.releases.as(name, verb, func() error { return r.order(verb, name) }))
			if !mends && verb != "pause" {
				r.plug(name, false)
			}
			n.ready.Store(n.ready.Load() && verb == "snapshot")
			n.down.Store(!mends)
		}
		if mends {
			r.undo(name)
		}
	})
}

func (h *host) end(signal syscall.Signal) {
	h.doomed.Store(true)
	_ = h.Process.Signal(signal)
	<-h.ended
}

func (r *run) doHost(verb, name string) {
	if verb == "start" {
		h := &host{ended: make(chan bool), Cmd: r.spawn("hosts.log", []string{"BERTH_HOST_NAME=" + name, fmt.Sprint("BERTH_HOST_VERSION=", r.version.Load()),
			"AUDIT_KIND=" + map[bool]string{true: spareKind}[strings.HasSuffix(name, "-spare")], "BERTH_NODES=" + r.addresses(name[:strings.Index(name, "-audit")])}, r.releases.host(name, r.host), r.dir+"/"+name+".execs")}
		r.hosts.Store(name, h)
		go func() {
			if err := h.Wait(); !h.doomed.Load() {
				r.saw("R9", "%s ended by itself: %v", name, err)
			}
			close(h.ended)
		}()
		return
	}
	found, _ := r.hosts.Load(name)
	switch h := found.(*host); verb {
	case "kill":
		h.end(syscall.SIGKILL)
	case "stop":
		h.end(syscall.SIGTERM)
	default:
		_ = h.Process.Signal(map[string]syscall.Signal{"pause": syscall.SIGSTOP, "resume": syscall.SIGCONT}[verb])
	}
}

// pickNode returns a ready node of dc, or else one that runs. A blind client takes any.
func (r *run) pickNode(dc string, blind bool) string {
	best, rank := "", -1
	for _, i := range rand.Perm(nodesPerDC) {
		n, score := r.nodes[nodeName(dc, i+1)], 0
		if !blind && !n.down.Load() {
			if score = 1; n.ready.Load() {
				score = 2
			}
		}
		if score > rank {
			best, rank = n.Name, score
		}
	}
	return best
}

func (r *run) allReady(dc string) bool {
	return !slices.ContainsFunc(nodesOf(dc), func(n string) bool { return !ready(r.nodes[n]) })
}

// fetch reads JSON from a node, as the cluster's admin.
func (r *run) fetch(dc, path string, into any) error {
	req, _ := http.NewRequest(http.MethodGet, r.nodes[r.pickNode(dc, false)].URL+path, nil)
	req.Header.Set("Authorization", "Bearer "+r.token)
	resp, err := (&http.Client{Timeout: patience}).Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", path, resp.Status)
	}
	return json.NewDecoder(resp.Body).Decode(into)
}

func (r *run) problems(dc string) (all []string) {
	var status struct {
		Problems []struct{ Severity, DC, Summary string }
	}
	if err := r.fetch(dc, "/v1/admin/status", &status); err != nil {
		return []string{err.Error()}
	}
	for _, p := range status.Problems {
		all = append(all, p.Severity+" "+p.DC+": "+p.Summary)
	}
	return all
}

// eventually is the limit for what is promised to happen in the end.
func (r *run) eventually(limit T) T {
	if r.rec.Untimed {
		return max(limit, 90*sec)
	}
	return limit
}

func within(limit T, done func() bool) bool {
	for end := now() + limit; now() < end; time.Sleep(100 * ms) {
		if done() {
			return true
		}
	}
	return false
}
