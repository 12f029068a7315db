package client

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
)

var webHello = &wire.Hello{Role: wire.Hello_WEB}

// Connect opens a Socket to the actor, creating or waking it if needed. The actor sees the query, and may refuse.
// It takes the options [Home] and [NoCreate], and fails with an [*Error]. Once it has returned, ctx no longer matters.
//
// It is retried like any request, but each attempt is a connection of its own. So if one gets no answer, the actor's
// hook may run for that as well as for the Socket. No message comes from such a connection, and its close hook runs later.
func (r Ref) Connect(ctx context.Context, query url.Values, options ...Option) (*Socket, error) {
	intent, err := r.intent(with(Request{Op: OpCall}, options))
	if err != nil {
		return nil, err
	}
	intent.Op = wire.Op_GET_OR_CREATE // which is planned alike: it has no idempotency key, and may simply be repeated
	k := &connect{Ref: r, intent: intent, query: query, plan: attempt.New(intent, clock.Now(), timeLeft(ctx), rand.Uint64), tries: map[*link]int{}}
	ctx, cancel := context.WithTimeout(ctx, k.plan.Deadline()-clock.Now())
	defer cancel()
	defer context.AfterFunc(r.client.life, cancel)()
	return k.pursue(ctx)
}

// connect is one Connect under way.
type connect struct {
	Ref
	intent attempt.Intent
	query  url.Values
	plan   attempt.Plan
	tries  map[*link]int
}

// pursue leaves creating to a request of its own. An attempt that was given up on could otherwise bring back a key that has been destroyed since.
func (k *connect) pursue(ctx context.Context) (*Socket, error) {
	mayCreate, absent := k.pin == "" && !k.intent.NoCreate, false
	if mayCreate {
		_, err := k.Lookup(ctx) // this is local, which a get-or-create may not be
		if absent = errors.Is(err, ErrNotFound); err != nil && !absent {
			return nil, k.blame(err)
		}
	}
	for {
		if absent {
			if _, err := k.GetOrCreate(ctx, Home(k.intent.Home)); err != nil {
				return nil, k.blame(err)
			}
		}
		socket, refusal := k.attempt(ctx)
		if socket != nil {
			return socket, nil
		}
		if absent = mayCreate && refusal.Error.Code == wire.CodeNotFound; absent {
			refusal.Error = wire.Errorf(wire.CodeUnavailable, "the actor was destroyed meanwhile")
		}
		step := k.plan.Answered(refusal, clock.Now())
		overload := refusal.Error.Code == wire.CodeOverloaded && !k.plan.InDoubt()
		if ctx.Err() == nil && (step.Result != nil || overload && !k.client.retries.Spend(clock.Now())) {
			_, err := outcome(refusal, nil)
			return nil, k.blame(err)
		}
		select {
		case <-time.After(step.Wait):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, k.blame(k.cutShort(ctx))
		}
	}
}

// blame makes an error speak of all the attempts at the connect, and of nothing else.
func (k *connect) blame(err error) error {
	if e, ok := errors.AsType[*Error](err); ok {
		e.Maybe = k.plan.InDoubt()
		if e.Code == ErrCanceled.Code && k.client.life.Err() != nil {
			e.Code, e.Detail, e.cause = ErrClosed.Code, "the client is closed", nil
		}
	}
	return err
}

func (k *connect) cutShort(ctx context.Context) *Error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return &Error{Code: ErrCanceled.Code, Detail: "the context was canceled", ID: k.pin, cause: ctx.Err()}
	}
	return &Error{Code: wire.CodeTimeout, Detail: "no answer came in time", Retryable: true, ID: k.pin, cause: ctx.Err()}
}

