// Package dev runs up to nine datacenters on one machine, and breaks them on request.
//
// Every node and host is a real process with its own sockets and disk folder. Links between
// datacenters, and on request those inside them, pass through a delay proxy in this process, so the nodes
// know nothing of delays or faults. No process outlives this one, and none restarts by itself.
//
// The folder holds:
//
//	cluster.json   the Manifest, while the cluster runs
//	token-key*     the key that signs tokens, and the public keys that nodes trust
//	logs/NAME.log  each process's output
//	nodes/         identities, configurations and disks; it exists only once all are formatted
//	lost/DC        marks a datacenter that is gone, and not yet replaced
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/ops/provision"
)

// The defaults of Options.
const (
	DefaultDir         = ".berth"
	DefaultPort        = 7700
	DefaultDatacenters = 5
	DefaultNodesPerDC  = 3
	DefaultHostsPerDC  = 2
	// DefaultRebuildAfter is far shorter than a real cluster's, so that it can be watched.
	DefaultRebuildAfter = 15 * time.Second
)

// shutdownGrace is how long Stop gives the hosts, and then the nodes, before it kills them.
const shutdownGrace = 3 * time.Second

// maxLocalTrip is far more than any datacenter has, and still lets leaders be elected.
const maxLocalTrip = 100 * time.Millisecond

// tokenLife is longer than anyone leaves a laptop on.
const tokenLife = 365 * 24 * time.Hour

// Options describes a local cluster. Zero fields take their defaults.
type Options struct {
	Dir         string
	Port        int // the first of at most 500
	Datacenters int // default: as many as Dir was made with
	NodesPerDC  int // default: as many as Dir was made with
	Shards      int // of a new cluster; default: by the nodes
	HostsPerDC  int
	// Standby says whether a new cluster copies its state to a second datacenter. Default: as in production.
	Standby *bool
	// These are the memory budgets of each node and each host. By default nodes share half of the machine, and hosts a quarter.
	NodeMemory, HostMemory memory.Size
	// LocalTrip is a round trip that is added inside each datacenter, between any two of its clients, nodes and hosts. HTTP has none.
	LocalTrip time.Duration
	// RebuildAfter is how long a node may be silent before its replicas are rebuilt on others.
	RebuildAfter time.Duration
	Binary       string           // the berth command; default: this executable
	Env          []string         // added to the environment of nodes and hosts
	Examples     map[string]fs.FS // pages that the console links to, by name
	Log          *slog.Logger     // hears of processes that end by themselves; default: nobody does
}

// Manifest is cluster.json.
type Manifest = provision.Manifest

// Process is one node or host of a Manifest.
type Process = provision.Process

// ReadManifest reads a cluster.json.
func ReadManifest(path string) (Manifest, error) { return provision.ReadManifest(path) }

// Cluster is a running local cluster. Faults are made through the Control at its Manifest's address.
type Cluster struct {
	options  Options
	folder   *folder
	layout   *layout
	network  *network
	everyone atomic.Pointer[[]*member] // see members
	id       string
	control  string
	token    string // the admin's

	resizing    sync.Mutex // guards the layout's cluster
	serving     context.Context
	stopServers context.CancelFunc
	servers     sync.WaitGroup // proxies, console and controls
	stop        func() error

	mu        sync.Mutex // orders writes of cluster.json
	published bool
}

// Start creates the cluster in o.Dir, or resumes the one that is there. It returns once the
// cluster serves and cluster.json is written. Ctx bounds only the start; Stop ends the cluster.
// If any datacenter is Lost, it waits only until the nodes are up.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	if err := o.complete(); err != nil {
		return nil, err
	}
	f, err := lockFolder(o.Dir)
	if err != nil {
		return nil, err
	}
	serving, stopServers := context.WithCancel(context.WithoutCancel(ctx))
	c := &Cluster{options: o, folder: f, serving: serving, stopServers: stopServers}
	c.everyone.Store(new([]*member))
	c.stop = sync.OnceValue(c.shutDown)
	if err := c.start(ctx, serving); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (o *Options) complete() (err error) {
	o.Port, o.HostsPerDC = cmp.Or(o.Port, DefaultPort), cmp.Or(o.HostsPerDC, DefaultHostsPerDC)
	if _, err := memory.Choose(o.NodeMemory, memory.MinNode); err != nil {
		return fmt.Errorf("--node-memory: %w", err)
	}
	if _, err := memory.Choose(o.HostMemory, memory.MinHost); err != nil {
		return fmt.Errorf("--host-memory: %w", err)
	}
	if o.LocalTrip < 0 || o.LocalTrip > maxLocalTrip {
		return fmt.Errorf("--local-trip is %v: want 0 to %v", o.LocalTrip, maxLocalTrip)
	}
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	o.Dir, err = filepath.Abs(cmp.Or(o.Dir, DefaultDir))
	return err
}

