package dev

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/test/ports"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one with %q", err, text)
	}
}

func read(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	check(t, err)
	return string(text)
}

// small describes ten processes in a new folder, on ports that are free.
func small(t *testing.T) Options {
	return Options{Dir: t.TempDir(), Port: ports.Take(t), NodesPerDC: 1, HostsPerDC: 1}
}

func start(t *testing.T, o Options) (*Cluster, *Control) {
	t.Helper()
	c, err := Start(t.Context(), o)
	check(t, err)
	t.Cleanup(func() { check(t, c.Stop()) })
	return c, NewControl(c.Manifest().Control)
}

func published(t *testing.T, dir string) Manifest {
	t.Helper()
	m, err := ReadManifest(filepath.Join(dir, provision.ManifestFile))
	check(t, err)
	return m
}

// wantState checks a process's state in cluster.json, and that the kernel agrees on whether it exists.
func wantState(t *testing.T, dir, name, state string) Process {
	t.Helper()
	processes := published(t, dir).Processes
	p := processes[slices.IndexFunc(processes, func(p Process) bool { return p.Name == name })]
	if p.State != state || exists(p.PID) != (state != provision.StateDown && state != provision.StateLost) {
		t.Fatalf("%+v, exists: %v; want it %s", p, exists(p.PID), state)
	}
	return p
}

func exists(pid int) bool { return pid != 0 && syscall.Kill(pid, 0) == nil }

func TestProcessFaults(t *testing.T) {
	o, ctx := small(t), t.Context()
	c, control := start(t, o)
	const name = "us-west-node-1"
	first := wantState(t, o.Dir, name, provision.StateRunning)

	check(t, control.Pause(ctx, name))
	check(t, control.Snapshot(ctx, name))
	wantState(t, o.Dir, name, provision.StatePaused)
	check(t, control.Resume(ctx, name))
	wantState(t, o.Dir, name, provision.StateRunning)

	check(t, control.Pause(ctx, name))
	check(t, control.Stop(ctx, name))
	wantState(t, o.Dir, name, provision.StateDown)
	if log := read(t, c.folder.log(name)); log != "stopped cleanly\n" {
		t.Errorf("its log is %q", log)
	}
	wantError(t, control.Pause(ctx, name), "not running")

	check(t, control.Start(ctx, name))
	if second := wantState(t, o.Dir, name, provision.StateRunning); second.PID == first.PID {
		t.Error("cluster.json has the old pid")
	}
	check(t, control.Kill(ctx, name))
	wantState(t, o.Dir, name, provision.StateDown)
	wantError(t, control.Kill(ctx, "mars-node-1"), `no process is named "mars-node-1"`)

	check(t, control.Pause(ctx, "us-east-host-1"))
	before := c.Manifest()
	check(t, c.Stop())
	for _, p := range before.Processes {
		if exists(p.PID) {
			t.Errorf("%s outlived Stop", p.Name)
		}
	}
	if _, err := ReadManifest(filepath.Join(o.Dir, provision.ManifestFile)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading cluster.json after Stop: %v", err)
	}
	wantError(t, control.Heal(ctx), ErrNotRunning.Error())
}

func TestASlowProcessIsFrozenOverAndOverUntilItIsResumed(t *testing.T) {
	o, ctx := small(t), t.Context()
	c, control := start(t, o)
	const name = "us-west-node-1"
	m, err := c.member(name)
	check(t, err)
	check(t, control.Slow(ctx, name, 10*time.Millisecond))
	wantState(t, o.Dir, name, provision.StateSlow)
	run := m.live()
	run.mu.Lock()
	for _, paused := range []bool{true, false, true} {
		for run.paused != paused {
			run.changed.Wait()
		}
	}
	run.mu.Unlock()
	check(t, control.Resume(ctx, name))
	check(t, await(ctx, http.MethodGet, m.URL+"/healthz", m))

	check(t, control.Slow(ctx, name, time.Hour))
	check(t, control.Stop(ctx, name))
	if log := read(t, c.folder.log(name)); log != "stopped cleanly\n" {
		t.Errorf("its log is %q", log)
	}
}

