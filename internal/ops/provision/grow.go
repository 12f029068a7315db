package provision

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"berth.dev/berth/internal/base/typed"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
)

// ReadPlannedDatacenter reads the file of a datacenter that is to be added.
func ReadPlannedDatacenter(path string) (d PlannedDatacenter, _ error) {
	text, err := typed.ReadFile(path)
	if err != nil {
		return d, err
	}
	if err := typed.DecodeJSON(text, &d); err != nil {
		return d, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

// Check returns the datacenter's nodes, or whatever would keep Write from working, before the cluster is told of it.
func (d PlannedDatacenter) Check(dir string) ([]cluster.Node, error) {
	m, err := readManifest(filepath.Join(dir, ManifestFile))
	if err == nil {
		_, err = m.model(dir)
	}
	if err != nil {
		return nil, err
	}
	return d.nodes(map[string]bool{})
}

// model names a node whose settings a new datacenter's can share.
func (m Manifest) model(dir string) (string, error) {
	for _, p := range m.Processes {
		if _, err := os.Stat(ConfigPath(dir, p.Name)); err == nil {
			return p.Name, nil
		}
	}
	return "", fmt.Errorf("%s has no node's folder whose settings could be copied", dir)
}

// Write gives each node of a datacenter that has been added a folder in dir, and lists it in the manifest. It leaves alone
// those that are listed already. It reports whether they have certificates, which takes the authority's key.
func (d PlannedDatacenter) Write(dir string, c *cluster.Cluster) (certified bool, _ error) {
	unlock, err := lockFolder(dir)
	if err != nil {
		return false, err
	}
	defer unlock()
	m, err := readManifest(filepath.Join(dir, ManifestFile))
	if err != nil {
		return false, err
	}
	model, err := m.model(dir)
	if err != nil {
		return false, err
	}
	_, err = os.Stat(SignerIn(dir).Key)
	certified = err == nil
	dc, _ := c.DC(d.Name)
	for i, planned := range d.Nodes {
		node := c.Datacenters[dc].Nodes[i]
		if _, listed := m.Find(node.Name); listed {
			continue
		}
		m.Processes = append(m.Processes, Process{Name: node.Name, Role: RoleNode, DC: d.Name, URL: node.URL, Address: node.Address})
		scheme, http := planned.web()
		err := WriteConfigLike(dir, model, node.Name, ListenAddress(node.Address), strings.TrimPrefix(scheme, "http://")+ListenAddress(http), *c)
		if subject, _ := m.Subject(node.Name); err == nil && certified {
			err = SignerIn(dir).Certify(dir, subject, pki.Life)
		}
		if err != nil {
			return false, err
		}
	}
	return certified, errors.Join(ListDatacenters(dir, c), m.Write(dir))
}

// ListDatacenters adds a cluster's datacenters to each node's file in dir that lacks some. A node whose file lists only its own
// would take itself for the whole cluster, should its disk go back to before the others were added.
func ListDatacenters(dir string, c *cluster.Cluster) error {
	for _, node := range c.Nodes() {
		path := ConfigPath(dir, c.Node(node).Name)
		if err := listDatacenters(path, c); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func listDatacenters(path string, c *cluster.Cluster) error {
	text, err := typed.ReadFile(path)
	if err != nil {
		return err
	}
	var config cluster.Config
	if err := json.Unmarshal(text, &config); err != nil || len(config.Cluster.Datacenters) >= len(c.Datacenters) {
		return err
	}
	merged, err := config.Cluster.Merge(c.Roster())
	if err != nil {
		return err
	}
	config.Cluster = *merged
	return writeJSON(path, config)
}

// NoteVoters puts the voters in the manifest in dir, which `berth init` wrote.
func NoteVoters(dir string, voters []string) error {
	return editManifest(dir, func(m *Manifest) { m.Voters = voters })
}

// ForgetDatacenter takes a retired datacenter's nodes out of that manifest.
func ForgetDatacenter(dir, dc string) error {
	return editManifest(dir, func(m *Manifest) {
		m.Processes = slices.DeleteFunc(m.Processes, func(p Process) bool { return p.DC == dc })
	})
}

func editManifest(dir string, edit func(*Manifest)) error {
	unlock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer unlock()
	m, err := readManifest(filepath.Join(dir, ManifestFile))
	if err != nil {
		return err
	}
	edit(&m)
	return m.Write(dir)
}
