package dev

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/dev/wan"
)

// network is the links between datacenters.
type network struct {
	names func() []string // of those that the cluster has
	links map[direction]*wan.Link
	local *wan.Link // inside each datacenter; no fault changes it
	tally *wan.Tally

	mu   sync.Mutex
	lost map[string]bool
}

type direction struct{ from, to string }

func newNetwork(names func() []string, localTrip time.Duration) *network {
	n := &network{names: names, links: map[direction]*wan.Link{}, tally: wan.NewTally(), lost: map[string]bool{}}
	n.local = wan.NewLink(localTrip/2, n.tally)
	for from, row := range roundTrips(datacenters) {
		for to, ms := range row {
			n.links[direction{from, to}] = wan.NewLink(time.Duration(ms/2*float64(time.Millisecond)), n.tally)
		}
	}
	return n
}

func (n *network) link(from, to string) *wan.Link {
	if from == to {
		return n.local
	}
	return n.links[direction{from, to}]
}

// change acts once on each link from some datacenters to others, and unless oneWay on each link back.
// An empty to means all the others. The links of a lost datacenter are left as they are.
func (n *network) change(from, to []string, oneWay bool, act func(*wan.Link)) error {
	if err := n.checkDatacenters(slices.Concat(from, to)...); err != nil {
		return err
	}
	if len(to) == 0 {
		to = slices.DeleteFunc(slices.Clone(n.names()), func(dc string) bool { return slices.Contains(from, dc) })
	}
	between := func(a, b string) bool { return slices.Contains(from, a) && slices.Contains(to, b) }
	n.mu.Lock()
	defer n.mu.Unlock()
	err := errors.New("no wide-area link lies between those datacenters")
	for d, link := range n.links {
		if between(d.from, d.to) || !oneWay && between(d.to, d.from) {
			err = nil
			if !n.lost[d.from] && !n.lost[d.to] {
				act(link)
			}
		}
	}
	return err
}

// lose cuts a datacenter off: machines that are gone refuse nothing, they are only silent.
func (n *network) lose(dc string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lost[dc] = true
	for d, link := range n.links {
		if d.from == dc || d.to == dc {
			link.Cut()
		}
	}
}

// replace opens a lost datacenter's links, but for those to another that is lost.
func (n *network) replace(dc string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.lost, dc)
	for d, link := range n.links {
		if (d.from == dc || d.to == dc) && !n.lost[d.from] && !n.lost[d.to] {
			link.Heal()
		}
	}
}

// cuts lists the directions that are cut, each as from and to.
func (n *network) cuts() [][2]string {
	cuts := [][2]string{}
	for d, link := range n.links {
		if _, cut := link.State(); cut && n.checkDatacenters(d.from, d.to) == nil {
			cuts = append(cuts, [2]string{d.from, d.to})
		}
	}
	return cuts
}

func (n *network) checkDatacenters(names ...string) error {
	return checkDatacenters(n.names(), names...)
}

func checkDatacenters(all []string, names ...string) error {
	for _, name := range names {
		if !slices.Contains(all, name) {
			return fmt.Errorf("no datacenter is named %q: there are %s", name, strings.Join(all, ", "))
		}
	}
	return nil
}
