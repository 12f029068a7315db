package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// freshCluster is a `berth dev` that this process started. It is a process of
// its own so that the delay proxy neither waits for the generator nor is counted with it.
type freshCluster struct {
	dir       string
	temporary bool
	cmd       *exec.Cmd
	ended     chan struct{}
	err       error // once ended
}

// startFresh returns once the cluster serves. `berth dev` gives up by itself if it never does.
func startFresh(ctx context.Context, o dev.Options, complaints io.Writer) (*freshCluster, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if o.Port == 0 {
		if o.Port, err = freePorts(); err != nil {
			return nil, err
		}
	}
	c := &freshCluster{dir: o.Dir, temporary: o.Dir == "", ended: make(chan struct{})}
	if c.temporary {
		if c.dir, err = os.MkdirTemp("", "berth-bench-"); err != nil {
			return nil, err
		}
	}
	c.cmd = exec.Command(self, "dev", "--dir", c.dir, "--port", strconv.Itoa(o.Port), "--shards", strconv.Itoa(o.Shards),
		"--hosts-per-dc", strconv.Itoa(cmp.Or(o.HostsPerDC, dev.DefaultHostsPerDC)))
	c.cmd.Args = append(c.cmd.Args, "--node-memory", o.NodeMemory.String(), "--host-memory", o.HostMemory.String())
	c.cmd.Args = append(c.cmd.Args, "--local-trip="+o.LocalTrip.String())
	if o.Standby != nil {
		c.cmd.Args = append(c.cmd.Args, "--standby", map[bool]string{true: "on", false: "off"}[*o.Standby])
	}
	if o.Datacenters != 0 {
		c.cmd.Args = append(c.cmd.Args, "--datacenters", strconv.Itoa(o.Datacenters))
	}
	if o.NodesPerDC != 0 {
		c.cmd.Args = append(c.cmd.Args, "--nodes-per-dc", strconv.Itoa(o.NodesPerDC))
	}
	c.cmd.Stderr, c.cmd.SysProcAttr = complaints, endWithParent()
	if err := c.cmd.Start(); err != nil {
		return nil, errors.Join(err, c.clear())
	}
	go func() {
		c.err = c.cmd.Wait()
		close(c.ended)
	}()
	for {
		if m, err := dev.ReadManifest(c.manifest()); err == nil && m.PID == c.cmd.Process.Pid {
			return c, nil
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-c.ended:
			return nil, errors.Join(errors.New("the cluster did not start"), c.clear())
		case <-ctx.Done():
			return nil, errors.Join(context.Cause(ctx), c.stop())
		}
	}
}

func (c *freshCluster) manifest() string { return filepath.Join(c.dir, provision.ManifestFile) }

func (c *freshCluster) stop() error {
	_ = c.cmd.Process.Signal(syscall.SIGTERM) // it fails only if the process has ended
	if err := (Output{Progress: c.cmd.Stderr}).within(stepTimeout, "the cluster to stop", func() { <-c.ended }); err != nil {
		_ = c.cmd.Process.Signal(syscall.SIGQUIT) // it prints its own goroutines, and its children end with it
		return errors.Join(err, c.clear())
	}
	return errors.Join(c.err, c.clear())
}

func (c *freshCluster) clear() error {
	if c.temporary {
		return os.RemoveAll(c.dir)
	}
	return nil
}

// freePorts finds as many free ports in a row as `berth dev` may use, below those that the kernel hands out.
// It starts at random, so that runs started together seldom choose alike.
func freePorts() (int, error) {
	const first, span, ranges = 10000, 500, 20
	for _, i := range rand.Perm(ranges) {
		start, free := first+i*span, true
		for port := start; port < start+span && free; port++ {
			l, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
			free = err == nil && l.Close() == nil
		}
		if free {
			return start, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in a row: choose some with --port", span)
}
