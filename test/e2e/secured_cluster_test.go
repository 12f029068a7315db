package e2e

// This file has what the tests of hostile tenants share: a cluster from `berth init` whose nodes can be restarted,
// and a tenant's host that speaks the host protocol frame by frame.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

// securityPlant is a plant with default limits, but for the nodes' memory budget.
type securityPlant struct {
	*plant
	budgetMiB int
	program   string // of its nodes
	nodes     []*exec.Cmd
}

func securityStart(t *testing.T, budgetMiB int) *securityPlant {
	return (&securityPlant{plant: newPlant(t), budgetMiB: budgetMiB, program: binary}).found()
}

// securityStartWithShards is for a test whose cost depends on the count of shards, all of which one node leads.
func securityStartWithShards(t *testing.T, budgetMiB, shards int) *securityPlant {
	p := &securityPlant{plant: newPlant(t), budgetMiB: budgetMiB, program: binary}
	p.sh(fmt.Sprintf(`sed -i.old 's/^{/{"shards": %d, /' plan.json`, shards))
	return p.found()
}

// securityStartMeasured is for a test of the budget. Its nodes never have the race detector, which takes more memory than they do.
func securityStartMeasured(t *testing.T, budgetMiB int) *securityPlant {
	p := &securityPlant{plant: newPlant(t), budgetMiB: budgetMiB, program: filepath.Join(t.TempDir(), "berth")}
	run(t, ".", "go", "build", "-o", p.program, "../../cmd/berth")
	return p.found()
}

func (p *securityPlant) found() *securityPlant {
	p.sh("berth init plan.json")
	var err error
	p.manifest, err = provision.ReadManifest(filepath.Join(p.dir, "cluster", provision.ManifestFile))
	p.must(err)
	p.trust()
	p.admin = p.token("admin", "*")
	p.must(os.Mkdir(filepath.Join(p.dir, "logs"), 0o700))
	p.nodes = make([]*exec.Cmd, len(p.manifest.Processes))
	p.Cleanup(func() {
		for i := range p.nodes {
			p.kill(i)
		}
	})
	for i, node := range p.manifest.Processes {
		p.sh("berth node --create --config " + provision.ConfigPath("cluster", node.Name))
		p.launch(i)
	}
	for i := range p.nodes {
		p.awaitReady(i)
	}
	return p
}

func (p *securityPlant) logOf(node int) string {
	return filepath.Join(p.dir, "logs", p.manifest.Processes[node].Name)
}

func (p *securityPlant) launch(node int) {
	log, err := os.OpenFile(p.logOf(node), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	p.must(err)
	defer log.Close()
	command := exec.Command(p.program, "node", "--config", provision.ConfigPath("cluster", p.manifest.Processes[node].Name))
	command.Dir, command.Stderr = p.dir, log
	command.Env = append(os.Environ(), fmt.Sprintf("BERTH_NODE_MEMORY=%dMiB", p.budgetMiB))
	p.must(command.Start())
	p.nodes[node] = command
}

func (p *securityPlant) kill(node int) {
	if command := p.nodes[node]; command != nil {
		_ = command.Process.Kill()
		_ = command.Wait()
		p.nodes[node] = nil
	}
}

func (p *securityPlant) awaitReady(node int) {
	n := p.manifest.Processes[node]
	p.until(n.Name+" is ready", func() bool { return p.ask("", "GET", n.URL+"/readyz").Status == http.StatusOK })
}

// peakMiB is the most memory that a node has had resident since it started. It needs Linux.
func (p *securityPlant) peakMiB(node int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.nodes[node].Process.Pid))
	if err != nil {
		return 0
	}
	match := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(string(status))
	if match == nil {
		p.Fatal("the node has died")
	}
	kib, _ := strconv.Atoi(match[1])
	return kib >> 10
}

func (p *securityPlant) wantWithinBudget(when string) {
	p.Helper()
	peak := p.peakMiB(0)
	p.Logf("%s: the node has held at most %d MiB", when, peak)
	if peak > p.budgetMiB {
		p.Errorf("%s: the node has held %d MiB, and its budget is %d MiB", when, peak, p.budgetMiB)
	}
}

