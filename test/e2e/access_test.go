package e2e

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// Everything here is asked about the key acme/doc/alice.1, which has no actor and no host, so that being let in does nothing.
const ownKey = "acme/doc/alice.1"

// holders are the kinds of good token.
var holders = map[string]auth.Scope{
	"browser":   {Role: auth.RoleClient, Namespace: "acme", Actor: "doc", Prefix: "alice."},
	"owner":     {Role: auth.RoleClient, Namespace: "acme", Actor: "doc", Prefix: "alice.", Allow: []string{"destroy", "move", "list"}},
	"bob":       {Role: auth.RoleClient, Namespace: "acme", Actor: "doc", Prefix: "bob.", Allow: []string{"destroy", "move", "list"}},
	"backend":   {Role: auth.RoleClient, Namespace: "acme"},
	"host":      {Role: auth.RoleHost, Namespace: "acme"},
	"admin":     {Role: auth.RoleAdmin, Namespace: "acme"},
	"rival":     {Role: auth.RoleAdmin, Namespace: "rival"},
	"rivalHost": {Role: auth.RoleHost, Namespace: "rival"},
	"monitor":   {Role: auth.RoleMonitor, Namespace: auth.Everywhere},
	"operator":  {Role: auth.RoleAdmin, Namespace: auth.Everywhere},
}

// Who is let in. All others are refused: the holders with 403, and no token or a bad one with 401.
const (
	anyone    = "anyone"
	callers   = "browser owner backend host admin operator"
	changers  = "owner backend admin operator"
	listers   = "owner admin operator"
	admins    = "admin operator"
	operators = "operator"
)

const actorRoute = "/v1/namespaces/{namespace}/actors/{name}/{key}"

var whoMayUseARoute = map[string]string{
	"POST " + actorRoute + "/call/{method}":                    callers,
	"GET " + actorRoute:                                        callers,
	"PUT " + actorRoute:                                        callers,
	"GET " + actorRoute + "/connect":                           callers,
	"GET /v1/namespaces/{namespace}/connect/{name}/{key...}":   callers,
	"GET " + actorRoute + "/output/{task}":                     callers,
	"POST " + actorRoute + "/ticket":                           callers,
	"DELETE " + actorRoute:                                     changers,
	"POST " + actorRoute + "/reschedule":                       changers,
	"POST " + actorRoute + "/move":                             changers,
	"GET /v1/namespaces/{namespace}/actors":                    listers,
	"GET /v1/admin/namespaces/{namespace}/actors/{name}/{key}": admins,
	"GET /v1/admin/namespaces/{namespace}":                     admins,
	"GET /v1/admin/namespaces/{namespace}/top":                 admins,
	"DELETE /v1/admin/namespaces/{namespace}":                  operators,
	"PUT /v1/admin/namespaces/{namespace}":                     operators,
	"GET /v1/admin/namespaces":                                 operators,
	"GET /v1/admin/status":                                     operators,
	"POST /v1/admin/declare-lost":                              operators,
	"POST /v1/admin/backup":                                    operators,
	"POST /v1/admin/restore":                                   operators,
	"POST /v1/admin/restore/hold":                              operators,
	"POST /v1/admin/restore/release":                           operators,
	"POST /v1/admin/backup/discard":                            operators,
	"POST /v1/admin/upgrade/finish":                            operators,
	"POST /v1/admin/vouch":                                     operators,
	"POST /v1/admin/datacenters":                               operators,
	"POST /v1/admin/retire":                                    operators,
	"POST /v1/admin/evacuate":                                  operators,
	"GET /v1/admin/voters":                                     operators,
	"POST /v1/admin/voters":                                    operators,
	"POST /v1/admin/nodes":                                     operators,
	"DELETE /v1/admin/nodes/{name}":                            operators,
	"GET /v1/frames":                                           whoMayConnect[wire.Hello_CLIENT],
	"GET /v1/nodes":                                            whoMayConnect[wire.Hello_CLIENT],
	"GET /debug/pprof/{name}":                                  operators,
	"GET /metrics":                                             "monitor operator none", // the last only since `berth dev` has an open namespace
	"GET /healthz":                                             anyone,
	"GET /servingz":                                            anyone,
	"GET /readyz":                                              anyone,
	"GET /console":                                             anyone,
	"GET /console/{file...}":                                   anyone,
}

// With no token, a client or a host is let in for "default".
var whoMayConnect = map[wire.Hello_Role]string{
	wire.Hello_CLIENT: "browser owner bob backend host admin rival rivalHost operator none",
	wire.Hello_HOST:   "host rivalHost none",
	wire.Hello_NODE:   "",
}

