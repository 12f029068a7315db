// Package httpapi is Berth's HTTP interface, as docs/openapi.yaml describes it.
//
// It lets in only those who have the right that a route demands (routes.go, access.go).
// Beyond that it only translates: an HTTP request becomes one wire.Request for the backend,
// and the reply becomes a response. What it cannot read exactly, it refuses
// before the backend hears of it. Every error is an RFC 9457 problem.
package httpapi

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// Backend serves requests.
type Backend interface {
	Connector
	Backups
	Roster
	Framer
	// Submit validates a request and carries it out. It calls done exactly once,
	// within wire.MaxTimeout, from any goroutine; done does not block. presence may be nil.
	Submit(req *wire.Request, presence gateway.Presence, done func(*wire.Reply))
	// Stream is Submit for a call that streams. If the reply says Opened, receive then gets
	// each part, and does not block; and flow, which neither of the two may call, answers them.
	Stream(req *wire.Request, done func(reply *wire.Reply, flow func(*wire.Flow)), receive func(*wire.Part))
	// Log is the node's.
	Log() *slog.Logger
	// Ready says what the node waits for, if anything. No other node should be stopped meanwhile.
	Ready() error
	// Serving says why the node should get no traffic, if it should not.
	Serving() error
	// Slow reports whether callers would do better at another node of the datacenter.
	Slow() bool
	// Advice says what an operator can do while the node is not Ready.
	Advice() string
	// Vouch gives an operator's word about a datacenter, which must be the node's own, to each of that datacenter's
	// nodes. It returns those that did not answer.
	Vouch(ctx context.Context, v Vouch) (missing []string, _ *wire.Error)
	// FinishUpgrade raises the cluster to this release's version. It returns the nodes that have yet to confirm that.
	FinishUpgrade(context.Context) (unconfirmed []string, _ *wire.Error)

	// Namespaces returns those that the node knows of.
	Namespaces() *namespace.Set
	// Usage returns what a namespace stores in the whole cluster, as this node last heard.
	Usage(namespace string) wire.Use
	// Cluster names the datacenters.
	Cluster() *cluster.Cluster
	// Define has a version of a namespace's record decided. See package admin.
	Define(context.Context, *wire.Namespace) (unconfirmed []string, _ *wire.Error)

	// ReadOutput shows a task's events until it has ended, and returns its result. See package admin.
	ReadOutput(ctx context.Context, key, pin, task string, after stream.Position, show func([]stream.Event), hangUp func()) ([]byte, *wire.Error)

	// These only look, and return within wire.MaxTimeout. See package admin.
	List(context.Context, *wire.List) *wire.Listed
	Inspect(context.Context, *wire.Inspect) *wire.Inspected
	Top(context.Context, *wire.Top) (_ []*wire.BusyActor, missing []string, _ *wire.Error)
	Status() *status.Status
}

// Handler serves the whole interface. Do not mount it on an http.ServeMux, which
// cleans paths, and so would redirect some keys to others.
func Handler(b Backend, metrics http.Handler) http.Handler {
	return &handler{backend: b, connector: b, gate: b.Gate(), metrics: metrics, routes: withTwins(slices.Clone(routes))}
}

type handler struct {
	backend   Backend
	connector Connector
	gate      *auth.Gate
	metrics   http.Handler
	routes    []route
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	admitted := h.serve(w, r)
	if !admitted {
		meterOf(r).pay(limit.RefusalPrice) // which holds back the connection's next request
	}
}