// wantServed makes ten calls of the tenant "victim", half a second apart, and wants most of them to succeed.
func (p *securityPlant) wantServed(when, token string) {
	p.Helper()
	failed, last := 0, answer{}
	for range 10 {
		if a := p.put(token, 0, "victim", "first"); a.Status != http.StatusOK {
			failed, last = failed+1, a
		}
		time.Sleep(500 * time.Millisecond)
	}
	p.Logf("%s: %d of 10 calls of another namespace failed", when, failed)
	if failed > 2 {
		p.Errorf("%s: %d of 10 calls of another namespace failed, the last with %d %s", when, failed, last.Status, strings.TrimSpace(last.Body))
	}
}

// command runs `berth`, and returns its output and its exit code.
func (p *securityPlant) command(args ...string) (string, int) {
	command := exec.CommandContext(p.ctx, binary, append(args, "--dir", "cluster")...)
	command.Dir = p.dir
	out, _ := command.CombinedOutput()
	return strings.TrimSpace(string(out)), command.ProcessState.ExitCode()
}

// securityHost is a host of the namespace "evil" in datacenter a. By itself it sends heartbeats, and answers every call with nothing.
type securityHost struct {
	*transport.Conn
	shards int
	open   context.Context // ends with the connection

	mu     sync.Mutex
	states map[string]*wire.State          // the first page of each actor that it has been given
	pages  map[string]*wire.State          // later pages that load has yet to take, by where they start
	saved  map[string]uint64               // by actor ID: the last Save that was acknowledged
	answer func(*wire.Request) *wire.Reply // optional; it returns nil for no answer
}

// untilGreeted repeats a dial unless it is refused for good: a greeting has only 1.5 s, and a node that has stalled refuses tenants for a moment.
func (w *world) untilGreeted(dial func() error) {
	w.Helper()
	w.until("a node takes a connection", func() bool {
		err := dial()
		if err == nil {
			return true
		}
		why := &wire.Error{Code: wire.CodeUnavailable}
		if refusal, ok := errors.AsType[*transport.Refusal](err); ok {
			why.Code = refusal.Code
		} else if refusal, ok := errors.AsType[*client.Error](err); ok {
			why.Code = refusal.Code
		}
		if !why.Retryable() {
			w.Fatal(err)
		}
		w.Logf("dialling again after: %v", err)
		return false
	})
}

// rawHost connects a host, which never connects again if it loses that connection.
func (p *securityPlant) rawHost(token string, methods ...string) (h *securityHost) {
	p.Helper()
	p.untilGreeted(func() (err error) {
		h, err = p.dialHost(token, methods...)
		return err
	})
	return h
}

func (p *securityPlant) dialHost(token string, methods ...string) (*securityHost, error) {
	config, err := pki.ClientTLS(p.manifest.CA)
	p.must(err)
	hello := &wire.Hello{Role: wire.Hello_HOST, Addr: uint64(wire.HostAddr(rand.Uint64())), Token: token}
	conn, welcome, err := transport.Dial(p.ctx, p.manifest.Processes[0].Address, config, hello)
	if err != nil {
		return nil, err
	}
	h := &securityHost{Conn: conn, shards: int(welcome.Shards), saved: map[string]uint64{}}
	h.states, h.pages = map[string]*wire.State{}, map[string]*wire.State{}
	open, closed := context.WithCancel(p.ctx)
	h.open = open
	go func() {
		defer closed()
		_ = conn.Run(h.receive)
	}()
	h.Send(wire.Frame{Body: &wire.Heartbeat{AskedAt: int64(clock.Now()), Name: "evil", Methods: methods, KnowsTasks: true, KeepsAlarmKeys: true}})
	go func() {
		defer conn.Close()
		for {
			select {
			case <-open.Done():
				return
			case <-time.After(400 * time.Millisecond):
				h.Send(wire.Frame{Body: &wire.Heartbeat{AskedAt: int64(clock.Now())}})
			}
		}
	}()
	return h, nil
}

