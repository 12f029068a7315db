package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/examples/whiteboard"
	"berth.dev/berth/internal/ops/dev"
)

const (
	usEast, usWest, euWest, euCentral, apNortheast = "us-east", "us-west", "eu-west", "eu-central", "ap-northeast"

	// patience bounds every wait. It is far longer than anything should take: speed is for the benchmarks to judge.
	patience = 90 * time.Second
)

var (
	everywhere = []string{usEast, usWest, euWest, euCentral, apNortheast}
	buildFlags []string
	binary     string
)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "berth-e2e")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "berth")
	args := append(append([]string{"build"}, buildFlags...), "-o", binary, "../../cmd/berth")
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	flag.Parse()
	if err := preparePorts(); err != nil {
		panic(err)
	}
	// Otherwise the race detector sleeps for a second at the end of every command, node and host.
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE")); err != nil {
		panic(err)
	}
	m.Run()
}

// world is a running cluster, and the test that owns it.
type world struct {
	*testing.T
	*dev.Control
	options dev.Options
	cluster supervisor
	ctx     context.Context
}

// supervisor is a *dev.Cluster, or a past release's `berth dev`.
type supervisor interface {
	Manifest() dev.Manifest
	Stop() error
}

func start(t *testing.T, nodesPerDC int, env ...string) *world {
	return startWith(t, dev.Options{NodesPerDC: nodesPerDC, Env: env})
}

// startUncopied is for a test of what becomes of state that no other datacenter has.
func startUncopied(t *testing.T, nodesPerDC int) *world {
	return startWith(t, dev.Options{NodesPerDC: nodesPerDC, Standby: new(false)})
}

func startWith(t *testing.T, options dev.Options) *world {
	port := runOnCores(t, coresFor(options))
	w := &world{T: t, ctx: t.Context()}
	w.options = options
	w.options.Dir, w.options.Port, w.options.Binary = t.TempDir(), port, binary
	w.options.Examples = map[string]fs.FS{"whiteboard": whiteboard.Page()}
	t.Cleanup(func() {
		if w.cluster != nil {
			if err := w.cluster.Stop(); err != nil {
				t.Error(err)
			}
		}
		w.checkLogs()
		if t.Failed() {
			w.logTrouble()
		}
	})
	w.up()
	return w
}

func (w *world) up() {
	started, err := dev.Start(w.ctx, w.options)
	w.must(err)
	w.cluster = started
	w.Control = dev.NewControl(w.cluster.Manifest().Control)
}

func (w *world) checkLogs() {
	logs, _ := filepath.Glob(filepath.Join(w.options.Dir, "logs", "*"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		for _, alarm := range []string{"DATA RACE", "\npanic: ", "fatal error: "} {
			if i := bytes.Index(text, []byte(alarm)); i >= 0 {
				w.Errorf("%s:\n%s", filepath.Base(path), text[i:min(len(text), i+4000)])
			}
		}
	}
}

var troubleLine = regexp.MustCompile(`(?m)^time=\S+ level=(WARN|ERROR|INFO msg=leading).*`)

// logTrouble shows the last warnings and elections of all processes, since their logs go with the test's folder.
func (w *world) logTrouble() {
	logs, _ := filepath.Glob(filepath.Join(w.options.Dir, "logs", "*"))
	var lines []string
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		lines = append(lines, troubleLine.FindAllString(string(text), -1)...)
	}
	slices.Sort(lines)
	w.Logf("the cluster's last warnings and elections:\n%s", strings.Join(lines[max(0, len(lines)-60):], "\n"))
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// processes lists a datacenter's nodes or hosts; an empty role or datacenter matches all.
func (w *world) processes(role, dc string) (found []dev.Process) {
	for _, p := range w.cluster.Manifest().Processes {
		if (role == "" || p.Role == role) && (dc == "" || p.DC == dc) {
			found = append(found, p)
		}
	}
	return found
}

// each applies a fault to some processes.
func (w *world) each(fault func(context.Context, string) error, processes ...dev.Process) {
	w.Helper()
	for _, p := range processes {
		w.must(fault(w.ctx, p.Name))
	}
}

func (w *world) addresses(dc string) (nodes []string) {
	for _, p := range w.processes("node", dc) {
		nodes = append(nodes, p.Address)
	}
	return nodes
}

func (w *world) client(dc string) (c *client.Client) {
	w.Helper()
	w.untilGreeted(func() (err error) {
		c, err = client.Dial(w.ctx, client.Config{Nodes: w.addresses(dc), CAFile: w.cluster.Manifest().CA})
		return err
	})
	w.Cleanup(func() { _ = c.Close() })
	return c
}

// berth runs the command line.
func (w *world) berth(input string, args ...string) (string, error) {
	command := exec.CommandContext(w.ctx, binary, append(args, "--dir", w.options.Dir)...)
	command.Stdin = strings.NewReader(input)
	out, err := command.CombinedOutput()
	return string(out), err
}

// until polls, since a cluster has no way to announce that it has recovered.
func (w *world) until(what string, happened func() bool) {
	w.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.logProblems()
			w.Fatalf("gave up waiting until %s", what)
		}
	}
}

