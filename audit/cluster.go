package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
)

const (
	hostsPerDC = 3
	patience   = 90 * time.Second // for anything that is promised to happen in the end
)

type node struct{ Name, Role, DC, URL, Address string }

// A cluster is a 'berth dev', and the audit's own hosts.
type cluster struct {
	berth, dir string
	epoch      int64
	dev        *exec.Cmd
	output     *os.File
	ca         string
	dcs        []string
	nodes      map[string][]node

	mu     sync.Mutex
	hosts  map[string]*exec.Cmd
	starts int
}

// start must be followed by stop, even if it fails.
func (c *cluster) start(ctx context.Context, o options) (err error) {
	c.nodes, c.hosts = map[string][]node{}, map[string]*exec.Cmd{}
	if c.berth == "" {
		if c.berth, err = buildBerth(ctx, c.dir); err != nil {
			return err
		}
	}
	if err := os.Mkdir(filepath.Join(c.dir, "executions"), 0o700); err != nil {
		return err
	}
	if c.output, err = os.Create(filepath.Join(c.dir, "output.log")); err != nil {
		return err
	}
	dev := exec.Command(c.berth, "dev", "--dir", c.devDir(), "--port", strconv.Itoa(o.port), "--nodes-per-dc", strconv.Itoa(o.nodes), "--hosts-per-dc", "1")
	dev.Stdout, dev.Stderr = c.output, c.output
	if err := dev.Start(); err != nil {
		return err
	}
	c.dev = dev
	var manifest struct {
		CA        string
		Processes []node
	}
	if err := eventually(ctx, func() error {
		data, err := os.ReadFile(filepath.Join(c.devDir(), "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &manifest)
	}); err != nil {
		return err
	}
	c.ca = manifest.CA
	for _, p := range manifest.Processes {
		if p.Role != "node" {
			continue
		}
		c.nodes[p.DC] = append(c.nodes[p.DC], p)
		if !slices.Contains(c.dcs, p.DC) {
			c.dcs = append(c.dcs, p.DC)
		}
	}
	for _, dc := range c.dcs {
		for i := range hostsPerDC {
			err = errors.Join(err, c.startHost(dc, hostName(dc, i)))
		}
	}
	return err
}

func buildBerth(ctx context.Context, dir string) (string, error) {
	path := filepath.Join(dir, "berth")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", path, "berth.dev/berth/cmd/berth").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building berth: %w: %s", err, out)
	}
	return path, nil
}

func (c *cluster) stop() (err error) {
	for name := range c.hosts {
		err = errors.Join(err, c.endHost(name, syscall.SIGKILL))
	}
	if c.dev != nil {
		err = errors.Join(err, c.dev.Process.Signal(syscall.SIGTERM), c.dev.Wait(), c.output.Close())
	}
	return err
}

func (c *cluster) devDir() string { return filepath.Join(c.dir, "cluster") }

func (c *cluster) addresses(dc string) (all []string) {
	for _, n := range c.nodes[dc] {
		all = append(all, n.Address)
	}
	return all
}

// command runs berth against this cluster.
func (c *cluster) command(args ...string) error {
	if out, err := exec.Command(c.berth, slices.Concat(args, []string{"--dir", c.devDir()})...).CombinedOutput(); err != nil {
		return fmt.Errorf("berth %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}

func hostName(dc string, i int) string { return fmt.Sprintf("%s-audit-%d", dc, i+1) }

func (c *cluster) startHost(dc, name string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.starts++
	host := exec.Command(self)
	host.Env = append(os.Environ(), "BERTH_HOST_NAME="+name, "BERTH_CA="+c.ca, "BERTH_NODES="+strings.Join(c.addresses(dc), ","),
		logVariable+"="+filepath.Join(c.dir, "executions", fmt.Sprintf("%s.%d", name, c.starts)), fmt.Sprintf("%s=%d", epochVariable, c.epoch))
	host.Stdout, host.Stderr = c.output, c.output
	if _, err := host.StdinPipe(); err != nil {
		return err
	}
	if err := host.Start(); err != nil {
		return err
	}
	c.hosts[name] = host
	return nil
}

func (c *cluster) signalHost(name string, signal syscall.Signal) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hosts[name].Process.Signal(signal)
}

// endHost fails if the host had crashed by itself.
func (c *cluster) endHost(name string, signal syscall.Signal) error {
	c.mu.Lock()
	host := c.hosts[name]
	delete(c.hosts, name)
	c.mu.Unlock()
	if err := host.Process.Signal(signal); err != nil {
		return err
	}
	if err := host.Wait(); err != nil && host.ProcessState.Exited() {
		return fmt.Errorf("host %s: %w", name, err)
	}
	return nil
}

func (n node) ready() error {
	response, err := web.Get(n.URL + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	var problem struct{ Detail string }
	err = json.NewDecoder(response.Body).Decode(&problem)
	return errors.Join(fmt.Errorf("%s is not ready: %s", n.Name, problem.Detail), err)
}

// eventually tries until it succeeds, or patience runs out.
func eventually(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if err := try(); err == nil || !sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
