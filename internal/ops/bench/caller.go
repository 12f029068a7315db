package bench

import (
	"context"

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

// call is start, for those who wait.
func call(ctx context.Context, c caller, key, pin string, req client.Request) (result client.Result, err error) {
	done := make(chan struct{})
	c.start(ctx, key, pin, req, func(r client.Result, e error) { result, err = r, e; close(done) })
	<-done
	return result, err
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
