package provision

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"

	"berth.dev/berth/internal/base/typed"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// Plan is the short description that an operator writes of a cluster to be.
type Plan struct {
	Shards      int                 `json:"shards"`     // default: cluster.DefaultShards of the largest datacenter
	Namespaces  []string            `json:"namespaces"` // default: just "default"
	Datacenters []PlannedDatacenter `json:"datacenters"`
	// Voters names the datacenters that vote. Default: all of them, or the five most central.
	Voters []string `json:"voters,omitempty"`
	// Standby says whether the state of those namespaces is copied to a second datacenter. Default: namespace.StandbyByDefault.
	Standby *bool `json:"standby,omitempty"`
	// RoundTripsMS ranks the datacenters by how central they are. Without it, the first is taken for the most central.
	RoundTripsMS RoundTrips `json:"round_trips_ms"`
	// Hosts are names that every node's HTTPS answers to besides its own, such as a load balancer's.
	Hosts []string `json:"hosts"`
	// Origins are the web pages that may use any namespace.
	Origins []string `json:"origins"`
	// Signer is the operator's own authority. Without one, the cluster gets a new one.
	Signer Signer `json:"-"`
}

// PlannedDatacenter is a datacenter of a Plan.
type PlannedDatacenter struct {
	Name  string        `json:"name"`
	Nodes []PlannedNode `json:"nodes"`
}

// PlannedNode says where others reach a node. It listens at the same ports, on every interface.
type PlannedNode struct {
	Address string `json:"address"` // host:port for TLS
	// HTTP is host:port for the HTTP interface. That is under TLS unless it is on loopback, or starts with a scheme that says.
	HTTP string `json:"http"`
}

// web splits HTTP.
func (n PlannedNode) web() (scheme, address string) {
	for _, scheme := range []string{"http://", "https://"} {
		if address, ok := strings.CutPrefix(n.HTTP, scheme); ok {
			return scheme, address
		}
	}
	if ListenAddress(n.HTTP) == n.HTTP {
		return "http://", n.HTTP
	}
	return "https://", n.HTTP
}

// RoundTrips holds the milliseconds between datacenters, by their names.
type RoundTrips = map[string]map[string]float64

// ReadPlan reads a plan's file.
func ReadPlan(path string) (*Plan, error) {
	text, err := typed.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var p Plan
	if err := typed.DecodeJSON(text, &p); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &p, nil
}

// Cluster checks the plan, and describes a new cluster with an ID of its own.
func (p *Plan) Cluster() (*cluster.Cluster, error) {
	trips, err := p.RoundTrips()
	if err != nil {
		return nil, err
	}
	c := &cluster.Cluster{ID: rand.Text(), FoundedAtVersion: wire.NewestVersion, Namespaces: p.Namespaces, Standby: cmp.Or(p.Standby, new(namespace.StandbyByDefault))}
	if len(c.Namespaces) == 0 {
		c.Namespaces = []string{"default"}
	}
	for _, host := range p.Hosts {
		if !cluster.ValidHost(strings.TrimPrefix(host, "*.")) {
			return nil, fmt.Errorf("hosts takes names and IP addresses, with no scheme or port, and not %q", host)
		}
	}
	used, largest := map[string]bool{}, 1
	for _, planned := range p.Datacenters {
		dc := cluster.Datacenter{Name: planned.Name}
		if dc.Nodes, err = planned.nodes(used); err != nil {
			return nil, err
		}
		c.Datacenters, largest = append(c.Datacenters, dc), max(largest, len(dc.Nodes))
	}
	c.Shards = cmp.Or(p.Shards, cluster.DefaultShards(largest))
	rank(c.Datacenters, trips)
	for i := range c.Datacenters {
		c.Datacenters[i].NonVoting = c.Datacenters[i].Rank < len(c.Datacenters)-quorum.MaxVoters
	}
	if err := c.Validate(); err != nil || p.Voters == nil {
		return c, err
	}
	voters, err := c.ChooseVoters(p.Voters)
	for i := range c.Datacenters {
		c.Datacenters[i].NonVoting = !voters.Has(wire.DC(i))
	}
	return c, err
}

