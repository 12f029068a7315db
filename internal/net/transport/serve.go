package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// acceptPause follows a failure to accept, which is usually a passing shortage of file descriptors.
const acceptPause = 50 * time.Millisecond

// strangersTimeout bounds a dialler's wait for the strangers' budget. After a longer one it would give up before it
// was welcomed, and in a crowd the whole budget would go to handshakes with diallers who have gone.
const strangersTimeout = greetTimeout * 2 / 3

// Serve accepts connections on a plain TCP listener until ctx ends.
//
// It asks admit about each dialler, who is told the error if there is one.
// Otherwise serve runs on the connection's own goroutine, and the connection
// closes when serve returns or ctx ends (but see Conn.Stream). Serve returns once the listener and
// every connection have closed: nil, unless someone else closed the listener.
func Serve(ctx context.Context, l net.Listener, config *tls.Config,
	admit func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error), serve func(*Conn, *wire.Hello),
) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running.Go(func() {
		<-ctx.Done()
		_ = l.Close() // it may be closed already
	})

	for {
		raw, err := l.Accept()
		switch {
		case err == nil:
			stranger := limit.Strangers().Enter(raw, limit.HandshakePrice, strangersTimeout)
			running.Go(func() {
				defer stranger.Leave()
				defer context.AfterFunc(ctx, stranger.Leave)() // which ends its wait for the budget
				c := newConn(raw, tls.Server, chargeForCertificates(config, stranger))
				c.socket.stranger = stranger
				hello, err := c.greet(ctx, false, func() (*wire.Hello, error) { return c.answerHello(admit) })
				c.socket.stranger = nil
				switch {
				case err != nil:
				case hello.Role == wire.Hello_WEB: // it has yet to show a token
					serve(c, hello)
				default:
					stranger.Leave()
					c.lend(ctx, func() { serve(c, hello) })
				}
			})
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			sleep(ctx, acceptPause)
		}
	}
}

// chargeForCertificates makes a dialler pay before its chain is verified. The dialler chooses the keys, and each of its
// certificates may be tried as the issuer of each other one.
func chargeForCertificates(config *tls.Config, stranger *limit.Stranger) *tls.Config {
	charging := config.Clone()
	charging.VerifyConnection = func(state tls.ConnectionState) error {
		count := time.Duration(len(state.PeerCertificates))
		if err := stranger.Pay(count * count * limit.CertificatePrice); err != nil || config.VerifyConnection == nil {
			return err
		}
		return config.VerifyConnection(state)
	}
	return charging
}

func (c *Conn) answerHello(admit func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error)) (*wire.Hello, error) {
	hello, err := readGreeting[*wire.Hello](c)
	if err != nil {
		return nil, c.refuse(err)
	}
	protocol, err := hello.Agree()
	if err != nil {
		return nil, c.refuse(err)
	}
	if hello.Token != "" && !c.tunnelled {
		if err := c.socket.stranger.Pay(limit.TokenPrice); err != nil {
			return nil, err
		}
	}
	welcome, err := admit(hello, c.tls.ConnectionState())
	if err != nil {
		return nil, c.refuse(err)
	}
	welcome = welcome.CloneVT() // one may serve many diallers at once
	welcome.Protocol, welcome.SentAt = protocol, int64(clock.Now())
	welcome.TakesClasses = hello.Role == wire.Hello_NODE && hello.TakesClasses
	c.protocol, c.hasClasses = protocol, welcome.TakesClasses
	return hello, c.writeGreeting(welcome)
}

func (c *Conn) refuse(reason error) error {
	welcome := &wire.Welcome{Error: reason.Error()}
	if refusal, ok := errors.AsType[*Refusal](reason); ok {
		welcome.Code, welcome.Error = refusal.Code, refusal.Detail
	}
	return errors.Join(reason, c.writeGreeting(welcome))
}
