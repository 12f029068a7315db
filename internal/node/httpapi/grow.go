package httpapi

import (
	"context"
	"net/http"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

const (
	// DatacentersPath takes a POST of a NewDatacenter, and answers with the cluster as its nodes' files must have it.
	DatacentersPath = "/v1/admin/datacenters"
	// VotersPath takes a POST of Voters, or a GET. Both answer with a status.VotersProgress.
	VotersPath = "/v1/admin/voters"

	maxNewDatacenter = 64 << 10
)

// Growth is the part of a Backend that changes the cluster's datacenters.
type Growth interface {
	AddDatacenter(context.Context, *wire.AddDatacenter) (*cluster.Cluster, *wire.Error)
	// Retire says what that waits for, which is nothing once it is done.
	Retire(ctx context.Context, name string, begun bool) (waiting string, _ *wire.Error)
	// DeleteNamespace says what is left of it, which is nothing once it is done.
	DeleteNamespace(ctx context.Context, name string) (waiting string, _ *wire.Error)
	// SureOfDatacenters reports whether the node knows of every addition that has been acknowledged. Ask it before Cluster.
	SureOfDatacenters() bool
	// ChangeVoters only asks if names is nil.
	ChangeVoters(ctx context.Context, names []string, begun bool) (*status.VotersProgress, *wire.Error)
}

// NewDatacenter is a datacenter that is to be added.
type NewDatacenter struct {
	Name  string    `json:"name"`
	Nodes []NewNode `json:"nodes"`
}

// DescribeDatacenter returns the request that adds a datacenter with these nodes.
func DescribeDatacenter(name string, nodes []cluster.Node) NewDatacenter {
	d := NewDatacenter{Name: name}
	for _, n := range nodes {
		d.Nodes = append(d.Nodes, NewNode{Name: n.Name, Address: n.Address, AddressFrom: n.AddressFrom, URL: n.URL})
	}
	return d
}

// Voters names the datacenters that are to vote.
type Voters struct {
	Voters []string `json:"voters"`
	// Begun is as in the last answer. This request is then refused if another command has named other voters since.
	Begun bool `json:"begun,omitempty"`
}

func (h *handler) serveAddDatacenter(w http.ResponseWriter, r *http.Request, _ target) {
	var d NewDatacenter
	if err := readObject(w, r, &d, maxNewDatacenter); err != nil {
		refuse(w, err)
		return
	}
	m := &wire.AddDatacenter{Name: d.Name}
	for _, n := range d.Nodes {
		m.Nodes = append(m.Nodes, n.enlisted())
	}
	c, err := h.backend.AddDatacenter(r.Context(), m)
	answerJSON(w, c, err)
}

func (h *handler) serveVoters(w http.ResponseWriter, r *http.Request, _ target) {
	progress, err := h.backend.ChangeVoters(r.Context(), nil, false)
	answerJSON(w, progress, err)
}

func (h *handler) serveChangeVoters(w http.ResponseWriter, r *http.Request, _ target) {
	var v Voters
	if err := readOptions(w, r, &v); err != nil {
		refuse(w, err)
		return
	}
	progress, err := h.backend.ChangeVoters(r.Context(), append([]string{}, v.Voters...), v.Begun)
	answerJSON(w, progress, err)
}

func answerJSON(w http.ResponseWriter, value any, err *wire.Error) {
	if err != nil {
		refuse(w, err)
	} else {
		write(w, http.StatusOK, "application/json", marshal(value))
	}
}

// RetirePath takes a POST of a Retire, and answers with a Progress.
const RetirePath = "/v1/admin/retire"

// Retire names the datacenter.
type Retire struct {
	Name string `json:"name"`
	// Begun says that an earlier request was answered. This one is then refused if the retirement has been cancelled since.
	Begun bool `json:"begun,omitempty"`
}

// Progress says whether something long is done. If it is not, the request must be repeated.
type Progress struct {
	Done    bool   `json:"done"`
	Waiting string `json:"waiting,omitempty"`
}

func (h *handler) serveRetire(w http.ResponseWriter, r *http.Request, _ target) {
	var c Retire
	if err := readOptions(w, r, &c); err != nil {
		refuse(w, err)
		return
	}
	waiting, err := h.backend.Retire(r.Context(), c.Name, c.Begun)
	answerJSON(w, Progress{waiting == "", waiting}, err)
}
