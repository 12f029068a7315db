package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/dev"
)

// board is an actor that numbers and broadcasts what it is sent, and the sockets that must see all of that.
type board struct {
	*world
	client.Ref
	ctx     context.Context
	key     string
	edits   int
	sockets map[string]*client.Socket
}

func (w *world) board(key, home string) *board {
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	w.Cleanup(cancel)
	b := &board{world: w, ctx: ctx, key: key, sockets: map[string]*client.Socket{}}
	b.Ref = w.client(home).Actor("default", testactor.BoardName, key)
	_, err := b.GetOrCreate(ctx)
	w.must(err)
	return b
}

// join opens a socket in a datacenter, under that datacenter's name.
func (b *board) join(dc string) {
	b.Helper()
	s, err := b.client(dc).Actor("default", testactor.BoardName, b.key).Connect(b.ctx, url.Values{"name": {dc}})
	b.must(err)
	b.sockets[dc] = s
	b.expect(s, strconv.Itoa(b.edits))
}

// dial opens a plain WebSocket at one node, by the URL that y-websocket would make.
func (b *board) dial(node dev.Process, query string) *websocket.Conn {
	b.Helper()
	//nolint:bodyclose // there is none
	conn, _, err := websocket.Dial(b.ctx, node.URL+"/v1/namespaces/default/connect/"+testactor.BoardName+"/"+b.key+"?"+query, nil)
	b.must(err)
	b.Cleanup(func() { _ = conn.CloseNow() })
	conn.SetReadLimit(-1)
	return conn
}

func (b *board) expect(s *client.Socket, want string) {
	b.Helper()
	if m, err := s.Receive(b.ctx); err != nil || string(m.Data) != want {
		b.Fatalf("got %.40q, %v; want %.40q", m.Data, err, want)
	}
}

// draw sends edits without waiting, has something happen in their midst, and checks that everyone gets each once, in order.
func (b *board) draw(from string, meanwhile func()) {
	b.Helper()
	const count = 200
	for i := range count {
		if b.must(b.sockets[from].Send(b.ctx, client.Message{Data: fmt.Append(nil, i), Text: true})); i == count/2 {
			meanwhile()
		}
	}
	for _, s := range b.sockets {
		for i := range count {
			b.expect(s, fmt.Sprint(b.edits+i+1, " ", from, " ", i))
		}
	}
	b.edits += count
}

func (b *board) wantClose(dc string, code int, retryable bool) {
	b.Helper()
	m, err := b.sockets[dc].Receive(b.ctx)
	if closed, ok := errors.AsType[*client.CloseError](err); !ok || closed.Code != code || closed.Retryable != retryable {
		b.Fatalf("%s got %q, %v; want a close with %d", dc, m.Data, err, code)
	}
	delete(b.sockets, dc)
}

// drain reads a plain socket to its end, which must have the given code.
func (b *board) drain(conn *websocket.Conn, code websocket.StatusCode) {
	b.Helper()
	var err error
	for err == nil {
		_, _, err = conn.Read(b.ctx)
	}
	if websocket.CloseStatus(err) != code {
		b.Fatalf("the socket ended with %v; want %d", err, code)
	}
}

// left waits for the close hook of a connection.
func (b *board) left(nameAndCode string) {
	b.Helper()
	b.until(nameAndCode+" has closed", func() bool {
		var state testactor.BoardState
		return b.CallJSON(b.ctx, "get", nil, &state) == nil && slices.Contains(state.Left, nameAndCode)
	})
}

func (b *board) result(r client.Result, err error) client.Result {
	b.Helper()
	b.must(err)
	return r
}

