package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// A node cannot tell a client that has stopped sending from a cut, or from a pause of its own.
func TestABodyThatStallsIsRefusedAsRetryable(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now())
		_, failure := readBody(w, r, 1<<20)
		refuse(w, failure)
	}))
	server.Listener = Guard(server.Listener, nil, limit.NewTenants(8, func(string) *wire.Limits { return nil }))
	server.Start()
	defer server.Close()
	for _, length := range []int{10, limit.Small + 1} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := fmt.Fprintf(conn, "PUT / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\nhalf", length); err != nil {
			t.Fatal(err)
		}
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		text, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if !strings.Contains(string(text), `"retryable":true`) || !strings.Contains(string(text), `"executed":"no"`) {
			t.Errorf("a body of %d bytes got %s", length, text)
		}
	}
}
