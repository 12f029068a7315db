package httpapi

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// doorman lets everyone in, and tells what it is told.
type doorman chan string

func (d doorman) Connect(req *wire.Request, query string, client sockets.Client) Socket {
	d <- fmt.Sprint(req.Key, " ", req.Home, " ", req.NoCreate, " ", query)
	client.Opened(new(wire.Reply))
	return d
}

func (doorman) Gate() *auth.Gate { return openGate }

func (d doorman) Drop()                       { d <- "dropped" }
func (d doorman) Say([]byte, bool)            { d <- "a message" }
func (d doorman) Close(code uint32, _ string) { d <- fmt.Sprint(code) }

func TestSocketsByEitherRoute(t *testing.T) {
	d := make(doorman, 2)
	server := httptest.NewServer(SocketHandler(d))
	defer server.Close()
	for _, c := range []struct {
		path, want, message string
		code                websocket.StatusCode
	}{
		{actors + "a%2Fb/connect?x=1&berth-home=eu", "default/counter/a/b eu false x=1", "\xff", 1007},
		{"/v1/namespaces/default/connect/counter/a/connect?berth-create=false", "default/counter/a/connect  true ", strings.Repeat("x", wire.MaxMessage+1), 1009},
		{actors + "k/connect?berth-refusal=close&berth-hone=eu", "", "", 1008},
	} {
		conn, _, err := websocket.Dial(t.Context(), server.URL+c.path, nil) //nolint:bodyclose // there is none
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.Write(t.Context(), websocket.MessageText, []byte(c.message)) // the server need not read it all
		_, _, err = conn.Read(t.Context())
		closed, _ := errors.AsType[websocket.CloseError](err)
		if closed.Code != c.code || c.code != websocket.StatusMessageTooBig && !strings.HasPrefix(closed.Reason, "bad_request: ") {
			t.Errorf("%s ends with %v; want %d", c.path, err, c.code)
		}
		if c.want == "" {
			continue
		}
		if got, end := <-d, <-d; got != c.want || end != fmt.Sprint(int(c.code)) {
			t.Errorf("%s asks for %q, and ends with %s", c.path, got, end)
		}
	}
}

// destroyedActor ends while each connect to it is in doubt.
type destroyedActor struct{ doorman }

func (destroyedActor) Connect(_ *wire.Request, _ string, client sockets.Client) Socket {
	client.Opened(&wire.Reply{Id: id, Error: &wire.Error{Code: wire.CodeStaleActor, Maybe: true}})
	return nil
}

func TestOnlyAPinnedConnectIsRefusedAsStale(t *testing.T) {
	server := httptest.NewServer(SocketHandler(destroyedActor{}))
	defer server.Close()
	for pin, want := range map[string]websocket.StatusCode{"": wire.CloseTryLater, "&berth-actor-id=" + id: wire.CloseRefused} {
		conn, _, err := websocket.Dial(t.Context(), server.URL+actors+"k/connect?berth-refusal=close"+pin, nil) //nolint:bodyclose // there is none
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := conn.Read(t.Context()); websocket.CloseStatus(err) != want {
			t.Errorf("a connect with the pin %q ends with %v; want %d", pin, err, want)
		}
	}
}
