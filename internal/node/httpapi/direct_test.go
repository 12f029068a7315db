package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// echo is a backend that answers with the request's body, under the key as its host's name.
type echo struct {
	backend
	timeoutFrom atomic.Int64
	held        chan func() // takes the answers to calls of the method "hold"
}

func (e *echo) Submit(req *wire.Request, _ gateway.Presence, done func(*wire.Reply)) {
	e.timeoutFrom.Store(req.TimeoutFrom)
	answer := func() { done(&wire.Reply{Id: id, Host: req.Key, Generation: 1, Body: req.Body}) }
	if req.Method == "hold" {
		e.held <- answer
	} else {
		answer()
	}
}

// directWire is one connection to a server, whose first request has been answered.
type directWire struct {
	*testing.T
	net.Conn
	server    *http.Server
	listener  *datedListener
	backend   *echo
	responses *bufio.Reader
	direct    atomic.Bool // the last request was served directly
}

func dialDirect(t *testing.T) *directWire {
	t.Helper()
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	w := &directWire{T: t, listener: &datedListener{Listener: tcp}, backend: &echo{held: make(chan func(), 1)}}
	h := Handler(w.backend, nil)
	w.server = NewServer(http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
		_, direct := to.(*directCall)
		w.direct.Store(direct)
		h.ServeHTTP(to, r)
	}))
	t.Cleanup(func() { _ = w.server.Close() })
	go func() {
		_ = w.server.Serve(Guard(w.listener, nil, limit.NewTenants(8, func(string) *wire.Limits { return nil })))
	}()
	if w.Conn, err = net.Dial("tcp", tcp.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = w.Close() })
	w.responses = bufio.NewReader(w.Conn)
	w.untilDirect()
	return w
}

func post(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s", actors+path, len(body), headers, body)
}

// untilDirect makes calls until one is served directly. One that follows its predecessor very closely may still go to net/http.
func (w *directWire) untilDirect() {
	w.Helper()
	for range 1000 {
		w.send(post("k/call/add", "", ""))
		w.read()
		time.Sleep(time.Millisecond)
		if w.direct.Load() {
			return
		}
	}
	w.Fatal("no call was served directly")
}

func (w *directWire) send(text string) { _, _ = io.WriteString(w.Conn, text) } // a failure shows in the read

type plainResponse struct {
	status int
	header http.Header
	body   string
	closes bool
}

