package httpapi

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// ownPrefix starts the names of the parameters that are Berth's. All the others are the actor's.
const ownPrefix = "berth-"

// A browser that offers both of these subprotocols can tell, as its socket opens, whether that is only to be refused.
const protocolAccepted, protocolRefused = "berth.accepted", "berth.refused"

// Connector opens WebSockets.
type Connector interface {
	// Gate says who may do what.
	Gate() *auth.Gate
	// Connect is sockets.Sockets.Open, for any goroutine.
	Connect(req *wire.Request, query string, client sockets.Client) Socket
}

// Socket is a sockets.Socket that any goroutine may use.
type Socket interface {
	Say(data []byte, text bool)
	Close(code uint32, reason string)
	Drop()
}

// GoClientHandler serves only the routes for which the Go client uses HTTP: WebSockets, and tasks' output.
func GoClientHandler(b Backend) http.Handler {
	return &handler{backend: b, connector: b, gate: b.Gate(), routes: withTwins(append(slices.Clone(socketRoutes), outputRoute))}
}

// serveSocket asks the actor first, so that a refusal can be an HTTP error.
func (h *handler) serveSocket(w http.ResponseWriter, r *http.Request, t target) {
	if !wantsSocket(r) {
		setHeader(w, "Upgrade", "websocket")
		setHeader(w, "Sec-WebSocket-Version", "13")
		refuse(w, wire.Errorf(codeUpgradeRequired, "this route takes only a WebSocket, of version 13 and with all the headers that RFC 6455 asks for"))
		return
	}
	req, query, err := parseConnect(r, t)
	if err == nil {
		err = t.pass.NeedHome(req)
	}
	if err != nil {
		refuseSocket(w, r, err)
		return
	}
	t.pass.Confine(req)
	client := newSocket(backlogOf(t.namespace))
	client.meter, client.linger = meterOf(r), lingerAs(r)
	if subject := t.pass.Caller(false).Subject; subject.Name != "" {
		client.recipient = recipient{subject: subject}
	}
	// Heartbeats let a client that cannot see pings, such as a browser, notice a vanished node in about 6 s, and not when TCP gives up.
	// They are off by default because they come among the actor's messages. A client that takes them out should ask, as the TypeScript SDK does.
	// Each idle socket then costs a small write every 2 s, which was not measured (journal/socket-failures.md).
	client.heartbeats, _ = strconv.ParseBool(r.URL.Query().Get(ownPrefix + "heartbeat")) // false if it is absent
	offered := tokensOf(r.Header, "Sec-WebSocket-Protocol")
	client.marksClose, client.takesPieces = slices.Contains(offered, wire.MarkCloses), slices.Contains(offered, protocolPieces)
	pinned := req.Id != ""
	actor := h.connector.Connect(req, query, client)
	reply := <-client.opened
	if !pinned && reply.Error.GetCode() == wire.CodeStaleActor {
		// The pin was the node's own. A client would take it for its caller's, and not go on to the key's next actor.
		reply = &wire.Reply{Id: reply.Id, Error: &wire.Error{
			Code: wire.CodeUnavailable, Detail: "the actor was destroyed while the socket was opened", Maybe: reply.Error.Maybe,
		}}
	}
	if setActorHeaders(w, reply); reply.Error != nil {
		refuseSocket(w, r, reply.Error)
		client.end()
	} else if conn, err := accept(w, r, protocolAccepted); err != nil {
		actor.Close(wire.CloseAbnormal, "")
		client.end()
	} else {
		client.gate = h.gate
		watch := h.gate.Watch(t.pass, t.namespace, func(why *wire.Error) {
			code := uint32(wire.CloseUnauthenticated)
			if wire.Blocked(why.Code) {
				code = wire.CloseBlocked
			}
			client.lapse.Store(&wire.Post{Code: code, Reason: wire.CloseReason(why)})
			actor.Close(code, wire.CloseReason(why))
			client.Close(code, wire.CloseReason(why))
		})
		pass, namespace := t.pass, t.namespace
		pace := func() time.Duration { return h.gate.Pace(pass, namespace) }
		client.run(conn, &paced{&refreshable{actor, client, watch}, client, pace, h.gate}, func() {
			watch.Stop()
			client.end()
		})
	}
}

// lingerAs returns a way to count one more connection for a request's caller, or nil if connections are not counted.
func lingerAs(r *http.Request) func() (release func()) {
	c := connOf(r)
	if c == nil {
		return nil
	}
	caller := c.caller.Load()
	if caller == nil {
		return nil
	}
	return func() func() {
		c.tenants.Keep(*caller)
		return func() { c.tenants.Disconnect(*caller) }
	}
}

