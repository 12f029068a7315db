package e2e

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/tenant/auth"
)

// brief is long enough for a slow machine to use a token, and short enough to wait out.
const brief = 6 * time.Second

var room = actor.Spec[int]{
	Namespace: "acme", Name: "room",
	Methods: actor.Methods[int]{
		"add": func(_ *actor.Context, n *int, _ []byte) ([]byte, error) {
			*n++
			return []byte(strconv.Itoa(*n)), nil
		},
		"who": func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
			return []byte(strconv.Quote(ctx.Subject())), nil
		},
		"ask": func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
			inner, err := actor.Call[string](ctx, "room", "inner", "who", nil)
			return []byte(ctx.Subject() + "," + inner), err
		},
		"later": func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
			ctx.SetAlarm("add", ctx.Now().Add(alarmDelay), nil)
			return nil, nil
		},
		"rung": func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
			at, _ := ctx.Get("rung")
			return at, nil
		},
		"endless": func(ctx *actor.Context, _ *int, _ []byte) ([]byte, error) {
			for ctx.Emit([]byte("more")) == nil {
				time.Sleep(100 * time.Millisecond)
			}
			return nil, errors.New("the reader has gone")
		},
	},
	OnAlarm: func(ctx *actor.Context, _ *int, _ actor.Alarm) error {
		ctx.Put("rung", strconv.AppendInt(nil, ctx.Now().UnixMilli(), 10))
		return nil
	},
	OnMessage: func(ctx *actor.Context, _ *int, conn actor.Conn, m actor.Message) error {
		if string(m.Data) == "who" {
			m = actor.Text(ctx.Subject())
		}
		conn.Send(m)
		return nil
	},
}

var alice = auth.Scope{Role: auth.RoleClient, Namespace: "acme", Actor: "room", Prefix: "alice."}

// aliceWhoPlaces may also choose her actors' homes.
var aliceWhoPlaces = auth.Scope{Role: auth.RoleClient, Namespace: "acme", Actor: "room", Prefix: "alice.", Allow: []string{"move"}}

func TestWhoMayDoWhat(t *testing.T) {
	w := start(t, 3)
	w.succeed("namespace", "create", "acme", "--origin", "https://acme.example")
	w.succeed("namespace", "create", "rival", "--dc", apNortheast)
	w.hostRooms(usEast)
	hosted := w.hostRooms(euWest)

	w.together(map[string]func(*world){
		"every route":        (*world).everyRouteAgainstEveryToken,
		"every frame":        (*world).everyFrameAgainstEveryToken,
		"in a browser":       (*world).useANarrowedToken,
		"may not create":     (*world).callWithoutCreating,
		"no such namespace":  (*world).askInNoNamespace,
		"who is calling":     (*world).tellWhoCalls,
		"a host that cheats": (*world).cheatAsAHost,
		"tokens that expire": (*world).outliveTokens,
		"keys that change":   (*world).rotateKeys,
	})
	w.cutOffAndRestart()
	w.findNoSecret(hosted)
}

// together runs subtests at once. With t.Parallel they could wait for tests that wait for this cluster's ports.
func (w *world) together(steps map[string]func(*world)) {
	var running sync.WaitGroup
	for name, step := range steps {
		running.Go(func() {
			w.Run(name, func(t *testing.T) {
				own := *w
				own.T = t
				step(&own)
			})
		})
	}
	running.Wait()
}

// succeed runs the command line, and returns what it printed for a script.
func (w *world) succeed(args ...string) string {
	w.Helper()
	out, err := exec.CommandContext(w.ctx, binary, append(args, "--dir", w.options.Dir)...).Output()
	if failure, ok := errors.AsType[*exec.ExitError](err); ok {
		w.Fatalf("berth %v: %s", args, failure.Stderr)
	}
	w.must(err)
	return strings.TrimSpace(string(out))
}

func (w *world) sign(m dev.Manifest, subject string, scope auth.Scope, life time.Duration) string {
	token, err := m.Sign(subject, scope, life)
	w.must(err)
	return token
}

func bearing(token string) []string {
	if token == "" {
		return nil
	}
	return []string{"Authorization", "Bearer " + token}
}

func (w *world) briefly(scope auth.Scope) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return w.cluster.Manifest().Sign("brief", scope, brief) }
}

// hostRooms runs a host whose tokens are all brief, and returns the file of its log.
func (w *world) hostRooms(dc string) string {
	log, err := os.Create(filepath.Join(w.TempDir(), "host.log"))
	w.must(err)
	ctx, stop := context.WithCancel(context.Background())
	cfg := actor.Config{
		Nodes: w.addresses(dc), CAFile: w.cluster.Manifest().CA, Token: w.briefly(holders["host"]),
		Log: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := errors.Join(actor.Serve(ctx, cfg, room), log.Close()); err != nil {
			w.Error(err)
		}
	})
	w.Cleanup(func() { stop(); serving.Wait() })
	w.until("the host is admitted", func() bool {
		text, _ := os.ReadFile(log.Name())
		return strings.Contains(string(text), "hosting actors")
	})
	return log.Name()
}

