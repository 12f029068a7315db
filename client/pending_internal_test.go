package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/sdkcore/throttle"
	"berth.dev/berth/internal/wire"
)

// nodeless returns a client that has no node to ask, so that its requests wait.
func nodeless() *Client {
	c := &Client{shards: 1, leaders: make([]atomic.Int32, 1)}
	c.life, c.end = context.WithCancel(context.Background())
	c.roster.Store(new([]*node))
	c.windows.byNamespace.Store(&map[string][]throttle.Window{})
	for i := range c.stripes {
		c.stripes[i].pending, c.stripes[i].resting = map[uint64]*request{}, map[uint64]*request{}
	}
	return c
}

var lookup = attempt.Intent{Op: wire.Op_LOOKUP, Key: "default/doc/k"}

func TestAnErrorIsFinalBeforeItsLockIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodeless()
		c.refusal.Store(&transport.Refusal{Code: wire.CodeUnauthenticated, Detail: "the token has expired"})
		r := c.start(t.Context(), lookup, func(Result, error) {})
		r.update(func() {
			r.abandon(wire.CodeTimeout, "no answer came in time", nil)
			if _, err := outcome(r.result, r.cause); !errors.Is(err, ErrUnauthenticated) {
				t.Errorf("whoever takes the lock next reads %v", err)
			}
		})
	})
}

func TestARefusalIsNotFinalWhileTheNextTokenIsAwaited(t *testing.T) {
	for name, source := range map[string]struct {
		takes time.Duration
		final bool
	}{"fails": {0, true}, "is slow": {3 * time.Second, false}, "hangs": {time.Hour, false}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := nodeless()
				c.tokens = bearer.Keep(func(ctx context.Context) (string, error) {
					select {
					case <-time.After(source.takes):
					case <-ctx.Done():
					}
					return "", errors.New("no token")
				})
				c.refusal.Store(&transport.Refusal{Code: wire.CodeUnauthenticated, Detail: "the token has expired"})
				go func() { _, _ = c.tokens.Token(t.Context()) }() // as a dial does
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				r := c.await(ctx, lookup)
				if _, err := outcome(r.result, r.cause); errors.Is(err, ErrUnauthenticated) != source.final {
					t.Errorf("the wrong error: %v", err)
				}
			})
		})
	}
}

// slowSpans holds up the end of each span until it is closed.
type slowSpans struct {
	sdktrace.SpanProcessor
	goOn chan struct{}
}

func (slowSpans) OnStart(context.Context, sdktrace.ReadWriteSpan) {}

func (s slowSpans) OnEnd(sdktrace.ReadOnlySpan) { <-s.goOn }

// A stream writes to its request's result, which the goroutine that ended the request reads to report it.
func TestACallerGetsItsRequestOnlyOnceNobodyElseReadsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, spans := nodeless(), slowSpans{goOn: make(chan struct{})}
		defer close(spans.goOn)
		ctx, cancel := context.WithCancel(t.Context())
		ctx, _ = sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(spans)).Tracer("test").Start(ctx, "caller")
		returned := make(chan *request, 1)
		go func() { returned <- c.await(ctx, lookup) }()
		synctest.Wait()
		go func() { _ = c.Close() }() // this ends the request, and is held up while it reports that
		synctest.Wait()
		cancel()
		if synctest.Wait(); len(returned) > 0 {
			t.Error("the caller has the request while it is still being reported")
		}
	})
}
