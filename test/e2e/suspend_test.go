package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// alarmDelay is longer than a suspension may take to stop a host.
const alarmDelay = 6 * time.Second

// caller is one token, with everything open that a token can open.
type caller struct {
	w      *world
	key    string
	token  string
	client *client.Client
	socket *websocket.Conn
	events io.Reader
}

// openEverything opens a native connection in us-east, and a WebSocket and a stream in eu-west.
func (w *world) openEverything(subject string) *caller {
	c := &caller{w: w, key: "alice." + subject, token: w.sign(w.cluster.Manifest(), subject, aliceWhoPlaces, time.Hour)}
	var err error
	c.client, err = w.clientWith(func(context.Context) (string, error) { return c.token, nil })
	w.must(err)
	w.until("its actor answers", func() bool { return c.post(usEast, "who").Status == http.StatusOK })
	c.socket, _, err = websocket.Dial(w.ctx, w.roomURL(euWest, c.key)+"/connect?berth-token="+c.token, nil) //nolint:bodyclose // there is none
	w.must(err)
	request, err := http.NewRequestWithContext(w.ctx, http.MethodPost, w.roomURL(euWest, c.key+".stream")+"/call/endless?home="+usEast, nil)
	w.must(err)
	request.Header = http.Header{"Accept": {"text/event-stream"}, "Authorization": {"Bearer " + c.token}}
	response, err := http.DefaultClient.Do(request)
	w.must(err)
	w.Cleanup(func() { _ = errors.Join(response.Body.Close(), c.socket.CloseNow()) })
	c.events = response.Body
	return c
}

func (c *caller) post(dc, method string) answer {
	return fetch("POST", c.w.roomURL(dc, c.key)+"/call/"+method, "", bearing(c.token)...)
}

// add repeats one write until it is served, and checks the count.
func (c *caller) add(want string) {
	c.w.Helper()
	var result client.Result
	c.w.until("it is served", func() bool {
		var err error
		result, err = c.client.Actor("acme", "room", c.key).Call(c.w.ctx, "add", nil, client.IdempotencyKey(want))
		return err == nil
	})
	if string(result.Body) != want {
		c.w.Fatalf("%s has counted %s, want %s", c.key, result.Body, want)
	}
}

func (c *caller) wantStopped(want *client.Error) {
	w, began := c.w, time.Now()
	w.Helper()
	for _, dc := range everywhere {
		w.until(dc+" refuses", func() bool { return c.post(dc, "who").Code == want.Code })
	}
	w.until("the native client is refused", func() bool {
		_, err := c.client.Actor("acme", "room", c.key).Lookup(w.ctx)
		return errors.Is(err, want)
	})
	if _, _, err := c.socket.Read(w.ctx); websocket.CloseStatus(err) != client.CloseBlocked || !strings.Contains(err.Error(), want.Code) {
		w.Errorf("the socket ended with %v", err)
	}
	// A suspension also disconnects the stream's host, and either node may act first.
	text, _ := io.ReadAll(c.events)
	if end := string(text[max(0, len(text)-400):]); !strings.Contains(end, want.Code) && (want != client.ErrSuspended || !strings.Contains(end, "stream_broken")) {
		w.Errorf("the stream ended with %s", end)
	}
	w.Logf("%s took effect everywhere within %v", want.Code, time.Since(began).Round(time.Millisecond))
}