// logProblems asks every datacenter, since a cut hides what one that is behind it waits for.
func (w *world) logProblems() {
	w.Helper()
	if w.cluster == nil {
		return
	}
	for _, dc := range everywhere {
		w.Logf("the problems as seen from %s: %+v", dc, w.status(dc).Problems)
	}
}

// answer is an HTTP response, with the fields of whichever JSON body it had.
type answer struct {
	Status int
	Header http.Header
	Body   string

	ID, Home, Code, Executed string
	Retryable                bool
	Count                    int
}

// refused reports whether the cluster itself said to try again. A request that reached no node is only Retryable.
func (a answer) refused() bool { return a.Status != 0 && a.Retryable }

func (a answer) generation() int {
	generation, _ := strconv.Atoi(a.Header.Get("Berth-Generation"))
	return generation
}

// fetch makes one request. One that gets no response is retryable.
func fetch(method, url, body string, headers ...string) answer {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return answer{Body: err.Error(), Retryable: true}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	var a answer
	_ = json.Unmarshal(text, &a) // not every body is an object
	a.Status, a.Header, a.Body = response.StatusCode, response.Header, string(text)
	if a.ID == "" {
		a.ID, a.Home = a.Header.Get("Berth-Actor-Id"), a.Header.Get("Berth-Home")
	}
	return a
}

// once makes one request about a counter, such as "POST", "k/call/add", of the first running node of a datacenter.
func (w *world) once(dc, method, path, body string, headers ...string) answer {
	for _, p := range w.processes("node", dc) {
		if p.State == "running" {
			return fetch(method, p.URL+"/v1/namespaces/default/actors/counter/"+path, body, headers...)
		}
	}
	return answer{Body: "no node is running", Retryable: true}
}

// do repeats a request, under one idempotency key, until it gets a final answer, which must have the given status.
func (w *world) do(status int, dc, method, path, body string, headers ...string) (a answer) {
	w.Helper()
	headers = append(headers, "Idempotency-Key", strconv.FormatInt(time.Now().UnixNano(), 36))
	defer func() {
		if w.Failed() && a.Retryable {
			w.Logf("the last answer for %s was %d %s", path, a.Status, a.Body)
		}
	}()
	w.until(method+" "+path+" is answered in "+dc, func() bool {
		a = w.once(dc, method, path, body, headers...)
		return !a.Retryable || a.Code == "stale_actor"
	})
	if a.Status != status && (status != http.StatusCreated || a.Status != http.StatusOK) {
		w.Fatalf("%s %s in %s: %d %s; want %d", method, path, dc, a.Status, a.Body, status)
	}
	return a
}

// add calls a counter's add, and checks the count.
func (w *world) add(dc, key string, want int) answer {
	w.Helper()
	a := w.do(http.StatusOK, dc, "POST", key+"/call/add", "")
	if a.Count != want {
		w.Fatalf("%s counts %d from %s; want %d", key, a.Count, dc, want)
	}
	return a
}

// counters is enough keys to be spread over most shards, and what each was last seen to be.
type counters struct {
	w     *world
	count int
	last  map[string]answer
}

func (w *world) counters(home string) *counters {
	w.Helper()
	c := &counters{w: w, last: map[string]answer{}}
	for i := range 24 {
		c.last[fmt.Sprintf("%s-%d", home, i)] = answer{}
	}
	c.add(home)
	return c
}

// add adds one to each, and checks that it is the same actor and has lost nothing.
func (c *counters) add(from string) {
	c.w.Helper()
	c.count++
	for key, last := range c.last {
		a := c.w.add(from, key, c.count)
		if last.ID != "" && a.ID != last.ID || a.generation() < last.generation() {
			c.w.Fatalf("%s was %s at generation %d, and is %s at %d", key, last.ID, last.generation(), a.ID, a.generation())
		}
		c.last[key] = a
	}
}

func (w *world) ready(nodes ...dev.Process) {
	w.Helper()
	for _, p := range nodes {
		w.until(p.Name+" is ready", func() bool { return fetch("GET", p.URL+"/readyz", "").Status == http.StatusOK })
	}
}

// events sums one of the protocol's counters over all nodes.
func (w *world) events(event string) (sum int) {
	for _, p := range w.processes("node", "") {
		_, rest, _ := strings.Cut(fetch("GET", p.URL+"/metrics", "").Body, `berth_events_total{event="`+event+`"} `)
		value, _, _ := strings.Cut(rest, "\n")
		count, _ := strconv.Atoi(value)
		sum += count
	}
	return sum
}
