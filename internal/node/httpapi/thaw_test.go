package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// thawing is a node that is frozen while a socket or a stream is open, and finds something for that when it runs again.
type thawing struct {
	backend
	doorman
	gate       *auth.Gate
	namespaces *namespace.Set
	header     http.Header
	pass       func(text string)
	socket     sockets.Client
}

func newThawing(t *testing.T) *thawing {
	n := &thawing{doorman: make(doorman, 2)}
	var signer *auth.Signer
	n.gate, n.namespaces, signer = guarded(t)
	token, err := signer.Sign("test", "mallory", auth.Scope{Role: auth.RoleClient, Namespace: "default"}, time.Now().Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	n.header = http.Header{"Authorization": {"Bearer " + token}, "Accept": {eventStream}}
	return n
}

func (n *thawing) Gate() *auth.Gate { return n.gate }

func (n *thawing) Connect(_ *wire.Request, _ string, client sockets.Client) Socket {
	n.socket = client
	n.pass = func(text string) { client.Deliver(&wire.Post{Data: []byte(text)}) }
	client.Opened(new(wire.Reply))
	return n.doorman
}

func (n *thawing) Stream(_ *wire.Request, done func(*wire.Reply, func(*wire.Flow)), receive func(*wire.Part)) {
	n.pass = func(text string) { receive(&wire.Part{Kind: wire.Part_END, Body: []byte(text)}) }
	done(&wire.Reply{Opened: true}, func(*wire.Flow) {})
}

// thaw passes the news on, and only then hears what the node has missed.
func (n *thawing) thaw(revoked bool) {
	synctest.Wait()
	n.namespaces.ExpireAt(clock.Now())
	n.pass("news")
	if time.Sleep(time.Second); revoked {
		n.namespaces.Learn(&wire.Namespace{Name: "default", Version: 1, RevokedSubjects: []string{"mallory"}})
	}
	n.gate.Sweep()
	n.namespaces.ExpireAt(clock.Now() + time.Hour)
}

func TestAThawedNodeHoldsASocketsMessagesUntilItKnowsWhoIsRevoked(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n := newThawing(t)
			way := &pipe{ResponseRecorder: httptest.NewRecorder(), handler: SocketHandler(n), hijacked: make(chan struct{})}
			conn, _, err := websocket.Dial(t.Context(), "ws://localhost"+actors+"k/connect", //nolint:bodyclose // there is none
				&websocket.DialOptions{HTTPClient: &http.Client{Transport: way}, HTTPHeader: n.header})
			if err != nil {
				t.Fatal(err)
			}
			defer time.Sleep(2 * time.Second) // for the thaw to end
			defer func() { _ = conn.CloseNow() }()
			go n.thaw(revoked)
			_, data, err := conn.Read(t.Context())
			if revoked && websocket.CloseStatus(err) != wire.CloseBlocked || !revoked && string(data) != "news" {
				t.Errorf("a subject with revoked=%v reads %q, %v", revoked, data, err)
			}
		})
	}
}

func TestAnActorsCloseDoesNotFollowMessagesThatWereWithheld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newThawing(t)
		way := &pipe{ResponseRecorder: httptest.NewRecorder(), handler: SocketHandler(n), hijacked: make(chan struct{})}
		conn, _, err := websocket.Dial(t.Context(), "ws://localhost"+actors+"k/connect", //nolint:bodyclose // there is none
			&websocket.DialOptions{HTTPClient: &http.Client{Transport: way}, HTTPHeader: n.header})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.CloseNow() }()
		n.pass("first")
		n.pass("second")
		n.socket.Close(1000, "all sent")
		synctest.Wait() // the first is being written
		n.namespaces.Learn(&wire.Namespace{Name: "default", Version: 1, RevokedSubjects: []string{"mallory"}})
		n.gate.Sweep()
		synctest.Wait()
		if _, data, err := conn.Read(t.Context()); string(data) != "first" {
			t.Fatalf("the client reads %q, %v", data, err)
		}
		if _, data, err := conn.Read(t.Context()); websocket.CloseStatus(err) != wire.CloseBlocked {
			t.Errorf("after the first of two messages, the client reads %q, %v", data, err)
		}
	})
}

func TestAThawedNodeHoldsAStreamsPartsUntilItKnowsWhoIsRevoked(t *testing.T) {
	for revoked, want := range map[bool]string{false: "data: news", true: "subject_revoked"} {
		synctest.Test(t, func(t *testing.T) {
			n := newThawing(t)
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, actors+"k/call/ask", nil)
			r.Header = n.header
			defer time.Sleep(2 * time.Second) // for the thaw to end
			go n.thaw(revoked)
			if Handler(n, nil).ServeHTTP(w, r); !strings.Contains(w.Body.String(), want) {
				t.Errorf("a subject with revoked=%v reads %q", revoked, w.Body)
			}
		})
	}
}
