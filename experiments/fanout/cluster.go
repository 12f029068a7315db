//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/ops/dev"
)

const shards = 12

// cluster is one datacenter of `berth dev`, whose nodes take as many connections as the run needs.
type cluster struct {
	*dev.Cluster
	dir, binary string
	nodes       []dev.Process
	web         *http.Client
}

func startCluster(ctx context.Context, dir string) (*cluster, error) {
	c := &cluster{dir: filepath.Join(dir, "cluster"), binary: *binaryPath, web: &http.Client{Timeout: time.Minute}}
	if c.binary == "" {
		c.binary = filepath.Join(dir, "berth")
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", c.binary, "berth.dev/berth/cmd/berth").CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%w: %s", err, out)
		}
	}
	var err error
	c.Cluster, err = dev.Start(ctx, dev.Options{
		Dir: c.dir, Port: *port, Binary: c.binary, Datacenters: 1, NodesPerDC: *nodeCount, Shards: shards, HostsPerDC: 2,
		NodeMemory: 4 << 30, HostMemory: 2 << 30, RebuildAfter: 5 * time.Minute, LocalTrip: *localTrip,
	})
	if err != nil {
		return nil, err
	}
	if err := c.reconfigure(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// reconfigure restarts every node with more connections, and perhaps with HTTPS.
func (c *cluster) reconfigure(ctx context.Context) error {
	config, err := pki.WebTLS(c.Manifest().CA)
	if err != nil {
		return err
	}
	config.ServerName = pki.ServerName
	c.web.Transport = &http.Transport{TLSClientConfig: config}
	for _, node := range c.Manifest().Processes {
		if node.Role != "node" {
			continue
		}
		file, settings := filepath.Join(node.Data, "..", "node.json"), map[string]json.RawMessage{}
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(text, &settings); err != nil {
			return err
		}
		// Nodes stop if they run out of files. A namespace may have three quarters of this, and a process often has 20,000 files.
		settings["max_connections"], settings["https"] = json.RawMessage("22000"), strconv.AppendBool(nil, *secure)
		text, _ = json.Marshal(settings) // they were JSON
		if err := errors.Join(os.WriteFile(file, text, 0o600), c.restart(ctx, node)); err != nil {
			return err
		}
		if *secure {
			node.URL = strings.Replace(node.URL, "http:", "https:", 1)
		}
		c.nodes = append(c.nodes, node)
		if gaveUp := await(ctx, "a node", func() bool { _, err = c.get(node, "/readyz"); return err == nil }); gaveUp != nil {
			return errors.Join(gaveUp, err)
		}
	}
	return nil
}

func (c *cluster) restart(ctx context.Context, node dev.Process) error {
	for _, verb := range []string{"kill", "start"} {
		if out, err := exec.CommandContext(ctx, c.binary, "fault", "--dir", c.dir, verb, node.Name).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
	}
	return nil
}

func (c *cluster) get(node dev.Process, path string) ([]byte, error) {
	request, err := http.NewRequest(http.MethodGet, node.URL+path, nil) //nolint:noctx // the client has a timeout
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
	response, err := c.web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

// metric returns each node's sum of the series that start with any of some names. A node that does not answer has 0.
func (c *cluster) metric(names ...string) (each []float64, sum float64) {
	each = make([]float64, len(c.nodes))
	for i, node := range c.nodes {
		page, _ := c.get(node, "/metrics")
		for line := range strings.Lines(string(page)) {
			for _, name := range names {
				if fields := strings.Fields(line); strings.HasPrefix(line, name) {
					value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
					each[i], sum = each[i]+value, sum+value
				}
			}
		}
	}
	return each, sum
}

// liveBytes is the nodes' heaps, just after a collection, and their stacks.
func (c *cluster) liveBytes() float64 {
	for _, node := range append(c.nodes, c.nodes...) { // pools are emptied by the second
		_, _ = c.get(node, "/debug/pprof/heap?gc=1")
	}
	_, sum := c.metric("go_memstats_heap_alloc_bytes ", "go_memstats_stack_inuse_bytes ")
	return sum
}

func (c *cluster) nodesCPU() (seconds float64) {
	for _, p := range c.Manifest().Processes {
		if process, err := procfs.NewProc(p.PID); err == nil && p.Role == "node" {
			stat, _ := process.Stat() // one that has just ended counts for nothing
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

// profile saves one of the first node's, if a folder has been named.
func (c *cluster) profile(kind, name string) {
	if *profiles == "" {
		return
	}
	if data, err := c.get(c.nodes[0], "/debug/pprof/"+kind); err == nil {
		_ = os.WriteFile(filepath.Join(*profiles, name+".pprof"), data, 0o600) // its absence says enough
	}
}

func await(ctx context.Context, what string, done func() bool) error {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(200 * time.Millisecond) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("gave up waiting for %s", what)
		}
	}
	return nil
}