func TestDiskFaults(t *testing.T) {
	o, ctx := small(t), t.Context()
	_, control := start(t, o)
	const name = "eu-west-node-1"
	data := wantState(t, o.Dir, name, provision.StateRunning).Data
	write := func(file, text string) { check(t, os.WriteFile(filepath.Join(data, file), []byte(text), 0o600)) }

	wantError(t, control.Rollback(ctx, name), "no snapshot")
	write("1.sst", "table")
	write("2.log", "old")
	check(t, control.Snapshot(ctx, name))
	wantState(t, o.Dir, name, provision.StateRunning)
	for range 2 {
		write("2.log", "new")
		check(t, os.Remove(filepath.Join(data, "1.sst")))
		check(t, control.Rollback(ctx, name))
		if got := read(t, data, "1.sst") + " " + read(t, data, "2.log"); got != "table old" {
			t.Errorf("rolled back to %q", got)
		}
	}
	wantState(t, o.Dir, name, provision.StateDown)

	check(t, control.Start(ctx, name))
	check(t, control.Wipe(ctx, name))
	wantState(t, o.Dir, name, provision.StateDown)
	if entries, err := os.ReadDir(data); err != nil || len(entries) > 0 {
		t.Errorf("a wiped disk holds %v, %v", entries, err)
	}
}

func TestResumeKeepsIdentityAndLosses(t *testing.T) {
	o, ctx := small(t), t.Context()
	c, control := start(t, o)
	id, ca := c.layout.cluster.ID, read(t, c.folder.ca())
	check(t, control.Lose(ctx, "us-east"))
	wantState(t, o.Dir, "us-east-host-1", provision.StateLost)

	_, err := Start(ctx, o)
	wantError(t, err, "already running")
	_, err = Start(ctx, Options{Dir: t.TempDir(), Port: o.Port})
	wantError(t, err, "must be free")
	wantState(t, o.Dir, "us-west-host-1", provision.StateRunning)
	elsewhere := small(t).Port
	check(t, c.Stop())
	_, err = Start(ctx, Options{Dir: o.Dir, Port: o.Port, NodesPerDC: 3})
	wantError(t, err, "was made with 1 nodes")

	c, control = start(t, Options{Dir: o.Dir, Port: elsewhere, HostsPerDC: 1})
	survivor := wantState(t, o.Dir, "us-west-node-1", provision.StateRunning)
	if c.layout.cluster.ID != id || read(t, survivor.Data, "id") != id || read(t, c.folder.ca()) != ca {
		t.Error("the resumed cluster is another one")
	}
	if _, err := os.Stat(wantState(t, o.Dir, "us-east-node-1", provision.StateLost).Data); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a lost disk: %v", err)
	}
	if lost := c.Lost(); !slices.Equal(lost, []string{"us-east"}) {
		t.Errorf("it resumed without %q", lost)
	}
	wantError(t, control.Start(ctx, "us-east-node-1"), "lost for good")
	check(t, control.Heal(ctx))
	if state := describeLink(c, "us-west", "us-east"); state != "cut" {
		t.Errorf("the link to a lost datacenter is %s", state)
	}

	wantError(t, control.Replace(ctx, "us-west"), "not lost")
	check(t, control.Replace(ctx, "us-east"))
	wantState(t, o.Dir, "us-east-node-1", provision.StateDown)
	if state := describeLink(c, "us-west", "us-east"); state == "cut" || c.folder.isLost("us-east") {
		t.Errorf("the link to its replacement is %s, or a resume would lose it again", state)
	}
	check(t, control.Start(ctx, "us-east-host-1"))
}

func TestFailedStartSaysWhyAndIsHarmless(t *testing.T) {
	o := small(t)
	for _, step := range []string{"create", "node"} {
		t.Setenv(failVariable, step)
		_, err := Start(t.Context(), o)
		wantError(t, err, "the disk is on fire")
		if _, err := os.Stat(filepath.Join(o.Dir, "nodes")); (err == nil) != (step == "node") {
			t.Errorf("after failing at %s: %v", step, err)
		}
	}
	t.Setenv(failVariable, "")
	start(t, o)
}