// Nobody may send a frame, or ask for an operation, that has no row. So one that is meant for nodes needs none.
var (
	whoMaySend = map[wire.Hello_Role]map[protoreflect.Name]string{
		wire.Hello_CLIENT: {
			"Request": anyone, "Flow": anyone, "Refresh": anyone, "Ping": anyone,
		},
		wire.Hello_HOST: {
			"Heartbeat": "host", "Load": "host", "Save": "host", "Recall": "host", "Stopped": "host", "Trial": "host", "AwaitCopy": "host",
			"Ephemeral": "host",
			"Request":   anyone, "Refresh": anyone, "Ping": anyone,
			// These name no key. See TestOnlyTheHostThatWasCalledCanAnswer and TestAHostCannotClaimABeatThatItNeverSaw.
			"Reply": anyone, "Part": anyone, "Witness": anyone,
		},
	}
	whoMayAsk = map[wire.Op]string{
		wire.Op_CALL: callers, wire.Op_GET_OR_CREATE: callers, wire.Op_LOOKUP: callers, wire.Op_LOOKUP_AUTHORITATIVE: callers, wire.Op_INQUEST: callers,
		wire.Op_DESTROY: changers, wire.Op_MOVE: changers, wire.Op_RESCHEDULE: changers,
		wire.Op_LIST: listers,
	}
)

func among(who, name string) bool { return who == anyone || slices.Contains(strings.Fields(who), name) }

// everyToken is the holders', none, and some that would be the operator's but for one flaw.
func (w *world) everyToken() map[string]string {
	tokens := map[string]string{"none": "", "garbage": "swordfish"}
	for name, scope := range holders {
		tokens[name] = w.sign(w.cluster.Manifest(), name, scope, time.Hour)
	}
	elsewhere, forger := w.cluster.Manifest(), w.cluster.Manifest()
	elsewhere.ID, forger.Signer = "another", w.TempDir()+"/key.pem"
	_, err := auth.NewSigner(forger.Signer)
	w.must(err)
	tokens["expired"] = w.sign(w.cluster.Manifest(), "", holders["operator"], -time.Second)
	tokens["foreign"] = w.sign(elsewhere, "", holders["operator"], time.Hour)
	tokens["forged"] = w.sign(forger, "", holders["operator"], time.Hour)
	return tokens
}

func (w *world) everyRouteAgainstEveryToken() {
	fill := strings.NewReplacer("{namespace}", "acme", "{name}", "doc", "{key}", "alice.1", "{key...}", "alice.1", "{method}", "get", "{file...}", "")
	node, tokens := w.processes("node", usEast)[0].URL, w.everyToken()
	if routes := slices.Sorted(slices.Values(httpapi.Routes())); !slices.Equal(routes, slices.Sorted(maps.Keys(whoMayUseARoute))) {
		w.Fatalf("whoMayUseARoute must have a row for each of these, and no other:\n%s", strings.Join(routes, "\n"))
	}
	for route, who := range whoMayUseARoute {
		method, path, _ := strings.Cut(fill.Replace(route), " ")
		body := map[bool]string{true: "{not JSON"}[method != http.MethodGet] // so that no operator's route acts
		if strings.HasSuffix(path, "/actors") {
			path += "?name=doc&prefix=alice."
		}
		for name, token := range tokens {
			want := 0
			if _, good := holders[name]; !among(who, name) {
				want = map[bool]int{true: http.StatusForbidden, false: http.StatusUnauthorized}[good]
			}
			a := fetch(method, node+path, body, bearing(token)...)
			if refused := a.Status == http.StatusForbidden || a.Status == http.StatusUnauthorized; a.Status == 0 || (refused || want != 0) && a.Status != want {
				w.Errorf("%s as %s: %d %.200s", route, name, a.Status, a.Body)
			}
		}
		page := append(bearing(tokens["operator"]), "Origin", "https://evil.example")
		if a := fetch(method, node+path, body, page...); (a.Status == http.StatusForbidden) == (who == anyone) || a.Header.Get("Access-Control-Allow-Origin") != "" {
			w.Errorf("%s from a foreign page: %d %v", route, a.Status, a.Header)
		}
	}
}

func (w *world) everyFrameAgainstEveryToken() {
	steps := map[string]func(*world){}
	for name, token := range w.everyToken() {
		for role, who := range whoMayConnect {
			steps[name+" as "+role.String()] = func(w *world) {
				_, err := w.sendFrames(role, token)
				if admitted := err == nil; admitted != among(who, name) || !admitted && !errors.Is(err, transport.ErrRefused) {
					w.Errorf("connecting: %v", err)
				}
				if err == nil {
					w.tryEveryKind(role, name, token)
					w.tryEveryOp(role, name, token)
				}
			}
		}
	}
	w.together(steps)
}

