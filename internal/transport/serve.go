package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/limit"
	"berth.dev/berth/internal/wire"
)

// acceptPause follows a failure to accept, which is usually a passing shortage of file descriptors.
const acceptPause = 50 * time.Millisecond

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

	lobby := limit.NewLobby()
	for {
		raw, err := l.Accept()
		switch {
		case err == nil:
			leave := lobby.Enter(raw)
			running.Go(func() {
				c := newConn(raw, tls.Server, config)
				hello, err := c.greet(ctx, false, func() (*wire.Hello, error) { return c.answerHello(admit) })
				defer leave()
				switch {
				case err != nil:
				case hello.Role == wire.Hello_WEB: // it has yet to show a token
					serve(c, hello)
				default:
					leave()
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

func (c *Conn) answerHello(admit func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error)) (*wire.Hello, error) {
	hello, err := readGreeting[*wire.Hello](c)
	if err != nil {
		return nil, c.refuse(err)
	}
	protocol, err := hello.Agree()
	if err != nil {
		return nil, c.refuse(err)
	}
	welcome, err := admit(hello, c.tls.ConnectionState())
	if err != nil {
		return nil, c.refuse(err)
	}
	welcome = welcome.CloneVT() // one may serve many diallers at once
	welcome.Protocol, welcome.SentAt = protocol, int64(clock.Now())
	return hello, c.writeGreeting(welcome)
}

func (c *Conn) refuse(reason error) error {
	welcome := &wire.Welcome{Error: reason.Error()}
	if refusal, ok := errors.AsType[*Refusal](reason); ok {
		welcome.Code, welcome.Error = refusal.Code, refusal.Detail
	}
	return errors.Join(reason, c.writeGreeting(welcome))
}
