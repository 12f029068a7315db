package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
	"berth.dev/berth/internal/wire/wiretest"
)

// hostileBackend notes which keys it is asked about, and answers as a hostile host might have it.
type hostileBackend struct {
	backend
	*wiretest.Dice
	gate       *auth.Gate
	namespaces *namespace.Set
	keys       []string
}

// operated stands among those keys for anything that only the cluster's admin may ask.
const operated = "the cluster"

func (b *hostileBackend) refuse(key string) *wire.Error {
	b.keys = append(b.keys, key)
	return wire.Errorf(wire.CodeUnavailable, "")
}

func (b *hostileBackend) Gate() *auth.Gate           { return b.gate }
func (b *hostileBackend) Namespaces() *namespace.Set { return b.namespaces }
func (b *hostileBackend) Neighbours() []cluster.Node {
	return []cluster.Node{{URL: "http://localhost"}}
}
func (b *hostileBackend) Slow() bool     { return false }
func (b *hostileBackend) Advice() string { return "" }
func (b *hostileBackend) Vouch(context.Context, Vouch) ([]string, *wire.Error) {
	return nil, b.refuse(operated)
}
func (b *hostileBackend) FinishUpgrade(context.Context) ([]string, *wire.Error) {
	return nil, b.refuse(operated)
}
func (b *hostileBackend) Hold(context.Context, bool, bool, string) *wire.Error {
	return b.refuse(operated)
}

func (b *hostileBackend) Discard(context.Context, string, int, *wire.Discard) (*wire.Discarded, *wire.Error) {
	return nil, b.refuse(operated)
}

func (b *hostileBackend) Define(context.Context, *wire.Namespace) ([]string, *wire.Error) {
	return nil, b.refuse(operated)
}

func (b *hostileBackend) AddDatacenter(context.Context, *wire.AddDatacenter) (*cluster.Cluster, *wire.Error) {
	return nil, b.refuse(operated)
}

func (b *hostileBackend) ChangeVoters(context.Context, []string, bool) (*status.VotersProgress, *wire.Error) {
	return nil, b.refuse(operated)
}

func (b *hostileBackend) Evacuate(context.Context, string, bool, bool) (bool, *wire.Error) {
	return false, b.refuse(operated)
}

func (b *hostileBackend) Amend(context.Context, *wire.Amend) (*cluster.Cluster, *wire.Error) {
	return nil, b.refuse(operated)
}

func (b *hostileBackend) Backup(context.Context, *wire.Backup) (*wire.BackedUp, *wire.Error) {
	return nil, b.refuse(operated)
}

func (b *hostileBackend) Restore(context.Context, *wire.Restore) (*wire.Restored, *wire.Error) {
	return nil, b.refuse(operated)
}

func (b *hostileBackend) Submit(m *wire.Request, _ gateway.Presence, done func(*wire.Reply)) {
	b.keys = append(b.keys, m.Key)
	done(wiretest.Spoil(b.Dice, &wire.Reply{Id: id, Body: m.Body}))
}

func (b *hostileBackend) Stream(m *wire.Request, done func(*wire.Reply, func(*wire.Flow)), receive func(*wire.Part)) {
	b.keys = append(b.keys, m.Key)
	done(&wire.Reply{Opened: true}, func(*wire.Flow) {})
	receive(wiretest.Spoil(b.Dice, &wire.Part{Body: m.Body}))
	receive(wiretest.Spoil(b.Dice, &wire.Part{Kind: wire.Part_END, Index: 1}))
	receive(&wire.Part{Kind: wire.Part_END, Error: &wire.Error{Code: wire.CodeStreamBroken}})
}

func (b *hostileBackend) Connect(m *wire.Request, _ string, client sockets.Client) Socket {
	client.Opened(&wire.Reply{Error: b.refuse(m.Key)})
	return nil
}

func (b *hostileBackend) List(_ context.Context, m *wire.List) *wire.Listed {
	b.keys = append(b.keys, m.Prefix)
	return wiretest.Spoil(b.Dice, new(wire.Listed))
}

func (b *hostileBackend) ReadOutput(_ context.Context, key, _, _ string, _ stream.Position, show func([]stream.Event), _ func()) ([]byte, *wire.Error) {
	b.keys = append(b.keys, key)
	show([]stream.Event{{}, {OutputEvent: wiretest.Spoil(b.Dice, &wire.OutputEvent{Step: "talk"})}})
	return nil, nil
}

func (b *hostileBackend) Top(_ context.Context, m *wire.Top) ([]*wire.BusyActor, []string, *wire.Error) {
	b.keys = append(b.keys, wire.JoinKey(m.Namespace, "", ""))
	return []*wire.BusyActor{wiretest.Spoil(b.Dice, &wire.BusyActor{Key: key})}, nil, nil
}

func (b *hostileBackend) Inspect(_ context.Context, m *wire.Inspect) *wire.Inspected {
	b.keys = append(b.keys, m.Key)
	return wiretest.Spoil(b.Dice, &wire.Inspected{Entries: []*wire.Entry{{Value: []byte(`{"a": 1}`)}}})
}

