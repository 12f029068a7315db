package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/propagation"

	"berth.dev/berth/client"
)

// giveUp is well past the promised 10 s, so that a late answer is seen to be late.
const giveUp = 15 * time.Second

var web = &http.Client{Timeout: giveUp, Transport: &pools{}}

// pools keeps each node's connections apart. On a starved machine, thousands of requests queue for ever at the lock of one pool.
type pools struct {
	tls    *tls.Config
	byHost sync.Map
}

func (p *pools) RoundTrip(request *http.Request) (*http.Response, error) {
	pool, ok := p.byHost.Load(request.URL.Host)
	if !ok {
		pool, _ = p.byHost.LoadOrStore(request.URL.Host, &http.Transport{MaxIdleConnsPerHost: 256, TLSClientConfig: p.tls})
	}
	// Go repeats a GET whose old connection breaks. If it then cannot dial, the request has been sent all the same.
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	response, err := pool.(*http.Transport).RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if connected.Load() && dialFailed(err) {
		err = errors.New("the connection broke, and then: " + err.Error())
	}
	return response, err
}

func dialFailed(err error) bool {
	failed, ok := errors.AsType[*net.OpError](err)
	return ok && failed.Op == "dial"
}

// A recorder sends requests, and keeps each with its answer.
type recorder struct {
	*cluster
	clients map[string]*client.Client
	tokens  map[string]string // by subject

	mu sync.Mutex
	record

	releasing sync.Mutex // held while an operator releases actors
}

func (r *recorder) now() moment { return since(r.epoch) }

// enter numbers a request that is about to be sent.
func (r *recorder) enter(request op) *op {
	o := &request
	r.mu.Lock()
	r.Ops = append(r.Ops, o)
	o.N = len(r.Ops)
	if o.Repeats != 0 {
		o.repeated = r.Ops[o.Repeats-1]
	}
	r.mu.Unlock()
	o.Start = r.now()
	return o
}

func (r *recorder) send(request op) *op {
	o := r.enter(request)
	switch {
	case o.Stream != nil:
		o.answer = r.stream(o)
	case o.Node == "":
		o.answer = r.overGo(o)
	default:
		o.answer = r.overHTTP(o)
	}
	o.End = r.now()
	o.Maybe = o.Maybe && !o.Expires // it can never have started, which the checker then holds Berth to
	o.Run, o.Owing = strings.CutSuffix(o.Run, owing)
	return o
}

func (o *op) method() string { return o.original().Kind }

func (o *op) body() []byte {
	o = o.original()
	return mustJSON(input{Op: o.N, Work: o.Work, Fail: o.Kind == fail, Deeds: o.Deeds})
}

func (o *op) idempotencyKey() string {
	if !o.Keyed {
		return ""
	}
	return "audit-" + strconv.Itoa(cmp.Or(o.Borrows, o.first()))
}

var goOps = map[string]client.Op{
	add: client.OpCall, get: client.OpCall, fail: client.OpCall,
	create: client.OpGetOrCreate, lookup: client.OpLookup, consistent: client.OpLookupAuthoritative,
	destroy: client.OpDestroy, move: client.OpMove, reschedule: client.OpReschedule,
}

func (r *recorder) overGo(o *op) answer {
	ctx, cancel := context.WithTimeout(context.Background(), giveUp)
	defer cancel()
	request := client.Request{Op: goOps[o.Kind], Home: o.To, NoCreate: o.NoCreate, IdempotencyKey: o.idempotencyKey()}
	if o.call() {
		request.Method, request.Body = o.method(), o.body()
	}
	return goAnswer(r.ref(o).Do(o.traced(ctx), request))
}

func (r *recorder) ref(o *op) client.Ref {
	name, key, _ := strings.Cut(o.Key, "/")
	return r.clients[o.DC].Actor("default", name, key).Pin(o.Pin)
}

func answerOf(problem *client.Error) answer {
	return answer{Code: problem.Code, Detail: problem.Detail, Retryable: problem.Retryable, Maybe: problem.Maybe, ID: problem.ID}
}

func goAnswer(result client.Result, err error) answer {
	if problem, ok := errors.AsType[*client.Error](err); ok {
		return answerOf(problem)
	} else if err != nil {
		return answer{Code: malformed, Detail: err.Error(), Maybe: true}
	}
	return answer{ID: result.ID, Home: result.Home, Host: result.Host, Created: result.Created, Generation: result.Generation, Run: runIn(result.Body)}
}

func runIn(reply []byte) string { return strings.Trim(string(reply), "\"\n") }

