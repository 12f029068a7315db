package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/sdkcore/throttle"
	"berth.dev/berth/internal/wire"
)

// maxConnections bounds the connections to each node. HTTP/1.1 needs one for each request under way.
const maxConnections = 4096

// httpCaller is a careful user of net/http, behind a load balancer. It retries by the Go client's own plan.
type httpCaller struct {
	nodes     *balancer
	stop      context.CancelFunc // ends the health checks
	client    http.Client
	tokens    *bearer.Keeper
	keyPrefix string
	requests  atomic.Uint64
	retries   throttle.Budget
}

func newHTTPCaller(urls []string, tokens *bearer.Keeper) *httpCaller {
	checking, stop := context.WithCancel(context.Background())
	nodes := newBalancer(checking, urls, checkEvery)
	return &httpCaller{nodes: nodes, stop: stop, tokens: tokens, keyPrefix: rand.Text()[:12], client: http.Client{Transport: &http.Transport{
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, DisableCompression: true,
		TLSClientConfig: http.DefaultTransport.(*http.Transport).TLSClientConfig,
	}}}
}

func (c *httpCaller) close() {
	c.stop()
	c.client.CloseIdleConnections()
}

func (c *httpCaller) start(ctx context.Context, key, pin string, req client.Request, done func(client.Result, error)) {
	number := c.requests.Add(1)
	intent := attempt.Intent{Op: wire.Op(req.Op), Key: key, Pin: pin, Home: req.Home, Method: req.Method, Body: req.Body, NoCreate: req.NoCreate}
	intent.Replicated = req.Replicated
	if attempt.NeedsIdempotencyKey(intent.Op) {
		intent.IdempotencyKey = c.keyPrefix + strconv.FormatUint(number, 36)
	}
	go func() { done(outcome(c.do(ctx, intent, number))) }()
}

// do starts at the node whose turn it is, and goes on to the next with each retry.
func (c *httpCaller) do(operation context.Context, intent attempt.Intent, turn uint64) *wire.Reply {
	timeout := report.MaxWait
	if deadline, ok := operation.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	ctx, cancel := context.WithCancel(operation)
	defer cancel()
	defer time.AfterFunc(timeout, cancel).Stop() // a flight's deadline has no timer behind it

	c.retries.Earn(clock.Now())
	plan := attempt.New(intent, clock.Now(), timeout, mathrand.Uint64)
	var req wire.Request
	for number := 1; ; number++ {
		plan.Next(&req, clock.Now())
		sent, node := time.Now(), c.nodes.choose(turn+uint64(number))
		reply, err := c.send(ctx, node, &req)
		if err != nil {
			reply = &wire.Reply{Error: plan.Unanswered(wire.CodeUnavailable, err.Error())}
		}
		if f, ok := operation.(*flight); ok && f.TimesBerthCall() {
			f.BerthAttemptTimed(reply.Timing)
		}
		result, failure := outcome(reply)
		recordAttempt(operation, client.Attempt{Number: number, Node: node, Op: client.Op(req.Op), Sent: sent}, result, failure, true)
		if err != nil && ctx.Err() != nil {
			return plan.Abandon(wire.CodeTimeout, "no answer came in time")
		}
		var step attempt.Step
		if neverLeft(err) {
			step = plan.Unsent(clock.Now())
		} else {
			step = plan.AnsweredWithin(&c.retries, reply, clock.Now())
		}
		if step.Result != nil {
			return step.Result
		}
		if !pause(ctx, step.Wait) {
			return plan.Abandon(wire.CodeTimeout, "no time was left for another attempt")
		}
	}
}

func neverLeft(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}

func (c *httpCaller) send(ctx context.Context, node string, req *wire.Request) (*wire.Reply, error) {
	if req.Op == wire.Op_INQUEST {
		// Every unpinned call that gets no answer ends here, even if its actor is alive: HTTP does not say for how long
		// a key has had its actor. The record then shows a stale_actor that no node has sent.
		return &wire.Reply{Error: wire.Errorf(wire.CodeStaleActor, "HTTP has no way to ask for an inquest")}, nil
	}
	method, path, body := route(req)
	url := node + "/v1/namespaces/" + testactor.Namespace + "/actors/" + testactor.NameOf(req.Key) + "/" + req.Key + path
	r, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if err := c.tokens.Authorize(r); err != nil {
		return nil, err
	}
	if req.Id != "" {
		r.Header.Set("Berth-Actor-Id", req.Id)
	}
	if req.Replicated {
		r.Header.Set("Berth-Durability", wire.DurabilityReplicated)
	}
	if req.IdempotencyKey != "" {
		r.Header.Set("Idempotency-Key", req.IdempotencyKey)
		r.GetBody = nil // or net/http would repeat a call on its own, unpinned and unrecorded
	}
	resp, err := c.client.Do(r)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	if resp.Header.Get("Berth-Node-Slow") != "" {
		c.nodes.avoid(node)
	}
	if body, err = io.ReadAll(resp.Body); err != nil {
		return nil, err
	}
	return parseReply(req.Op, resp, body)
}

func route(req *wire.Request) (method, path string, body []byte) {
	switch req.Op {
	case wire.Op_GET_OR_CREATE:
		return http.MethodPut, "", nil
	case wire.Op_LOOKUP:
		return http.MethodGet, "", nil
	case wire.Op_LOOKUP_AUTHORITATIVE:
		return http.MethodGet, "?consistent=true", nil
	case wire.Op_DESTROY:
		return http.MethodDelete, "", []byte("{}") // net/http repeats any request that has a key and no body
	case wire.Op_RESCHEDULE:
		return http.MethodPost, "/reschedule", []byte("{}")
	case wire.Op_MOVE:
		return http.MethodPost, "/move", fmt.Appendf(nil, `{"home":%q}`, req.Home)
	}
	if req.NoCreate {
		return http.MethodPost, "/call/" + req.Method + "?create=false", req.Body
	}
	return http.MethodPost, "/call/" + req.Method, req.Body
}

func parseReply(op wire.Op, resp *http.Response, body []byte) (*wire.Reply, error) {
	reply := &wire.Reply{Id: resp.Header.Get("Berth-Actor-Id"), Home: resp.Header.Get("Berth-Home")}
	failed := resp.StatusCode >= http.StatusMultipleChoices
	if op == wire.Op_CALL && !failed {
		reply.Timing = parseServerTiming(resp.Header.Get("Server-Timing"))
		reply.Body, reply.Replicated = body, resp.Header.Get("Berth-Durability") == wire.DurabilityReplicated
		return reply, nil
	}
	var fields struct {
		ID, Home, Code, Detail, Executed string
		CutOff                           bool `json:"cut_off"`
	}
	if err := json.Unmarshal(body, &fields); err != nil {
		return nil, fmt.Errorf("status %d: %w", resp.StatusCode, err)
	}
	if failed {
		reply.Error = &wire.Error{Code: fields.Code, Detail: fields.Detail, Maybe: fields.Executed != "no", CutOff: fields.CutOff}
	} else {
		reply.Id, reply.Home, reply.Created = fields.ID, fields.Home, resp.StatusCode == http.StatusCreated
	}
	return reply, nil
}

func outcome(reply *wire.Reply) (client.Result, error) {
	result := client.Result{ID: reply.Id, Home: reply.Home, Created: reply.Created, Body: reply.Body, Durability: client.Durability(reply.Durability())}
	if e := reply.Error; e != nil {
		return result, &client.Error{Code: e.Code, Detail: e.Detail, Retryable: e.Retryable(), Maybe: e.Maybe, ID: reply.Id}
	}
	return result, nil
}
