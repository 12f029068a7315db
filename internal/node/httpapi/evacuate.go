package httpapi

import (
	"context"
	"net/http"

	"berth.dev/berth/internal/wire"
)

// EvacuatePath takes a POST of an Evacuate, and answers with an Evacuating.
const EvacuatePath = "/v1/admin/evacuate"

// Evacuator is the part of a Backend that empties a datacenter.
type Evacuator interface {
	Evacuate(ctx context.Context, name string, cancel, begun bool) (emptied bool, _ *wire.Error)
}

// Evacuate names a datacenter that is to be emptied, or with Cancel, is to take actors again.
type Evacuate struct {
	Name   string `json:"name"`
	Cancel bool   `json:"cancel"`
	// Begun is as in the last answer. This request then changes nothing, and is refused if another command has undone the first.
	Begun bool `json:"begun,omitempty"`
}

// Evacuating has the request with which to follow up the one that it answers.
type Evacuating struct {
	Evacuate
	// Emptied says that every shard has decided that it has no actor there. Only a request with Begun finds that out.
	Emptied bool `json:"emptied,omitempty"`
}

func (h *handler) serveEvacuate(w http.ResponseWriter, r *http.Request, _ target) {
	var e Evacuate
	if err := readOptions(w, r, &e); err != nil {
		refuse(w, err)
		return
	}
	emptied, err := h.backend.Evacuate(r.Context(), e.Name, e.Cancel, e.Begun)
	e.Begun = true
	answerJSON(w, Evacuating{e, emptied}, err)
}