func TestSocketsOutlastTheirActorsTroubles(t *testing.T) {
	w := start(t, 3)
	b := w.board("rooms/1", usEast)
	for _, dc := range []string{usEast, usWest, euWest} {
		b.join(dc)
	}
	// This one's node dies while the board sleeps.
	orphans, doomed := w.board("orphans", usWest), w.processes("node", apNortheast)
	_, _, err := orphans.dial(doomed[0], "name=orphan").Read(b.ctx)
	w.must(err)
	orphans.result(orphans.Call(b.ctx, "nap", nil))
	w.each(w.Kill, doomed[0])

	b.draw(euWest, func() {})
	awake := b.result(b.Call(b.ctx, "nap", nil))
	w.until("the board has slept", func() bool { return b.result(b.Call(b.ctx, "get", nil)).Generation > awake.Generation })
	b.draw(usWest, func() { b.result(b.Reschedule(b.ctx)) })
	b.draw(euWest, func() { b.result(b.Move(b.ctx, euCentral)) })
	b.draw(usEast, func() { w.must(w.Kill(w.ctx, b.result(b.Call(b.ctx, "get", nil)).Host)) })
	for _, node := range w.processes("node", euCentral) { // one of them leads its shard
		b.draw(usWest, func() { w.each(w.Kill, node) })
		w.each(w.Start, node)
		w.ready(node)
	}
	var names []string
	w.must(b.CallJSON(b.ctx, "names", nil, &names))
	if slices.Sort(names); !slices.Equal(names, []string{euWest, usEast, usWest}) {
		t.Fatalf("the board's connections are %q", names)
	}
	orphans.left("orphan 1012")

	b.result(b.Destroy(b.ctx))
	for dc := range b.sockets {
		b.wantClose(dc, client.CloseDestroyed, false)
	}
}

func TestHowSocketsEnd(t *testing.T) {
	w := start(t, 1)
	b := w.board("b", usEast)
	for _, dc := range everywhere {
		b.join(dc)
	}
	node := w.processes("node", usEast)[0]

	if _, err := b.Connect(b.ctx, nil); !errors.Is(err, client.ErrBadRequest) {
		t.Fatalf("a connection with no name: %v", err)
	}
	b.drain(b.dial(node, "berth-refusal=close"), websocket.StatusPolicyViolation)
	if _, err := w.client(usEast).Actor("default", "counter", "k").Connect(b.ctx, nil); !errors.Is(err, client.ErrUnknownMethod) {
		t.Fatalf("a connection to a counter: %v", err)
	}
	if a := fetch("POST", node.URL+"/v1/namespaces/default/actors/bench-board/b/call/$socket", ""); a.Status != http.StatusBadRequest {
		t.Fatalf("a forged event: %+v", a)
	}

	w.must(b.sockets[usWest].Send(b.ctx, client.Message{Data: []byte("fail")}))
	b.wantClose(usWest, client.CloseFailed, false)
	w.must(b.sockets[euCentral].Send(b.ctx, client.Message{Data: []byte("bye")}))
	b.wantClose(euCentral, 4000, false)
	w.must(b.sockets[apNortheast].Close())
	delete(b.sockets, apNortheast)
	stopped := w.processes("node", usWest)[0]
	last := b.dial(stopped, "name=last")
	w.each(w.Stop, stopped)
	b.drain(last, client.CloseLost)
	for _, hook := range []string{"us-west 1011", "eu-central 4000", "ap-northeast 1000", "last 1012"} {
		b.left(hook)
	}

	w.must(w.Cut(w.ctx, []string{usEast}, []string{usWest, euWest, euCentral, apNortheast}, false))
	b.wantClose(euWest, client.CloseLost, true)
	b.draw(usEast, func() {})

	slow, bulk := b.dial(node, "name=slow"), strings.Repeat("x", 512<<10)
	for w.events("dropped a slow reader") == 0 {
		b.result(b.Call(b.ctx, "edit", []byte(bulk)))
		b.edits++
		b.expect(b.sockets[usEast], fmt.Sprint(b.edits, " call ", bulk))
	}
	b.drain(slow, client.CloseTooSlow)
	b.left("slow 1013")
	b.left("eu-west 1012")
}
