package client_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/client"
)

// tapped keeps the connection of a WebSocket, so that a test can read a close without answering it.
type tapped struct {
	http.ResponseWriter
	conn net.Conn
	// in must be read in its place, since net/http may have taken the client's first byte before it gave up the connection.
	in *bufio.Reader
}

func (w *tapped) Hijack() (conn net.Conn, buffers *bufio.ReadWriter, err error) {
	w.conn, buffers, err = http.NewResponseController(w.ResponseWriter).Hijack()
	if err == nil {
		w.in = buffers.Reader
	}
	return w.conn, buffers, err
}

func TestCloseWaitsForTheNodesAnswerAndReportsIt(t *testing.T) {
	for name, c := range map[string]struct {
		after time.Duration
		code  websocket.StatusCode
	}{
		"the actor is far behind": {6 * time.Second, websocket.StatusNormalClosure},
		"a message is given up":   {0, client.CloseLost},
		"the connection breaks":   {0, client.CloseBroken},
	} {
		for how, receives := range map[string]bool{"alone": false, "beside Receive": true} {
			t.Run(name+"/"+how, func(t *testing.T) {
				t.Parallel()
				d := newDatacenter(t, 1, exists)
				d.script(func(k knock) {
					w := &tapped{ResponseWriter: k.w}
					conn, err := websocket.Accept(w, k.Request, nil)
					if err != nil {
						return
					}
					defer func() { _ = conn.CloseNow() }()
					const messageAndClose = 7 + 8
					_, _ = io.ReadFull(w.in, make([]byte, messageAndClose))
					_ = conn.Write(t.Context(), websocket.MessageText, []byte("still here"))
					if time.Sleep(c.after); c.code != client.CloseBroken {
						_ = conn.Close(c.code, "")
					}
				})
				socket, err := counter(d.dial(t)).Connect(t.Context(), nil)
				if err == nil {
					err = socket.Send(t.Context(), client.Message{Data: []byte("x")})
				}
				if err != nil {
					t.Fatal(err)
				}
				go func() {
					for open := receives; open; {
						_, err := socket.Receive(t.Context())
						open = err == nil
					}
				}()

				began := time.Now()
				err = socket.Close()
				closed, failed := errors.AsType[*client.CloseError](err)
				switch {
				case time.Since(began) < c.after:
					t.Fatalf("Close returned %v before the node had answered", err)
				case c.code == websocket.StatusNormalClosure && err == nil:
				case !failed || closed.Code != int(c.code) || !closed.Retryable:
					t.Fatalf("Close returned %v; want the code %d", err, c.code)
				}
			})
		}
	}
}