func (c *Cluster) start(ctx, serving context.Context) error {
	saved, err := c.folder.saved()
	if err != nil {
		return err
	}
	if c.layout, err = newLayout(c.options, saved); err != nil {
		return err
	}
	c.id = c.layout.cluster.ID
	if err := c.folder.recallRoster(c.layout); err != nil {
		return err
	}
	if err := c.layout.checkPorts(); err != nil {
		return err
	}
	if err := provision.WriteTokenKeys(c.options.Dir); err != nil {
		return err
	}
	if c.token, err = c.Manifest().Sign("berth dev", provision.Admin, tokenLife); err != nil {
		return err
	}
	if saved == nil {
		err = c.folder.create(ctx, c.options.Binary, c.layout)
	} else {
		err = c.layout.writeConfigs(c.folder.nodes()) // the ports may have changed
	}
	if err != nil {
		return err
	}

	c.network = newNetwork(c.layout.names, c.options.LocalTrip)
	c.everyone.Store(new(c.newMembers()))
	for _, dc := range c.layout.names() {
		if c.folder.isLost(dc) {
			if err := c.lose(dc); err != nil {
				return err
			}
		}
	}
	if err := c.serve(serving); err != nil {
		return err
	}
	for _, m := range c.members() {
		if err := m.start(); err != nil && !errors.Is(err, errLost) {
			return err
		}
	}
	if err := c.awaitServing(ctx); err != nil {
		return err
	}
	c.setPublished(true)
	return c.publish()
}

// Manifest describes the cluster as it is now.
func (c *Cluster) Manifest() Manifest {
	m := Manifest{
		ID:      c.id,
		Token:   c.token,
		Signer:  filepath.Join(c.options.Dir, provision.SignerFile),
		Console: "http://" + c.layout.console(),
		Control: c.control,
		PID:     os.Getpid(),
		CA:      c.folder.ca(),
		Voters:  *c.layout.voters.Load(),
	}
	for _, member := range c.members() {
		m.Processes = append(m.Processes, member.describe())
	}
	m.RoundTripsMS, m.LocalTripMS = roundTrips(m.Datacenters()), c.options.LocalTrip.Seconds()*1000
	return m
}

// NodesPerDC is how many nodes each datacenter has.
func (c *Cluster) NodesPerDC() int { return c.layout.nodesPerDC }

// publish brings cluster.json up to date, if the cluster is serving.
func (c *Cluster) publish() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.published {
		return nil
	}
	return c.Manifest().Write(c.options.Dir)
}

func (c *Cluster) setPublished(published bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.published = published
}

// Stop ends every process, and removes cluster.json. The disks stay. It may be called more than once.
func (c *Cluster) Stop() error { return c.stop() }

func (c *Cluster) shutDown() error {
	c.setPublished(false)
	for _, role := range []string{provision.RoleHost, provision.RoleNode} { // hosts need nodes to drain
		var stopping sync.WaitGroup
		for _, m := range c.members() {
			if m.Role == role {
				stopping.Go(func() { m.retire(shutdownGrace) })
			}
		}
		stopping.Wait()
	}
	c.stopServers()
	c.servers.Wait()
	return c.folder.unlock()
}

// members lists the nodes and hosts. The list that is returned never changes.
func (c *Cluster) members() []*member { return *c.everyone.Load() }

// member finds a process by name.
func (c *Cluster) member(name string) (*member, error) {
	for _, m := range c.members() {
		if m.Name == name {
			return m, nil
		}
	}
	return nil, fmt.Errorf("no process is named %q: names run from %s to %s",
		name, c.members()[0].Name, c.members()[len(c.members())-1].Name)
}
