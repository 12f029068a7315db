package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/wire"
)

// A Refusal is why a node turned a dialler away, or later dismissed it. The code is one of package wire's, or empty.
type Refusal struct{ Code, Detail string }

func (r *Refusal) Error() string { return "refused: " + r.Detail }

// Is makes every Refusal an ErrRefused.
func (*Refusal) Is(target error) bool { return target == ErrRefused }

// Dismiss closes the connection, and has the peer's Run return why, as a Refusal.
func (c *Conn) Dismiss(why *wire.Error) {
	c.Send(wire.Frame{Body: &wire.Welcome{Code: why.Code, Error: why.Detail}})
	c.Close()
}

// DialAs is Dial with a token, which it refreshes for as long as the connection lasts.
func DialAs(ctx context.Context, address string, config *tls.Config, hello *wire.Hello, tokens *bearer.Keeper) (*Conn, *wire.Welcome, error) {
	return dialAs(ctx, address, config, hello, tokens, greetTimeout)
}

func dialAs(ctx context.Context, address string, config *tls.Config, hello *wire.Hello, tokens *bearer.Keeper, patience time.Duration) (*Conn, *wire.Welcome, error) {
	if tokens == nil {
		return dial(ctx, address, config, hello, patience)
	}
	token, err := tokens.ForDial(ctx)
	if errors.Is(err, bearer.ErrSlow) {
		return nil, nil, &Refusal{wire.CodeTimeout, err.Error()}
	} else if err != nil {
		return nil, nil, &Refusal{wire.CodeUnauthenticated, err.Error()}
	}
	hello = proto.CloneOf(hello)
	hello.Token = token
	c, welcome, err := dial(ctx, address, config, hello, patience)
	if err != nil {
		if errors.Is(err, ErrRefused) {
			tokens.Doubt()
		}
		return nil, nil, err
	}
	c.keyScope = bearer.KeyScopeOf(token)
	following, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() { <-c.written; stop() }()
	go tokens.Follow(following, token, func(next string) { c.Send(wire.Frame{Body: &wire.Refresh{Token: next}}) })
	return c, welcome, nil
}

// KeyScope is that of the token with which DialAs made the connection. A node takes no refresh that would change it.
func (c *Conn) KeyScope() bearer.KeyScope { return c.keyScope }
