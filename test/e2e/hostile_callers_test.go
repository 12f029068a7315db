package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	securitybinary "encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/node"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

// docs/operations/limits.md: a namespace's account is charged for "WebSocket messages until they have been handled".
// docs/operations/memory.md: "Each node and each host has one memory budget, and stays inside it."
//
// When a socket closes, the gateway keeps its unhandled messages, up to 2 MiB, for 20 s or more. They must stay charged.
func TestClosedSocketsKeepToTheMemoryBudget(t *testing.T) {
	securityLeaveMessages(t, true)
}

// The same messages on sockets that stay open are held back, and do no harm.
func TestClosedSocketsKeepToTheMemoryBudgetControl(t *testing.T) {
	soak(t)
	securityLeaveMessages(t, false)
}

func securityLeaveMessages(t *testing.T, closes bool) {
	const sockets = 600 // of the 2,000 that one subject may have
	p := securityStartMeasured(t, 512)
	victim := p.tenant("victim", "")
	p.sh("berth namespace create acme --dir cluster")
	kind := actor.Spec[int]{
		Namespace: "acme", Name: "room", Methods: actor.Methods[int]{"ping": func(*actor.Context, *int, []byte) ([]byte, error) { return nil, nil }},
		OnMessage: func(*actor.Context, *int, actor.Conn, actor.Message) error {
			time.Sleep(100 * time.Millisecond) // as for a request to a database or a model
			return nil
		},
	}
	config := actor.Config{
		Nodes: []string{p.manifest.Processes[0].Address}, CAFile: p.manifest.CA, Token: fixed(p.token("host", "acme")), Log: slog.New(slog.DiscardHandler),
	}
	var serving sync.WaitGroup
	hosting, stop := context.WithCancel(context.Background())
	serving.Go(func() { _ = actor.Serve(hosting, config, kind) })
	p.Cleanup(func() { stop(); serving.Wait() })

	// One user's token, for one key, as a browser would have it.
	token := p.sh("berth token client -n acme --actor room --key mine --subject mallory --dir cluster")
	url := p.manifest.Processes[0].URL + "/v1/namespaces/acme/actors/room/mine"
	p.until("the room answers", func() bool { return p.ask(token, "POST", url+"/call/ping").Status == http.StatusOK })
	conns := make([]*websocket.Conn, sockets)
	trusted, err := pki.WebTLS(p.manifest.CA)
	p.must(err)
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: trusted}}}
	for i := range conns {
		p.until("a socket opens", func() bool {
			conns[i], _, err = websocket.Dial(p.ctx, url+"/connect?berth-token="+token, options) //nolint:bodyclose // there is none
			return err == nil
		})
		defer func() { _ = conns[i].CloseNow() }()
	}

	ctx, cancel := context.WithTimeout(p.ctx, 25*time.Second)
	defer cancel()
	var (
		sending sync.WaitGroup
		failed  atomic.Int64
		last    atomic.Value
	)
	message := make([]byte, wire.MaxPost-1024)
	sending.Go(func() {
		securityEach(sockets, 16, func(i int) {
			_, _ = conns[i].Write(ctx, websocket.MessageBinary, message), conns[i].Write(ctx, websocket.MessageBinary, message)
			if closes {
				_ = conns[i].Close(websocket.StatusNormalClosure, "")
			}
		})
	})
	calls := 0
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		calls++
		if a := p.put(victim, 0, "victim", "first"); a.Status != http.StatusOK {
			failed.Add(1)
			last.Store(fmt.Sprint(a.Status, " ", strings.TrimSpace(a.Body)))
		}
	}
	sending.Wait()
	p.wantWithinBudget("after the messages")
	t.Logf("%d of %d calls of another namespace failed", failed.Load(), calls)
	if int(failed.Load()) > calls/10 {
		t.Errorf("%d of %d calls of another namespace failed, the last with %v", failed.Load(), calls, last.Load())
	}
}

