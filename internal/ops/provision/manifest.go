package provision

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// ManifestFile is the name of a cluster's manifest in its folder.
const ManifestFile = "cluster.json"

// Manifest tells outside tools where a cluster is.
type Manifest struct {
	ID           string     `json:"id,omitempty"`    // the audience of its tokens
	Token        string     `json:"token,omitempty"` // under `berth dev`: a token of the cluster's admin, and so a secret
	Console      string     `json:"console,omitempty"`
	Control      string     `json:"control,omitempty"` // the fault controls of `berth dev`; the URL is a secret
	PID          int        `json:"pid,omitempty"`     // of `berth dev`, which is also the delay proxy
	CA           string     `json:"ca"`                // the file of the certificate that nodes are verified by
	Signer       string     `json:"signer,omitempty"`  // the file of a private key that signs tokens
	Hosts        []string   `json:"hosts,omitempty"`   // see Plan
	RoundTripsMS RoundTrips `json:"round_trips_ms,omitempty"`
	LocalTripMS  float64    `json:"local_trip_ms,omitempty"` // what `berth dev` adds inside each datacenter
	Voters       []string   `json:"voters,omitempty"`        // for the benchmark's floors; the status has the last word
	Processes    []Process  `json:"processes"`
}

// Process is one node or host.
type Process struct {
	Name    string `json:"name"`
	Role    string `json:"role"` // "node" or "host"
	DC      string `json:"dc"`
	State   string `json:"state,omitempty"`   // only under `berth dev`
	PID     int    `json:"pid,omitempty"`     // the latest; it means nothing once the process is down
	URL     string `json:"url,omitempty"`     // a node's HTTP
	Address string `json:"address,omitempty"` // a node's TLS listener
	Data    string `json:"data,omitempty"`    // a node's disk folder
	Log     string `json:"log,omitempty"`     // the file of its output
	Metrics string `json:"metrics,omitempty"` // where a host serves /metrics and /debug/pprof
}

// The roles of a process.
const (
	RoleNode = "node"
	RoleHost = "host"
)

// The states of a process.
const (
	StateRunning = "running"
	StatePaused  = "paused"
	StateSlow    = "slow" // frozen half of the time
	StateDown    = "down"
	StateLost    = "lost" // with its datacenter
)

// Datacenters lists their names, in the order of their processes.
func (m Manifest) Datacenters() (names []string) {
	for _, p := range m.Processes {
		if !slices.Contains(names, p.DC) {
			names = append(names, p.DC)
		}
	}
	return names
}

// Nodes lists those of a datacenter.
func (m Manifest) Nodes(dc string) []Process {
	return slices.DeleteFunc(slices.Clone(m.Processes), func(p Process) bool { return p.Role != RoleNode || p.DC != dc })
}

// Find finds a process by name.
func (m Manifest) Find(name string) (Process, bool) {
	i := slices.IndexFunc(m.Processes, func(p Process) bool { return p.Name == name })
	if i < 0 {
		return Process{}, false
	}
	return m.Processes[i], true
}

// ReadManifest reads a cluster.json. A relative CA or Signer starts at the file's folder.
func ReadManifest(path string) (Manifest, error) {
	m, err := readManifest(path)
	for _, file := range []*string{&m.CA, &m.Signer} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return m, err
}

func readManifest(path string) (Manifest, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Manifest{}, err
	}
	var m Manifest
	if err := json.Unmarshal(text, &m); err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Write replaces the manifest in dir.
func (m Manifest) Write(dir string) error {
	return writeJSON(filepath.Join(dir, ManifestFile), m)
}