func TestAnActorsCloseDoesNotPassForTheEcho(t *testing.T) {
	d := newDatacenter(t, 1, exists)
	d.script(func(k knock) {
		w := &tapped{ResponseWriter: k.w}
		conn, err := websocket.Accept(w, k.Request, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		const closeBytes = 8
		_, _ = io.ReadFull(w.in, make([]byte, closeBytes))
		_ = conn.Close(websocket.StatusNormalClosure, "kicked")
	})
	socket, err := counter(d.dial(t)).Connect(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	err = socket.Close()
	if closed, ok := errors.AsType[*client.CloseError](err); !ok || *closed != (client.CloseError{Code: 1000, Reason: "kicked"}) {
		t.Fatalf("Close returned %v; want the actor's close", err)
	}
}

func TestAnActorsCloseWithNoReasonDoesNotPassForTheEcho(t *testing.T) {
	d := newDatacenter(t, 1, exists)
	d.script(func(k knock) {
		w := &tapped{ResponseWriter: k.w}
		conn, err := websocket.Accept(w, k.Request, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		reason := ""
		if k.Header.Get("Sec-WebSocket-Protocol") == "berth.mark-closes" {
			reason = "\x00"
		}
		const closeBytes = 8
		_, _ = io.ReadFull(w.in, make([]byte, closeBytes))
		_ = conn.Close(websocket.StatusNormalClosure, reason)
	})
	socket, err := counter(d.dial(t)).Connect(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	err = socket.Close()
	if closed, ok := errors.AsType[*client.CloseError](err); !ok || *closed != (client.CloseError{Code: 1000}) {
		t.Fatalf("Close returned %v; want the actor's close, as it was given", err)
	}
}

func TestAReceiveWhoseContextEndsClosesItsSocket(t *testing.T) {
	d := newDatacenter(t, 1, exists)
	d.door = func(k knock) {
		conn, err := websocket.Accept(k.w, k.Request, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		_ = conn.Write(t.Context(), websocket.MessageText, []byte("one"))
		_, _, _ = conn.Read(t.Context())
	}
	ref := counter(d.dial(t))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 64 { // where the library notices the context is a matter of chance
		socket, err := ref.Connect(t.Context(), nil)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := socket.Receive(ended); err != nil {
			if m, err := socket.Receive(t.Context()); err == nil {
				t.Fatalf("the socket is still open, and gave %q", m.Data)
			}
		}
		_ = socket.Close() // it has closed already, unless the message was quick
	}
}

func TestASendWhoseContextEndsClosesItsSocket(t *testing.T) {
	d := newDatacenter(t, 1, exists)
	d.door = func(k knock) {
		conn, err := websocket.Accept(k.w, k.Request, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		for err == nil {
			_, _, err = conn.Read(t.Context())
		}
	}
	ref := counter(d.dial(t))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 64 { // where the library notices the context is a matter of chance
		socket, err := ref.Connect(t.Context(), nil)
		if err != nil {
			t.Fatal(err)
		}
		if socket.Send(ended, client.Message{Data: []byte("one")}) != nil && socket.Send(t.Context(), client.Message{Data: []byte("two")}) == nil {
			t.Fatal("the socket is still open, and sent a message after one that it dropped")
		}
		_ = socket.Close() // it has closed already, unless the message was quick
	}
}

func TestAPingThatFindsTheClientStuckInASendDoesNotEndItsSocket(t *testing.T) {
	t.Parallel()
	d, stuck, answered := newDatacenter(t, 1, exists), make(chan struct{}), make(chan error, 1)
	d.door = func(k knock) {
		conn, err := websocket.Accept(k.w, k.Request, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		conn.SetReadLimit(-1)
		<-stuck
		go func() { answered <- conn.Ping(t.Context()) }()
		time.Sleep(6 * time.Second) // longer than the WebSocket library waits to write a pong
		for err == nil {
			_, _, err = conn.Read(t.Context())
		}
	}
	socket, err := counter(d.dial(t)).Connect(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = socket.Receive(t.Context()) }() // which answers pings
	watchdog := time.AfterFunc(time.Second, sync.OnceFunc(func() { close(stuck) }))
	for len(answered) == 0 {
		watchdog.Reset(time.Second)
		if err := socket.Send(t.Context(), client.Message{Data: make([]byte, 1<<20)}); err != nil {
			t.Fatalf("the socket has ended: %v", err)
		}
	}
	if err := <-answered; err != nil {
		t.Fatalf("the socket has ended: %v", err)
	}
}

func TestAMessageThatIsCutShortIsNotReceived(t *testing.T) {
	const headerOf5000 = "\x82\x7e\x13\x88"
	for name, sent := range map[string]string{
		"between fragments":   "\x02\x02ab",
		"after a header":      headerOf5000,
		"where a buffer ends": headerOf5000 + string(make([]byte, 512)),
	} {
		t.Run(name, func(t *testing.T) {
			d := newDatacenter(t, 1, exists)
			d.script(func(k knock) {
				w := &tapped{ResponseWriter: k.w}
				if conn, err := websocket.Accept(w, k.Request, nil); err == nil {
					_, _ = io.WriteString(w.conn, sent)
					_ = conn.CloseNow()
				}
			})
			socket, err := counter(d.dial(t)).Connect(t.Context(), nil)
			if err != nil {
				t.Fatal(err)
			}
			m, err := socket.Receive(t.Context())
			if closed, _ := errors.AsType[*client.CloseError](err); closed == nil || closed.Code != client.CloseBroken {
				t.Errorf("Receive returns %d bytes and %v", len(m.Data), err)
			}
		})
	}
}
