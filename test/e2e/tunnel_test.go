package e2e

import (
	"bufio"
	endian "encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/wire"
)

// tunnel is a connection to /v1/frames.
type tunnel struct {
	net.Conn
	in     *bufio.Reader
	shards int
}

// openTunnel returns the node's reason if that refuses the upgrade or the greeting.
func (w *world) openTunnel(token string, header http.Header, hello *wire.Hello) (*tunnel, error) {
	url := w.processes("node", usEast)[0].URL + "/v1/frames?berth-token=" + token
	socket, _, err := websocket.Dial(w.ctx, url, &websocket.DialOptions{HTTPHeader: header}) //nolint:bodyclose // there is none
	if err != nil {
		return nil, err
	}
	w.Cleanup(func() { _ = socket.CloseNow() })
	t := &tunnel{Conn: websocket.NetConn(w.ctx, socket, websocket.MessageBinary)}
	t.in = bufio.NewReader(t.Conn)
	hello.Protocol = wire.Protocol
	t.send(0, hello)
	welcome, err := awaitFrame[*wire.Welcome](t)
	t.shards = int(welcome.GetShards())
	return t, err
}

func (t *tunnel) send(shard wire.Shard, m wire.Message) {
	_, _ = t.Write(wire.Frame{Shard: shard, Body: m}.Append(nil)) // a failure shows in the next read
}

// awaitFrame returns the next message of a kind, or why the connection ended. It echoes pings meanwhile.
func awaitFrame[M wire.Message](t *tunnel) (none M, _ error) {
	for {
		var length uint32
		if err := endian.Read(t.in, endian.BigEndian, &length); err != nil {
			return none, err
		}
		frame := make([]byte, length)
		if _, err := io.ReadFull(t.in, frame); err != nil {
			return none, err
		}
		f, _ := wire.ParseFrame(frame)
		if last, ok := f.Body.(*wire.Welcome); ok && last.Error != "" {
			return none, fmt.Errorf("%s: %s", last.Code, last.Error)
		}
		if ping, ok := f.Body.(*wire.Ping); ok && !ping.Echo {
			t.send(0, &wire.Ping{SentAt: ping.SentAt, Echo: true})
		}
		if m, ok := f.Body.(M); ok {
			return m, nil
		}
	}
}

// ask returns the code of the reply's error, or why the connection ended.
func (t *tunnel) ask(op wire.Op, key string) string {
	t.send(wire.ShardOf(key, t.shards), &wire.Request{Seq: 1, Op: op, Key: key, TimeoutMs: 9000})
	reply, err := awaitFrame[*wire.Reply](t)
	if err != nil {
		return err.Error()
	}
	return reply.Error.GetCode()
}

func TestATunnelHasOnlyItsTokensRights(t *testing.T) {
	w := start(t, 3)
	w.succeed("namespace", "create", "acme", "--limit", "subject_connections=1")
	sign := func(subject, holder string, life time.Duration) string {
		return w.sign(w.cluster.Manifest(), subject, holders[holder], life)
	}
	open := func(token string) *tunnel {
		t.Helper()
		// The token in the greeting must count for nothing.
		c, err := w.openTunnel(token, nil, &wire.Hello{Role: wire.Hello_CLIENT, Token: sign("", "operator", time.Hour)})
		w.must(err)
		return c
	}
	want := func(what string, got any, part string) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(got), part) {
			t.Errorf("%s: got %v, want %s", what, got, part)
		}
	}
	ending := func(c *tunnel) error {
		_, err := awaitFrame[*wire.Reply](c)
		return err
	}

	narrowed := open(sign("ann", "browser", time.Hour))
	want("its own key", narrowed.ask(wire.Op_LOOKUP, ownKey), wire.CodeNotFound)
	want("another key", narrowed.ask(wire.Op_LOOKUP, "acme/doc/bob.1"), wire.CodeForbidden)
	want("a destroy", narrowed.ask(wire.Op_DESTROY, ownKey), wire.CodeForbidden)
	_, err := w.openTunnel(sign("ann", "browser", time.Hour), nil, &wire.Hello{Role: wire.Hello_CLIENT})
	want("a connection too many", err, "429")
	narrowed.send(0, &wire.Refresh{Token: sign("ann", "owner", time.Hour)})
	want("a wider token", ending(narrowed), wire.CodeUnauthenticated)

	anonymous := open("")
	want("an open namespace", anonymous.ask(wire.Op_LOOKUP, "default/counter/nobody"), wire.CodeNotFound)
	want("a closed one", anonymous.ask(wire.Op_LOOKUP, ownKey), wire.CodeUnauthenticated)
	_, err = w.openTunnel("", http.Header{"Origin": {"https://evil.example"}}, &wire.Hello{Role: wire.Hello_CLIENT})
	want("a foreign page", err, "403")

	_, err = w.openTunnel(sign("first", "host", time.Hour), nil, &wire.Hello{Role: wire.Hello_HOST, Addr: uint64(wire.HostAddr(1))})
	want("a host's greeting", err, wire.CodeForbidden)
	host := open(sign("second", "host", time.Hour))
	host.send(0, &wire.Heartbeat{Methods: []string{"acme/doc/get"}, KnowsTasks: true, KeepsAlarmKeys: true})
	want("a host's frame", ending(host), wire.CodeForbidden)

	want("a token that runs out", ending(open(sign("brief", "browser", 4*time.Second))), "expired")

	revoked := open(sign("mallory", "browser", time.Hour))
	ended := make(chan error)
	go func() { ended <- ending(revoked) }()
	w.succeed("namespace", "revoke", "acme", "mallory")
	want("a revoked subject", <-ended, wire.CodeRevoked)
}
