package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"berth.dev/berth/internal/auth"
	"berth.dev/berth/internal/limit"
	"berth.dev/berth/internal/namespace"
	"berth.dev/berth/internal/wire"
)

// door is a server that wants tokens, and gives each namespace one connection.
type door struct {
	backend
	t          *testing.T
	gate       *auth.Gate
	namespaces *namespace.Set
	signer     *auth.Signer
	address    string
}

func newDoor(t *testing.T) *door {
	d := &door{t: t}
	d.gate, d.namespaces, d.signer = guarded(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(Handler(d, nil))
	t.Cleanup(func() { _ = server.Close() })
	go func() {
		_ = server.Serve(Guard(l, nil, limit.NewTenants(64, func(string) *wire.Limits { return &wire.Limits{Connections: 1} })))
	}()
	d.address = l.Addr().String()
	return d
}

func (d *door) Gate() *auth.Gate { return d.gate }

func (*door) Submit(_ *wire.Request, done func(*wire.Reply)) { done(new(wire.Reply)) }

// dial returns a function that sends text on a new connection, and reads the status of one response.
func (d *door) dial() func(text string) int {
	conn, err := net.Dial("tcp", d.address)
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { _ = conn.Close() })
	responses := bufio.NewReader(conn)
	return func(text string) int {
		_, _ = io.WriteString(conn, text) // a failure shows in the read
		response, err := http.ReadResponse(responses, nil)
		if err != nil {
			d.t.Fatal(err)
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
}

func (d *door) call(subject, headers string) string {
	token, err := d.signer.Sign("test", subject, auth.Scope{Role: auth.RoleClient, Namespace: "default"}, time.Now().Add(time.Hour))
	if err != nil {
		d.t.Fatal(err)
	}
	return fmt.Sprintf("POST %sk/call/add HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n", actors, token, headers)
}

func (d *door) revoke(subject string) {
	d.namespaces.Learn(&wire.Namespace{Name: "default", Version: 1, RevokedSubjects: []string{subject}})
	d.gate.Sweep()
}

func TestARevokedSubjectsConnectionStopsCounting(t *testing.T) {
	d := newDoor(t)
	mallorys := d.dial()
	if status := mallorys(d.call("mallory", "")); status != http.StatusOK {
		t.Fatalf("the first call gets %d", status)
	}
	if status := d.dial()(d.call("ann", "")); status != http.StatusTooManyRequests {
		t.Fatalf("a second connection gets %d", status)
	}
	d.revoke("mallory")
	for began := time.Now(); d.dial()(d.call("ann", "")) != http.StatusOK; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("the revoked subject still has the namespace's only connection")
		}
	}
	if status := mallorys(d.call("mallory", "")); status != http.StatusForbidden {
		t.Errorf("the revoked subject gets %d on its old connection", status)
	}
	if status := mallorys(d.call("bob", "")); status != http.StatusTooManyRequests {
		t.Errorf("another token on that connection gets %d, and so was not counted", status)
	}
}

func TestABodyThatIsHeldBackDoesNotOutlastARevocation(t *testing.T) {
	d := newDoor(t)
	send := d.dial()
	if status := send(d.call("mallory", "Expect: 100-continue\r\nContent-Length: 2\r\n")); status != http.StatusContinue {
		t.Fatalf("the head gets %d", status)
	}
	d.revoke("mallory")
	if status := send("{}"); status != http.StatusForbidden {
		t.Errorf("a call that was finished after its subject's revocation gets %d", status)
	}
}