// FuzzHandler sends any bytes that net/http takes for a request, as an admin, a stranger, or a page that may use only its own keys.
func FuzzHandler(f *testing.F) {
	const own = "default/counter/k"
	gate, namespaces, signer := guarded(f)
	tokens := []string{""}
	for _, scope := range []auth.Scope{
		{Role: auth.RoleAdmin, Namespace: auth.Everywhere},
		{Role: auth.RoleClient, Namespace: "default", Actor: "counter", Prefix: "k", Allow: []string{"list", "move"}},
	} {
		token, _ := signer.Sign("test", "ann", scope, time.Now().Add(24*time.Hour))
		tokens = append(tokens, token)
	}
	const stranger, admin = 0, 1
	fill := strings.NewReplacer("{namespace}", "default", "{name}", "counter", "{key}", "k", "{key...}", "k/%2F", "{method}", "add", "{file...}", "")
	for i, pattern := range Routes() {
		f.Add(fill.Replace(pattern), "", "", []byte{byte(1 + i%2)})
	}
	f.Add("POST "+actors+"k/call/add?create=false&home=a", "Accept: text/event-stream\nIdempotency-Key: 1\nBerth-Timeout-Ms: 5\nTraceparent: 0\n", "{}", []byte{2})
	f.Add("GET "+actors+"k/connect?berth-refusal=close&berth-actor-id="+id, "Upgrade: websocket\nSec-WebSocket-Protocol: berth.token.x\n", "", []byte{2})
	f.Add("GET "+actors+"k/connect?berth-home=a&berth-create=0&a=b",
		"Upgrade: websocket\nConnection: a, Upgrade\nSec-WebSocket-Version: 13\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\n", "", []byte{2})
	f.Add("GET "+listing+"?name=counter&prefix=k&limit=1&cursor="+makeCursor(own, []byte("x")), "", "", []byte{2})
	f.Add("OPTIONS "+actors+"k", "Origin: https://a.example\nAccess-Control-Request-Method: PUT\n", "", []byte{0})
	f.Add("PUT "+NamespacesPath+"/acme", "", `{"version": 1, "limits": {"connections": 1}, "origins": ["https://*.a.example"]}`, []byte{1})
	f.Add("POST "+NodesPath, "", `{"name": "n", "address": "n:1", "address_from": {"a": "b"}}`, []byte{1})

	f.Fuzz(func(t *testing.T, line, headers, body string, rolls []byte) {
		text := fmt.Sprintf("%s HTTP/1.1\nHost: localhost\nContent-Length: %d\n%s\n%s", line, len(body), headers, body)
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
		if err != nil || strings.HasPrefix(r.URL.Path, "/debug/") { // a profile takes seconds
			return
		}
		b := &hostileBackend{Dice: wiretest.New(rolls, wire.CodeTimeout, "\r", "\n", "\xff"), gate: gate, namespaces: namespaces}
		who := b.Roll(len(tokens))
		if who != stranger {
			r.Header.Add("Authorization", "Bearer "+tokens[who])
		}
		w := httptest.NewRecorder()
		Handler(b, http.HandlerFunc(ok)).ServeHTTP(w, r)
		for _, key := range b.keys {
			if who == stranger || who != admin && !strings.HasPrefix(key, own) {
				t.Fatalf("it reached %q", key)
			}
		}
		// A recorder cannot be upgraded, and the console's files are net/http's to serve.
		if w.Code >= 400 && w.Code != http.StatusNotImplemented && !strings.HasPrefix(r.URL.Path, consolePath) {
			if p := problemIn(t, w); len(b.keys) == 0 && (p.Detail == "" || p.Executed != "no" || p.Status == http.StatusInternalServerError) {
				t.Fatalf("the refusal is %+v", p)
			}
		}
	})
}

func guarded(f testing.TB) (*auth.Gate, *namespace.Set, *auth.Signer) {
	dir, namespaces := f.TempDir(), namespace.NewSet([]string{"default", "other"})
	namespaces.MarkComplete()
	signer, err := auth.NewSigner(dir + "/key")
	if err != nil {
		f.Fatal(err)
	}
	if err := (&auth.Keys{Keys: []auth.Key{signer.Key(auth.Everywhere)}}).Write(dir + "/keys"); err != nil {
		f.Fatal(err)
	}
	gate, err := auth.NewGate("test", cluster.Auth{Keys: dir + "/keys", Origins: []string{"https://*.example"}}, namespaces)
	if err != nil {
		f.Fatal(err)
	}
	return gate, namespaces, signer
}

func (*hostileBackend) Usage(string) wire.Use { return wire.Use{} }

func (*hostileBackend) Cluster() *cluster.Cluster { return new(cluster.Cluster) }

func (*hostileBackend) SureOfDatacenters() bool { return true }

func (b *hostileBackend) Retire(context.Context, string, bool) (string, *wire.Error) {
	return "", b.refuse(operated)
}

func (b *hostileBackend) DeleteNamespace(context.Context, string) (string, *wire.Error) {
	return "", b.refuse(operated)
}