// paced holds a client's messages to its subject's rate. Nothing more is read from the client meanwhile.
type paced struct {
	Socket
	client *socket
	pace   func() time.Duration
	gate   *auth.Gate
}

// currentPoll is how often a socket that has a message looks whether its node knows again whom operators have stopped.
const currentPoll = 50 * time.Millisecond

func (s *paced) Say(data []byte, text bool) {
	if wait := s.pace(); wait > 0 {
		s.client.pause(wait)
	}
	for !s.gate.Current() {
		if open := s.client.pause(currentPoll); !open {
			s.client.Handled(len(data))
			return
		}
	}
	s.Socket.Say(data, text)
}

// wantsSocket asks for the whole of RFC 6455's handshake. The library would refuse less only once the actor had been told, and in plain text.
func wantsSocket(r *http.Request) bool {
	h := r.Header
	key, err := base64.StdEncoding.DecodeString(h.Get("Sec-WebSocket-Key"))
	return r.ProtoAtLeast(1, 1) && strings.EqualFold(h.Get("Upgrade"), "websocket") && slices.Contains(tokensOf(h, "Connection"), "upgrade") &&
		h.Get("Sec-WebSocket-Version") == "13" && err == nil && len(key) == 16 && len(h.Values("Sec-WebSocket-Key")) == 1
}

func tokensOf(h http.Header, name string) []string {
	tokens := strings.Split(strings.ToLower(strings.Join(h.Values(name), ",")), ",")
	for i, token := range tokens {
		tokens[i] = strings.TrimSpace(token)
	}
	return tokens
}

// refreshable takes new tokens out of a client's messages. The actor never sees one.
type refreshable struct {
	Socket
	client *socket
	watch  *auth.Watch
}

func (s *refreshable) Say(data []byte, text bool) {
	token, refreshes := bytes.CutPrefix(data, []byte(wire.RefreshPrefix))
	if !refreshes || !text {
		s.Socket.Say(data, text)
		return
	}
	s.client.Handled(len(data))
	if s.client.meter.payForToken() {
		_ = s.watch.Refresh(string(token)) // a failure has closed the socket
	}
}

// refusalTime is how long a client that is refused has to answer the close. It may be a stranger, and no message precedes the close.
const refusalTime = 5 * time.Second

// refuseSocket answers with a problem, or with berth-refusal=close opens the socket only to close it. A page can read a close's reason,
// but nothing of a failed handshake. That is off by default because the socket seems to open. Ask for it in a browser (journal/opt-ins.md).
func refuseSocket(w http.ResponseWriter, r *http.Request, why *wire.Error) {
	if r.URL.Query().Get(ownPrefix+"refusal") != "close" {
		refuse(w, why)
		return
	}
	code := uint32(wire.CloseRefused)
	if why.Retryable() && why.Code != wire.CodeStaleActor { // the same URL has the same pin
		code = wire.CloseTryLater
	}
	if conn, err := accept(w, r, protocolRefused); err == nil {
		defer conn.Close()
		defer time.AfterFunc(refusalTime, func() { _ = conn.Close() }).Stop()
		if sendClose(conn, code, wire.CloseReason(why)) == nil {
			drain(conn)
		}
	}
}

// parseConnect returns the request, and the query without Berth's own parameters.
func parseConnect(r *http.Request, t target) (*wire.Request, string, *wire.Error) {
	key, badName := t.joinedKey()
	query, err := splitQuery(r.URL.RawQuery)
	switch {
	case badName != nil:
		return nil, "", badName
	case len(r.URL.RawQuery) > wire.MaxQuery:
		return nil, "", wire.Errorf(wire.CodeTooLarge, "the query exceeds %d bytes", wire.MaxQuery)
	case err != nil:
		return nil, "", badRequest("the query is malformed")
	}
	req := &wire.Request{Op: wire.Op_CALL, Key: key, TimeoutFrom: int64(arrivalOf(r))}
	if err := parseHeaders(r.Header, req); err != nil {
		return nil, "", err
	}
	for name, values := range query {
		own, ours := strings.CutPrefix(name, ownPrefix)
		if !ours {
			continue
		}
		delete(query, name)
		switch create, notBool := strconv.ParseBool(values[0]); {
		case len(values) > 1:
			return nil, "", badRequest("the parameter %.64q is given twice", name)
		case name == tokenParameter, own == "heartbeat" && notBool == nil:
		case own == "home":
			req.Home = values[0]
		case own == "create" && notBool == nil:
			req.NoCreate = !create
		case own == "actor-id" && wire.ValidID(values[0]):
			req.Id = values[0]
		case own != "refusal" || values[0] != "close":
			return nil, "", badRequest("the parameter %.64q is unknown, or cannot have that value", name)
		}
	}
	deductUpload(r, req)
	return req, query.Encode(), nil
}
