package httpapi

import (
	"net/http"
	"net/http/pprof"

	"berth.dev/berth/console"
	"berth.dev/berth/internal/wire"
)

// The operator's routes. The two that change something are each a POST that names a datacenter.
const (
	StatusPath      = "/v1/admin/status"
	DeclareLostPath = "/v1/admin/declare-lost"
	VouchPath       = "/v1/admin/vouch"

	consolePath = "/console"
)

// Confirmation names the datacenter that an operator declares lost.
type Confirmation struct {
	Name string `json:"name"`
}

// Vouch is an operator's word about a datacenter.
type Vouch struct {
	Name string `json:"name"`
	// Off names nodes that are off, so that shards may go on without them.
	Off []string `json:"off,omitempty"`
	// CutOff says that no disk is an old copy, so that shards may serve while the datacenter is cut off.
	CutOff bool `json:"cut_off,omitempty"`
}

// Vouched is the answer to a vouch.
type Vouched struct {
	// Missing lists the datacenter's nodes that did not answer.
	Missing []string `json:"missing"`
}

func (h *handler) serveDeclareLost(w http.ResponseWriter, r *http.Request, _ target) {
	var c Confirmation
	err := readOptions(w, r, &c)
	if err == nil {
		err = h.submit(&wire.Request{Op: wire.Op_DECLARE_LOST, Home: c.Name}, nil).Error
	}
	if err != nil {
		refuse(w, err)
		return
	}
	ok(w, r)
}

func (h *handler) serveVouch(w http.ResponseWriter, r *http.Request, _ target) {
	var v Vouch
	var missing []string
	err := readOptions(w, r, &v)
	if err == nil {
		missing, err = h.backend.Vouch(r.Context(), v)
	}
	if err != nil {
		refuse(w, err)
		return
	}
	write(w, http.StatusOK, "application/json", marshal(Vouched{Missing: append([]string{}, missing...)}))
}

func (h *handler) serveStatus(w http.ResponseWriter, r *http.Request, _ target) {
	if r.URL.RawQuery != "" {
		refuse(w, badRequest("this request takes no parameters"))
		return
	}
	write(w, http.StatusOK, "application/json", marshal(h.backend.Status()))
}

func (h *handler) serveConsole(w http.ResponseWriter, r *http.Request, _ target) {
	if r.URL.Path == consolePath {
		http.Redirect(w, r, consolePath+"/", http.StatusFound)
		return
	}
	http.StripPrefix(consolePath, console.Handler()).ServeHTTP(w, r)
}

func (h *handler) serveProfile(w http.ResponseWriter, r *http.Request, t target) {
	switch t.name {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	default:
		pprof.Index(w, r)
	}
}
