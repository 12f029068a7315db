package dev

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

// settleEvery is how often the status is asked for while replicas move.
const settleEvery = 250 * time.Millisecond

// AddNode gives a datacenter one more node, and starts it. It returns once that node has its share of the shards.
func (c *Control) AddNode(ctx context.Context, dc string) error {
	return c.do(ctx, order{Do: doAdd, Name: dc})
}

// RemoveNode has a node leave, whether or not it is running. It returns once the others have its replicas, and have forgotten it.
func (c *Control) RemoveNode(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doRemove, Name: name})
}

// addNode takes an operator's steps. It edits no other node's file.
func (c *Cluster) addNode(ctx context.Context, dcName string) error {
	if err := c.network.checkDatacenters(dcName); err != nil {
		return err
	}
	m, err := c.enlist(ctx, wire.DC(slices.Index(datacenters, dcName)))
	if err != nil {
		return err
	}
	if err := errors.Join(m.suffer((*member).start), c.publish()); err != nil {
		return err
	}
	return c.awaitStatus(ctx, dcName, func(s *status.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n status.Node) bool { return n.Name == m.Name && n.State == status.Ready })
	})
}

func (c *Cluster) enlist(ctx context.Context, dc wire.DC) (*member, error) {
	c.resizing.Lock()
	defer c.resizing.Unlock()
	l, dir := c.layout, c.folder.nodes()
	node := wire.NodeAddr(dc, len(l.cluster.Datacenters[dc].Nodes))
	if err := l.needRoom(len(l.names()), append(l.cluster.Nodes(), node)); err != nil {
		return nil, err
	}
	n := l.added(node)
	next, err := l.cluster.Add(dc, n.Enlisted())
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(httpapi.NewNode{Name: n.Name, Address: n.Address, AddressFrom: n.AddressFrom, URL: n.URL})
	if err != nil {
		return nil, err
	}
	if _, err := c.ask(ctx, datacenters[dc], http.MethodPost, httpapi.NodesPath, body); err != nil {
		return nil, err
	}
	l.cluster = next
	if err := errors.Join(
		provision.SignerIn(dir).Certify(dir, pki.Subject{Datacenter: datacenters[dc], Node: n.Name}, pki.Life),
		provision.WriteConfigLike(dir, datacenters[dc]+"-node-1", n.Name, l.tls(node), l.http(node), l.view(dc)),
		c.serveProxies(node)); err != nil {
		return nil, err
	}
	m := c.newNode(node)
	c.everyone.Store(new(append(slices.Clone(c.members()), m)))
	return m, nil
}

func (c *Cluster) removeNode(ctx context.Context, name string) error {
	m, err := c.member(name)
	if err != nil {
		return err
	}
	if _, err := c.ask(ctx, m.DC, http.MethodDelete, httpapi.NodesPath+"/"+name, nil); err != nil {
		return err
	}
	m.leaving.Store(true)
	return c.awaitStatus(ctx, m.DC, func(s *status.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n status.Node) bool { return n.Name == name })
	})
}

// awaitStatus waits until a datacenter has no move left to make, and something more is so.
func (c *Cluster) awaitStatus(ctx context.Context, dc string, also func(*status.Status) bool) error {
	for {
		var s status.Status
		answer, err := c.ask(ctx, dc, http.MethodGet, httpapi.StatusPath, nil)
		if err == nil && json.Unmarshal(answer, &s) == nil && !s.Datacenters[slices.Index(datacenters, dc)].Rebalancing && also(&s) {
			return nil
		}
		select {
		case <-time.After(settleEvery):
		case <-ctx.Done():
			return fmt.Errorf("waiting for the replicas of %s to move: %w", dc, ctx.Err())
		}
	}
}

// ask makes an operator's request of the first node that answers, in a datacenter or else in any.
func (c *Cluster) ask(ctx context.Context, dc, method, path string, body []byte) ([]byte, error) {
	for _, m := range c.members() {
		if dc != "" && m.DC != dc || m.URL == "" || m.child.Load().state() != provision.StateRunning || m.leaving.Load() {
			continue
		}
		if code, answer, err := fetchAs(ctx, c.token, method, m.URL+path, body); code == http.StatusOK {
			return answer, err
		} else if err == nil {
			var problem struct{ Detail string }
			_ = json.Unmarshal(answer, &problem)
			return nil, fmt.Errorf("%s answers %d: %s", m.Name, code, problem.Detail)
		}
	}
	return nil, fmt.Errorf("no node of %s answers", cmp.Or(dc, "the cluster"))
}

// added describes a node that is no founder. Nobody's file need say how to reach it through a proxy.
func (l *layout) added(node wire.Addr) cluster.Node {
	n := cluster.Node{
		Name: fmt.Sprintf("%s-node-%d", datacenters[node.DC()], node.Index()+1), Added: true,
		Address: l.tls(node), URL: "http://" + l.http(node), AddressFrom: map[string]string{},
	}
	for dc, from := range l.names() {
		n.AddressFrom[from] = l.route(wire.DC(dc), node)
	}
	return n
}

// recallRoster gives a layout the nodes that earlier runs added and removed, as the disks remember them, at this run's ports.
func (f *folder) recallRoster(l *layout) error {
	folders, _ := os.ReadDir(f.nodes()) // a new cluster has none
	for _, folder := range folders {
		if !folder.IsDir() {
			continue
		}
		r, err := cluster.LoadRoster(provision.DataPath(f.nodes(), folder.Name()))
		if errors.Is(err, cluster.ErrDamaged) {
			continue // its node learns it again
		}
		if err != nil {
			return err
		}
		for _, d := range r.Added {
			if err := l.growTo(int(d.Index) + 1); err != nil {
				return err
			}
		}
		for _, e := range r.Nodes {
			n := l.added(wire.Addr(e.Addr))
			e.Address, e.AddressFrom, e.Url = n.Address, n.AddressFrom, n.URL
		}
		merged, err := l.cluster.Merge(r)
		if err != nil {
			return err
		}
		l.setCluster(merged)
	}
	return nil
}