func (r *recorder) overHTTP(o *op) answer {
	request, err := r.httpRequest(o)
	if err != nil {
		return answer{Code: malformed, Detail: err.Error()}
	}
	timeout := giveUp
	if o.HangsUp {
		timeout = o.Timeout + 200*time.Millisecond
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var written atomic.Int64
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { written.Store(int64(r.now())) }}
	response, err := web.Do(request.WithContext(httptrace.WithClientTrace(ctx, trace)))
	o.Written = moment(written.Load())
	if err != nil {
		return unanswered(err)
	}
	defer response.Body.Close()
	return readAnswer(o, response)
}

func unanswered(err error) answer {
	if dialFailed(err) {
		return answer{Code: notSent, Detail: err.Error(), Retryable: true}
	}
	return answer{Code: noAnswer, Detail: err.Error(), Retryable: true, Maybe: true}
}

// url is that of the op's key at its node.
func (r *recorder) url(o *op) string {
	var base string
	for _, n := range r.nodes[o.DC] {
		if n.Name == o.Node {
			base = n.URL
		}
	}
	name, key, _ := strings.Cut(o.Key, "/")
	return base + "/v1/namespaces/default/actors/" + name + "/" + url.PathEscape(key)
}

func (r *recorder) httpRequest(o *op) (*http.Request, error) {
	method, tail, body := http.MethodPost, "", []byte(nil)
	if o.To != "" {
		body = fmt.Appendf(nil, `{"home":%q}`, o.To)
	}
	switch o.Kind {
	case create:
		method = http.MethodPut
	case lookup:
		method = http.MethodGet
	case consistent:
		method, tail = http.MethodGet, "?consistent=true"
	case destroy:
		method = http.MethodDelete
	case move, reschedule:
		tail = "/" + o.Kind
	default:
		tail, body = fmt.Sprintf("/call/%s?create=%t", o.method(), !o.NoCreate), o.body()
		if o.To != "" {
			tail += "&home=" + o.To
		}
	}
	request, err := http.NewRequest(method, r.url(o)+tail, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if o.Pin != "" {
		request.Header.Set("Berth-Actor-Id", o.Pin)
	}
	if o.Timeout != 0 {
		request.Header.Set("Berth-Timeout-Ms", strconv.FormatInt(o.Timeout.Milliseconds(), 10))
	}
	if o.Subject != "" {
		request.Header.Set("Authorization", "Bearer "+r.tokens[o.Subject])
	}
	propagation.TraceContext{}.Inject(o.traced(context.Background()), propagation.HeaderCarrier(request.Header))
	if o.Keyed {
		// Under its canonical name, net/http would take this as leave to repeat the request unrecorded.
		request.Header[strings.ToLower("Idempotency-Key")] = []string{o.idempotencyKey()}
	}
	return request, nil
}

var statusOf = map[string]int{
	"unknown_home": 400, "not_found": 404, "unknown_actor_name": 404, "stale_actor": 409, "state_lost": 410, "actor_error": 422, "overloaded": 429,
	"unavailable": 503, "no_majority": 503, "no_host": 503, "actor_timeout": 504, "timeout": 504, "stream_broken": 503, "parts_lost": 409, keyReused: 409, held: 503,
}

func readHeaders(header http.Header) answer {
	a := answer{ID: header.Get("Berth-Actor-Id"), Home: header.Get("Berth-Home"), Host: header.Get("Berth-Host")}
	a.Generation, _ = strconv.ParseUint(header.Get("Berth-Generation"), 10, 64) // the checker misses it where it is due
	return a
}

func readAnswer(o *op, response *http.Response) answer {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return unanswered(err)
	}
	a := readHeaders(response.Header)
	succeeded := response.StatusCode == http.StatusOK || response.StatusCode == http.StatusCreated
	var fields struct{ ID, Home string }
	switch {
	case succeeded && o.call():
		a.Run = runIn(body)
		return a
	case succeeded && json.Unmarshal(body, &fields) == nil:
		a.ID, a.Home, a.Created = fields.ID, fields.Home, response.StatusCode == http.StatusCreated
		return a
	}
	if problem := readProblem(body, a.ID); statusOf[problem.Code] == response.StatusCode && response.Header.Get("Content-Type") == "application/problem+json" {
		return problem
	}
	return answer{Code: malformed, Detail: fmt.Sprintf("%d %s", response.StatusCode, body), Maybe: true}
}

func readProblem(body []byte, id string) answer {
	var fields struct {
		Status                 int
		Code, Detail, Executed string
		Retryable              *bool
	}
	if json.Unmarshal(body, &fields) != nil || fields.Retryable == nil || fields.Executed != "no" && fields.Executed != "maybe" || statusOf[fields.Code] != fields.Status {
		return answer{Code: malformed, Detail: string(body), Maybe: true}
	}
	return answer{Code: fields.Code, Detail: fields.Detail, Retryable: *fields.Retryable, Maybe: fields.Executed == "maybe", ID: id}
}
