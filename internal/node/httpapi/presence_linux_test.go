package httpapi

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// watcher is a backend that answers once the caller seems gone, and says whether it did so from the start.
type watcher struct {
	backend
	goneAtFirst chan bool
}

func (w *watcher) Submit(_ *wire.Request, presence gateway.Presence, done func(*wire.Reply)) {
	gone := presence == nil || presence.SeemsGone()
	for w.goneAtFirst <- gone; !gone; gone = presence.SeemsGone() {
		time.Sleep(time.Millisecond)
	}
	done(new(wire.Reply))
}

func TestACallerThatShutsItsSendingSideSeemsGoneAndIsStillAnswered(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	b := &watcher{goneAtFirst: make(chan bool, 1)}
	server := NewServer(Handler(b, nil))
	defer server.Close()
	go func() { _ = server.Serve(Guard(l, nil, limit.NewTenants(8, func(string) *wire.Limits { return nil }))) }()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "POST %sk/call/add HTTP/1.1\r\nHost: localhost\r\n\r\n", actors)
	if <-b.goneAtFirst {
		t.Error("a caller that waits is not watched, or seems gone")
	}
	_ = conn.(*net.TCPConn).CloseWrite() // a failure shows in the read
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("it gets %s", response.Status)
	}
}