func TestNodesReachEachOtherOverTheirLinks(t *testing.T) {
	o, ctx := small(t), t.Context()
	c, control := start(t, o)
	config, err := cluster.LoadConfig(provision.ConfigPath(c.folder.nodes(), "us-west-node-1"))
	check(t, err)
	var ranks []int
	for _, dc := range config.Cluster.Datacenters {
		ranks = append(ranks, dc.Rank)
		began := time.Now()
		conn, err := net.Dial("tcp", dc.Nodes[0].Address)
		check(t, err)
		name, err := io.ReadAll(conn)
		check(t, errors.Join(err, conn.Close()))
		least := time.Duration(c.Manifest().RoundTripsMS["us-west"][dc.Name]) * time.Millisecond
		if took := time.Since(began); string(name) != dc.Nodes[0].Name || took < least {
			t.Errorf("dialling %s reached %q after %v", dc.Nodes[0].Name, name, took)
		}
	}
	if want := []int{4, 1, 3, 2, 0}; !slices.Equal(ranks, want) {
		t.Errorf("ranks are %v, want %v", ranks, want)
	}

	east, west := []string{"us-east"}, []string{"us-west"}
	wantLinks := func(want string) {
		t.Helper()
		got := describeLink(c, "us-east", "us-west") + " " + describeLink(c, "us-west", "us-east") + " " + describeLink(c, "eu-west", "us-east")
		if got != want {
			t.Errorf("links are %q, want %q", got, want)
		}
	}
	check(t, control.Cut(ctx, east, nil, false))
	check(t, control.Cut(ctx, west, east, true))
	wantLinks("cut cut cut")
	check(t, control.Uncut(ctx, east, nil, false))
	wantLinks("32.5ms cut 37.5ms")
	check(t, control.Latency(ctx, west, nil, 2))
	wantLinks("65ms cut 37.5ms")
	check(t, control.Heal(ctx))
	wantLinks("32.5ms 32.5ms 37.5ms")
	wantError(t, control.Cut(ctx, east, []string{"mars"}, false), `no datacenter is named "mars"`)
	wantError(t, control.Cut(ctx, east, east, false), "no wide-area link")
	wantError(t, control.Latency(ctx, east, nil, 0), "want more than 0")
}

func describeLink(c *Cluster, from, to string) string {
	if delay, cut := c.network.links[direction{from, to}].State(); !cut {
		return delay.String()
	}
	return "cut"
}

func TestForeignPagesAreKeptOut(t *testing.T) {
	c, _ := start(t, small(t))
	m := c.Manifest()
	status, page, err := fetch(t.Context(), http.MethodGet, m.Console, nil)
	check(t, err)
	if status != http.StatusOK || !strings.Contains(string(page), "</html>") || strings.Contains(string(page), filepath.Base(m.Control)) {
		t.Errorf("the console answers %d:\n%s", status, page)
	}
	for name, spoil := range map[string]func(*http.Request){
		"a wrong token":  func(r *http.Request) { r.URL.Path = "/guess" },
		"a rebound name": func(r *http.Request) { r.Host = "evil.example:" + r.URL.Port() },
		"another origin": func(r *http.Request) { r.Header.Set("Origin", "http://evil.example") },
	} {
		request, err := http.NewRequest(http.MethodPost, m.Control, strings.NewReader(`{"do": "heal"}`))
		check(t, err)
		spoil(request)
		response, err := loopback.Do(request)
		check(t, err)
		check(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			t.Errorf("a request with %s was obeyed", name)
		}
	}
}

func TestNothingOutlivesAKilledSupervisor(t *testing.T) {
	o := small(t)
	// Every descendant inherits the pipe, so it reads as ended only once they all have.
	alive, held, err := os.Pipe()
	check(t, err)
	defer alive.Close()
	supervisor := exec.CommandContext(t.Context(), os.Args[0], "dev", o.Dir, strconv.Itoa(o.Port))
	supervisor.ExtraFiles, supervisor.Stderr = []*os.File{held}, os.Stderr
	output, err := supervisor.StdoutPipe()
	check(t, err)
	check(t, errors.Join(supervisor.Start(), held.Close()))
	_, err = bufio.NewReader(output).ReadString('\n')
	check(t, err)
	stale := NewControl(published(t, o.Dir).Control)
	check(t, stale.Pause(t.Context(), "us-east-node-1"))

	check(t, supervisor.Process.Kill())
	wantError(t, supervisor.Wait(), "killed")
	_, err = io.ReadAll(alive)
	check(t, err)

	o.Port = small(t).Port
	start(t, o)
	wantError(t, stale.Heal(t.Context()), ErrNotRunning.Error())
}
