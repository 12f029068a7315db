package httpapi

import (
	"context"
	"net/http"

	"berth.dev/berth/internal/wire"
)

// The routes of `berth backup` and `berth restore`. The first two take and give the messages of proto/berth/v1/backup.proto.
const (
	BackupPath  = "/v1/admin/backup"
	RestorePath = "/v1/admin/restore"
	HoldPath    = "/v1/admin/restore/hold"
	ReleasePath = "/v1/admin/restore/release"
)

// Backups is a backend's part in backups and restores. Each method returns within wire.MaxTimeout. See package admin.
type Backups interface {
	Backup(context.Context, *wire.Backup) (*wire.BackedUp, *wire.Error)
	Restore(context.Context, *wire.Restore) (*wire.Restored, *wire.Error)
	Hold(ctx context.Context, on, afresh bool, only string) *wire.Error
	Discard(ctx context.Context, dc string, shard int, _ *wire.Discard) (*wire.Discarded, *wire.Error)
}

func (h *handler) serveBackup(w http.ResponseWriter, r *http.Request, _ target) {
	exchange(w, r, new(wire.Backup), h.backend.Backup)
}

func (h *handler) serveRestore(w http.ResponseWriter, r *http.Request, _ target) {
	exchange(w, r, new(wire.Restore), h.backend.Restore)
}

func exchange[Q, A wire.Message](w http.ResponseWriter, r *http.Request, question Q, ask func(context.Context, Q) (A, *wire.Error)) {
	body, err := readBody(w, r, wire.MaxRestore)
	if malformed := wire.UnmarshalWithin(question, body, wire.MaxDecodedBundle); err == nil && malformed != nil {
		err = badRequest("the body is not the message that this route takes: %v", malformed)
	}
	var answer A
	if err == nil {
		answer, err = ask(r.Context(), question)
	}
	if err != nil {
		refuse(w, err)
	} else {
		write(w, http.StatusOK, "application/octet-stream", wire.Marshal(answer))
	}
}

func holds(on bool) serveFunc {
	return func(h *handler, w http.ResponseWriter, r *http.Request, _ target) {
		var options struct {
			Datacenter string `json:"datacenter"`
			Afresh     bool   `json:"afresh"`
		}
		err := readOptions(w, r, &options)
		if err == nil && on && (options.Datacenter != "" || options.Afresh) {
			err = badRequest("a hold is for all datacenters, and starts no actor afresh")
		}
		if err == nil {
			err = h.backend.Hold(r.Context(), on, options.Afresh, options.Datacenter)
		}
		if err != nil {
			refuse(w, err)
		} else {
			ok(w, r)
		}
	}
}
