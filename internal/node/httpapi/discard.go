package httpapi

import (
	"net/http"

	"berth.dev/berth/internal/wire"
)

// DiscardPath takes a POST of a Discard, and answers with a Discarded.
const DiscardPath = "/v1/admin/backup/discard"

// maxOlderThanMS is a hundred years.
const maxOlderThanMS = 100 * 365 * 24 * 60 * 60 * 1000

// Discard names copies that one shard has set aside, and that are to be erased.
type Discard struct {
	Datacenter string `json:"datacenter"`
	Shard      int    `json:"shard"`
	Namespace  string `json:"namespace,omitempty"` // or empty for all
	// OlderThanMS has no default, since a copy that was set aside after the operator's salvage would go too.
	OlderThanMS *int64 `json:"older_than_ms"`
	From        string `json:"from,omitempty"` // the last answer's Next
}

// Discarded counts what one request has erased.
type Discarded struct {
	Copies uint64 `json:"copies"`
	Bytes  uint64 `json:"bytes"`
	// Next is empty once the shard is done.
	Next string `json:"next"`
}

func (d *Discard) check() *wire.Error {
	switch {
	case d.OlderThanMS == nil || *d.OlderThanMS < 0 || *d.OlderThanMS > maxOlderThanMS:
		return badRequest("older_than_ms must be given, and be between 0 and 100 years")
	case d.Namespace != "" && !wire.ValidName(d.Namespace):
		return badRequest("%.64q is no namespace's name", d.Namespace)
	}
	return nil
}

func (h *handler) serveDiscard(w http.ResponseWriter, r *http.Request, _ target) {
	var d Discard
	err := readOptions(w, r, &d)
	if err == nil {
		err = d.check()
	}
	if err != nil {
		refuse(w, err)
		return
	}
	done, err := h.backend.Discard(r.Context(), d.Datacenter, d.Shard, &wire.Discard{Namespace: d.Namespace, OlderThanMs: uint64(*d.OlderThanMS), From: d.From})
	answerJSON(w, Discarded{done.GetCopies(), done.GetBytes(), done.GetNext()}, err)
}
