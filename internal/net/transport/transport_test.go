package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/wire"
)

// server admits everyone but hosts, and names nodes in its Welcome.
type server struct {
	address string
	ca      *pkitest.Authority
}

func listen(t testing.TB, serve func(*Conn, *wire.Hello)) server {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ca := pkitest.New(t)
	config := ca.Node("dc", "server")
	admit := func(hello *wire.Hello, state tls.ConnectionState) (*wire.Welcome, error) {
		if hello.Role == wire.Hello_HOST && hello.Addr == 0 {
			return nil, errors.New("no hosts today")
		}
		datacenter, node := pki.Peer(state).Datacenter, pki.Peer(state).Node
		return &wire.Welcome{Datacenter: datacenter, Nodes: []string{node}}, nil
	}
	served := make(chan error)
	go func() { served <- Serve(t.Context(), l, config, admit, serve) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return server{l.Addr().String(), ca}
}

func (s server) dial(t testing.TB) *Conn {
	c, _, err := Dial(t.Context(), s.address, s.ca.Client(), &wire.Hello{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// pair returns both ends of a connection, with neither of them running.
func pair(t testing.TB) (dialled, accepted *Conn) {
	conns := make(chan *Conn)
	s := listen(t, func(c *Conn, _ *wire.Hello) {
		conns <- c
		<-t.Context().Done()
	})
	return s.dial(t), <-conns
}

func request(seq uint64, size int) wire.Frame {
	return wire.Frame{Body: &wire.Request{Seq: seq, Body: bytes.Repeat([]byte{byte(seq)}, size)}}
}

func ignore(wire.Frame) {}

func TestEachSendersFramesArriveInOrderDespiteClose(t *testing.T) {
	const senders, each = 4, 100
	size := func(seq uint64) int { return int(seq*seq*37) % (40 << 10) }
	a, b := pair(t)
	closed := make(chan error)
	go func() { closed <- a.Run(ignore) }()
	caughtUp := make(chan struct{})
	go func() {
		var sending sync.WaitGroup
		for shard := range wire.Shard(senders) {
			sending.Go(func() {
				for seq := range uint64(each) {
					f := request(seq, size(seq))
					if f.Shard = shard; !a.Send(f) {
						t.Error("refused")
					}
				}
			})
		}
		sending.Wait()
		<-caughtUp
		a.Send(request(each, size(each)))
		a.Close()
	}()

	var next [senders]uint64
	received := 0
	err := b.Run(func(f wire.Frame) {
		got, seq := f.Body.(*wire.Request), next[f.Shard]
		if got.Seq != seq || !bytes.Equal(got.Body, request(seq, size(seq)).Body.(*wire.Request).Body) {
			t.Errorf("sender %d: got frame %d of %d bytes, want frame %d", f.Shard, got.Seq, len(got.Body), seq)
		}
		next[f.Shard]++
		if received++; received == senders*each {
			close(caughtUp)
		}
	})
	if !errors.Is(err, io.EOF) || received != senders*each+1 {
		t.Errorf("ended with %v after %d frames", err, received)
	}
	if err := <-closed; !errors.Is(err, net.ErrClosed) || a.Send(request(0, 0)) {
		t.Errorf("the closing side ended with %v, or still sends", err)
	}
}

func TestSendRefusesRatherThanBlocks(t *testing.T) {
	a, _ := pair(t)
	if a.Send(request(0, wire.MaxFrame)) {
		t.Error("an oversized frame was taken")
	}
	if !a.Send(request(1, wire.MaxFrame-64)) {
		t.Error("a frame within the limit was refused")
	}

	// Nobody reads. The writer holds at most one queue's worth, and the kernel less.
	f := request(2, 1<<20)
	for sent := 0; a.Send(f); sent += 1 << 20 {
		if sent > 3*maxQueue {
			t.Fatal("the queue has no bound")
		}
	}
}

// freeze makes a connection as it would be on thawing d later, before any timer of its own has run.
func freeze(c *Conn, d time.Duration) {
	c.pinger.Stop()
	c.echoed.Add(-int64(d))
}

func TestFramesThatWaitedInTheSocketAreNotDelivered(t *testing.T) {
	a, b := pair(t)
	freeze(b, wire.MaxFrameAge)
	// Not even a fresh echo vouches for what came before it.
	a.Send(request(1, 0))
	a.Send(wire.Frame{Body: &wire.Ping{SentAt: int64(clock.Now()), Echo: true}})
	if err := b.Run(func(f wire.Frame) { t.Errorf("delivered %v", f.Body) }); !errors.Is(err, ErrStale) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyEchoesKeepAConnectionOpen(t *testing.T) {
	t.Parallel()
	healthy, peer := pair(t)
	go func() { _ = peer.Run(ignore) }()
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		if err := healthy.Run(func(wire.Frame) { healthy.Close() }); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the healthy connection ended with %v", err)
		}
	}()

	// This peer still pings, but hears nothing, as after a one-way cut.
	unheard, deaf := pair(t)
	deaf.echoed.Add(int64(time.Hour))
	// And this one says nothing at all.
	abandoned, mute := pair(t)
	mute.pinger.Stop()

	for _, c := range []*Conn{unheard, abandoned} {
		if err := c.Run(ignore); !errors.Is(err, ErrStale) {
			t.Errorf("got %v", err)
		}
	}
	peer.Send(request(1, 0))
	<-answered
}

type idleDriver struct{}

func (idleDriver) wake()   {}
func (idleDriver) hurry()  {}
func (idleDriver) listen() {}
func (idleDriver) drop()   {}

func TestManyRecordsShareOneWrite(t *testing.T) {
	a, _ := pair(t)
	a.pinger.Stop()
	real := a.driver
	a.driver = idleDriver{}
	defer func() { a.driver = real }()
	for seq := range uint64(8) {
		a.Send(request(seq, maxRecord))
	}
	if sealed, _, err := a.seal(nil, clock.Now()); err != nil || len(sealed) < 8*maxRecord {
		t.Errorf("one write would carry %d bytes, %v", len(sealed), err)
	}
}

func TestGreeting(t *testing.T) {
	s := listen(t, func(*Conn, *wire.Hello) {})

	c, welcome, err := Dial(t.Context(), s.address, s.ca.Node("eu-west", "n1"), &wire.Hello{})
	if err != nil || welcome.Datacenter != "eu-west" || welcome.Nodes[0] != "n1" {
		t.Fatalf("a node got %v, %v", welcome, err)
	}
	c.Close()
	c, welcome, err = Dial(t.Context(), s.address, s.ca.Client(), &wire.Hello{})
	if err != nil || welcome.Datacenter != "" {
		t.Fatalf("a client got %v, %v", welcome, err)
	}
	c.Close()

	_, _, err = Dial(t.Context(), s.address, s.ca.Client(), &wire.Hello{Role: wire.Hello_HOST})
	if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "no hosts today") {
		t.Errorf("a host got %v", err)
	}

	foreign := pkitest.New(t).Node("eu-west", "n1")
	if _, _, err = Dial(t.Context(), s.address, foreign, &wire.Hello{}); !misconfigured(err) {
		t.Errorf("a node of another cluster got %v", err)
	}
	foreign.VerifyConnection = s.ca.Client().VerifyConnection
	if _, _, err = Dial(t.Context(), s.address, foreign, &wire.Hello{}); err == nil {
		t.Error("an impostor was let in")
	}
}

func TestStrangersAreToldWhy(t *testing.T) {
	s := listen(t, func(*Conn, *wire.Hello) { t.Error("served") })
	for want, opening := range map[string][]byte{
		"upgrade the cluster first":   wire.Frame{Body: &wire.Hello{Protocol: 99}}.Append(nil),
		"upgrade this host's SDK":     wire.Frame{Body: &wire.Hello{Protocol: wire.OldestProtocol - 1, Role: wire.Hello_HOST}}.Append(nil),
		"upgrade the node that dials": wire.Frame{Body: &wire.Hello{Protocol: wire.OldestProtocol - 1, Role: wire.Hello_NODE}}.Append(nil),
		"began with *wire.Request":    request(1, 0).Append(nil),
		"does not speak Berth's":      []byte("GET / HTTP/1.1\r\n\r\n"),
	} {
		c, err := tls.Dial("tcp", s.address, s.ca.Client())
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Write(opening); err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(c); !bytes.Contains(got, []byte(want)) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
		_ = c.Close()
	}
}

func TestTheNextReleaseIsUnderstood(t *testing.T) {
	got := make(chan wire.Frame, 1)
	s := listen(t, func(c *Conn, _ *wire.Hello) { _ = c.Run(func(f wire.Frame) { got <- f }) })
	c, err := tls.Dial("tcp", s.address, s.ca.Client())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	novel := request(1, 0).Append(nil)
	novel[wire.LengthSize] = 255
	hello := wire.Frame{Body: &wire.Hello{Protocol: wire.Protocol + 1, OldestProtocol: wire.Protocol}}
	if _, err := c.Write(request(2, 0).Append(append(hello.Append(nil), novel...))); err != nil {
		t.Fatal(err)
	}
	f, err := new(decoder).read(c, maxGreeting)
	if welcome, _ := f.Body.(*wire.Welcome); welcome.GetProtocol() != wire.Protocol {
		t.Fatalf("it was answered %v, %v", f.Body, err)
	}
	if f := <-got; f.Body.(*wire.Request).Seq != 2 {
		t.Errorf("after a frame of a new kind came %v", f.Body)
	}
}

func TestTheFirstReleaseGetsACodeThatItKnowsToBeRetryable(t *testing.T) {
	reply := &wire.Reply{Error: &wire.Error{Code: wire.CodeNotReplicated, Maybe: true}}
	s := listen(t, func(c *Conn, _ *wire.Hello) { _ = c.Run(func(wire.Frame) { c.Send(wire.Frame{Body: reply}) }) })
	for i, want := range []string{wire.CodeUnavailable, wire.CodeNotReplicated} {
		c, err := tls.Dial("tcp", s.address, s.ca.Client())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		hello := wire.Frame{Body: &wire.Hello{Protocol: wire.FirstProtocol + uint32(i)}}
		if _, err := c.Write(request(1, 0).Append(hello.Append(nil))); err != nil {
			t.Fatal(err)
		}
		var got *wire.Reply
		for in := new(decoder); got == nil; {
			f, err := in.read(c, maxGreeting)
			if err != nil {
				t.Fatal(err)
			}
			got, _ = f.Body.(*wire.Reply)
		}
		if got.Error.Code != want || !got.Error.Maybe {
			t.Errorf("after %v came %v, want %s", hello.Body, got, want)
		}
	}
}

// swallowFirst never answers the first connection, like a link that was cut when it was made.
type swallowFirst struct {
	net.Listener
	held net.Conn
}

func (l *swallowFirst) Accept() (_ net.Conn, err error) {
	if l.held == nil {
		if l.held, err = l.Listener.Accept(); err != nil {
			return nil, err
		}
	}
	return l.Listener.Accept()
}

func TestKeepOutlastsSilenceAndHangUps(t *testing.T) {
	t.Parallel()
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &swallowFirst{Listener: tcp}
	ca := pkitest.New(t)
	config := ca.Node("dc", "server")
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() {
		admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) { return &wire.Welcome{}, nil }
		served <- Serve(ctx, l, config, admit, func(*Conn, *wire.Hello) {})
	}()

	connections := 0
	Keep(ctx, tcp.Addr().String(), ca.Client(), &wire.Hello{}, func(c *Conn, _ *wire.Welcome) {
		_ = c.Run(ignore)
		if connections++; connections == 3 {
			cancel()
		}
	})
	if err := errors.Join(<-served, l.held.Close()); err != nil || connections != 3 {
		t.Errorf("%d connections, %v", connections, err)
	}
}