func (w *world) roomURL(dc, key string) string {
	return w.processes("node", dc)[0].URL + "/v1/namespaces/acme/actors/room/" + key
}

func (w *world) clientWith(tokens func(context.Context) (string, error)) (*client.Client, error) {
	c, err := client.Dial(w.ctx, client.Config{Nodes: w.addresses(usEast), CAFile: w.cluster.Manifest().CA, Token: tokens})
	if err == nil {
		w.Cleanup(func() { _ = c.Close() })
	}
	return c, err
}

func (w *world) useANarrowedToken() {
	narrowed := bearing(w.succeed("token", "client", "-n", "acme", "--actor", "room", "--prefix", "alice.", "--subject", "alice"))
	backend := bearing(w.succeed("token", "client", "-n", "acme"))
	add := func(key, want string, token []string, headers ...string) answer {
		w.Helper()
		a := fetch("POST", w.roomURL(usEast, key)+"/call/add", "", append(headers, token...)...)
		if a.Body != want && a.Code != want {
			w.Fatalf("%s with %v: %d %s; want %s", key, headers, a.Status, a.Body, want)
		}
		return a
	}
	add("alice.1", "1", narrowed, "Idempotency-Key", "order-7")
	add("alice.1", "1", narrowed, "Idempotency-Key", "order-7")
	add("alice.1", "2", backend, "Idempotency-Key", "order-7") // which alice could not take in advance

	bobs := add("bob.1", "1", backend).ID
	add("bob.1", "forbidden", narrowed, "Berth-Actor-Id", bobs)
	add("alice.1", "stale_actor", narrowed, "Berth-Actor-Id", bobs)
	add("bob.1", "2", backend)

	preflight := fetch("OPTIONS", w.roomURL(usEast, "alice.1")+"/call/add", "",
		"Origin", "https://acme.example", "Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "authorization")
	if h := preflight.Header; h.Get("Access-Control-Allow-Origin") != "https://acme.example" || h.Get("Access-Control-Allow-Headers") != "authorization" {
		w.Errorf("the preflight got %d %v", preflight.Status, h)
	}
	if h := add("alice.1", "3", narrowed, "Origin", "https://acme.example").Header; !strings.Contains(h.Get("Access-Control-Expose-Headers"), "Berth-Actor-Id") {
		w.Errorf("the page can read only %v", h)
	}

	// The open namespace is not acme's page's, nor that of one which has pointed its own name here.
	if a := w.once(usEast, "POST", "k/call/add", "", "Origin", "https://acme.example"); a.Status != http.StatusForbidden {
		w.Errorf("from another namespace's page: %d %s", a.Status, a.Body)
	}
	rebound, err := http.NewRequestWithContext(w.ctx, http.MethodPost, w.processes("node", usEast)[0].URL+"/v1/namespaces/default/actors/counter/k/call/add", nil)
	w.must(err)
	rebound.Host, rebound.Header["Origin"] = "evil.example", []string{"http://evil.example"}
	response, err := http.DefaultClient.Do(rebound)
	w.must(err)
	if w.must(response.Body.Close()); response.StatusCode != http.StatusForbidden {
		w.Errorf("by a name that was turned here: %s", response.Status)
	}
}

func (w *world) echo(socket *client.Socket) {
	w.Helper()
	w.must(socket.Send(w.ctx, client.Message{Data: []byte("hello"), Text: true}))
	if m, err := socket.Receive(w.ctx); err != nil || string(m.Data) != "hello" {
		w.Fatalf("the echo is %q, %v", m.Data, err)
	}
}

// outliveTokens opens everything twice, and refreshes one of each.
func (w *world) outliveTokens() {
	fresh, err := w.clientWith(w.briefly(alice))
	w.must(err)
	kept, err := fresh.Actor("acme", "room", "alice.kept").Connect(w.ctx, nil)
	w.must(err)
	defer kept.Close()

	token := w.sign(w.cluster.Manifest(), "alice", alice, brief)
	stale, err := w.clientWith(func(context.Context) (string, error) { return token, nil })
	w.must(err)
	socket, _, err := websocket.Dial(w.ctx, w.roomURL(usEast, "alice.left")+"/connect?berth-token="+token, nil) //nolint:bodyclose // there is none
	w.must(err)
	request, err := http.NewRequestWithContext(w.ctx, http.MethodPost, w.roomURL(usEast, "alice.stream")+"/call/endless", nil)
	w.must(err)
	request.Header = http.Header{"Accept": {"text/event-stream"}, "Authorization": {"Bearer " + token}}
	events, err := http.DefaultClient.Do(request)
	w.must(err)
	defer events.Body.Close()

	closed := make(chan error, 1)
	go func() { _, _, err := socket.Read(w.ctx); closed <- err }()
	count := 0
	w.until("the socket closes", func() bool {
		count++
		if result, err := fresh.Actor("acme", "room", "alice.kept").Call(w.ctx, "add", nil); err != nil || string(result.Body) != strconv.Itoa(count) {
			w.Fatalf("call %d: %s, %v", count, result.Body, err)
		}
		return len(closed) > 0
	})
	if err := <-closed; websocket.CloseStatus(err) != client.CloseUnauthenticated {
		w.Errorf("the socket ended with %v", err)
	}
	if text, _ := io.ReadAll(events.Body); !strings.Contains(string(text), "data: more") || !strings.Contains(string(text), `"code":"unauthenticated"`) {
		w.Errorf("the stream ended with %s", text[max(0, len(text)-300):])
	}
	w.until("the stale client is out", func() bool {
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		_, err := stale.Actor("acme", "room", "alice.kept").Lookup(ctx)
		return errors.Is(err, client.ErrUnauthenticated)
	})
	w.echo(kept)
}

func (w *world) rotateKeys() {
	signers := []dev.Manifest{w.cluster.Manifest(), w.cluster.Manifest()}
	var ids, tokens []string
	for i := range signers {
		signers[i].Signer = filepath.Join(w.TempDir(), "key.pem")
		ids = append(ids, w.succeed("token", "key", "new", signers[i].Signer, "-n", "acme"))
		tokens = append(tokens, w.sign(signers[i], "alice", alice, time.Hour))
	}
	for _, node := range w.processes("node", usEast) {
		w.until(node.Name+" trusts the keys", func() bool {
			return fetch("GET", node.URL+"/v1/namespaces/acme/actors/room/alice.none", "", bearing(tokens[1])...).Code == "not_found"
		})
	}
	var current atomic.Int32
	c, err := w.clientWith(func(context.Context) (string, error) { return tokens[current.Load()], nil })
	w.must(err)
	socket, err := c.Actor("acme", "room", "alice.rotated").Connect(w.ctx, nil)
	w.must(err)
	w.echo(socket)

	// As after a leak: the client is given no time to change over.
	current.Store(1)
	w.succeed("token", "key", "withdraw", ids[0])
	_, err = socket.Receive(w.ctx)
	if closed, ok := errors.AsType[*client.CloseError](err); !ok || closed.Code != client.CloseUnauthenticated {
		w.Errorf("the socket ended with %v", err)
	}
	_, err = c.Actor("acme", "room", "alice.rotated").Call(w.ctx, "add", nil)
	w.must(err)
	w.until("the old token is refused", func() bool {
		return fetch("GET", w.roomURL(usEast, "alice.rotated"), "", bearing(tokens[0])...).Status == http.StatusUnauthorized
	})
}

func (w *world) cutOffAndRestart() {
	backend, nodes := bearing(w.succeed("token", "client", "-n", "acme")), w.processes("node", euWest)
	add := func(want string) {
		w.Helper()
		var a answer
		w.until("eu-west answers", func() bool {
			a = fetch("POST", w.roomURL(euWest, "ours")+"/call/add", "", append(backend, "Idempotency-Key", want)...)
			return !a.Retryable
		})
		if a.Body != want {
			w.Fatalf("%d %s; want %s", a.Status, a.Body, want)
		}
	}
	add("1")
	w.succeed("namespace", "set", "acme", "--limit", "requests_per_second=12345")
	w.must(w.Cut(w.ctx, []string{euWest}, nil, false))
	w.each(w.Kill, nodes...)
	w.each(w.Start, nodes...)
	if out, err := w.berth("", "namespace", "create", "meanwhile"); err != nil || !strings.Contains(out, euWest) {
		w.Errorf("creating a namespace without eu-west: %v: %s", err, out)
	}
	w.untilAllAnswer(euWest)
	w.succeed("dc", "vouch", euWest, "--cut-off", "--yes") // nothing else can, in the cut
	add("2")
	listed := func(text string) func() bool {
		return func() bool {
			out, _ := w.berth("", "namespace", "list", "--dc", euWest)
			return strings.Contains(out, text)
		}
	}
	w.until("eu-west remembers the limit", listed("requests_per_second=12345"))
	w.must(w.Heal(w.ctx))
	w.until("eu-west catches up", listed("meanwhile"))
}

// findNoSecret looks for the start of any token, and of any private key. Bad tokens have come in headers, URLs and frames by now.
func (w *world) findNoSecret(more ...string) {
	logs, err := filepath.Glob(filepath.Join(w.options.Dir, "logs", "*"))
	w.must(err)
	for _, path := range append(logs, more...) {
		file, err := os.Open(path)
		w.must(err)
		for lines := bufio.NewScanner(file); lines.Scan(); {
			for _, secret := range []string{"eyJhbGci", "swordfish", "PRIVATE KEY", "MC4CAQAwBQYDK2Vw"} {
				if strings.Contains(lines.Text(), secret) {
					w.Errorf("%s has a secret: %s", filepath.Base(path), lines.Text())
				}
			}
		}
		w.must(file.Close())
	}
}
