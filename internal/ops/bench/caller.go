package bench

import (
	"context"
	"errors"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
)

// caller sends requests for the test actor to one datacenter, and retries them until ctx's deadline.
type caller interface {
	// start does not block, and calls done exactly once. Neither may done block.
	start(ctx context.Context, key, pin string, req client.Request, done func(client.Result, error))
	close()
}

// clientTimeout is well past any request's deadline. Only a client with a bug takes so long to give up, or to close.
const clientTimeout = time.Minute

var errNeverEnded = errors.New("the client neither answered nor gave up")

// call is start, for those who wait.
func call(ctx context.Context, c caller, key, pin string, req client.Request) (client.Result, error) {
	type answer struct {
		result client.Result
		err    error
	}
	done := make(chan answer, 1)
	c.start(ctx, key, pin, req, func(result client.Result, err error) { done <- answer{result, err} })
	select {
	case a := <-done:
		return a.result, a.err
	case <-time.After(clientTimeout):
		return client.Result{}, errNeverEnded
	}
}

// hangUp only notes a client that does not close, since the record is whole without that.
func (g *generator) hangUp(origin workload.DC, c caller) {
	if err := g.within(clientTimeout, "the client of "+origin.String()+" to close", c.close); err != nil {
		g.note("%v", err)
	}
}

func (g *generator) dial(ctx context.Context, origin workload.DC) (caller, error) {
	var addresses, urls []string
	for _, node := range g.cluster.nodes[origin] {
		addresses, urls = append(addresses, node.Address), append(urls, node.URL)
	}
	if g.HTTP {
		return newHTTPCaller(urls, g.cluster.tokens), nil
	}
	c, err := client.Dial(ctx, client.Config{
		Nodes: addresses, CAFile: g.cluster.CA, Token: g.cluster.Tokens(), Trace: client.Trace{Answered: recordClientAttempt},
	})
	return goCaller{c}, err
}

type goCaller struct{ client *client.Client }

func (c goCaller) start(ctx context.Context, key, pin string, req client.Request, done func(client.Result, error)) {
	c.client.Actor(testactor.Namespace, testactor.NameOf(key), key).Pin(pin).Start(ctx, req, done)
}

func (c goCaller) close() { _ = c.client.Close() }