// docs/security.md: "Within a second of its expiry, or of its key's leaving the node's file, the node closes whatever the token opened".
// `berth namespace revoke --help`: "Refuse a namespace's tokens that have a given subject, and close what they have opened."
//
// An HTTP connection counts against the namespace of the last good token that it showed.
// Asking for /healthz, with no token, keeps it open, and must not keep it counted.
func TestARevokedSubjectGivesUpItsConnections(t *testing.T) {
	soak(t)
	const limit = 50
	p := securityStart(t, 1024)
	p.tenant("acme", fmt.Sprintf("--limit connections=%d", limit))
	ann := p.sh("berth token client -n acme --actor cell --key first --subject ann --dir cluster")
	mallory := p.sh("berth token client -n acme --actor cell --key mine --subject mallory --ttl 10s --dir cluster")
	expiry := time.Now().Add(10 * time.Second)

	trusted, err := pki.WebTLS(p.manifest.CA)
	p.must(err)
	address := strings.TrimPrefix(p.manifest.Processes[0].URL, "https://")
	type held struct {
		*tls.Conn
		responses *bufio.Reader
	}
	get := func(c held, path, headers string) int {
		_, _ = fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: %s\r\n%s\r\n", path, address, headers)
		response, err := http.ReadResponse(c.responses, nil)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	var all []held
	p.until("mallory has all the namespace's connections", func() bool {
		for range limit - len(all) {
			conn, err := tls.Dial("tcp", address, trusted)
			p.must(err)
			p.Cleanup(func() { _ = conn.Close() })
			if c := (held{conn, bufio.NewReader(conn)}); get(c, "/v1/namespaces/acme/actors/cell/mine", "Authorization: Bearer "+mallory+"\r\n") == http.StatusNotFound {
				all = append(all, c)
			}
		}
		return len(all) == limit
	})
	if a := p.put(ann, 0, "acme", "first"); a.Status != http.StatusTooManyRequests {
		t.Fatalf("the limit is not in force: %d %s", a.Status, a.Body)
	}

	p.sh("berth namespace revoke acme mallory --dir cluster")
	open := 0
	for end := expiry.Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Second) { // well past both bounds
		open = 0
		for _, c := range all {
			if get(c, "/healthz", "") == http.StatusOK {
				open++
			}
		}
	}
	if a := p.put(ann, 0, "acme", "first"); a.Status != http.StatusOK {
		t.Errorf("mallory is revoked, her token expired 10 s ago, and %d of her connections are open. Another user gets %d %s", open, a.Status, a.Body)
	}
	for _, c := range all { // the control
		_ = c.Close()
	}
	p.until("ann is served once mallory has left of her own accord", func() bool { return p.put(ann, 0, "acme", "first").Status == http.StatusOK })
}

// docs/operations/certificates.md, on replacing the authority: "This is also how to shut out a stolen key. [...] At step 3 each
// node closes the links that were made under the old root".
//
// A connection has 4 s between its handshake and its Hello. One that is in between at the reload is not a link yet, and must not become one.
func TestReplacingTheAuthorityShutsOutAStolenKey(t *testing.T) {
	p := securityStart(t, 1024)
	p.tenant("acme", "")
	config, err := cluster.LoadConfig(provision.ConfigPath(filepath.Join(p.dir, "cluster"), "c-node-1"))
	p.must(err)
	stolen, err := node.Credentials(config)
	p.must(err)
	handshake := func() (*tls.Conn, error) {
		settings := stolen.Dial(pki.Identity{Datacenter: "a", Node: "a-node-1"})
		settings.VerifyConnection = nil // the thief does not care whom it meets
		return tls.Dial("tcp", p.manifest.Processes[0].Address, settings)
	}
	process := p.processOf("c-node-1", "b-node-1")
	p.kill(2) // its machine has been stolen
	reloaded := func(times int) {
		p.until("a-node-1 has reloaded", func() bool {
			return p.sh("grep -c 'reloaded the certificates' logs/a-node-1 || true") == fmt.Sprint(times)
		})
	}
	p.sh("berth cert authority next; cat next/ca.pem >> cluster/ca.pem; for n in cluster/*-node-1; do cp cluster/ca.pem $n; done")
	reloaded(1)
	p.trust()
	p.sh("for n in a b c; do berth cert issue $n-node-1 --ca-cert next/ca.pem --ca-key next/ca-key.pem; done")
	reloaded(2)

	// A thief who shakes hands once a second always has such a connection. It needs no knowledge of when step 3 comes.
	early, err := handshake()
	p.must(err)
	defer early.Close()
	time.Sleep(200 * time.Millisecond)
	p.sh("cp next/* cluster; for n in cluster/*-node-1; do cp cluster/ca.pem $n; done")
	reloaded(3)
	p.trust()

	a, c := wire.NodeAddr(0, 0), wire.NodeAddr(2, 0)
	hello := func(conn *tls.Conn) error {
		m := &wire.Hello{Protocol: wire.Protocol, Role: wire.Hello_NODE, Addr: uint64(c), Cluster: config.Cluster.ID, Bulk: true, SentAt: int64(clock.Now())}
		m.Process, m.Versions = process, thisRelease
		if _, err := conn.Write(wire.Frame{Body: m}.Append(nil)); err != nil {
			return err
		}
		f, err := securityReadFrame(conn)
		if welcome, _ := f.Body.(*wire.Welcome); err == nil && welcome.GetError() != "" {
			return fmt.Errorf("refused: %s", welcome.Error)
		}
		return err
	}
	if err := hello(early); err != nil {
		t.Logf("the thief is shut out: %v", err)
		return
	}
	if late, err := handshake(); err == nil && hello(late) == nil { // the control
		t.Fatal("a new handshake under the old root is taken, so the authority has not been replaced")
	}

	// It keeps the link by echoing pings, and 10 s later writes to an actor with no token.
	_ = early.SetReadDeadline(time.Now().Add(20 * time.Second))
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
		f, err := securityReadFrame(early)
		if err != nil {
			t.Logf("the thief is shut out: %v", err)
			return
		}
		if ping, ok := f.Body.(*wire.Ping); ok && !ping.Echo {
			_, _ = early.Write(wire.Frame{Body: &wire.Ping{SentAt: ping.SentAt, Echo: true}}.Append(nil))
		}
	}
	const key = "acme/cell/first"
	request := &wire.Request{Seq: 1, Op: wire.Op_CALL, Key: key, Method: "put", Body: []byte("written by the thief"), IdempotencyKey: "thief"}
	_, err = early.Write(wire.Frame{From: c, To: a, Shard: wire.ShardOf(key, config.Cluster.Shards), Body: request}.Append(nil))
	p.must(err)
	time.Sleep(2 * time.Second)
	state := p.ask(p.admin, "GET", p.manifest.Processes[0].URL+"/v1/admin/namespaces/acme/actors/cell/first").Body
	t.Errorf("10 s after the old root was withdrawn, a certificate under it still has a link to a-node-1. The actor that it called is now:\n%s", state)
}