// nodes names a datacenter's nodes, and adds their addresses to those that are used.
func (d PlannedDatacenter) nodes(used map[string]bool) (nodes []cluster.Node, _ error) {
	for i, node := range d.Nodes {
		name := fmt.Sprintf("%s-node-%d", d.Name, i+1)
		scheme, http := node.web()
		for _, address := range []string{node.Address, http} {
			if ListenAddress(address) == "" || used[address] {
				return nil, fmt.Errorf("%s: address and http must each be a host:port used nowhere else, not %q", name, address)
			}
			used[address] = true
		}
		nodes = append(nodes, cluster.Node{Name: name, Address: node.Address, URL: scheme + http})
	}
	return nodes, nil
}

// RoundTrips returns the plan's round trips both ways round, or nil if it gives none. It must give all or none.
func (p *Plan) RoundTrips() (RoundTrips, error) {
	if len(p.RoundTripsMS) == 0 {
		return nil, nil
	}
	trips := RoundTrips{}
	for _, a := range p.Datacenters {
		trips[a.Name] = map[string]float64{}
		for _, b := range p.Datacenters {
			if a.Name == b.Name {
				continue
			}
			ms := cmp.Or(p.RoundTripsMS[a.Name][b.Name], p.RoundTripsMS[b.Name][a.Name])
			if ms <= 0 {
				return nil, fmt.Errorf("round_trips_ms needs a positive time between %s and %s", a.Name, b.Name)
			}
			trips[a.Name][b.Name] = ms
		}
	}
	return trips, nil
}

// rank gives the highest rank to the datacenter with the least total of round trips; of equals, to the first.
func rank(dcs []cluster.Datacenter, trips RoundTrips) {
	order, total := make([]int, len(dcs)), make([]float64, len(dcs))
	for i, a := range dcs {
		order[i] = i
		for _, b := range dcs {
			total[i] += trips[a.Name][b.Name]
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(total[a], total[b]) })
	for place, i := range order {
		dcs[i].Rank = len(dcs) - 1 - place
	}
}

// Init writes the planned cluster into dir, which must be missing or empty. It formats no disk.
func (p *Plan) Init(dir string) (Manifest, error) {
	c, err := p.Cluster()
	if err != nil {
		return Manifest{}, err
	}
	if err := auth.CheckOrigins(p.Origins); err != nil {
		return Manifest{}, err
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return Manifest{}, fmt.Errorf("%s is not empty, and a cluster's identity is never overwritten", dir)
	}
	m := Manifest{ID: c.ID, CA: CAFile, Signer: SignerFile, Hosts: p.Hosts, Voters: c.NamesOf(c.Voters().Present)}
	if m.RoundTripsMS, err = p.RoundTrips(); err != nil {
		return Manifest{}, err
	}
	access := cluster.Auth{Keys: KeysFile, Origins: p.Origins}
	err = Atomically(dir, func(draft string) error {
		var names []string
		for d, dc := range c.Datacenters {
			for n, node := range dc.Nodes {
				scheme, http := p.Datacenters[d].Nodes[n].web()
				listen := strings.TrimPrefix(scheme, "http://") + ListenAddress(http)
				if err := WriteConfig(draft, node.Name, ListenAddress(node.Address), listen, *c, access); err != nil {
					return err
				}
				names = append(names, node.Name)
				m.Processes = append(m.Processes,
					Process{Name: node.Name, Role: RoleNode, DC: dc.Name, URL: scheme + http, Address: node.Address})
			}
		}
		if err := m.certifyAll(draft, p.Signer); err != nil {
			return err
		}
		if err := WriteTokenKeys(draft, names...); err != nil {
			return err
		}
		return m.Write(draft)
	})
	return m, err
}

// ListenAddress returns where to listen so as to be reached at address, or "" if that is malformed.
// A machine often does not own the address that others know it by, so only loopback is kept.
func ListenAddress(address string) string {
	if !cluster.ValidAddress(address) {
		return ""
	}
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return ":" + port
}
