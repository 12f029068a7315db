package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/provision"
)

// local is the datacenter in which calls are measured.
const local = "us-east"

// A cluster is a running `berth dev`.
type cluster struct{ provision.Manifest }

func (s *setup) startCluster(children *family, size shape) (cluster, error) {
	dir, err := os.MkdirTemp(s.scratch, "berth-")
	if err != nil {
		return cluster{}, err
	}
	if _, err := children.start(s.Binary, "dev", "--dir", dir, "--port", strconv.Itoa(s.Port),
		"--nodes-per-dc", strconv.Itoa(size.Nodes), "--hosts-per-dc", strconv.Itoa(size.Hosts)); err != nil {
		return cluster{}, err
	}
	manifest, err := provision.ReadManifest(filepath.Join(dir, provision.ManifestFile))
	return cluster{manifest}, err
}

func (c cluster) nodes(dc string) []provision.Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(p provision.Process) bool {
		return p.DC != dc || p.Role != provision.RoleNode
	})
}

func (c cluster) pids(datacenters ...string) pids {
	roles, all := map[string]string{provision.RoleNode: roleNodes, provision.RoleHost: roleHosts}, pids{}
	for _, p := range c.Processes {
		if slices.Contains(datacenters, p.DC) {
			all[roles[p.Role]] = append(all[roles[p.Role]], p.PID)
		}
	}
	return all
}

func (c cluster) dial(ctx context.Context, dc string) (*client.Client, error) {
	config := client.Config{CAFile: c.CA}
	for _, node := range c.nodes(dc) {
		config.Nodes = append(config.Nodes, node.Address)
	}
	return client.Dial(ctx, config)
}

// connect makes a Go client of the local datacenter, whose nodes and hosts are all that its calls touch.
func (c cluster) connect(ctx context.Context) (system, error) {
	berth, err := c.dial(ctx, local)
	if err != nil {
		return system{}, err
	}
	sys := system{processes: c.pids(local), hangUp: func() { _ = berth.Close() }}
	sys.call = func(ctx context.Context, s *subject, method string, body []byte) ([]byte, error) {
		result, err := berth.Actor(testactor.Namespace, testactor.Name, s.key).Call(ctx, method, body)
		return result.Body, err
	}
	for _, node := range c.nodes(local) {
		sys.urls = append(sys.urls, node.URL)
	}
	return sys, nil
}

func (c *callsCmd) startBerth(ctx context.Context, children *family, _ []*subject) (system, error) {
	berth, err := c.Setup.startCluster(children, c.Shape)
	if err != nil {
		return system{}, err
	}
	return berth.connect(ctx)
}

// startBerth runs one node and one idle host in each datacenter.
func (c *createsCmd) startBerth(ctx context.Context, children *family) (registry, error) {
	berth, err := c.Setup.startCluster(children, shape{Nodes: 1, Hosts: 1})
	if err != nil {
		return registry{}, err
	}
	var clients []*client.Client
	reg := registry{processes: berth.pids(datacenters...)}
	reg.processes[roleProxy] = []int{berth.PID}
	reg.hangUp = func() {
		for _, near := range clients {
			_ = near.Close()
		}
	}
	for _, dc := range datacenters {
		near, err := berth.dial(ctx, dc)
		if err != nil {
			reg.hangUp()
			return registry{}, err
		}
		clients = append(clients, near)
	}
	reg.getOrCreate = func(ctx context.Context, origin int, key string) (entry, error) {
		result, err := clients[origin].Actor(testactor.Namespace, testactor.Name, key).GetOrCreate(ctx)
		return entry{id: result.ID, home: result.Home, created: result.Created}, err
	}
	return reg, nil
}
