package httpapi

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// hall is a node's HTTP server on loopback, whose sockets all join one audience. The test plays their gateway.
type hall struct {
	*testing.T
	url      string
	web      *http.Client
	audience *audience
	arrivals chan *guest
}

// guest is both ends of a socket, and what its actor is told.
type guest struct {
	*socket
	told doorman
	conn *websocket.Conn
}

// inHalls runs a test with TLS and without.
func inHalls(t *testing.T, test func(*hall)) {
	model := httptest.NewTLSServer(nil) // for its certificate
	defer model.Close()
	for scheme, config := range map[string]*tls.Config{"ws": nil, "wss": model.TLS} {
		t.Run(scheme, func(t *testing.T) {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			h := &hall{T: t, url: scheme + "://" + l.Addr().String() + actors + "k/connect", web: model.Client(), audience: new(audience), arrivals: make(chan *guest, 1)}
			server := NewServer(SocketHandler(h))
			defer server.Close()
			go func() {
				_ = server.Serve(Guard(l, config, limit.NewTenants(1000, func(string) *wire.Limits { return nil })))
			}()
			test(h)
		})
	}
}

func (*hall) Gate() *auth.Gate { return openGate }

func (h *hall) Connect(_ *wire.Request, _ string, client sockets.Client) Socket {
	g := &guest{socket: client.(*socket), told: make(doorman, 100)}
	client.Join(h.audience)
	client.Opened(new(wire.Reply))
	h.arrivals <- g
	return g.told
}

// admit returns a guest who subscribes, once the node writes to it.
func (h *hall) admit(query string) *guest {
	conn, _, err := websocket.Dial(h.Context(), h.url+query, &websocket.DialOptions{HTTPClient: h.web}) //nolint:bodyclose // there is none
	if err != nil {
		h.Fatal(err)
	}
	conn.SetReadLimit(-1)
	g := <-h.arrivals
	h.Cleanup(func() { _ = conn.CloseNow(); g.Ended() })
	g.conn = conn
	g.Deliver(&wire.Post{Data: []byte("welcome")})
	h.expect(g, "welcome")
	g.Subscribe()
	return g
}

// expect reads some messages, and passes over heartbeats.
func (h *hall) expect(g *guest, messages ...string) {
	for i, want := range messages {
		got, err := g.read(h.Context())
		if err != nil || got != want {
			h.Errorf("message %d is %.20q, %v; want %.20q", i, got, err, want)
			return
		}
	}
}

func (g *guest) read(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for {
		kind, data, err := g.conn.Read(ctx)
		if err != nil || kind == websocket.MessageBinary {
			return string(data), err
		}
	}
}

// full reports whether the node is waiting for the guest to read.
func (g *guest) full() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.writer.waits > 0
}

func TestSubscribersGetBroadcastsAndTheirOwnMessagesInOrder(t *testing.T) {
	inHalls(t, func(h *hall) {
		var guests []*guest
		for i := range 40 {
			guests = append(guests, h.admit([]string{"", "?berth-heartbeat=true"}[i%2]))
		}
		random, want := rand.New(rand.NewPCG(1, 2)), make([][]string, len(guests))
		for n := range 600 {
			size := []int{0, 100, 121, 122, 300, 3000}[random.IntN(6)] // lengths of one byte end at 125
			text, one := fmt.Sprintf("%04d%s", n, strings.Repeat("x", size)), random.IntN(len(guests))
			except, only := random.IntN(8) == 0, random.IntN(8) == 0
			if except || only {
				guests[one].Unsubscribe()
			}
			if only {
				text += strings.Repeat("y", random.IntN(2)*maxUnannounced)
				guests[one].Deliver(&wire.Post{Data: []byte(text)})
			} else {
				h.audience.Deliver(&wire.Post{Data: []byte(text)})
			}
			if except || only {
				guests[one].Subscribe()
			}
			for i := range guests {
				if only && i == one || !only && (!except || i != one) {
					want[i] = append(want[i], text)
				}
			}
		}
		var readers sync.WaitGroup
		for i, g := range guests {
			readers.Go(func() {
				g.Close(4000, "")
				h.expect(g, want[i]...)
				if got, err := g.read(h.Context()); websocket.CloseStatus(err) != 4000 {
					h.Errorf("after its last message a client reads %.20q, %v", got, err)
				}
			})
		}
		readers.Wait()
	})
}