// choose spreads sockets over the healthy nodes that have been tried least. One that leads nothing comes last, since it may be stopping.
func (k *connect) choose() (*link, *presence) {
	type choice struct {
		*link
		*presence
	}
	var best []choice
	least := 0
	for _, n := range k.client.nodes() {
		l, present := n.link.Load(), n.presence.Load()
		if !l.healthy() {
			continue
		}
		rank := 2 * k.tries[l]
		if !l.leadsAny() {
			rank++
		}
		if best == nil || rank < least {
			best, least = []choice{{l, present}}, rank
		} else if rank == least {
			best = append(best, choice{l, present})
		}
	}
	if best == nil {
		return nil, nil
	}
	chosen := best[k.client.sockets.Add(1)%uint32(len(best))]
	k.tries[chosen.link]++
	return chosen.link, chosen.presence
}

// attempt returns a Socket, or else a reply with an error.
func (k *connect) attempt(ctx context.Context) (*Socket, *wire.Reply) {
	c := k.client
	token, err := c.tokens.Token(ctx)
	if err != nil {
		return nil, &wire.Reply{Error: &wire.Error{Code: wire.CodeUnauthenticated, Detail: err.Error()}}
	}
	l, present := k.choose()
	if l == nil {
		return nil, &wire.Reply{Error: wire.Errorf(wire.CodeUnavailable, "no node can be reached")}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		c.awaitLoss(ctx, l)
		cancel()
	}()
	way, _, err := transport.Dial(ctx, l.address, c.tls, webHello)
	if err != nil {
		return nil, &wire.Reply{Error: &wire.Error{Code: wire.CodeUnavailable, Detail: err.Error()}}
	}

	var req wire.Request
	k.plan.Next(&req, clock.Now())
	header := http.Header{"Berth-Timeout-Ms": {strconv.Itoa(int(req.TimeoutMs))}}
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	shake := &handshake{conn: wire.SocketConn{Conn: way.Stream()}}
	controls := newControls(shake.conn)
	//nolint:bodyclose // it is in memory
	conn, response, err := websocket.Dial(ctx, k.address(), &websocket.DialOptions{
		HTTPClient: &http.Client{Transport: shake}, HTTPHeader: header, Subprotocols: []string{wire.MarkCloses},
		OnPingReceived: controls.onPing,
	})
	if err == nil {
		return c.newSocket(ctx, conn, controls, present, response.Header, token), nil
	}
	_ = shake.conn.Close() // it may be closed already
	if shake.refusal == nil {
		return nil, &wire.Reply{Id: k.pin, Error: &wire.Error{Code: wire.CodeUnavailable, Detail: "lost touch with " + l.address, Maybe: true}}
	}
	if shake.refusal.Error.Code == wire.CodeUnauthenticated {
		c.tokens.Doubt()
	}
	return nil, shake.refusal
}

func (k *connect) address() string {
	all := url.Values{"berth-home": {k.intent.Home}}
	if maps.Copy(all, k.query); k.pin != "" {
		all.Set("berth-actor-id", k.pin)
	} else {
		all.Set("berth-create", "false")
	}
	namespace, name, key := wire.SplitKey(k.key)
	return "ws://localhost/v1/namespaces/" + namespace + "/actors/" + name + "/" + url.PathEscape(key) + "/connect?" + all.Encode()
}

// handshake makes one request on a connection. It reads a refusal itself, since the library keeps only its first KiB.
type handshake struct {
	conn    net.Conn
	refusal *wire.Reply
}

func (h *handshake) RoundTrip(r *http.Request) (*http.Response, error) {
	once := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return h.conn, nil }}
	response, err := once.RoundTrip(r)
	if err != nil || response.StatusCode == http.StatusSwitchingProtocols {
		return response, err
	}
	var problem struct {
		Code, Detail, Executed string
		CutOff                 bool `json:"cut_off"`
	}
	if json.NewDecoder(response.Body).Decode(&problem) == nil {
		h.refusal = &wire.Reply{
			Id:    response.Header.Get("Berth-Actor-Id"),
			Error: &wire.Error{Code: problem.Code, Detail: problem.Detail, Maybe: problem.Executed != "no", CutOff: problem.CutOff},
		}
	}
	return response, nil
}
