package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

const (
	actors = "/v1/namespaces/default/actors/counter/"
	key    = "default/counter/k"
	id     = "0123456789abcdefghjk"
)

type backend struct {
	Backups

	Connector
	Roster
	Framer
	looks
	got      *wire.Request
	reply    *wire.Reply
	parts    []*wire.Part
	notReady error
}

// openGate is that of `berth dev`, but with no keys.
var openGate, _ = auth.NewGate("test", cluster.Auth{Open: []string{"default"}}, onlyDefault())

func onlyDefault() *namespace.Set {
	namespaces := namespace.NewSet([]string{"default"})
	namespaces.MarkComplete()
	return namespaces
}

func (*backend) Gate() *auth.Gate { return openGate }

func (*backend) Namespaces() *namespace.Set { return nil }

func (*backend) Define(context.Context, *wire.Namespace) ([]string, *wire.Error) { return nil, nil }

func (*backend) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }

func (b *backend) Ready() error { return b.notReady }

func (*backend) Serving() error { return nil }

func (b *backend) Slow() bool { return false }

func (b *backend) Advice() string { return "Wait." }

func (b *backend) Vouch(context.Context, Vouch) ([]string, *wire.Error) { return nil, nil }

func (b *backend) FinishUpgrade(context.Context) ([]string, *wire.Error) { return nil, nil }

func (b *backend) Submit(req *wire.Request, _ gateway.Presence, done func(*wire.Reply)) {
	b.got = req
	go done(b.reply)
}

// do serves a request that net/http has parsed from its bytes.
func (b *backend) do(t *testing.T, line, body string, headers ...string) *httptest.ResponseRecorder {
	t.Helper()
	var text strings.Builder
	fmt.Fprintf(&text, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n", line, len(body))
	for _, h := range headers {
		text.WriteString(h + "\r\n")
	}
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text.String() + "\r\n" + body)))
	if err != nil {
		t.Fatal(err)
	}
	w := httptest.NewRecorder()
	Handler(b, http.HandlerFunc(ok)).ServeHTTP(w, r)
	return w
}

func problemIn(t *testing.T, w *httptest.ResponseRecorder) (p problem) {
	t.Helper()
	if err := json.Unmarshal(w.Body.Bytes(), &p); err != nil || p.Status != w.Code ||
		w.Header().Get("Content-Type") != "application/problem+json" {
		t.Fatalf("not a problem: %d %v %s", w.Code, w.Header(), w.Body)
	}
	return p
}

func TestRequests(t *testing.T) {
	soon := []string{"Idempotency-Key: 7", "Berth-Repeats: soon"}
	pin := []string{"Berth-Actor-Id: " + id}
	for _, c := range []struct {
		line, body string
		headers    []string
		want       *wire.Request
	}{
		{"PUT k", "", nil, &wire.Request{Op: wire.Op_GET_OR_CREATE}},
		{"PUT k", `{"home": "eu-west"}` + "\n", nil, &wire.Request{Op: wire.Op_GET_OR_CREATE, Home: "eu-west"}},
		{"PUT k", `{"tombstone": "0"}`, nil, &wire.Request{Op: wire.Op_GET_OR_CREATE, FailsOver: true}},
		{"PUT k", `{"tombstone": "2"}`, nil, &wire.Request{Op: wire.Op_GET_OR_CREATE, FailsOver: true, Tombstone: 2}},
		{"GET k", "", pin, &wire.Request{Op: wire.Op_LOOKUP}},
		{"GET k?consistent=false", "", nil, &wire.Request{Op: wire.Op_LOOKUP}},
		{"GET k?consistent=true", "", nil, &wire.Request{Op: wire.Op_LOOKUP_AUTHORITATIVE}},
		{"DELETE k", "", pin, &wire.Request{Op: wire.Op_DESTROY, Id: id}},
		{"GET k", "", []string{"Berth-Timeout-Ms: 250"}, &wire.Request{Op: wire.Op_LOOKUP, TimeoutMs: 250}},
		{"GET k", "", []string{"Berth-Timeout-Ms: 60000"}, &wire.Request{Op: wire.Op_LOOKUP, TimeoutMs: 9500}},
		{"POST k/reschedule", "{}", nil, &wire.Request{Op: wire.Op_RESCHEDULE}},
		{"POST k/move", `{"home":"x"}`, pin, &wire.Request{Op: wire.Op_MOVE, Home: "x", Id: id}},
		{"POST k/call/add", "{not json", nil, &wire.Request{Op: wire.Op_CALL, Method: "add", Body: []byte("{not json")}},
		{"POST k/call/add?create=false&home=x", "", nil, &wire.Request{Op: wire.Op_CALL, Method: "add", NoCreate: true, Home: "x"}},
		{"POST k/call/add", "", []string{"idempotency-key: 7"}, &wire.Request{Op: wire.Op_CALL, Method: "add", IdempotencyKey: "7", KeepReceipt: true}},
		{"POST k/call/add", "", soon, &wire.Request{Op: wire.Op_CALL, Method: "add", IdempotencyKey: "7", KeepReceipt: true, BriefReply: true}},
		{"POST k/move", `{"home": "eu"}`, soon, &wire.Request{Op: wire.Op_MOVE, Home: "eu", IdempotencyKey: "7", BriefReply: true}},
		{"DELETE k", "", soon, &wire.Request{Op: wire.Op_DESTROY, IdempotencyKey: "7"}},
	} {
		b := &backend{reply: &wire.Reply{}}
		b.do(t, strings.Replace(c.line, " ", " "+actors, 1), c.body, c.headers...)
		if c.want.IdempotencyKey != "" {
			new(auth.Pass).Confine(c.want)
		}
		if c.want.Op == wire.Op_CALL {
			c.want.Timing = &wire.Timing{Brief: true}
		}
		if c.want.Key = key; !proto.Equal(b.got, c.want) {
			t.Errorf("%s: got %v, want %v", c.line, b.got, c.want)
		}
	}
}