func (h *securityHost) receive(f wire.Frame) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch m := f.Body.(type) {
	case *wire.State:
		if len(m.From) == 0 {
			h.states[m.Key] = m
		} else if len(m.From) <= wire.MaxEntryKey {
			h.pages[string(m.From)] = m
		}
	case *wire.Saved:
		h.saved[m.Id] = max(h.saved[m.Id], m.Seq)
	case *wire.Witness:
		h.Send(wire.Frame{Shard: f.Shard, Body: &wire.Witness{Kept: m.Beat}})
	case *wire.Request:
		reply := new(wire.Reply)
		if h.answer != nil {
			reply = h.answer(m)
		}
		if reply != nil {
			reply.Seq, reply.Id, reply.Generation = m.Seq, m.Id, m.Generation
			h.Send(wire.Frame{Shard: f.Shard, Body: reply})
		}
	}
}

func (h *securityHost) say(key string, m wire.Message) bool {
	return h.Send(wire.Frame{Shard: wire.ShardOf(key, h.shards), Body: m})
}

// save sends an actor's next Save until it is acknowledged, and gives up after some time.
func (h *securityHost) save(s *wire.State, m *wire.Save, patience time.Duration) (acknowledged bool) {
	last := func() uint64 {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.saved[s.Id]
	}
	m.Term, m.Key, m.Id, m.Generation, m.Seq = s.Term, s.Key, s.Id, s.Generation, last()+1
	var sent time.Time
	for end := time.Now().Add(patience); last() < m.Seq && time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		if time.Since(sent) > time.Second {
			sent = time.Now()
			h.say(s.Key, m)
		}
	}
	return last() >= m.Seq
}

// load returns the page of an actor's state that starts at a key, or nil if none comes.
func (h *securityHost) load(s *wire.State, from []byte) *wire.State {
	var sent time.Time
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		if time.Since(sent) > time.Second {
			sent = time.Now()
			h.say(s.Key, &wire.Load{Session: s.Session, Key: s.Key, Id: s.Id, Generation: s.Generation, From: from})
		}
		h.mu.Lock()
		page := h.pages[string(from)]
		delete(h.pages, string(from))
		h.mu.Unlock()
		if page != nil {
			return page
		}
	}
	return nil
}

// hostOfAll returns a host on which the actors named "a" of some keys are awake, having called each, so many at a time.
// If the machine stalls for so long that the host loses its connection, it starts again with another.
func (p *securityPlant) hostOfAll(token string, keysFor func(shards int) []string, atOnce int, methods ...string) (*securityHost, []string) {
	var c *client.Client
	p.untilGreeted(func() (err error) {
		c, err = p.dial(token)
		return err
	})
	defer c.Close()
	for range 3 {
		h := p.rawHost(token, methods...)
		keys := keysFor(h.shards)
		securityEach(len(keys), atOnce, func(i int) {
			for end := time.Now().Add(patience); h.open.Err() == nil && !p.Failed(); time.Sleep(50 * time.Millisecond) {
				if _, err := c.Actor("evil", "a", keys[i]).Call(p.ctx, "m", nil); err == nil {
					return
				} else if time.Now().After(end) {
					p.Errorf("%.20s is not answered: %v", keys[i], err)
				}
			}
		})
		if p.Failed() {
			p.FailNow()
		}
		if h.open.Err() == nil {
			return h, keys
		}
		p.Log("the host lost its connection while its actors were being woken")
	}
	p.Fatal("the host keeps losing its connection")
	return nil, nil
}

// wake returns a new host with so many actors named "a", and the first page that it has had of each.
func (p *securityPlant) wake(token string, count int, methods ...string) (h *securityHost, states []*wire.State) {
	var keys []string
	for i := range count {
		keys = append(keys, strconv.Itoa(i))
	}
	h, _ = p.hostOfAll(token, func(int) []string { return keys }, 32, methods...)
	p.until("the host has every actor", func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		states = slices.Collect(maps.Values(h.states))
		return len(states) == count
	})
	return h, states
}

// securityEach calls do for 0 to count-1, so many at a time.
func securityEach(count, atOnce int, do func(int)) {
	var running sync.WaitGroup
	for first := range atOnce {
		running.Go(func() {
			for i := first; i < count; i += atOnce {
				do(i)
			}
		})
	}
	running.Wait()
}