func (w *world) tryEveryKind(role wire.Hello_Role, name, token string) {
	for kind := range 256 {
		f, err := wire.ParseFrame(append([]byte{byte(kind)}, make([]byte, 14)...))
		if err != nil {
			continue // there is no such kind
		}
		m := f.Body.(proto.Message).ProtoReflect()
		if field := m.Descriptor().Fields().ByName("key"); field != nil && field.Kind() == protoreflect.StringKind {
			m.Set(field, protoreflect.ValueOf(ownKey))
		}
		switch body := f.Body.(type) {
		case *wire.Heartbeat:
			body.Methods, body.Gone = []string{"acme/doc/get"}, true
			body.KnowsTasks, body.KeepsAlarmKeys = true, true
		case *wire.Refresh:
			body.Token = token
		}
		if _, err = w.sendFrames(role, token, f.Body); (err == nil) != among(whoMaySend[role][m.Descriptor().Name()], name) {
			w.Errorf("a %v with %s sends %T: %v", role, name, f.Body, err)
		}
	}
}

func (w *world) tryEveryOp(role wire.Hello_Role, name, token string) {
	for number := range wire.Op_name {
		for _, home := range []string{"", usEast} {
			op := wire.Op(number)
			request := &wire.Request{Seq: 1, Op: op, Key: ownKey, Home: home, Method: "get", TimeoutMs: 9000}
			allowed := among(whoMayAsk[op], name) && (home == "" || op == wire.Op_LIST || among(whoMayAsk[wire.Op_MOVE], name))
			if op == wire.Op_LIST {
				request.Body = wire.Marshal(&wire.List{Prefix: "acme/doc/alice.", Limit: 1})
			}
			reply, err := w.sendFrames(role, token, request)
			w.must(err)
			if code := reply.Error.GetCode(); (code == wire.CodeForbidden || code == wire.CodeUnauthenticated) == allowed {
				w.Errorf("a %v with %s asks for %v with the home %q: %v", role, name, op, home, reply)
			}
		}
	}
}

// sendFrames connects, and sends some messages and then a request that every gateway refuses. It returns the reply
// to the request numbered 1, which is that one unless there is another; or else why the connection ended.
func (w *world) sendFrames(role wire.Hello_Role, token string, messages ...wire.Message) (reply *wire.Reply, _ error) {
	config, err := pki.ClientTLS(w.cluster.Manifest().CA)
	w.must(err)
	hello := &wire.Hello{Role: role, Addr: uint64(wire.HostAddr(rand.Uint64())), Token: token}
	if role == wire.Hello_NODE {
		hello.Addr, hello.Cluster = uint64(wire.NodeAddr(1, 0)), w.cluster.Manifest().ID
	}
	var (
		conn    *transport.Conn
		welcome *wire.Welcome
	)
	w.until("the node answers", func() bool {
		conn, welcome, err = transport.Dial(w.ctx, w.addresses(usEast)[0], config, hello)
		return !errors.Is(err, context.DeadlineExceeded)
	})
	if err != nil {
		return nil, err
	}
	last := &wire.Request{Seq: 1}
	for _, m := range messages {
		if request, ok := m.(*wire.Request); ok && request.Seq == 1 {
			last.Seq = 2
		}
	}
	for _, m := range append(messages, last) {
		key := ownKey
		if request, ok := m.(*wire.Request); ok {
			key = cmp.Or(request.Key, key)
		}
		conn.Send(wire.Frame{Shard: wire.ShardOf(key, int(welcome.Shards)), Body: m})
	}
	err = conn.Run(func(f wire.Frame) {
		if m, ok := f.Body.(*wire.Reply); ok && m.Seq == 1 {
			reply = m
			conn.Close()
		}
	})
	if reply != nil {
		return reply, nil
	}
	return nil, err
}

// A gateway takes any name for a namespace, so the node must not.
func (w *world) askInNoNamespace() {
	token := w.sign(w.cluster.Manifest(), "", holders["operator"], time.Hour)
	reply, err := w.sendFrames(wire.Hello_CLIENT, token, &wire.Request{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: "nobody/doc/k"})
	if reply.GetError().GetCode() != wire.CodeUnknownNamespace {
		w.Errorf("got %v, %v", reply, err)
	}
}