// serve reports whether the request needed a right, and had it.
func (h *handler) serve(w http.ResponseWriter, r *http.Request) (admitted bool) {
	route, t, allowed := h.find(r)
	switch foreign := h.foreign(w, r, t.namespace); {
	case route != nil && route.need == auth.Public:
		route.serve(h, w, r, t)
	case foreign:
		refuse(w, h.gate.RefuseOrigin(r.Header.Get("Origin"), t.namespace))
	case allowed != "" && isPreflight(r):
		answerPreflight(w, r, allowed)
	case allowed != "":
		refuseMethod(w, r, allowed)
	case route == nil:
		refuse(w, wire.Errorf(codeUnknownRoute,
			"no such route; the console is at /console/, and actors are at /v1/namespaces/{namespace}/actors/{name}/{key}, with each part percent-encoded"))
	case r.Method != http.MethodGet && abandoned(r): // a gateway checks its own requests, but an operator's pass none
		refuse(w, wire.Errorf(wire.CodeTimeout, "the request's deadline had passed when the node read it"))
	default:
		var err *wire.Error
		if route.keyInQuery {
			t.key, err = takeKey(r.URL)
		}
		if err = cmp.Or(err, checkIgnoredHeaders(r)); err != nil {
			refuseRoute(w, r, route, err)
		} else if t.pass = h.admit(w, r, route, t); t.pass != nil {
			h.serveAdmitted(w, r, route, t)
		}
	}
	return t.pass != nil
}

// submits serves a route that is one request to a gateway.
func submits(op wire.Op) serveFunc {
	return func(h *handler, w http.ResponseWriter, r *http.Request, t target) { h.serveActor(w, r, t, op) }
}

func (h *handler) serveActor(w http.ResponseWriter, r *http.Request, t target, op wire.Op) {
	req, err := parseRequest(w, r, t, op)
	if err == nil {
		err = t.pass.NeedHome(req)
	}
	if err == nil && r.ContentLength != 0 { // its caller may have held the body back until it was shut out
		err = h.gate.Lapsed(t.pass, "", time.Now())
	}
	if err != nil {
		refuse(w, err)
		return
	}
	t.pass.Confine(req)
	if h.backend.Slow() {
		setHeader(w, "Berth-Node-Slow", "true")
	}
	if op == wire.Op_CALL {
		req.Timing = briefTiming
	}
	if op == wire.Op_CALL && wantsStream(r.Header) {
		h.serveStream(w, r, req, t.pass)
		return
	}
	repeats := req.FailsOver // req is the gateway's once it is submitted
	reply := h.submit(req, presenceOf(r))
	if repeats && reply.Unsaved {
		setHeader(w, "Berth-Unsaved", "true")
	}
	respond(w, op, reply)
}

// mailbox carries one reply from the backend to the goroutine that waits for it.
type mailbox struct {
	replies chan *wire.Reply
	deliver func(*wire.Reply)
}

var mailboxes = sync.Pool{New: func() any {
	replies := make(chan *wire.Reply, 1)
	return &mailbox{replies, func(reply *wire.Reply) { replies <- reply }}
}}

func (h *handler) submit(req *wire.Request, presence gateway.Presence) *wire.Reply {
	box := mailboxes.Get().(*mailbox)
	h.backend.Submit(req, presence, box.deliver)
	reply := <-box.replies
	mailboxes.Put(box)
	return reply
}

func (h *handler) serveMetrics(w http.ResponseWriter, r *http.Request, _ target) {
	h.metrics.ServeHTTP(w, r)
}

func (h *handler) serveAlive(w http.ResponseWriter, r *http.Request, _ target) { ok(w, r) }

func (h *handler) serveReady(w http.ResponseWriter, r *http.Request, _ target) {
	h.answerProbe(w, r, h.backend.Ready())
}

func (h *handler) serveServing(w http.ResponseWriter, r *http.Request, _ target) {
	h.answerProbe(w, r, h.backend.Serving())
}

func (h *handler) answerProbe(w http.ResponseWriter, r *http.Request, err error) {
	if err != nil {
		refuse(w, wire.Errorf(wire.CodeUnavailable, "%v. %s", err, h.backend.Advice()))
		return
	}
	ok(w, r)
}

func ok(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, "ok\n") // a failed write means that the caller has gone
}