func TestAnOperatorFindsAndStopsACaller(t *testing.T) {
	w := start(t, 3)
	w.succeed("namespace", "create", "acme", "--limit", "subject_requests_per_second=20")
	w.hostRooms(usEast)
	mallory, ann := w.openEverything("mallory"), w.openEverything("ann")
	mallory.add("1")
	ann.add("1")

	w.until("the flood is refused, and shows", func() bool {
		refused := false
		for range 60 {
			refused = strings.Contains(fetch("GET", w.roomURL(usEast, mallory.key), "", bearing(mallory.token)...).Body, "subject_requests_per_second") || refused
		}
		return refused && strings.Contains(w.succeed("namespace", "top"), "mallory")
	})
	metrics := fetch("GET", w.processes("node", usEast)[0].URL+"/metrics", "").Body
	if series := `berth_namespace_refusals_total{namespace="acme"} `; !strings.Contains(metrics, series) || strings.Contains(metrics, series+"0\n") {
		t.Errorf("the metrics show no refusal for acme")
	}

	revoke := []string{"namespace", "revoke", "acme", "mallory"}
	for i := range 3000 {
		revoke = append(revoke, fmt.Sprintf("%036d", i)) // as long as a UUID
	}
	w.succeed(revoke...)
	mallory.wantStopped(client.ErrRevoked)
	ann.add("2")

	if a := ann.post(usEast, "later"); a.Status != http.StatusOK {
		t.Fatalf("setting an alarm: %d %s", a.Status, a.Body)
	}
	due := time.Now().Add(alarmDelay)
	w.succeed("namespace", "suspend", "acme")
	suspended := time.Now()
	ann.wantStopped(client.ErrSuspended)
	if _, err := w.sendFrames(wire.Hello_HOST, w.sign(w.cluster.Manifest(), "", holders["host"], time.Hour)); err == nil || !strings.Contains(err.Error(), "suspended") {
		t.Errorf("a host connects: %v", err)
	}
	w.add(usEast, "neighbour", 1)
	if out := w.succeed("actor", "get", "-n", "acme", "room", ann.key); out == "" {
		t.Error("the operator cannot inspect an actor")
	}

	// One node of three has no leader of shard 0 to hear of the namespaces from.
	nodes := w.processes("node", euCentral)
	w.each(w.Kill, nodes...)
	w.each(w.Start, nodes[0])
	var a answer
	w.until("the node answers", func() bool { a = ann.post(euCentral, "who"); return a.Status != 0 })
	// It remembers the suspension, but calls it final only once it has heard that it still holds.
	if a.Code != client.ErrSuspended.Code && (a.Code != "unavailable" || !strings.Contains(a.Body, "has suspended the namespace acme")) {
		t.Errorf("after a restart: %d %s", a.Status, a.Body)
	}
	w.each(w.Start, nodes[1:]...)

	time.Sleep(time.Until(due.Add(time.Second)))
	resumed := time.Now()
	w.succeed("namespace", "resume", "acme")
	ann.add("3")
	w.until("the alarm rings", func() bool { a = ann.post(usEast, "rung"); return a.Status == http.StatusOK && a.Body != "" })
	if at, _ := strconv.ParseInt(a.Body, 10, 64); at > suspended.Add(5*time.Second).UnixMilli() && at < resumed.UnixMilli() {
		t.Error("the alarm rang while its namespace was suspended")
	}
	if a := mallory.post(usEast, "who"); a.Code != client.ErrRevoked.Code {
		t.Errorf("the revoked subject, after the namespace has resumed: %d %s", a.Status, a.Body)
	}
	w.succeed("namespace", "reinstate", "acme", "mallory")
	mallory.add("2")

	// The hosts of an open namespace have no token that names it.
	hosted := func() bool {
		_, out, _ := w.try("status --json") // which exits with an error while eu-central recovers, or has no host
		return slices.ContainsFunc(decoded[status.Status](w, out).Hosts, func(h status.Host) bool { return slices.Contains(h.Kinds, "default/counter") })
	}
	w.until("its hosts are listed", hosted)
	w.succeed("namespace", "suspend", "default")
	w.until("its hosts are disconnected", func() bool { return !hosted() })
	w.succeed("namespace", "resume", "default")
	w.add(usEast, "neighbour", 2)
}

// callWithoutCreating tries every route that can create, first on a key with no actor and then on one with an actor.
func (w *world) callWithoutCreating() {
	token := w.succeed("token", "client", "-n", "acme", "--actor", "room", "--subject", "visitor", "--no-create")
	c, err := w.clientWith(func(context.Context) (string, error) { return token, nil })
	w.must(err)
	url, ref := w.roomURL(usEast, "reserved"), c.Actor("acme", "room", "reserved")
	overHTTP := func(method, url string, headers ...string) error {
		if a := fetch(method, url, "", append(headers, bearing(token)...)...); a.Status != http.StatusOK {
			return &client.Error{Code: a.Code, Detail: a.Body, Retryable: a.Retryable}
		}
		return nil
	}
	routes := map[string]func() error{
		"POST":          func() error { return overHTTP("POST", url+"/call/who?create=true") },
		"PUT":           func() error { return overHTTP("PUT", url) },
		"events":        func() error { return overHTTP("POST", url+"/call/who", "Accept", "text/event-stream") },
		"call":          func() error { _, err := ref.Call(w.ctx, "who", nil); return err },
		"get-or-create": func() error { _, err := ref.GetOrCreate(w.ctx); return err },
		"connect": func() error {
			socket, err := ref.Connect(w.ctx, nil)
			if err == nil {
				socket.Close()
			}
			return err
		},
	}
	try := func(want error) {
		for name, route := range routes {
			w.until(name+" is answered", func() bool {
				err = route()
				failure, failed := errors.AsType[*client.Error](err)
				return !failed || !failure.Retryable
			})
			if !errors.Is(err, want) {
				w.Errorf("%s: got %v, want %v", name, err, want)
			}
		}
	}
	try(client.ErrForbidden)
	backend := bearing(w.succeed("token", "client", "-n", "acme"))
	if a := fetch("GET", url+"?consistent=true", "", backend...); a.Status == http.StatusOK {
		w.Errorf("the key has an actor: %s", a.Body)
	}
	w.until("a backend creates it", func() bool { return fetch("PUT", url, "", backend...).ID != "" })
	try(nil)
}
