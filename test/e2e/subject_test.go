package e2e

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// tellWhoCalls asks at home and abroad, by every way in, and with the fields that are not a caller's to fill in.
func (w *world) tellWhoCalls() {
	token := w.sign(w.cluster.Manifest(), "Alice", aliceWhoPlaces, time.Hour)
	c, err := w.clientWith(func(context.Context) (string, error) { return token, nil })
	w.must(err)
	for _, home := range []string{usEast, euWest} {
		key := "alice.in-" + home
		var a answer
		w.until("it is answered", func() bool {
			a = fetch("POST", w.roomURL(usEast, key)+"/call/who?home="+home, "", bearing(token)...)
			return !a.Retryable
		})
		if a.Body != `"Alice"` {
			w.Errorf("over HTTP: %d %s", a.Status, a.Body)
		}

		socket, err := c.Actor("acme", "room", key).Connect(w.ctx, nil)
		w.must(err)
		w.must(socket.Send(w.ctx, client.Message{Data: []byte("who"), Text: true}))
		if m, err := socket.Receive(w.ctx); err != nil || string(m.Data) != "Alice" {
			w.Errorf("on a socket: %q, %v", m.Data, err)
		}
		socket.Close()

		// With the longest chain the handler would run, and each call that it makes would fail.
		forged := &wire.Request{Seq: 1, Op: wire.Op_CALL, Key: "acme/room/" + key, Method: "ask", Subject: "Bob"}
		forged.Chain = slices.Repeat([]string{strings.Repeat("a", wire.IDLength)}, wire.MaxChain)
		var reply *wire.Reply
		w.until("the frame is answered", func() bool {
			reply, err = w.sendFrames(wire.Hello_CLIENT, token, forged)
			return err != nil || !reply.Error.Retryable()
		})
		if err != nil || string(reply.Body) != "Alice," {
			w.Errorf("in a frame: %v, %v", reply, err)
		}
	}
}

func tellSubject(s *story) {
	token := s.sign(s.cluster.Manifest(), "Zoë", auth.Scope{Role: auth.RoleClient, Namespace: "default"}, time.Hour)
	s.expect(s.ask("POST", "k/call/who", "", unique(), bearing(token)...), `"Zoë"`)
	s.call("k", "who", "", `""`)
}

// cheatAsAHost sends what would go on, at many times a call's size, over the links that all namespaces share.
func (w *world) cheatAsAHost() {
	token, huge := w.sign(w.cluster.Manifest(), "", holders["rivalHost"], time.Hour), make([]byte, 3*wire.MaxBody)
	for _, m := range []wire.Message{&wire.Reply{Body: huge}, &wire.Part{Body: huge}} {
		var err error
		w.until("the node decides", func() bool {
			_, err = w.sendFrames(wire.Hello_HOST, token, m)
			return err == nil || errors.Is(err, transport.ErrRefused)
		})
		if err == nil {
			w.Errorf("a %T of %d bytes was taken", m, len(huge))
		}
	}
}