func TestKeysMayHoldAnything(t *testing.T) {
	escaped := map[string]string{`é%2F{"}`: `é/{"}`, "%2e%2E": ".."}
	for _, k := range []string{".", "..", "a/b", "//", "../../x", "k/call/add", "100%", "%2F", "a b+c?d#e", "call", "日本\x00"} {
		escaped[url.PathEscape(k)] = k
	}
	for path, want := range escaped {
		b := &backend{reply: &wire.Reply{}}
		w := b.do(t, "POST "+actors+path+"/call/add", "")
		if w.Code != http.StatusOK || b.got.Key != "default/counter/"+want || b.got.Method != "add" {
			t.Errorf("%s: got %d and %v", path, w.Code, b.got)
		}
	}
}

func TestBadRequestsNeverReachTheBackend(t *testing.T) {
	for _, c := range []struct {
		line, body string
		headers    []string
		status     int
	}{
		{"GET /", "", nil, 404},
		{"GET /v1/namespaces/default/actors/counter", "", nil, 404},
		{"GET /v1/namespaces/default/things/counter/k", "", nil, 404},
		{"DELETE " + actors + "k/", "", nil, 404},
		{"DELETE " + actors + "a/b", "", nil, 404},
		{"POST " + actors + "k/call", "", nil, 404},
		{"POST " + actors + "k/call/add/more", "", nil, 404},
		{"POST /healthz", "", nil, 405},
		{"POST " + actors + "k", "", nil, 405},
		{"GET " + actors + "k/call/add", "", nil, 405},
		{"GET " + actors + "k/connect", "", nil, 426},
		{"PUT /v1/namespaces/default%2Fcounter/actors/a/k", "", nil, 400},
		{"PUT /v1/namespaces/default/actors/counter%2Fa/k", "", nil, 400},
		{"GET " + actors + "k?consistent=yes", "", nil, 400},
		{"GET " + actors + "k?consistent", "", nil, 400},
		{"GET " + actors + "k?strict=true", "", nil, 400},
		{"GET " + actors + "k?consistent=true&consistent=false", "", nil, 400},
		{"GET " + actors + "k?%zz", "", nil, 400},
		{"PUT " + actors + "k?create=false", "", nil, 400},
		{"PUT " + actors + "k", `{"home":`, nil, 400},
		{"PUT " + actors + "k", `{"home":1}`, nil, 400},
		{"PUT " + actors + "k", `{"hom":"x"}`, nil, 400},
		{"PUT " + actors + "k", `{"tombstone":"-1"}`, nil, 400},
		{"POST " + actors + "k/move", `{"home":"x","tombstone":"2"}`, nil, 400},
		{"PUT " + actors + "k", `{}}`, nil, 400},
		{"PUT " + actors + "k", `null`, nil, 400},
		{"PUT " + actors + "k", "", []string{"Berth-Actor-Id: " + id}, 400},
		{"PUT " + actors + "k", strings.Repeat(" ", maxOptions+1), nil, 413},
		{"POST " + actors + "k/move", "", nil, 400},
		{"DELETE " + actors + "k", `{"id":"` + id + `"}`, nil, 400},
		{"DELETE " + actors + "k", "", []string{"Berth-Actor-Id:"}, 400},
		{"DELETE " + actors + "k", "", []string{"Berth-Actor-Id: nonsense"}, 400},
		{"POST " + actors + "k/call/add", "", []string{"Idempotency-Key: a", "Idempotency-Key: b"}, 400},
		{"POST " + actors + "k/call/add", strings.Repeat("x", wire.MaxBody+1), nil, 413},
	} {
		b := &backend{reply: &wire.Reply{}}
		w := b.do(t, c.line, c.body, c.headers...)
		if p := problemIn(t, w); p.Status != c.status || p.Retryable || p.Executed != "no" || b.got != nil {
			t.Errorf("%s %.20s: got %+v, and the backend got %v", c.line, c.body, p, b.got)
		}
		if (w.Header().Get("Allow") != "") != (c.status == 405) {
			t.Errorf("%s: Allow is %q", c.line, w.Header().Get("Allow"))
		}
	}
}

