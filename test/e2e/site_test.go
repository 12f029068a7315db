package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/provision"
)

// opsSite is a cluster that `berth init` made, run as docs/operations.md says. Its datacenters are a, b, c and so on.
type opsSite struct {
	*world
	dir      string
	program  string // the command, and what nodes run from their next start on
	nextPort int
	nodes    map[string]*opsNode
	hosts    map[string]func()
	token    string
	keys     int
}

type opsNode struct {
	name, dc, address, url string
	process                *exec.Cmd
	ended                  chan struct{}
}

// newOpsSite founds a cluster with the given number of nodes in each datacenter, and waits until all are ready.
func newOpsSite(t *testing.T, shards int, sizes ...int) *opsSite {
	return foundOpsSite(t, provision.Plan{Shards: shards}, sizes)
}

// newUncopiedOpsSite is newOpsSite for a test of what becomes of state that no other datacenter has.
func newUncopiedOpsSite(t *testing.T, shards int, sizes ...int) *opsSite {
	return foundOpsSite(t, provision.Plan{Shards: shards, Standby: new(false)}, sizes)
}

func foundOpsSite(t *testing.T, plan provision.Plan, sizes []int) *opsSite {
	return foundOpsSiteWith(t, binary, plan, sizes)
}

func foundOpsSiteWith(t *testing.T, program string, plan provision.Plan, sizes []int) *opsSite {
	s := &opsSite{world: &world{T: t, ctx: t.Context()}, program: program, nextPort: runInParallel(t), dir: t.TempDir(), keys: 12}
	s.nodes, s.hosts, s.options.Dir = map[string]*opsNode{}, map[string]func(){}, s.dir
	t.Cleanup(func() {
		for name := range s.nodes {
			s.kill(name)
		}
		for dc := range s.hosts {
			s.killHost(dc)
		}
		s.checkLogs()
		if keep := os.Getenv("BERTH_TEST_KEEP_LOGS"); keep != "" {
			_ = os.CopyFS(filepath.Join(keep, filepath.Base(filepath.Dir(s.dir))), os.DirFS(filepath.Join(s.dir, "logs")))
		}
	})
	for i, size := range sizes {
		dc := provision.PlannedDatacenter{Name: string(rune('a' + i))}
		for j := range size {
			n := s.place(fmt.Sprintf("%s-node-%d", dc.Name, j+1))
			dc.Nodes = append(dc.Nodes, provision.PlannedNode{Address: n.address, HTTP: strings.TrimPrefix(n.url, "http://")})
		}
		plan.Datacenters = append(plan.Datacenters, dc)
	}
	text, err := json.Marshal(plan)
	s.must(err)
	s.must(os.WriteFile(filepath.Join(s.dir, "plan.json"), text, 0o600))
	s.must(os.Mkdir(filepath.Join(s.dir, "logs"), 0o700))
	s.cli("init plan.json")
	s.token = s.cli("token client -n default --dir cluster")
	for name := range s.nodes {
		s.cli("node --create --config " + provision.ConfigPath("cluster", name))
	}
	s.start(s.in("")...)
	s.awaitReady(s.in("")...)
	return s
}

func (s *opsSite) place(name string) *opsNode {
	n := &opsNode{name: name, dc: name[:1], address: fmt.Sprint("127.0.0.1:", s.nextPort), url: fmt.Sprint("http://127.0.0.1:", s.nextPort+1)}
	s.nextPort, s.nodes[name] = s.nextPort+2, n
	return n
}

