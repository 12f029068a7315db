package cluster

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"slices"

	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/base/typed"
)

// Format is the version of a node's file. It rises when a field changes its meaning, or goes.
const Format = 1

// minDiskMB is a little more than the store's least reserve of free space.
const minDiskMB = 448

// Config is the file that one node runs from. Relative paths start at the file's folder.
type Config struct {
	Format  int     `json:"format"`
	Name    string  `json:"name"`
	Data    string  `json:"data"`   // the disk folder
	Listen  string  `json:"listen"` // TLS, for nodes, hosts and the Go client
	HTTP    string  `json:"http"`
	CA      string  `json:"ca"`
	Cert    string  `json:"cert"`
	Key     string  `json:"key"`
	Auth    Auth    `json:"auth"`
	Cluster Cluster `json:"cluster"`

	// DiskMB makes the node treat its disk as being of this size, if the disk has more room than that.
	// That keeps room for other users of the disk. It is off by default because a node normally has a disk to itself: set it if not.
	// It has no gain to measure (journal/full-disk.md).
	DiskMB int `json:"disk_mb,omitempty"`
	// Memory is the node's memory budget, such as "4GiB". The default follows its cgroup or its machine.
	Memory memory.Size `json:"memory,omitempty"`
	// TracesPerSecond bounds how many requests the node lets be traced; 0 picks a default.
	TracesPerSecond int `json:"traces_per_second,omitempty"`
	// NoticeMS is how long a node that is told to stop first serves on with /servingz off, for a load balancer to see that.
	// That spares callers the requests that would reach a closed port; how many was not measured (journal/deploys.md).
	// It is off by default because it delays every stop. Behind a load balancer, set it above the time that the balancer takes to notice.
	NoticeMS int `json:"notice_ms,omitempty"`
	// HTTPS puts HTTP under TLS, with Cert and Key unless it has its own, as from an authority that browsers trust.
	// That keeps tokens and data from the network. It is off by default because callers must then trust the certificate, which
	// loopback does not need. Turn it on wherever HTTP leaves the machine: an https:// address in the plan does so.
	// Its cost was not measured by itself. The runs in journal/following-the-page.md had it on.
	HTTPS     bool   `json:"https,omitempty"`
	HTTPSCert string `json:"https_cert,omitempty"`
	HTTPSKey  string `json:"https_key,omitempty"`
	// MaxConnections bounds those of clients and hosts. 0 picks as many as the limit on open files allows.
	MaxConnections int `json:"max_connections,omitempty"`
}

// Auth says whom a node lets in. See docs/security.md.
type Auth struct {
	// Keys is the file of the public keys that tokens are checked with. The node notices when it changes.
	Keys string `json:"keys,omitempty"`
	// Open lists the namespaces that need no token. A node that has any listens only on loopback.
	// That saves making tokens. None is open by default, since any local user could then call, destroy or host its actors.
	// Use it only in development, as berth dev does. It is not for speed: checking a known token takes under 2 µs (journal/tokens.md).
	Open []string `json:"open,omitempty"`
	// Origins lists the web pages that may use any namespace.
	// That lets one page, such as an operator's, call from a browser without being listed by each namespace. There are none by default,
	// so that each namespace chooses its own pages. It has no gain to measure (journal/tokens.md).
	Origins []string `json:"origins,omitempty"`
}

// LoadConfig reads and checks a node's file.
func LoadConfig(path string) (*Config, error) {
	text, err := typed.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// The format is read first, or a later one would be refused for some field.
	var head struct{ Format int }
	if json.Unmarshal(text, &head) == nil && head.Format > Format {
		return nil, fmt.Errorf("%s has format %d, and this version of Berth reads up to %d: upgrade Berth, or put back the file from before the upgrade",
			path, head.Format, Format)
	}
	var c Config
	if err := typed.DecodeJSON(text, &c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, address := range []string{c.Listen, c.HTTP} {
		// With none, the node would listen on every interface, at a port that nobody knows.
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf(`%s: listen and http must each be such as ":7701" or "127.0.0.1:7701", not %q`, path, address)
		}
	}
	if c.DiskMB != 0 && (c.DiskMB < minDiskMB || c.DiskMB > math.MaxInt32) {
		return nil, fmt.Errorf("%s: disk_mb is from %d to %d, or 0 for the whole disk", path, minDiskMB, math.MaxInt32)
	}
	if numbers := []int{c.TracesPerSecond, c.NoticeMS, c.MaxConnections}; slices.Min(numbers) < 0 || slices.Max(numbers) > math.MaxInt32 {
		return nil, fmt.Errorf("%s: traces_per_second, notice_ms and max_connections are from 0 to %d", path, math.MaxInt32)
	}
	if err := c.Cluster.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if _, ok := c.Cluster.Find(c.Name); !ok {
		return nil, fmt.Errorf("%s: no datacenter lists a node named %q", path, c.Name)
	}
	paths := []*string{&c.Data, &c.CA, &c.Cert, &c.Key}
	if c.HTTPSCert != "" || c.HTTPSKey != "" {
		c.HTTPS, paths = true, append(paths, &c.HTTPSCert, &c.HTTPSKey)
	}
	for _, p := range paths {
		if *p == "" {
			return nil, fmt.Errorf("%s: data, ca, cert and key are all required, and https_cert goes with https_key", path)
		}
		if !filepath.IsAbs(*p) {
			*p = filepath.Join(filepath.Dir(path), *p)
		}
	}
	if c.Auth.Keys != "" && !filepath.IsAbs(c.Auth.Keys) {
		c.Auth.Keys = filepath.Join(filepath.Dir(path), c.Auth.Keys)
	}
	return &c, nil
}
