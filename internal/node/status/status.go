// Package status turns the reports of whichever nodes answered into one picture of
// the cluster, and says in plain words what is wrong with it. docs/openapi.yaml describes each field.
package status

import "time"

// Status is the cluster as one node found it.
type Status struct {
	Node         string       `json:"node"`
	DC           string       `json:"dc"`
	Time         time.Time    `json:"time"`
	Namespaces   []string     `json:"namespaces"`
	Problems     []Problem    `json:"problems"`
	Datacenters  []Datacenter `json:"datacenters"`
	Links        []Link       `json:"links"`
	Nodes        []Node       `json:"nodes"`
	Shards       []Shard      `json:"shards"`
	Hosts        []Host       `json:"hosts"`
	Residency    []Residency  `json:"residency,omitempty"`
	Traffic      []Traffic    `json:"traffic,omitempty"`
	WaitBoundsMS []float64    `json:"wait_bounds_ms"`

	// Retired names the datacenters that have been taken out for good. They are in no other list.
	Retired []string `json:"retired,omitzero"`

	// ClusterVersion is the one that `berth upgrade finish` raises. A node of the first release gives none.
	ClusterVersion uint32 `json:"cluster_version"`
}

// Named returns the datacenter that has a name, or else an empty one.
func (s *Status) Named(dc string) Datacenter {
	for _, d := range s.Datacenters {
		if d.Name == dc {
			return d
		}
	}
	return Datacenter{}
}

// Problem is one thing that is wrong.
type Problem struct {
	Severity string `json:"severity"`
	DC       string `json:"dc,omitempty"`
	Summary  string `json:"summary"`
	Advice   string `json:"advice"`
}

// The severities. With an error, some requests fail.
const (
	Error   = "error"
	Warning = "warning"
)

// The states of datacenters, links, nodes and shards.
const (
	OK          = "ok"
	Degraded    = "degraded"
	Unreachable = "unreachable"
	Lost        = "lost"
	Up          = "up"
	Cut         = "cut"
	Unknown     = "unknown"
	Ready       = "ready"
	Waiting     = "waiting"
	Slow        = "slow"
	Serving     = "serving"
	Leaderless  = "leaderless"
)

// Datacenter is OK, Degraded, Unreachable or Lost.
type Datacenter struct {
	Name  string `json:"name"`
	State string `json:"state"`
	// Voter is true if it counts toward a majority.
	Voter bool `json:"voter"`
	// Joining is true from when it is added until every shard has heard it serve.
	Joining bool `json:"joining,omitempty"`
	// Evacuation is set from when an operator asks for one until it is cancelled.
	Evacuation *Evacuation `json:"evacuation,omitempty"`
	// Failover is set if it runs a kind that fails over by itself, or has done.
	Failover *Failover `json:"failover,omitempty"`
	// Rebalancing is true while replicas or leaders are moving between its nodes, or are about to.
	Rebalancing bool `json:"rebalancing"`
	// CopiedUntil is set only while it is silent. Other datacenters have every write that it answered before this time,
	// in the namespaces that have a standby.
	CopiedUntil time.Time `json:"copied_until,omitzero"`
	// Standby is not set if it is silent, or copies no namespace.
	Standby *Standby `json:"standby,omitempty"`
	// SetAside is set if it keeps copies that only an operator erases.
	SetAside *SetAside `json:"set_aside,omitempty"`
	// Archive is set once `berth archive` has stored a pass of it.
	Archive *Archive `json:"archive,omitempty"`
}

// Link joins two datacenters, and is Up, Cut or Unknown.
type Link struct {
	A           string  `json:"a"`
	B           string  `json:"b"`
	State       string  `json:"state"`
	RoundTripMS float64 `json:"round_trip_ms,omitempty"`
}

// Node is Ready, Waiting, Slow or Unreachable. Its counts run from Started.
type Node struct {
	Name       string               `json:"name"`
	DC         string               `json:"dc"`
	State      string               `json:"state"`
	Standing   string               `json:"standing"`
	Replicas   int                  `json:"replicas"`
	Speed      float64              `json:"speed,omitempty"`
	Cost       float64              `json:"cost,omitempty"`
	Waiting    string               `json:"waiting,omitempty"`
	Version    string               `json:"version,omitempty"`
	Started    time.Time            `json:"started,omitzero"`
	DiskBytes  uint64               `json:"disk_bytes,omitempty"`
	Memory     *Memory              `json:"memory,omitempty"`
	Decisions  *Decisions           `json:"decisions,omitempty"`
	Operations map[string]Operation `json:"operations,omitzero"`
}

// Memory is a node's memory budget, and what it holds.
type Memory struct {
	BudgetBytes   int64   `json:"budget_bytes"`
	ResidentBytes int64   `json:"resident_bytes"`
	Shares        []Share `json:"shares"`
}

// Share is one part of a node's memory budget.
type Share struct {
	Name      string `json:"name"`
	Bytes     int64  `json:"bytes"`
	UsedBytes int64  `json:"used_bytes"`
}

// Decisions counts versions by whether one wide-area round decided them.
type Decisions struct {
	Fast uint64 `json:"fast"`
	Slow uint64 `json:"slow"`
}

// Operation counts one kind of request. Waits follows Status.WaitBoundsMS.
type Operation struct {
	Count     uint64   `json:"count"`
	Failed    uint64   `json:"failed"`
	WaitSumMS float64  `json:"wait_sum_ms"`
	Waits     []uint64 `json:"waits"`
}

// Shard is one shard in one datacenter, and is Serving, Waiting, Leaderless or Unknown.
type Shard struct {
	DC       string   `json:"dc"`
	Shard    int      `json:"shard"`
	State    string   `json:"state"`
	Leader   string   `json:"leader,omitempty"`
	Term     uint64   `json:"term,omitempty"`
	Replicas []string `json:"replicas"`
	Learner  string   `json:"learner"`
	// Suspended is one of Replicas that fell silent, and does not vote until it has caught up.
	Suspended string `json:"suspended"`
	Waiting   string `json:"waiting,omitempty"`
	// Vouched is true while it serves its own actors on an operator's word, and has no vote among the datacenters.
	Vouched bool `json:"vouched"`
}

// Host is one host process.
type Host struct {
	Name        string   `json:"name"`
	DC          string   `json:"dc"`
	Version     uint64   `json:"version"`
	Kinds       []string `json:"kinds"`
	Awake       uint64   `json:"awake"`
	Concurrency float64  `json:"concurrency"`
	Draining    bool     `json:"draining"`
	Silent      bool     `json:"silent"`
	Full        bool     `json:"full"`
	Slow        bool     `json:"slow"`

	// These are shown as a problem.
	hungActors      uint64
	hungKeys        []string
	failingTaskKeys []string
}
