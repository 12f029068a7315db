package client_test

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// tokenOf makes a token that seems about to expire, so that its source is asked again before each dial.
func tokenOf(subject, actor string) string {
	// One that expired before it was read would show a wrong clock, and be kept for a minute. So none is made late in a second.
	if left := time.Until(time.Now().Truncate(time.Second).Add(time.Second)); left < 750*time.Millisecond {
		time.Sleep(left)
	}
	claims := fmt.Sprintf(`{"exp":%d,"sub":%q,"berth":{"actor":%q}}`, time.Now().Unix()+1, subject, actor)
	return "e30." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".x"
}

func TestARequestInDoubtIsNotRepeatedUnderAnotherSubjectsKeys(t *testing.T) {
	for name, next := range map[string]struct {
		subject, actor string
		sameKeys       bool
	}{
		"another subject":    {"bob", "counter", false},
		"no longer narrowed": {"ann", "", false},
		"narrowed otherwise": {"ann", "room", true},
	} {
		for _, op := range []client.Op{client.OpCall, client.OpDestroy, client.OpMove, client.OpReschedule, client.OpGetOrCreate} {
			t.Run(name+"/"+op.String(), func(t *testing.T) {
				t.Parallel()
				var changed atomic.Bool
				asked := make(chan struct{}, 64)
				d := newDatacenter(t, 1, nil)
				d.config.Token = func(context.Context) (string, error) {
					if !changed.Load() {
						return tokenOf("ann", "counter"), nil
					}
					asked <- struct{}{}
					return tokenOf(next.subject, next.actor), nil
				}
				ref := counter(d.dial(t))
				wait := begin(t.Context(), ref, client.Request{Op: op, Method: "add"})
				first := <-d.arrivals
				for first.Op != wire.Op(op) {
					first.answer(&wire.Reply{Id: "A"})
					first = <-d.arrivals
				}
				changed.Store(true)
				<-asked
				first.conn.Close() // as a node does when it gets that token
				go func() {
					for {
						select {
						case a := <-d.arrivals:
							a.answer(&wire.Reply{Id: "A", SettledMs: 60_000})
						case <-t.Context().Done():
							return
						}
					}
				}()

				_, err := wait()
				if !next.sameKeys && op != client.OpGetOrCreate {
					wantError(t, err, client.ErrUnauthenticated, true)
					_, err = ref.Call(t.Context(), "add", nil) // a new request takes the new token
				}
				if err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestADialWhoseTokenDoesNotComeMayBeRetried(t *testing.T) {
	config := newDatacenter(t, 1, nil).config
	config.Token = func(ctx context.Context) (string, error) {
		<-ctx.Done()
		return "", ctx.Err()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := client.Dial(ctx, config)
	if e, ok := errors.AsType[*client.Error](err); !ok || !e.Retryable {
		t.Errorf("it is final: %v", err)
	}
}

func TestARefusalIsForgottenOnceItsNodeIsDown(t *testing.T) {
	ca := pkitest.New(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	nodes, expired := []string{listener.Addr().String()}, wire.Errorf(wire.CodeUnauthenticated, "the token has expired")
	var welcomed atomic.Bool
	admit := func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) {
		if welcomed.Swap(true) {
			return nil, &transport.Refusal{Code: expired.Code, Detail: expired.Detail}
		}
		return &wire.Welcome{Addr: uint64(wire.NodeAddr(0, 0)), Shards: 1, Nodes: nodes}, nil
	}
	running, stop := context.WithCancel(t.Context())
	defer stop()
	config := ca.Node("eu-west", "node")
	go func() {
		_ = transport.Serve(running, listener, config, admit, func(conn *transport.Conn, _ *wire.Hello) {
			_ = conn.Run(func(wire.Frame) { conn.Dismiss(expired) })
		})
	}()
	c, err := client.Dial(t.Context(), client.Config{Nodes: nodes, CAFile: ca.File})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	await := func(refused bool) {
		t.Helper()
		for began := time.Now(); ; {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := counter(c).Lookup(ctx)
			cancel()
			if errors.Is(err, client.ErrUnauthenticated) == refused {
				return
			}
			if time.Since(began) > 20*time.Second {
				t.Fatalf("it goes on saying %v", err)
			}
		}
	}
	await(true)
	stop()
	await(false)
}