func securityReadFrame(r io.Reader) (wire.Frame, error) {
	var length [wire.LengthSize]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return wire.Frame{}, err
	}
	frame := make([]byte, securitybinary.BigEndian.Uint32(length[:]))
	if _, err := io.ReadFull(r, frame); err != nil {
		return wire.Frame{}, err
	}
	return wire.ParseFrame(frame)
}

// docs/security.md: "Each subject has a rate of its own."
//
// If the gateway passed on every Flow of a stream, one user's token for one key could send so many that the host, which serves
// all the other users too, would fall 4 s behind and be disconnected.
func TestOneUsersFlowsCannotDisconnectAHost(t *testing.T) {
	soak(t)
	const key = "acme/room/mine"
	p := securityStart(t, 1024)
	p.sh("berth namespace create acme --dir cluster")
	config := actor.Config{
		Nodes: []string{p.manifest.Processes[0].Address}, CAFile: p.manifest.CA, Token: fixed(p.token("host", "acme")), Log: slog.New(slog.DiscardHandler),
	}
	var serving sync.WaitGroup
	hosting, stop := context.WithCancel(context.Background())
	serving.Go(func() { _ = actor.Serve(hosting, config, room) })
	p.Cleanup(func() { stop(); serving.Wait() })
	mallory := p.sh("berth token client -n acme --actor room --key mine --subject mallory --dir cluster")
	ann := p.sh("berth token client -n acme --actor room --key ann --subject ann --dir cluster")
	add := func() answer {
		return p.ask(ann, "POST", p.manifest.Processes[0].URL+"/v1/namespaces/acme/actors/room/ann/call/add")
	}
	p.until("ann is served", func() bool { return add().Status == http.StatusOK })
	longestWait := func(during time.Duration) (longest time.Duration) {
		for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			began := time.Now()
			add()
			longest = max(longest, time.Since(began))
		}
		return longest.Round(time.Millisecond)
	}
	before := longestWait(5 * time.Second)

	trusted, err := pki.ClientTLS(p.manifest.CA)
	p.must(err)
	conn, err := tls.Dial("tcp", p.manifest.Processes[0].Address, trusted)
	p.must(err)
	defer conn.NetConn().Close()
	_, err = conn.Write(wire.Frame{Body: &wire.Hello{Protocol: wire.Protocol, Role: wire.Hello_CLIENT, Token: mallory}}.Append(nil))
	p.must(err)
	welcome, err := securityReadFrame(conn)
	p.must(err)
	shard := wire.ShardOf(key, int(welcome.Body.(*wire.Welcome).Shards))
	_, err = conn.Write(wire.Frame{Shard: shard, Body: &wire.Request{Seq: 1, Op: wire.Op_CALL, Key: key, Method: "endless", Stream: true}}.Append(nil))
	p.must(err)
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	go func() {
		flows := bytes.Repeat(wire.Frame{Shard: shard, Body: &wire.Flow{Seq: 1}}.Append(nil), 10_000)
		flows = wire.Frame{Body: &wire.Ping{SentAt: 1 << 62, Echo: true}}.Append(flows)
		for err := error(nil); err == nil; {
			_, err = conn.Write(flows)
		}
	}()
	during := longestWait(20 * time.Second)
	lost := p.sh("grep -c 'lost a host' logs/a-node-1 || true")
	if lost != "0" || during > before+2*time.Second {
		t.Errorf("another user's longest wait went from %v to %v, and the node lost the host %s times", before, during, lost)
	}
}
