package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/tenant/auth"
)

const heading = `                    ------- victim, ms -------  - new callers, ms -  -- /healthz --  ----- node -----
attack                  failed     p50     p99  failed    p50    max  failed    max  cores  peak MiB   load  attacker`

// result is one row of the table.
type result struct {
	victimReport
	attack, attacker string
	cores, load      float64
	peakBytes        uint64
}

func (r result) String() string {
	row := fmt.Sprintf("%-18s %11s %7.1f %7.1f %7s %6.0f %6.0f %7s %6.0f %6.2f %9d %6.1f  %s", r.attack,
		r.Writes.failures(), r.Writes.P50, r.Writes.P99, r.Newcomers.failures(), r.Newcomers.P50, r.Newcomers.Max,
		r.Health.failures(), r.Health.Max, r.cores, r.peakBytes>>20, r.load, r.attacker)
	for _, s := range []summary{r.Writes, r.Newcomers, r.Health} {
		if s.FirstError != "" {
			row += "\n    first failure: " + s.FirstError
		}
	}
	return row
}

// trial is one cluster, and the processes around it.
type trial struct {
	options
	ctx     context.Context
	started []*exec.Cmd
}

func measure(ctx context.Context, o options, a attack) (r result, err error) {
	ctx, cancel := context.WithTimeout(ctx, o.Span+10*time.Minute)
	t := &trial{options: o, ctx: ctx}
	t.workDir = filepath.Join(o.workDir, a.name)
	t.Dir = filepath.Join(t.workDir, "cluster")
	defer func() {
		cancel()
		for _, command := range t.started {
			_ = command.Wait() // it has been killed
		}
		err = errors.Join(err, os.RemoveAll(t.workDir))
	}()
	node, err := t.startCluster(a.name)
	if err != nil {
		return r, err
	}
	victim := t.role("victim")
	pipe, err := victim.StdoutPipe()
	if err != nil {
		return r, err
	}
	if err := t.start(victim, "victim"); err != nil {
		return r, err
	}
	lines := bufio.NewScanner(pipe)
	if !lines.Scan() {
		return r, errors.New("the victim could not start")
	}

	var profiling sync.WaitGroup
	defer profiling.Wait()
	if t.profiles != "" {
		profiling.Go(func() { t.saveProfiles(a.name) })
	}
	before, _ := node.Stat() // a node that has died is reported below
	began := time.Now()
	r.attack = a.name
	if r.attacker, err = output(t.role("attacker " + a.name)); err != nil {
		return r, err
	}
	after, _ := node.Stat()
	r.cores = (after.CPUTime() - before.CPUTime()) / time.Since(began).Seconds()

	if err := victim.Process.Signal(syscall.SIGTERM); err != nil {
		return r, err
	}
	lines.Scan()
	if err := json.Unmarshal(lines.Bytes(), &r.victimReport); err != nil {
		return r, fmt.Errorf("the victim's report: %w", err)
	}
	status, err := node.NewStatus()
	if err != nil || status.VmHWM == 0 {
		return r, errors.New("the node died")
	}
	r.peakBytes, r.load = status.VmHWM, loadAverage()
	return r, nil
}

