package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// door is a server that wants tokens, and gives each namespace one connection.
type door struct {
	backend
	t          *testing.T
	gate       *auth.Gate
	namespaces *namespace.Set
	signer     *auth.Signer
	address    string
	log        logBuffer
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

func (d *door) Log() *slog.Logger { return slog.New(slog.NewTextHandler(&d.log, nil)) }

type logBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *logBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

func (*door) Submit(_ *wire.Request, _ gateway.Presence, done func(*wire.Reply)) {
	done(new(wire.Reply))
}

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
	return d.head("POST "+actors+"k/call/add", subject, auth.Scope{Role: auth.RoleClient, Namespace: "default"}, headers)
}

func (d *door) head(line, subject string, scope auth.Scope, headers string) string {
	token, err := d.signer.Sign("test", subject, scope, time.Now().Add(time.Hour))
	if err != nil {
		d.t.Fatal(err)
	}
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n", line, token, headers)
}

func (d *door) request(line, body string, scope auth.Scope) string {
	return d.head(line, "eve", scope, fmt.Sprintf("Content-Length: %d\r\n", len(body))) + body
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

func TestAnOperatorGetsAConnectionWhenCallersHaveAll(t *testing.T) {
	d, admin := newDoor(t), auth.Scope{Role: auth.RoleAdmin, Namespace: auth.Everywhere}
	call := d.request("POST "+actors+"k/call/add", "", admin)
	if first, second := d.dial()(call), d.dial()(call); first != http.StatusOK || second != http.StatusTooManyRequests {
		t.Fatalf("two callers get %d and %d", first, second)
	}
	if status := d.dial()(d.request("POST "+HoldPath, "", admin)); status != http.StatusOK {
		t.Errorf("the operator gets %d", status)
	}
}

func (*door) Hold(context.Context, bool, bool, string) *wire.Error { return nil }

func (*door) Restore(context.Context, *wire.Restore) (*wire.Restored, *wire.Error) {
	return new(wire.Restored), nil
}

func TestARestoreOfVeryManyPiecesIsNotDecoded(t *testing.T) {
	d, admin := newDoor(t), auth.Scope{Role: auth.RoleAdmin, Namespace: auth.Everywhere}
	piece := string(wire.Marshal(&wire.Restore{Pieces: []*wire.Piece{{}}}))
	for pieces, want := range map[int]int{wire.MaxBundle: http.StatusOK, 1 << 20: http.StatusBadRequest} {
		if status := d.dial()(d.request("POST "+RestorePath, strings.Repeat(piece, pieces), admin)); status != want {
			t.Errorf("%d pieces get %d", pieces, status)
		}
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

func TestOnlyATokenThatMayMoveChoosesAHome(t *testing.T) {
	d := newDoor(t)
	send := d.dial()
	scope := auth.Scope{Role: auth.RoleClient, Namespace: "default", Actor: "counter"}
	const upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	for _, request := range []string{
		d.request("POST "+actors+"k/call/add?home=b", "", scope), d.request("PUT "+actors+"k", `{"home":"b"}`, scope),
		d.head("GET "+actors+"k/connect?berth-home=b", "eve", scope, upgrade),
	} {
		if status := send(request); status != http.StatusForbidden {
			t.Fatalf("a token that may not move chose a home, with %.60q: %d", request, status)
		}
	}
	scope.Allow = []string{"move"}
	if status := send(d.request("PUT "+actors+"k", `{"home":"b"}`, scope)); status != http.StatusOK {
		t.Errorf("a token that may move gets %d", status)
	}
}

func TestWhatAnAdminDoesIsLogged(t *testing.T) {
	d := newDoor(t)
	send, admin := d.dial(), auth.Scope{Role: auth.RoleAdmin, Namespace: auth.Everywhere}
	send(d.request("POST "+DeclareLostPath, `{"name":"b"}`, admin))
	send(d.request("POST "+actors+"k/move", `{"home":"c"}`, admin)) // which is served directly
	send(d.request("POST "+RestorePath, "private", admin))
	send(d.request("POST "+actors+"k/call/add", "private", admin))
	log := d.log.String() // the last answer shows that the others' handlers have returned
	for _, want := range []string{
		`the cluster's admin asked for POST /v1/admin/declare-lost" subject=eve kid=`, `name\":\"b`, "status=200",
		"path=" + actors + "k/move", `home\":\"c`, "path=" + RestorePath, "status=400",
	} {
		if !strings.Contains(log, want) {
			t.Errorf("the log lacks %s:\n%s", want, log)
		}
	}
	if strings.Contains(log, "private") || strings.Count(log, "\n") != 3 {
		t.Errorf("the log has too much:\n%s", log)
	}
}

func (*door) ReadOutput(context.Context, string, string, string, stream.Position, func([]stream.Event), func()) ([]byte, *wire.Error) {
	return nil, nil
}

func (*door) Inspect(context.Context, *wire.Inspect) *wire.Inspected {
	return &wire.Inspected{Id: id, StateAsOf: 1 << 62}
}

func TestAnyTimeThatAHostWritesCanBeInspected(t *testing.T) {
	d := newDoor(t)
	admin := auth.Scope{Role: auth.RoleAdmin, Namespace: "default"}
	if status := d.dial()(d.request("GET /v1/admin/namespaces/default/actors/counter/k", "", admin)); status != http.StatusOK {
		t.Errorf("the inspection gets %d", status)
	}
}
