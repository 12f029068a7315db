package httpapi

import (
	"net/http"
	"net/url"
	"strings"

	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// maxParts is more than any pattern has.
const maxParts = 10

// route is one method of one path.
type route struct {
	pattern  string
	method   string
	parts    []string
	need     auth.Right
	serve    serveFunc
	upgrades bool // to a WebSocket

	tokenInQuery bool // may be, since a browser can give the request no header
	keyInQuery   bool // it is the twin of the route that its pattern shows
}

// A serveFunc runs only once the caller is known to have the route's right to the target.
type serveFunc func(*handler, http.ResponseWriter, *http.Request, target)

// target is a path's parameters, decoded, and who asks.
type target struct {
	namespace, name, key, method, task string
	pass                               *auth.Pass // nil on a public route
}

// joinedKey returns the key of the actor that a path names. A name with a slash in it would join into some other actor's key.
func (t target) joinedKey() (string, *wire.Error) {
	if !wire.ValidName(t.namespace) || !wire.ValidName(t.name) {
		return "", badRequest("a namespace or actor name is 1 to %d letters, digits, '-', '_' or '.'", wire.MaxName)
	}
	return wire.JoinKey(t.namespace, t.name, t.key), nil
}

// on makes a route. In a pattern {x} stands for one part of the path, and {x...} for all the rest. A GET also takes HEAD.
func on(pattern string, need auth.Right, serve serveFunc) route {
	method, path, _ := strings.Cut(pattern, " ")
	return route{pattern: pattern, method: method, parts: strings.Split(path, "/"), need: need, serve: serve}
}

func upgrading(r route) route {
	r.upgrades = true
	return r
}

func forEventSource(r route) route {
	r.tokenInQuery = true
	return r
}

// find returns a request's route, or else the methods that its path does take, if any.
func (h *handler) find(r *http.Request) (_ *route, t target, allowed string) {
	var room [maxParts]string
	parts := room[:0]
	for part := range strings.SplitSeq(escapedPath(r.URL), "/") {
		parts = append(parts, part)
	}
	var methods []string
	for i := range h.routes {
		route := &h.routes[i]
		found, ok := route.match(parts)
		head := route.method == http.MethodGet && !route.upgrades
		switch {
		case !ok:
			continue
		case r.Method == route.method, r.Method == http.MethodHead && head:
			return route, found, ""
		case head:
			methods = append(methods, route.method, http.MethodHead)
		default:
			methods = append(methods, route.method)
		}
		t = found
	}
	return nil, t, strings.Join(methods, ", ")
}

func (r *route) match(parts []string) (t target, ok bool) {
	last := len(r.parts) - 1
	if len(parts) != len(r.parts) && (len(parts) < len(r.parts) || !strings.HasSuffix(r.parts[last], "...}")) {
		return t, false
	}
	for i, want := range r.parts {
		got := parts[i]
		if !strings.HasPrefix(want, "{") {
			if got != want {
				return t, false
			}
			continue
		}
		if i == last {
			got = strings.Join(parts[i:], "/")
		}
		value, err := url.PathUnescape(got)
		if err != nil {
			return t, false
		}
		t.set(strings.TrimSuffix(want[1:len(want)-1], "..."), value)
	}
	return t, true
}

func (t *target) set(parameter, value string) {
	switch parameter {
	case "namespace":
		t.namespace = value
	case "name":
		t.name = value
	case "key":
		t.key = value
	case "task":
		t.task = value
	case "method":
		t.method = value
	}
}

// escapedPath is the path as it was sent. If that holds a byte that should have
// been escaped, URL.EscapedPath encodes it afresh, and turns %2F into a separator.
func escapedPath(u *url.URL) string {
	if u.RawPath != "" {
		return u.RawPath
	}
	return u.EscapedPath()
}
