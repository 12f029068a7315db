package httpapi

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
)

// pipe is an http.RoundTripper that reaches a handler in memory, where the test's clock is in force.
type pipe struct {
	*httptest.ResponseRecorder
	handler        http.Handler
	client, server net.Conn
	hijacked       chan struct{}
}

func (p *pipe) RoundTrip(r *http.Request) (*http.Response, error) {
	p.client, p.server = net.Pipe()
	go p.handler.ServeHTTP(p, r)
	<-p.hijacked
	response, err := http.ReadResponse(bufio.NewReader(p.client), r) // a read of a pipe takes no more than one write
	if err == nil {
		response.Body = p.client
	}
	return response, err
}

func (p *pipe) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	close(p.hijacked)
	return p.server, bufio.NewReadWriter(bufio.NewReader(p.server), bufio.NewWriter(p.server)), nil
}

func TestOnlyAClientThatNeverAnswersPingsIsDropped(t *testing.T) {
	for name, answers := range map[string]bool{"it answers": true, "it does not": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := make(doorman, 2)
				way := &pipe{ResponseRecorder: httptest.NewRecorder(), handler: SocketHandler(d), hijacked: make(chan struct{})}
				conn, _, err := websocket.Dial(t.Context(), "ws://localhost"+actors+"k/connect", &websocket.DialOptions{ //nolint:bodyclose // there is none
					HTTPClient:     &http.Client{Transport: way},
					OnPingReceived: func(context.Context, []byte) bool { return answers },
				})
				if err != nil {
					t.Fatal(err)
				}
				defer func() { _ = conn.CloseNow() }()
				<-d
				ended := conn.CloseRead(t.Context())

				if time.Sleep(pingEvery + patience - time.Second); len(d) > 0 {
					t.Fatal("it is dropped before its time")
				}
				if answers {
					if time.Sleep(time.Hour); len(d) > 0 || ended.Err() != nil {
						t.Fatal("it is dropped")
					}
				} else if time.Sleep(2 * time.Second); len(d) == 0 || <-d != "1006" || ended.Err() == nil {
					t.Fatal("it is kept, or its actor is not told")
				}
			})
		})
	}
}
