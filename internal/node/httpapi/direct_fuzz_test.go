package httpapi

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// script is a connection that gives at most one piece to each read, and then ends.
type script struct {
	net.Conn
	pieces  []string
	early   bool  // a request's first byte arrives while net/http is still serving the one before
	failure error // if it is set, every read after the last piece fails with it
	written strings.Builder
	closed  chan struct{}
	once    sync.Once
}

func (s *script) Read(p []byte) (int, error) {
	watchesForClose := cap(p) == 1
	s.pieces = slices.DeleteFunc(s.pieces, func(piece string) bool { return piece == "" })
	if len(s.pieces) == 0 && s.failure != nil {
		return 0, s.failure
	}
	if watchesForClose && (!s.early || len(s.pieces) == 0) {
		return 0, nil
	}
	if len(s.pieces) == 0 {
		return 0, io.EOF
	}
	n := copy(p, s.pieces[0])
	s.pieces[0] = s.pieces[0][n:]
	return n, nil
}

func (s *script) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}

func (s *script) Write(p []byte) (int, error)    { return s.written.Write(p) }
func (*script) SetReadDeadline(time.Time) error  { return nil }
func (*script) SetWriteDeadline(time.Time) error { return nil }
func (*script) LocalAddr() net.Addr              { return new(net.TCPAddr) }
func (*script) RemoteAddr() net.Addr             { return new(net.TCPAddr) }

// scriptListener accepts one script, and fails once that has been closed.
type scriptListener struct {
	*script
	accepted bool
}

func (l *scriptListener) Accept() (net.Conn, error) {
	if l.accepted {
		<-l.closed
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.script, nil
}

func (*scriptListener) Addr() net.Addr { return new(net.TCPAddr) }

// closedAsAmbiguous follows a request in chunks or in HTTP/1.0, if the server has chosen to close after it.
const closedAsAmbiguous = "closed as ambiguous"

// requestsIn returns what a handler sees of a connection, whose pieces are separated by "|".
func requestsIn(text string, early, directly bool) (seen []string) {
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var (
			body []byte
			err  error
		)
		if !strings.Contains(r.RequestURI, "unread") {
			body, err = io.ReadAll(r.Body)
		}
		seen = append(seen, fmt.Sprintf("%s %s %s %q %v", r.Method, r.Host, r.RequestURI, body, err != nil))
		if (r.TransferEncoding != nil || !r.ProtoAtLeast(1, 1)) && w.Header().Get("Connection") == "close" {
			seen = append(seen, closedAsAmbiguous)
		}
		write(w, http.StatusOK, "text/plain", nil)
	})
	var l net.Listener = &scriptListener{script: &script{pieces: strings.Split(text, "|"), early: early, closed: make(chan struct{})}}
	server := &http.Server{Handler: handler, MaxHeaderBytes: maxHeaders, DisableGeneralOptionsHandler: true}
	if directly {
		server, l = NewServer(handler), Guard(l, nil, limit.NewTenants(8, func(string) *wire.Limits { return nil }))
	}
	_ = server.Serve(l) // it always fails
	return seen
}

// FuzzWholeConnections checks that a connection's bytes, however they are cut, make the same requests as for net/http alone.
func FuzzWholeConnections(f *testing.F) {
	call, get := post("k/call/add", "", "body"), "GET / HTTP/1.1\r\nHost: h\r\n\r\n"
	hidden := post("hidden/call/add", "", "")
	around := func(path, headers string) string {
		return strings.TrimSuffix(post(path, headers, hidden), hidden) + "|" + hidden
	}
	for _, middle := range []string{
		call, call + call, call + call[:9] + "|" + call[9:], call + "\r\n", call + "|\r\n",
		get + "|" + call + "|\r\n", // net/http allows an empty line only after a POST that it has seen
		around("k/call/add", ""), around("unread", ""), around("k", "Expect: 100-continue\r\n"), around("unread", "Expect: 100-continue\r\n"),
		around("k", "Content-Length: 0\r\n"), around("k", "Connection: close\r\n"), around("k", "Connection: keep-alive, close\r\n"),
		strings.Replace(call, "HTTP/1.1", "HTTP/1.0", 1), strings.ReplaceAll(around("k", ""), "\r\n", "\n"),
		post("k", "Transfer-Encoding: chunked\r\n", "") + fmt.Sprintf("%x\r\n|%s|\r\n0\r\n\r\n", len(hidden), hidden),
		fmt.Sprintf("POST /k HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n|%s|\r\n0\r\n\r\n", len(hidden), hidden),
		"HEAD" + strings.TrimPrefix(around("unread", ""), "POST"),
	} {
		f.Add(call+"|"+middle+"|"+call, false)
		f.Add(call+"|"+middle+"|"+call, true)
	}
	f.Fuzz(func(t *testing.T, text string, early bool) {
		if len(text) > limit.Small { // a stranger would wait long to pay for more
			return
		}
		got, want := requestsIn(text, early, true), requestsIn(text, early, false)
		if last := len(got) - 1; last >= 0 && got[last] == closedAsAmbiguous { // net/http alone goes on, against RFC 9112, 6.1
			want = append(want[:min(last, len(want))], closedAsAmbiguous)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%q made the requests\n%s\nand for net/http alone\n%s", text, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	})
}
