package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
)

// AddNode adds a node to the datacenter that is asked, and returns the cluster for that node's file.
func (s *Session) AddNode(ctx context.Context, n httpapi.NewNode) (*cluster.Cluster, error) {
	body, err := json.Marshal(n)
	if err != nil {
		return nil, err
	}
	c := new(cluster.Cluster)
	_, err = s.decode(ctx, request{method: http.MethodPost, path: httpapi.NodesPath, body: body}, c)
	return c, err
}

// RemoveNode has a node begin to leave. Only its own datacenter can be asked.
func (s *Session) RemoveNode(ctx context.Context, name string) error {
	if s.url() == "" && s.DC == "" {
		manifest, _ := s.manifest() // the request says so, if there is none
		node, _ := manifest.Find(name)
		s.DC = node.DC
	}
	if _, _, err := s.do(ctx, request{method: http.MethodDelete, path: httpapi.NodesPath + "/" + url.PathEscape(name)}); err != nil {
		return err
	}
	fmt.Fprintf(s.Notes, "%s is leaving. Its replicas move to the others, and then it stops by itself and drops out of `berth node list`.\n", name)
	return nil
}

// ListNodes prints every node, and its share of the shards.
func (s *Session) ListNodes(ctx context.Context) error {
	var now status.Status
	if err := s.get(ctx, httpapi.StatusPath, &now); err != nil {
		return err
	}
	if s.JSON {
		return s.printJSON(now.Nodes)
	}
	t := table{{"NODE", "DATACENTER", "STATE", "STANDING", "REPLICAS", "LEADS"}}
	for _, n := range now.Nodes {
		t.add(n.Name, n.DC, n.State, n.Standing, n.Replicas, count(now.Shards, func(s status.Shard) bool { return s.Leader == n.Name }))
	}
	return t.print(s.Out)
}