func TestSubscribersThatDoNotReadHoldUpNobodyAndSkipNothing(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // so that there is one writer
	inHalls(t, func(h *hall) {
		stalled, reader := []*guest{h.admit(""), h.admit("")}, h.admit("")
		numbered := func(n int) string { return fmt.Sprintf("%08d%s", n, make([]byte, maxUnannounced-8)) }
		sent := 0
		for ; len(stalled[0].told) == 0 || len(stalled[1].told) == 0; sent++ {
			h.audience.Deliver(&wire.Post{Data: []byte(numbered(sent))})
			if h.expect(reader, numbered(sent)); h.Failed() || sent*maxUnannounced > 20*maxUnwritten {
				h.Fatal("a reader is held up, or those who do not read are kept")
			}
		}
		for _, g := range stalled {
			g.Close(1000, "the actor's would say that nothing was lost")
			got, err := g.read(h.Context())
			for n := 0; err == nil; n++ {
				if got != numbered(n) {
					h.Fatalf("a slow client has a gap: message %d is %.8q", n, got)
				}
				got, err = g.read(h.Context())
			}
			if told := <-g.told; told != "dropped" || websocket.CloseStatus(err) != wire.CloseTryLater {
				h.Errorf("the gateway hears %q, and the client %v", told, err)
			}
		}
	})
}

func TestASubscriberThatIsBehindLosesOnlyEphemeralBroadcasts(t *testing.T) {
	inHalls(t, func(h *hall) {
		slow, reader, cursor := h.admit(""), h.admit(""), strings.Repeat("~", maxUnannounced)
		var want []string
		for behind := 0; behind < 2*maxUnwritten; {
			want = append(want, fmt.Sprint(len(want)))
			h.audience.Offer(&wire.Post{Data: []byte(cursor)})
			h.audience.Deliver(&wire.Post{Data: []byte(want[len(want)-1])})
			if h.expect(reader, cursor, want[len(want)-1]); h.Failed() {
				return
			}
			if slow.full() {
				behind += len(cursor)
			}
		}
		for len(want) > 0 {
			switch got, err := slow.read(h.Context()); got {
			case cursor:
			case want[0]:
				want = want[1:]
			default:
				h.Fatalf("the slow client reads %.20q, %v; want %q", got, err, want[0])
			}
		}
	})
}

func TestAnAudienceKeepsLittleAndItsBacklogCountsOnce(t *testing.T) {
	b, a := newBacklog(limit.NewPool(maxBacklog)), new(audience)
	var all []*socket
	for range 1000 {
		s := newSocket(b)
		s.Join(a)
		s.Subscribe()
		all = append(all, s)
	}
	const sent = 1 << 20
	for range sent / maxUnannounced {
		a.Deliver(&wire.Post{Data: longest[:maxUnannounced]})
		a.mu.Lock()
		if len(a.all.frames) > smallUnwritten {
			t.Errorf("the log has %d bytes, for which nobody is charged", len(a.all.frames))
		}
		a.mu.Unlock()
	}
	for _, s := range all {
		s.Unsubscribe()
	}
	if held := b.share.Held(); held < sent/2 || held > 10*sent {
		t.Errorf("%d bytes are held for %d", held, sent)
	}
	for _, s := range all {
		s.end()
	}
	if b.share.Held() != 0 || a.all.frames != nil || a.reliable.frames != nil {
		t.Errorf("%d bytes are still held, or the logs are not empty", b.share.Held())
	}
}

func TestNoMessageFollowsACloseFrame(t *testing.T) {
	inHalls(t, func(h *hall) {
		conn := h.admit("").socket.conn
		if err := sendClose(conn, 1000, ""); err != nil || hijackedOf(conn).writeFrames(appendFrame(nil, new(wire.Post))) == nil {
			h.Errorf("a message is written after the close (%v)", err)
		}
	})
}
