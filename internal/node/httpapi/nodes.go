package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// NodesPath takes a POST of a NewNode, and below it a DELETE of a node's name. Both are about the
// datacenter of the node that is asked, and answer with the cluster as a new node's file must have it.
const NodesPath = "/v1/admin/nodes"

// Roster is the part of a Backend that knows its datacenter's nodes.
type Roster interface {
	Growth
	Evacuator
	// Amend adds a node or has one leave, and returns the cluster that results.
	Amend(context.Context, *wire.Amend) (*cluster.Cluster, *wire.Error)
	// Neighbours lists all that the datacenter has, or has had.
	Neighbours() []cluster.Node
}

// NewNode is a node that is to be added.
type NewNode struct {
	Name        string            `json:"name"`
	Address     string            `json:"address"`
	AddressFrom map[string]string `json:"address_from,omitempty"`
	URL         string            `json:"url,omitempty"`
}

func (n NewNode) enlisted() *wire.Enlisted {
	return cluster.Node{Name: n.Name, Address: n.Address, AddressFrom: n.AddressFrom, URL: n.URL}.Enlisted()
}

func (h *handler) serveAddNode(w http.ResponseWriter, r *http.Request, _ target) {
	var n NewNode
	if err := readOptions(w, r, &n); err != nil {
		refuse(w, err)
		return
	}
	h.amend(w, r, &wire.Amend{Add: n.enlisted()})
}

func (h *handler) serveRemoveNode(w http.ResponseWriter, r *http.Request, t target) {
	h.amend(w, r, &wire.Amend{Remove: t.name})
}

func (h *handler) amend(w http.ResponseWriter, r *http.Request, m *wire.Amend) {
	c, err := h.backend.Amend(r.Context(), m)
	answerJSON(w, c, err)
}

// serveURLs lets a client that knows one node find the others. Whoever comes by another name, such as a load balancer's, is told of none.
func (h *handler) serveURLs(w http.ResponseWriter, r *http.Request, _ target) {
	urls, nodes := []string{}, h.backend.Neighbours()
	asked := slices.IndexFunc(nodes, func(n cluster.Node) bool { return strings.HasSuffix(n.URL, "://"+r.Host) })
	for _, n := range nodes {
		if asked >= 0 && n.Standing == cluster.Active && n.URL != "" {
			urls = append(urls, n.URL)
		}
	}
	listing := map[string]any{"urls": urls}
	if asked >= 0 {
		listing["self"] = nodes[asked].URL // a proxy may have rewritten the Host, which only the client can tell
	}
	write(w, http.StatusOK, "application/json", marshal(listing))
}