// startCluster starts the nodes and both tenants' hosts, and returns the node that is to be attacked.
func (t *trial) startCluster(attack string) (none procfs.Proc, _ error) {
	var datacenters []string
	for i, name := range []string{"a", "b", "c"} {
		datacenters = append(datacenters, fmt.Sprintf(`{"name": %q, "nodes": [{"address": "127.0.0.1:%d", "http": "https://127.0.0.1:%d"}]}`,
			name, t.port+2*i, t.port+2*i+1))
	}
	t.Address, t.HTTP = fmt.Sprintf("127.0.0.1:%d", t.port), fmt.Sprintf("127.0.0.1:%d", t.port+1)
	plan := filepath.Join(t.workDir, "plan.json")
	err := errors.Join(os.Mkdir(t.workDir, 0o700), os.WriteFile(plan, []byte(`{"datacenters": [`+strings.Join(datacenters, ",")+`]}`), 0o600))
	if err != nil {
		return none, err
	}
	if _, err := t.berth(t.ctx, "init", plan, "--out", t.Dir); err != nil {
		return none, err
	}
	for i, node := range t.manifest().Processes {
		config := provision.ConfigPath(t.Dir, node.Name)
		if _, err := t.berth(t.ctx, "node", "--create", "--config", config); err != nil {
			return none, err
		}
		command, log := t.pinned(t.otherCores, t.Berth, "node", "--config", config), node.Name
		if i == 0 {
			command, log = t.pinned(t.cores, t.Berth, "node", "--config", config), attack
			command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(strings.Count(t.cores, ",")+1))
		}
		if err := t.start(command, log); err != nil {
			return none, err
		}
	}
	for _, namespace := range []string{victimNamespace, attackerNamespace} {
		create := []string{"namespace", "create", "--dir", t.Dir, namespace}
		if namespace == attackerNamespace && t.limit != "" {
			create = append(create, "--limit", t.limit)
		}
		err := retry(t.ctx, func() error {
			_, err := t.berth(t.ctx, create...)
			return err
		})
		if err != nil {
			return none, err
		}
		if err := t.start(t.role("host "+namespace), namespace+"-host"); err != nil {
			return none, err
		}
	}
	return procfs.NewProc(t.started[0].Process.Pid)
}

func (t *trial) pinned(cores string, words ...string) *exec.Cmd {
	command := exec.CommandContext(t.ctx, "taskset", append([]string{"-c", cores}, words...)...)
	command.Env = os.Environ()
	return command
}

func (t *trial) role(role string) *exec.Cmd {
	self, _ := os.Executable() // an empty path fails when it is run
	encoded, _ := json.Marshal(t.settings)
	command := t.pinned(t.otherCores, self)
	command.Env = append(command.Env, roleVariable+"="+role, settingsVariable+"="+string(encoded))
	return command
}

func (t *trial) start(command *exec.Cmd, logName string) error {
	folder := t.workDir
	if t.profiles != "" {
		folder = t.profiles
	}
	log, err := os.Create(filepath.Join(folder, logName+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stderr = log
	if err := command.Start(); err != nil {
		return err
	}
	t.started = append(t.started, command)
	return nil
}

func (t *trial) saveProfiles(attack string) {
	token := t.token("", auth.Scope{Role: auth.RoleAdmin, Namespace: auth.Everywhere})
	for _, p := range [][2]string{{"cpu", fmt.Sprintf("profile?seconds=%.0f", t.Span.Seconds()*0.7)}, {"heap", "heap"}} {
		profile, err := t.request(t.ctx, http.MethodGet, "/debug/pprof/"+p[1], token)
		if err == nil {
			err = os.WriteFile(filepath.Join(t.profiles, attack+"."+p[0]), profile, 0o600)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "saving a profile:", err)
		}
	}
}

// request makes one HTTPS request on a new connection.
func (s settings) request(ctx context.Context, method, path, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+s.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Transport{TLSClientConfig: unverified, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return body, err
}

func (s settings) berth(ctx context.Context, words ...string) (string, error) {
	return output(exec.CommandContext(ctx, s.Berth, words...))
}

func (s settings) manifest() provision.Manifest {
	return must(provision.ReadManifest(filepath.Join(s.Dir, provision.ManifestFile)))
}

func (s settings) token(subject string, scope auth.Scope) string {
	return must(s.manifest().Sign(subject, scope, time.Hour))
}

// must is for the cluster's own files, which the benchmark has just written.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// retry tries for up to a minute, while the cluster starts.
func retry(ctx context.Context, try func() error) error {
	for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if err == nil || ctx.Err() != nil || time.Now().After(end) {
			return err
		}
	}
}

func coresOtherThan(taken string) (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	status, err := self.NewStatus()
	if err != nil {
		return "", err
	}
	var rest []string
	for _, core := range status.CpusAllowedList {
		name := strconv.FormatUint(core, 10)
		if !slices.Contains(strings.Split(taken, ","), name) {
			rest = append(rest, name)
		}
	}
	if len(rest) == 0 {
		return "", errors.New("the node would have every core: see -cores and -other-cores")
	}
	return strings.Join(rest, ","), nil
}

func loadAverage() (load float64) {
	text, _ := os.ReadFile("/proc/loadavg") // it is only for show
	_, _ = fmt.Sscan(string(text), &load)
	return load
}