// in lists the nodes of a datacenter, or all.
func (s *opsSite) in(dc string) (names []string) {
	for name := range s.nodes {
		if strings.HasPrefix(name, dc) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// attempt runs the command line, and returns all that it printed.
func (s *opsSite) attempt(line string) (string, error) {
	command := exec.CommandContext(s.ctx, s.program, strings.Fields(line)...)
	command.Dir = s.dir
	out, err := command.CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func (s *opsSite) cli(line string) string {
	s.Helper()
	out, err := s.attempt(line)
	if err != nil {
		s.Fatalf("berth %s: %v\n%s", line, err, out)
	}
	return out
}

// insist repeats a command until it succeeds.
func (s *opsSite) insist(line string) (out string) {
	s.Helper()
	s.until("`berth "+line+"` succeeds", func() bool {
		var err error
		out, err = s.attempt(line)
		return err == nil
	})
	return out
}

func (s *opsSite) spawn(name string, args ...string) *exec.Cmd {
	log, err := os.OpenFile(filepath.Join(s.dir, "logs", name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	s.must(err)
	defer log.Close()
	command := exec.Command(s.program, args...)
	command.Dir, command.Stderr = s.dir, log
	command.Env = append(os.Environ(), "GOMAXPROCS=2", "BERTH_NODE_MEMORY=1GiB")
	s.must(command.Start())
	return command
}

func (s *opsSite) running(name string) bool {
	if n := s.nodes[name]; n.process != nil {
		select {
		case <-n.ended:
		default:
			return true
		}
	}
	return false
}

func (s *opsSite) start(names ...string) {
	for _, name := range names {
		if s.running(name) {
			continue
		}
		process, ended := s.spawn(name, "node", "--config", provision.ConfigPath("cluster", name)), make(chan struct{})
		s.nodes[name].process, s.nodes[name].ended = process, ended
		go func() { _ = process.Wait(); close(ended) }()
	}
}

func (s *opsSite) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		if s.running(name) {
			_ = s.nodes[name].process.Process.Signal(signal) // it may have just ended
		}
	}
}

func (s *opsSite) end(signal syscall.Signal, names ...string) {
	s.signal(signal, names...)
	for _, name := range names {
		if n := s.nodes[name]; n.process != nil {
			<-n.ended
		}
	}
}

func (s *opsSite) kill(names ...string) { s.end(syscall.SIGKILL, names...) }

func (s *opsSite) disk(name string) string {
	return provision.DataPath(filepath.Join(s.dir, "cluster"), name)
}

// wipe crashes nodes, and empties their disks.
func (s *opsSite) wipe(names ...string) {
	s.kill(names...)
	for _, name := range names {
		s.must(os.RemoveAll(s.disk(name)))
	}
}

// unmount crashes nodes, and sets their disks aside. They have empty ones until remount.
func (s *opsSite) unmount(names ...string) {
	s.kill(names...)
	for _, name := range names {
		s.must(os.Rename(s.disk(name), s.disk(name)+".aside"))
	}
}

func (s *opsSite) remount(names ...string) {
	s.wipe(names...)
	for _, name := range names {
		s.must(os.Rename(s.disk(name)+".aside", s.disk(name)))
	}
}

func (s *opsSite) log(name string) string {
	text, _ := os.ReadFile(filepath.Join(s.dir, "logs", name))
	return string(text)
}

func (s *opsSite) readiness(name string) answer { return fetch("GET", s.nodes[name].url+"/readyz", "") }

// readyWithin reports whether all the nodes have become ready in that time.
func (s *opsSite) readyWithin(limit time.Duration, names ...string) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if !slices.ContainsFunc(names, func(name string) bool { return s.readiness(name).Status != http.StatusOK }) {
			return true
		}
	}
	return false
}

func (s *opsSite) awaitReady(names ...string) {
	s.Helper()
	if !s.readyWithin(patience, names...) {
		s.Fatalf("%v have not become ready:\n%s", names, s.diagnosis(names[0][:1]))
	}
}

// diagnosis is what an operator would see.
func (s *opsSite) diagnosis(dc string) string {
	text, _ := s.attempt("status --dir cluster --dc " + dc)
	for _, name := range s.in("") {
		if a := s.readiness(name); s.running(name) && a.Status != http.StatusOK {
			text += fmt.Sprintf("\n%s/readyz: %s", name, strings.TrimSpace(a.Body))
		}
	}
	return text
}

func (s *opsSite) overview(dc string) (now status.Status) {
	out, _ := s.attempt("status --json --dir cluster --dc " + dc)
	_ = json.NewDecoder(strings.NewReader(out)).Decode(&now) // it is empty if no node answers
	return now
}

// opsTally is the state of a counter which keeps whatever a loss has left, and counts how often it has been told of one.
type opsTally struct{ Count, Told int }

// host runs those counters. It is told of all the nodes that the datacenter has now.
func (s *opsSite) host(dc string) {
	s.killHost(dc)
	config := actor.Config{
		Name: dc + "-host", CAFile: filepath.Join(s.dir, "cluster", "ca.pem"), Grace: time.Second,
		Token: fixed(s.cli("token host -n default --dir cluster")), Log: slog.New(slog.DiscardHandler),
	}
	for _, name := range s.in(dc) {
		config.Nodes = append(config.Nodes, s.nodes[name].address)
	}
	kind := actor.Spec[opsTally]{
		Name:        "counter",
		OnStateLost: func(_ *actor.Context, tally *opsTally) error { tally.Told++; return nil },
		Methods: actor.Methods[opsTally]{
			"add": func(_ *actor.Context, tally *opsTally, _ []byte) ([]byte, error) {
				tally.Count++
				return json.Marshal(tally)
			},
			"get": func(_ *actor.Context, tally *opsTally, _ []byte) ([]byte, error) { return json.Marshal(tally) },
			"told": func(_ *actor.Context, tally *opsTally, _ []byte) ([]byte, error) {
				return json.Marshal(opsTally{Count: tally.Told})
			},
		},
	}
	var serving sync.WaitGroup
	hosting, stop := context.WithCancel(context.Background())
	serving.Go(func() { _ = actor.Serve(hosting, config, kind) }) // its nodes are killed under it
	s.hosts[dc] = func() { stop(); serving.Wait() }
}

func (s *opsSite) killHost(dc string) {
	if stop := s.hosts[dc]; stop != nil {
		stop()
		delete(s.hosts, dc)
	}
}

// ask repeats a call to a counter, under one idempotency key, until it gets a final answer or the time is up.
func (s *opsSite) ask(limit time.Duration, dc, key, method string) (a answer) {
	headers := []string{"Authorization", "Bearer " + s.token, "Idempotency-Key", fmt.Sprint(time.Now().UnixNano()), "Berth-Timeout-Ms", "2000"}
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, name := range s.in(dc) {
			if !s.running(name) {
				continue
			}
			if a = fetch("POST", s.nodes[name].url+"/v1/namespaces/default/actors/counter/"+key+"/call/"+method, "", headers...); !a.Retryable {
				return a
			}
		}
	}
	return a
}

// counts calls a method of each of the counters that are homed in a datacenter, and returns their counts.
func (s *opsSite) counts(from, home, method string) (counts []int) {
	s.Helper()
	for i := range s.keys {
		a := s.ask(patience, from, fmt.Sprintf("%s-%d", home, i), method)
		if a.Status != http.StatusOK {
			s.Fatalf("%s-%d answers %d %s\n%s", home, i, a.Status, a.Body, s.diagnosis(from))
		}
		counts = append(counts, a.Count)
	}
	return counts
}

// expect checks that every counter of a datacenter has the same count.
func (s *opsSite) expect(want int, got []int) {
	s.Helper()
	if slices.Min(got) != want || slices.Max(got) != want {
		s.Fatalf("the counters are at %v, and %d writes to each were acknowledged", got, want)
	}
}
