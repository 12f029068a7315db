package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/wire"
)

// An attempt that began while a link was cut delays the one that will succeed,
// so these allow little more than the slowest link needs: one round trip of
// 300 ms to connect, and two to greet.
const (
	connectTimeout = time.Second
	greetTimeout   = 1500 * time.Millisecond

	// maxPatience bounds the wait for a handshake, which doubles after each that was too slow. Otherwise nodes that are short of CPU
	// would spend all of it on handshakes that they then give up, and never connect (journal/bugs/redials-starve-handshakes.md).
	// A cut is not waited out in this way, since it fails the connect.
	maxPatience = 8 * greetTimeout

	minRedial = 20 * time.Millisecond
	maxRedial = 500 * time.Millisecond
)

// ErrRefused means that a node was reached, and turned the dialler away.
var ErrRefused = errors.New("refused")

var errBusy = fmt.Errorf("it shook hands, but did not answer the greeting: %w", context.DeadlineExceeded)

// Dial connects to a node and says hello, in this build's protocol. Once it has returned, ctx no longer matters.
func Dial(ctx context.Context, address string, config *tls.Config, hello *wire.Hello) (*Conn, *wire.Welcome, error) {
	return dial(ctx, address, config, hello, greetTimeout)
}

// DialPatiently is Dial for a node that is known to run, and so is worth the longest wait for a handshake.
func DialPatiently(ctx context.Context, address string, config *tls.Config, hello *wire.Hello) (*Conn, *wire.Welcome, error) {
	return dial(ctx, address, config, hello, maxPatience)
}

func dial(ctx context.Context, address string, config *tls.Config, hello *wire.Hello, patience time.Duration) (*Conn, *wire.Welcome, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	raw, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	hello = proto.CloneOf(hello) // one Hello may serve many dials at once
	hello.Protocol, hello.OldestProtocol = wire.Protocol, max(hello.OldestProtocol, wire.OldestProtocol)
	hello.TakesClasses = hello.Role == wire.Hello_NODE

	c := newConn(raw, tls.Client, config)
	var welcome *wire.Welcome
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	handshake := time.AfterFunc(patience, func() { giveUp(context.DeadlineExceeded) })
	defer handshake.Stop()
	if _, err := c.greet(ctx, true, func() (_ *wire.Hello, err error) {
		wait := greetTimeout
		if patience > greetTimeout {
			handshake.Stop()
			wait = wire.MaxFrameAge // after which the connection would be stale
		}
		defer time.AfterFunc(wait, func() { giveUp(errBusy) }).Stop()
		welcome, err = c.sayHello(hello)
		return hello, err
	}); err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, context.DeadlineExceeded) {
			err = cause
		}
		return nil, nil, fmt.Errorf("greeting %s: %w", address, err)
	}
	return c, welcome, nil
}

func (c *Conn) sayHello(hello *wire.Hello) (*wire.Welcome, error) {
	hello.SentAt = int64(clock.Now())
	if err := c.writeGreeting(hello); err != nil {
		return nil, err
	}
	welcome, err := readGreeting[*wire.Welcome](c)
	if err != nil {
		return nil, err
	}
	if welcome.Error != "" {
		return nil, &Refusal{welcome.Code, welcome.Error}
	}
	c.protocol, c.peer = welcome.Protocol, pki.Peer(c.TLS())
	c.hasClasses = hello.TakesClasses && welcome.TakesClasses
	if due := time.Duration(hello.SentAt) + greetTimeout; clock.Now() > due && hello.Role != wire.Hello_WEB {
		err = c.correctClocks(welcome, due)
	}
	return welcome, err
}

// correctClocks follows a slow greeting. Each side has learned its peer's clock from that, and would read deadlines as later
// than they are. So the welcome is taken to have come when it was due, and the peer gets a new reading before any other frame.
func (c *Conn) correctClocks(welcome *wire.Welcome, due time.Duration) error {
	c.peerClock.observe(welcome.SentAt, due)
	_, err := c.tls.Write(wire.Frame{Body: &wire.Ping{SentAt: int64(clock.Now())}}.Append(nil))
	return err
}

// Keep stays connected to a node until ctx ends. It calls serve with each
// connection in turn, and closes that when serve returns or ctx ends.
func Keep(ctx context.Context, address string, config *tls.Config, hello *wire.Hello, serve func(*Conn, *wire.Welcome)) {
	KeepAs(ctx, address, config, hello, nil, serve, func(*Refusal) {})
}

// KeepAs is Keep with a token. After each dial that fails or connection that ends, it calls ended
// with the node's refusal, or with nil if there was none.
func KeepAs(ctx context.Context, address string, config *tls.Config, hello *wire.Hello, tokens *bearer.Keeper,
	serve func(*Conn, *wire.Welcome), ended func(*Refusal),
) {
	keep(ctx, address, config, hello, tokens, func(context.Context) func() { return func() {} }, serve, ended)
}

// KeepInTurns is KeepAs with no token. Before each dial it waits for takeTurn, and after it calls what that returned.
func KeepInTurns(ctx context.Context, address string, config *tls.Config, hello *wire.Hello, takeTurn func(context.Context) (end func()),
	serve func(*Conn, *wire.Welcome), ended func(*Refusal),
) {
	keep(ctx, address, config, hello, nil, takeTurn, serve, ended)
}

func keep(ctx context.Context, address string, config *tls.Config, hello *wire.Hello, tokens *bearer.Keeper,
	takeTurn func(context.Context) (end func()), serve func(*Conn, *wire.Welcome), ended func(*Refusal),
) {
	backoff, patience, warned := minRedial, greetTimeout, false
	for ctx.Err() == nil {
		endTurn := takeTurn(ctx)
		began := clock.Now()
		c, welcome, err := dialAs(ctx, address, config, hello, tokens, patience)
		endTurn()
		if patience = min(2*patience, maxPatience); err == nil || clock.Now()-began < greetTimeout {
			patience = greetTimeout
		}
		if err == nil {
			c.lend(ctx, func() { serve(c, welcome) })
			if err = c.why(); clock.Now()-began > maxRedial {
				backoff, warned = minRedial, false
			}
		}
		refusal, _ := errors.AsType[*Refusal](err)
		ended(refusal)
		if misconfigured(err) && !warned {
			slog.WarnContext(ctx, "cannot connect to a node; still trying", "address", address, "error", err)
			warned = true
		}
		if errors.Is(err, errBusy) {
			sleep(ctx, rand.N(patience-greetTimeout))
		}
		// The wait counts from the start of the attempt, so one that timed out is followed at once.
		sleep(ctx, began+backoff/2+rand.N(backoff/2)-clock.Now())
		backoff = min(2*backoff, maxRedial)
	}
}

// misconfigured tells the errors that need an operator from those of a node that is merely down.
func misconfigured(err error) bool {
	var (
		untrusted *tls.CertificateVerificationError
		notTLS    tls.RecordHeaderError
	)
	return errors.Is(err, ErrRefused) || errors.Is(err, errProtocol) || errors.As(err, &untrusted) || errors.As(err, &notTLS)
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
