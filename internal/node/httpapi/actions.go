package httpapi

import (
	"io"
	"net/http"

	"berth.dev/berth/internal/tenant/auth"
)

// maxLoggedBody is room for all the options of a request, and for the start of a namespace's record.
const maxLoggedBody = 1 << 10

// serveAdmitted keeps what only a token may see out of caches, and logs what an admin does.
func (h *handler) serveAdmitted(w http.ResponseWriter, r *http.Request, route *route, t target) {
	if route.method == http.MethodGet && !route.upgrades {
		setHeader(w, "Cache-Control", "no-store")
	}
	if !route.isAction() || !t.pass.Admin() {
		route.serve(h, w, r, t)
		return
	}
	answer, body := &statusWriter{w, http.StatusOK}, &bodyStart{ReadCloser: r.Body}
	if !route.carriesState() {
		r = r.WithContext(r.Context()) // a copy, since net/http looks at the original's body
		r.Body = body
	}
	route.serve(h, answer, r, t)
	path := r.URL.Path
	if route.keyInQuery {
		path += "?" + keyParameter + "=" + t.key
	}
	t.pass.LogAction(h.backend.Log(), route.pattern, "path", path, "body", string(body.text), "from", r.RemoteAddr, "status", answer.status)
}

// isAction is true of a route that changes the cluster or a binding, or shows actors' state or a node's memory.
func (r *route) isAction() bool {
	switch r.need {
	case auth.Destroy, auth.Move:
		return true
	case auth.Inspect, auth.Operate:
		return r.method != http.MethodGet || r.pattern == inspectPattern || r.pattern == profilePattern
	default:
		return false
	}
}

func (r *route) carriesState() bool {
	return r.pattern == "POST "+BackupPath || r.pattern == "POST "+RestorePath
}

// statusWriter notes the status of a response.
type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// bodyStart keeps the first bytes that are read from a body.
type bodyStart struct {
	io.ReadCloser
	text []byte
}

func (b *bodyStart) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.text = append(b.text, p[:min(n, maxLoggedBody-len(b.text))]...)
	return n, err
}
