package httpapi

import (
	"context"
	"net/http"

	"berth.dev/berth/internal/wire"
)

// EvacuatePath takes a POST of an Evacuate, and answers with the same.
const EvacuatePath = "/v1/admin/evacuate"

// Evacuator is the part of a Backend that empties a datacenter.
type Evacuator interface {
	Evacuate(ctx context.Context, name string, cancel bool) *wire.Error
}

// Evacuate names a datacenter that is to be emptied, or with Cancel, is to take actors again.
type Evacuate struct {
	Name   string `json:"name"`
	Cancel bool   `json:"cancel"`
}

func (h *handler) serveEvacuate(w http.ResponseWriter, r *http.Request, _ target) {
	var e Evacuate
	if err := readOptions(w, r, &e); err != nil {
		refuse(w, err)
		return
	}
	answerJSON(w, e, h.backend.Evacuate(r.Context(), e.Name, e.Cancel))
}
