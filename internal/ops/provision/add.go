package provision

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"berth.dev/berth/internal/base/typed"
	"berth.dev/berth/internal/cluster"
)

// Addition is a node that is to join a cluster which Init wrote.
type Addition struct {
	Name, DC string
	PlannedNode
}

// URL is where clients will reach it.
func (a Addition) URL() string {
	scheme, http := a.web()
	return scheme + http
}

// Check finds what would keep Write from working, before the cluster is told of the node.
func (a Addition) Check(dir string) error {
	if _, http := a.web(); ListenAddress(a.Address) == "" || ListenAddress(http) == "" || a.Address == http {
		return errors.New("the address and the HTTP address must be two of the form host:port")
	}
	_, sibling, err := a.sibling(dir)
	if err == nil {
		_, err = os.Stat(ConfigPath(dir, sibling))
	}
	return err
}

// sibling returns the manifest in dir, and a node in it whose settings the new one can share.
func (a Addition) sibling(dir string) (Manifest, string, error) {
	m, err := readManifest(filepath.Join(dir, ManifestFile))
	if err != nil {
		return m, "", err
	}
	nodes := m.Nodes(a.DC)
	switch {
	case m.Control != "":
		return m, "", fmt.Errorf("%s belongs to `berth dev`: use `berth fault add %s`", dir, a.DC)
	case len(nodes) == 0:
		return m, "", fmt.Errorf("%s lists no datacenter named %q", dir, a.DC)
	}
	return m, nodes[0].Name, nil
}

// Write gives the node a folder in dir, with all but its certificate, and lists it in the manifest.
func (a Addition) Write(dir string, c *cluster.Cluster) error {
	unlock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer unlock()
	m, sibling, err := a.sibling(dir)
	if err != nil {
		return err
	}
	if node, ok := c.Find(a.Name); !ok || c.Datacenters[node.DC()].Name != a.DC {
		return fmt.Errorf("the node that was asked is not in %s, so %s was added elsewhere: remove it, and add one of another name", a.DC, a.Name)
	}
	scheme, http := a.web()
	if err := WriteConfigLike(dir, sibling, a.Name, ListenAddress(a.Address), strings.TrimPrefix(scheme, "http://")+ListenAddress(http), *c); err != nil {
		return err
	}
	m.Processes = slices.DeleteFunc(m.Processes, func(p Process) bool { return p.Name == a.Name })
	m.Processes = append(m.Processes, Process{Name: a.Name, Role: RoleNode, DC: a.DC, URL: a.URL(), Address: a.Address})
	return m.Write(dir)
}

// Unlist takes a node that is being removed out of the manifest in dir, so that no command asks it or copies its settings.
// `berth dev` keeps its own.
func Unlist(dir, node string) error {
	unlock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer unlock()
	m, err := readManifest(filepath.Join(dir, ManifestFile))
	if err != nil || m.Control != "" {
		return err
	}
	m.Processes = slices.DeleteFunc(m.Processes, func(p Process) bool { return p.Name == node })
	return m.Write(dir)
}

// lockFolder waits for any other command that is changing the manifest or the keys in dir.
// Otherwise one would write over the other's change.
func lockFolder(dir string) (unlock func(), err error) {
	folder, err := os.Open(filepath.Clean(dir))
	if err != nil {
		return nil, err
	}
	unlock = func() { _ = folder.Close() } // nothing was written to it
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil {
		unlock()
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	return unlock, nil
}

// lockNewFolder is lockFolder for one that need not exist yet.
func lockNewFolder(dir string) (unlock func(), _ error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return lockFolder(dir)
}

// WriteConfigLike is WriteConfig for a node that has another's settings, and the same keys to check tokens with.
func WriteConfigLike(dir, sibling, node, listen, http string, view cluster.Cluster) error {
	text, err := typed.ReadFile(ConfigPath(dir, sibling))
	if err != nil {
		return err
	}
	var config cluster.Config
	if err := json.Unmarshal(text, &config); err != nil {
		return fmt.Errorf("%s: %w", ConfigPath(dir, sibling), err)
	}
	if keys := config.Auth.Keys; filepath.IsLocal(keys) {
		if text, err = os.ReadFile(filepath.Join(dir, sibling, keys)); err == nil {
			err = writeFile(filepath.Join(dir, node, keys), text)
		}
		if err != nil {
			return err
		}
	}
	config.Name, config.Listen, config.Cluster, config.Data = node, listen, view, dataFolder
	config.HTTP, config.HTTPS = strings.CutPrefix(http, "https://")
	return writeJSON(ConfigPath(dir, node), config)
}
