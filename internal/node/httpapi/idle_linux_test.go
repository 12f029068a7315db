package httpapi

import (
	"context"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/wire"
)

// awaitIdle returns once a guest's socket has no reader.
func (h *hall) awaitIdle(g *guest) {
	h.Helper()
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(time.Millisecond) {
		g.mu.Lock()
		idle := g.idler.idle
		g.mu.Unlock()
		if idle {
			return
		}
		if time.Now().After(deadline) {
			h.Fatal("a quiet socket keeps its reader")
		}
	}
}

func TestAnIdleSocketHasNoReaderAndMissesNothing(t *testing.T) {
	inHalls(t, func(h *hall) {
		g := h.admit("")
		ended := g.conn.CloseRead(context.Background())
		for _, size := range []int{0, 10, 5000, 100_000} {
			h.awaitIdle(g)
			if err := g.conn.Ping(h.Context()); err != nil { // which wants its own text back
				h.Fatal(err)
			}
			h.awaitIdle(g)
			for range 3 {
				_ = g.conn.Write(h.Context(), websocket.MessageBinary, make([]byte, size)) // a failure shows below
			}
			for range 3 {
				if told := <-g.told; told != "a message" {
					h.Fatalf("for a message of %d bytes, the actor is told %q", size, told)
				}
				g.Handled(size)
			}
		}
		if h.awaitIdle(g); ended.Err() != nil {
			h.Error("the socket has closed")
		}
	})
}

func TestAnIdleSocketEndsInEveryWay(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(*guest)
		want string
	}{
		"the client closes":   {func(g *guest) { _ = g.conn.Close(4001, "") }, "4001"},
		"the client vanishes": {func(g *guest) { _ = g.conn.CloseNow() }, "1006"},
		"the actor closes":    {func(g *guest) { g.conn.CloseRead(context.Background()); g.Close(4002, "") }, "4002"},
		"no frame can say it": {func(g *guest) { g.Close(wire.CloseAbnormal, "") }, "1006"},
		"the node hangs up":   {func(g *guest) { g.disconnect() }, "1006"},
	} {
		t.Run(name, func(t *testing.T) {
			inHalls(t, func(h *hall) {
				g := h.admit("")
				h.awaitIdle(g)
				if c.end(g); <-g.told != c.want {
					h.Errorf("the actor is not told %s", c.want)
				}
			})
		})
	}
}
