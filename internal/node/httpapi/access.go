package httpapi

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

const (
	// A browser can give a WebSocket no header, so its token comes as a subprotocol, or else in the query.
	tokenProtocol  = "berth.token."
	tokenParameter = ownPrefix + "token"

	// maxEchoed bounds a header that the response repeats. A proxy may take 4 KiB of headers for a failure of the node.
	maxEchoed = 1 << 10

	exposedHeaders = "Berth-Actor-Id, Berth-Durability, Berth-Generation, Berth-Home, Berth-Host, Berth-Node-Slow, Berth-Unsaved, Retry-After, Server-Timing"
)

// admit returns the Pass of a caller who has a route's right to the target. If there is none, it has answered.
func (h *handler) admit(w http.ResponseWriter, r *http.Request, route *route, t target) *auth.Pass {
	pass, err := h.check(r, route, t)
	if err == nil {
		err = charge(w, r, h.gate, pass, route)
	}
	if err != nil {
		refuseRoute(w, r, route, err)
		return nil
	}
	meterOf(r).used(limit.Small) // its headers; large ones have been paid for
	return pass
}

// refuseRoute refuses a request in the way that its caller can read.
func refuseRoute(w http.ResponseWriter, r *http.Request, route *route, why *wire.Error) {
	switch {
	case route.upgrades && wantsSocket(r):
		refuseSocket(w, r, why)
	case route.tokenInQuery:
		refuseReader(w, r, why)
	default:
		refuse(w, why)
	}
}

func (h *handler) check(r *http.Request, route *route, t target) (*auth.Pass, *wire.Error) {
	if t.namespace != "" && !wire.ValidName(t.namespace) {
		return nil, badRequest("a namespace is 1 to %d letters, digits, '-', '_' or '.'", wire.MaxName)
	}
	token, err := tokenOf(r, route.upgrades || route.tokenInQuery)
	if err != nil {
		return nil, err
	}
	pass, err := h.gate.CheckPaying(token, meterOf(r).payForToken)
	if err != nil {
		return nil, err
	}
	if route.need == auth.List {
		query := r.URL.Query()
		t.name, t.key = query.Get("name"), query.Get("prefix")
	}
	if err := h.gate.Admit(pass, route.need, t.namespace, t.name, t.key); err != nil {
		return nil, err
	}
	if pass.Anonymous() && !cannotBeRebound(r.Host) {
		return nil, wire.Errorf(wire.CodeForbidden, "without a token, a node must be addressed as localhost or by its IP address")
	}
	return pass, nil
}

// tokenOf returns "" if there is none. No cookie is ever read, so a page can act only with a token that it has been given.
func tokenOf(r *http.Request, upgrades bool) (string, *wire.Error) {
	if header := r.Header["Authorization"]; len(header) > 0 {
		scheme, token, _ := strings.Cut(header[0], " ")
		if len(header) > 1 || !strings.EqualFold(scheme, "Bearer") || token == "" {
			return "", wire.Errorf(wire.CodeUnauthenticated, "the header Authorization must be one Bearer token")
		}
		return token, nil
	}
	if !upgrades {
		return "", nil
	}
	for offered := range strings.SplitSeq(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), ",") {
		if token, ok := strings.CutPrefix(strings.TrimSpace(offered), tokenProtocol); ok {
			return token, nil
		}
	}
	return r.URL.Query().Get(tokenParameter), nil
}

// cannotBeRebound is false of a name that a foreign page may have pointed at this machine, so as to be of the node's own origin.
func cannotBeRebound(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	if host == "localhost" || strings.HasSuffix(host, ".localhost") {
		return true
	}
	_, err := netip.ParseAddr(host)
	return err == nil
}

// foreign reports whether a request is from a web page that is not welcome. If it is from one that is, that page may read the answer.
func (h *handler) foreign(w http.ResponseWriter, r *http.Request, namespace string) bool {
	origin := r.Header.Get("Origin")
	if _, host, _ := strings.Cut(origin, "://"); origin == "" || host == r.Host {
		return false
	}
	setHeader(w, "Vary", "Origin")
	if len(origin) > maxEchoed || !h.gate.Welcomes(origin, namespace) {
		return true
	}
	setHeader(w, "Access-Control-Allow-Origin", origin)
	setHeader(w, "Access-Control-Expose-Headers", exposedHeaders)
	return false
}

func isPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && r.Header.Get("Access-Control-Request-Method") != ""
}

// answerPreflight lets a page that is welcome send any header, since only the token decides what it may do.
func answerPreflight(w http.ResponseWriter, r *http.Request, allowed string) {
	asked := r.Header.Get("Access-Control-Request-Headers")
	if len(asked) > maxEchoed {
		refuse(w, wire.Errorf(wire.CodeTooLarge, "Access-Control-Request-Headers exceeds %d bytes", maxEchoed))
		return
	}
	setHeader(w, "Access-Control-Allow-Methods", allowed)
	setHeader(w, "Access-Control-Allow-Headers", asked)
	setHeader(w, "Access-Control-Max-Age", "600")
	w.WriteHeader(http.StatusNoContent)
}