func (w *directWire) read() plainResponse {
	w.Helper()
	response, err := http.ReadResponse(w.responses, nil)
	if err != nil {
		w.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.Header.Get("Date") == "" {
		w.Fatalf("the response has the headers %v, and its body ends with %v", response.Header, err)
	}
	response.Header.Del("Date")
	return plainResponse{response.StatusCode, response.Header, string(body), response.Close}
}

func TestACallServedDirectlyIsAnsweredAsByNetHTTP(t *testing.T) {
	direct, usual := dialDirect(t), dialDirect(t)
	long := strings.Repeat("x", 20_000)
	for _, c := range []struct{ path, headers, body string }{
		{"k/call/add", "connection: Keep-Alive\r\n", `{"a": 1}`},
		{"k/call/add", "", long},
		{"a%2Fb%0D%0AX-Injected:%201/call/add?create=false", "", ""},
		{"k/call/add", "Authorization: Bearer bad\r\n", long},
		{"k/call/add", "Origin: https://elsewhere.example\r\n", "unread"},
		{"k/call/add", "Idempotency-Key: a\r\nIdempotency-Key: b\r\n", long},
		{"k/move", "", `{"home": "eu-west"}`},
		{"k/nothing", "", ""},
		{"k", "", ""},
	} {
		direct.send(post(c.path, c.headers, c.body))
		usual.send(post(c.path, c.headers+"Empty:\r\n", c.body))
		got, want := direct.read(), usual.read()
		if !direct.direct.Load() || usual.direct.Load() {
			t.Fatalf("%s %q: one should be served directly, and the other not", c.path, c.headers)
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s %q: got %.300v, want %.300v", c.path, c.headers, got, want)
		}
	}
}

func TestADirectCallsTimeoutCountsFromItsFirstByte(t *testing.T) {
	w := dialDirect(t)
	for _, arrived := range []time.Duration{clock.Now() + time.Hour, clock.Now() + 2*time.Hour} {
		w.listener.arrived.Store(int64(arrived))
		w.send(post("k/call/add", "", ""))
		w.read()
		if got := time.Duration(w.backend.timeoutFrom.Load()); got != arrived || !w.direct.Load() {
			t.Errorf("the timeout counts from %v, want %v", got, arrived)
		}
	}
	w.listener.arrived.Store(int64(clock.Now() - wire.MaxTimeout))
	w.send(post("k/call/add", "", ""))
	if got := w.read().status; got != http.StatusGatewayTimeout {
		t.Errorf("an abandoned call got %d", got)
	}
}

// A call that is hidden in another request's body must never be served, however the bytes are cut.
func TestABodyIsNeverTakenForACall(t *testing.T) {
	hidden := post("hidden/call/add", "", "")
	first, outer := post("k/call/add", "", "first"), post("k/call/add", "", hidden)
	w := dialDirect(t)
	for _, cut := range []int{1, 3, 20, len(outer) - len(hidden) - 2, len(outer) - len(hidden)} {
		w.send(first + outer[:cut])
		if got := w.read().body; got != "first" {
			t.Fatalf("cut at %d: the first call got %q", cut, got)
		}
		time.Sleep(5 * time.Millisecond) // so that the rest is usually read by itself
		w.send(outer[cut:])
		if got := w.read().body; got != hidden {
			t.Fatalf("cut at %d: the second call got %q", cut, got)
		}
		w.untilDirect()
	}
}

func TestAStoppingServerFinishesADirectCall(t *testing.T) {
	w := dialDirect(t)
	w.send(post("k/call/hold", "", "answer"))
	answer := <-w.backend.held
	if err := w.server.Shutdown(t.Context()); err != nil || !Closing() {
		t.Errorf("Shutdown returned %v, and Closing %v", err, Closing())
	}
	answer()
	if got := w.read(); got.body != "answer" || !got.closes {
		t.Errorf("got %v", got)
	}
	if _, err := w.responses.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("the connection is still open: %v", err)
	}
}

// FuzzPlainHeads checks that net/http reads whatever counts as a plain head in the same way, or else refuses it.
func FuzzPlainHeads(f *testing.F) {
	for _, headers := range []string{
		"", "A: b\r\na:  c \r\n", "Content-Length: 5\r\n", "content-length: +5\r\n", "Transfer-Encoding: chunked\r\n", "Host: other\r\n",
		"A: b\r\n folded\r\n", "A: b\nContent-Length: 5\r\n", "Transfer-Encoding : chunked\r\n", "A: b\rc\r\n", "Connection: close\r\n",
	} {
		f.Add(post("k/call/add?home=x", headers, ""))
		f.Add("GET / HTTP/1.1\r\nHost: h\r\n" + headers + "\r\n")
	}
	f.Fuzz(func(t *testing.T, text string) {
		before, _, whole := strings.Cut(text, "\r\n\r\n")
		text = before + "\r\n\r\n"
		var h head
		if !whole || !h.parse(text) {
			return
		}
		rest := bufio.NewReader(strings.NewReader(text + "rest"))
		r, err := http.ReadRequest(rest)
		if err != nil {
			if !strings.Contains(h.target, "%") { // a bad escape is found later, by url.ParseRequestURI
				t.Fatalf("net/http refuses it: %v", err)
			}
			return
		}
		if h.header["Cache-Control"] == nil {
			r.Header.Del("Cache-Control") // net/http adds one for a Pragma
		}
		left, _ := io.ReadAll(rest)
		same := r.Method == h.method && r.RequestURI == h.target && r.Host == h.host && r.ContentLength == h.bodyLength
		if !same || string(left) != "rest" || r.TransferEncoding != nil || !reflect.DeepEqual(r.Header, h.header) {
			t.Fatalf("got %+v, and net/http %+v", h, r)
		}
	})
}
