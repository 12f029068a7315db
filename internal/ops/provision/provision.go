// Package provision writes what a cluster's nodes need before they first run: a
// certificate authority, and for each node a folder with its identity and its
// configuration. `berth init` and `berth dev` both lay out their clusters with it.
//
// A node's folder stands alone, so it can be copied to that node's machine.
// The authority's key, and the one that signs tokens, are in none of them.
package provision

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"berth.dev/berth/internal/base/durable"
	"berth.dev/berth/internal/cluster"
)

// CAFile is the name of the authority's certificate, in a cluster's folder and in each node's.
const CAFile = "ca.pem"

// CertFile is a node's certificate, KeyFile is its key, and RequestFile asks an authority that is kept elsewhere for it.
const (
	CertFile    = "cert.pem"
	KeyFile     = "key.pem"
	RequestFile = "request.csr"
)

const (
	caKeyFile  = "ca-key.pem"
	configFile = "node.json"
	dataFolder = "data"
)

// ConfigPath returns the file that a node of the cluster in dir runs from.
func ConfigPath(dir, node string) string { return filepath.Join(dir, node, configFile) }

// DataPath returns the disk folder of a node of the cluster in dir.
func DataPath(dir, node string) string { return filepath.Join(dir, node, dataFolder) }

// WriteConfig replaces one node's configuration. The addresses in view are as that node must dial them,
// and http starts with "https://" if it is to be served under TLS.
func WriteConfig(dir, node, listen, http string, view cluster.Cluster, access cluster.Auth) error {
	http, https := strings.CutPrefix(http, "https://")
	return writeJSON(ConfigPath(dir, node), cluster.Config{
		Format: cluster.Format, Name: node, Listen: listen, HTTP: http, HTTPS: https, Cluster: view,
		Data: dataFolder, CA: CAFile, Cert: CertFile, Key: KeyFile, Auth: access,
	})
}

// Atomically has fill make a folder that appears as dir only once it is whole.
// Dir must be missing or empty. The draft gets a new name, since any folder that exists may be somebody else's.
func Atomically(dir string, fill func(draft string) error) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if linked, err := filepath.EvalSymlinks(dir); err == nil {
		dir = linked
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), filepath.Base(dir)+".draft-")
	if err != nil {
		return err
	}
	err = fill(draft)
	if err == nil {
		_ = syscall.Rmdir(dir) // succeeds only for an empty folder; otherwise the rename says what is wrong
		err = os.Rename(draft, dir)
	}
	return errors.Join(err, os.RemoveAll(draft))
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(text, '\n'))
}

// writeFile lets readers see the old content or the new, never a part. Only the owner may read it.
func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o600)
}
