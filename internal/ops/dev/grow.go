package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

// AddDatacenter adds the next of the known datacenters, unless it has been added, and starts its nodes and hosts.
// It does not wait for those to serve.
func (c *Control) AddDatacenter(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doAddDatacenter, Name: name})
}

// NoteVoters puts in cluster.json the voters that an operator has changed to.
func (c *Control) NoteVoters(ctx context.Context, voters []string) error {
	return c.do(ctx, order{Do: doNoteVoters, To: voters})
}

// addDatacenter takes an operator's steps.
func (c *Cluster) addDatacenter(ctx context.Context, name string) error {
	c.resizing.Lock()
	defer c.resizing.Unlock()
	l, dc := c.layout, wire.DC(len(c.layout.names()))
	if has, known := l.cluster.DC(name); known && l.cluster.Retired(has) {
		return fmt.Errorf("%s has been retired, and a name is never used again", name)
	} else if known && l.cluster.Datacenters[has].Added {
		return nil
	}
	if int(dc) == len(datacenters) || datacenters[dc] != name {
		return fmt.Errorf("cannot add %q: the cluster has the first %d of %s, and gains the rest in that order", name, dc, strings.Join(datacenters, ", "))
	}
	next, err := l.grown()
	if err == nil {
		err = c.enlistDatacenter(ctx, next.Datacenters[dc])
	}
	if err != nil {
		return err
	}
	before := l.cluster.Nodes()
	l.setCluster(next)
	errs := []error{provision.ListDatacenters(c.folder.nodes(), next)}
	for _, node := range before {
		errs = append(errs, c.serveProxy(dc, node))
	}
	var members []*member
	for _, node := range next.NodesOf(dc) {
		errs = append(errs, c.serveProxies(node),
			provision.WriteConfigLike(c.folder.nodes(), datacenters[0]+"-node-1", next.Node(node).Name, l.tls(node), l.http(node), l.view(dc)))
		members = append(members, c.newNode(node))
	}
	members = append(members, c.newHosts(dc)...)
	c.everyone.Store(new(slices.Concat(c.members(), members)))
	for _, m := range members {
		errs = append(errs, m.suffer((*member).start))
	}
	return errors.Join(errs...)
}

// enlistDatacenter issues the certificates first, so that the next run can start the nodes if this one ends in between.
func (c *Cluster) enlistDatacenter(ctx context.Context, d cluster.Datacenter) error {
	dir := c.folder.nodes()
	for _, n := range d.Nodes {
		if err := provision.SignerIn(dir).Certify(dir, pki.Subject{Datacenter: d.Name, Node: n.Name}, pki.Life); err != nil {
			return err
		}
	}
	body, err := json.Marshal(httpapi.DescribeDatacenter(d.Name, d.Nodes))
	if err == nil {
		_, err = c.ask(ctx, "", http.MethodPost, httpapi.DatacentersPath, body)
	}
	return err
}

// grown returns the cluster with the next datacenter.
func (l *layout) grown() (*cluster.Cluster, error) {
	dc := wire.DC(len(l.names()))
	if err := l.needRoom(int(dc)+1, append(l.cluster.Nodes(), l.firstNodes(dc)...)); err != nil {
		return nil, err
	}
	var nodes []*wire.Enlisted
	for _, node := range l.firstNodes(dc) {
		nodes = append(nodes, l.added(node).Enlisted())
	}
	return l.cluster.AddDatacenter(datacenters[dc], nodes)
}

// growTo gives a resumed cluster the datacenters that earlier runs added.
func (l *layout) growTo(size int) error {
	for len(l.names()) < min(size, len(datacenters)) {
		next, err := l.grown()
		if err != nil {
			return err
		}
		l.setCluster(next)
	}
	return nil
}

// ForgetDatacenter ends the processes of one that has been retired, and takes them out of cluster.json.
func (c *Control) ForgetDatacenter(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doForgetDatacenter, Name: name})
}

func (c *Cluster) forgetDatacenter(name string) error {
	c.resizing.Lock()
	defer c.resizing.Unlock()
	dc, known := c.layout.cluster.DC(name)
	if !known {
		return fmt.Errorf("no datacenter is named %q", name)
	}
	next, err := c.layout.cluster.Merge(&wire.Roster{Retired: 1 << dc})
	if err != nil {
		return err
	}
	c.layout.cluster = next
	there := func(m *member) bool { return m.DC == name }
	for _, m := range c.members() {
		if there(m) {
			m.retire(0) // it has nothing to hand over
		}
	}
	c.everyone.Store(new(slices.DeleteFunc(slices.Clone(c.members()), there)))
	if c.folder.isLost(name) {
		return c.folder.unmarkLost(name)
	}
	return nil
}