func TestBodyOfUnknownLengthIsBounded(t *testing.T) {
	for size, want := range map[int]int{wire.MaxBody: 200, wire.MaxBody + 1: 413} {
		w := httptest.NewRecorder()
		body := io.MultiReader(strings.NewReader(strings.Repeat("x", size)))
		Handler(&backend{reply: &wire.Reply{}}, nil).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost"+actors+"k/call/add", body))
		if w.Code != want {
			t.Errorf("%d bytes: got %d, want %d", size, w.Code, want)
		}
	}
}

func TestResponses(t *testing.T) {
	long := `{"text":"` + strings.Repeat("x", 100) + `"}`
	found := `{"id":"` + id + `","home":"eu-west"}` + "\n"
	for _, c := range []struct {
		line        string
		created     bool
		status      int
		media, body string
	}{
		{"PUT k", true, 201, "json", found},
		{"PUT k", false, 200, "json", found},
		{"GET k", false, 200, "json", found},
		{"POST k/reschedule", false, 200, "json", found},
		{"DELETE k", false, 200, "json", `{"id":"` + id + `"}` + "\n"},
		{"POST k/call/add", true, 200, "json", `{"count":1}`},
		{"POST k/call/add", false, 200, "json", long},
		{"POST k/call/add", false, 200, "octet-stream", "<html>"},
		{"POST k/call/add", false, 200, "octet-stream", ""},
	} {
		b := &backend{reply: &wire.Reply{Id: id, Home: "eu-west", Host: "h1", Generation: 7, Created: c.created, Body: []byte(c.body)}}
		w := b.do(t, strings.Replace(c.line, " ", " "+actors, 1), "")
		h := w.Header()
		if w.Code != c.status || h.Get("Content-Type") != "application/"+c.media || w.Body.String() != c.body ||
			h.Get("Berth-Actor-Id") != id || h.Get("Berth-Generation") != "7" || h.Get("Berth-Home") != "eu-west" || h.Get("Berth-Host") != "h1" {
			t.Errorf("%s: got %d %v %s", c.line, w.Code, h, w.Body)
		}
	}
}

func TestErrorsAreAsDocumented(t *testing.T) {
	doc, err := os.ReadFile("../../../docs/openapi.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for code := range statuses {
		b := &backend{reply: &wire.Reply{Id: id, Error: &wire.Error{Code: code, Detail: "why", Maybe: true}}}
		w := b.do(t, "POST "+actors+"k/call/add", "")
		p := problemIn(t, w)
		if p.Detail != "why" || p.Executed != "maybe" || w.Header().Get("Berth-Actor-Id") != id ||
			(w.Header().Get("Retry-After") != "") != (p.Status == 429 || p.Status == 503) {
			t.Errorf("%s: got %+v with %v", code, p, w.Header())
		}
		row := fmt.Sprintf("| %d | `%s` | %s |", p.Status, p.Code, map[bool]string{true: "yes", false: "no"}[p.Retryable])
		if !strings.Contains(string(doc), row) {
			t.Errorf("openapi.yaml has no row %s", row)
		}
	}
}

func TestACreateIsToldWhichTombstoneToName(t *testing.T) {
	b := &backend{reply: &wire.Reply{Binding: &wire.Binding{Version: 2, Destroyed: true}, Error: &wire.Error{Code: wire.CodeConfirmActor}}}
	w := b.do(t, "PUT "+actors+"k", `{"tombstone":"0"}`)
	if w.Code != http.StatusConflict || !strings.Contains(w.Body.String(), `"tombstone":"2"`) {
		t.Fatalf("it does not name the tombstone: %d %s", w.Code, w.Body)
	}
}

func TestProbes(t *testing.T) {
	b := &backend{}
	for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
		if w := b.do(t, "GET "+path, ""); w.Code != 200 {
			t.Errorf("%s: got %d", path, w.Code)
		}
	}
	b.notReady = errors.New("catching up")
	if p := problemIn(t, b.do(t, "GET /readyz", "")); p.Status != 503 || p.Detail != "catching up. Wait." {
		t.Errorf("got %+v", p)
	}
	if w := b.do(t, "GET /servingz", ""); w.Code != 200 {
		t.Errorf("a node that serves, but is not ready, answers /servingz with %d", w.Code)
	}
}

func (*backend) Usage(string) wire.Use { return wire.Use{} }

func (*backend) Cluster() *cluster.Cluster { return new(cluster.Cluster) }
