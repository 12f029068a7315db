package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/gorilla/websocket"
)

// A node that is killed as it takes a connect has had the request, though the last error is a refused dial.
func TestOnlyWhatNeverLeftIsRecordedAsNotSent(t *testing.T) {
	var node *httptest.Server
	node = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/die" {
			_ = node.Listener.Close()
			panic(http.ErrAbortHandler)
		}
	}))
	defer node.Close()
	for _, step := range []struct{ path, want string }{{"/", ""}, {"/die", noAnswer}, {"/", notSent}} {
		got := ""
		if response, err := web.Get(node.URL + step.path); err != nil {
			got = unanswered(err).Code
		} else {
			_ = response.Body.Close()
		}
		if got != step.want {
			t.Errorf("%s is recorded as %q, want %q", step.path, got, step.want)
		}
	}
}

// Messages that cross a close are heard as they were sent, even with a ping among them.
func TestAClosingSocketHearsOnlyWhatWasSent(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer socket.Close()
		socket.SetCloseHandler(func(int, string) error { return nil })
		_, _, _ = socket.ReadMessage()
		_, _ = socket.NetConn().Write([]byte("\x81\x04note" + "\x89\x00" + "\x81\x04note" + "\x88\x02\x03\xe8"))
		_, _ = io.Copy(io.Discard, socket.NetConn())
	}))
	defer node.Close()
	for range 200 {
		w, _, err := dialPlain(t.Context(), node.URL) //nolint:bodyclose // it needs no closing
		if err != nil {
			t.Fatal(err)
		}
		closed := make(chan error, 1)
		go func() { closed <- w.Close() }()
		var got []string
		for m, err := w.Receive(t.Context()); err == nil; m, err = w.Receive(t.Context()) {
			got = append(got, string(m.Data))
		}
		if err := <-closed; err != nil || !slices.Equal(got, []string{"note", "note"}) {
			t.Fatalf("it heard %q, and closed with %v", got, err)
		}
	}
}
