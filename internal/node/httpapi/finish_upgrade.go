package httpapi

import (
	"net/http"

	"berth.dev/berth/internal/wire"
)

// FinishUpgradePath takes a POST with no options.
const FinishUpgradePath = "/v1/admin/upgrade/finish"

// Upgraded is the answer once the cluster is at the newest version that its nodes run.
type Upgraded struct {
	ClusterVersion uint32 `json:"cluster_version"`
	// Unconfirmed lists the nodes that have yet to say that they know. They learn it by themselves.
	Unconfirmed []string `json:"unconfirmed"`
}

func (h *handler) serveFinishUpgrade(w http.ResponseWriter, r *http.Request, _ target) {
	var unconfirmed []string
	err := readOptions(w, r, &struct{}{})
	if err == nil {
		unconfirmed, err = h.backend.FinishUpgrade(r.Context())
	}
	if err != nil {
		refuse(w, err)
		return
	}
	write(w, http.StatusOK, "application/json", marshal(Upgraded{wire.NewestVersion, append([]string{}, unconfirmed...)}))
}
