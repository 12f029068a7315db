package bench

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
)

const (
	// checkEvery is the time between a node's health checks, and also their timeout.
	checkEvery = time.Second
	// A node gets no requests after this many failed checks in a row, until one succeeds.
	failedChecksToLeave = 2
	// avoidSlowFor is how long a node gets no requests after a response has said that it is slow.
	avoidSlowFor = 5 * time.Second
)

// balancer chooses nodes as a load balancer that checks /servingz does. Like most, it leaves alone the requests that a
// node already has, and uses every node if none is ready.
type balancer struct {
	nodes []*balancedNode
}

type balancedNode struct {
	url          string
	failedChecks atomic.Int64 // in a row
	slowUntil    atomic.Int64
}

// newBalancer checks the nodes until ctx ends.
func newBalancer(ctx context.Context, urls []string, every time.Duration) *balancer {
	b := new(balancer)
	for _, url := range urls {
		node := &balancedNode{url: url}
		b.nodes = append(b.nodes, node)
		go node.watch(ctx, every)
	}
	return b
}

// watch does not share the callers' connections, so that a check never waits behind their requests.
func (n *balancedNode) watch(ctx context.Context, every time.Duration) {
	for tick := time.Tick(every); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if n.ready(ctx, every) {
			n.failedChecks.Store(0)
		} else {
			n.failedChecks.Add(1)
		}
	}
}

func (n *balancedNode) ready(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/servingz", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// avoid takes the news that a node has called itself slow. Its health checks say so too, but seconds later.
func (b *balancer) avoid(url string) {
	for _, node := range b.nodes {
		if node.url == url {
			node.slowUntil.Store(int64(clock.Now() + avoidSlowFor))
		}
	}
}

// choose returns the URL of the node whose turn it is. The nodes that are in use get equal shares.
func (b *balancer) choose(turn uint64) string {
	inUse := make([]*balancedNode, 0, 16)
	for _, node := range b.nodes {
		if node.failedChecks.Load() < failedChecksToLeave && int64(clock.Now()) >= node.slowUntil.Load() {
			inUse = append(inUse, node)
		}
	}
	if len(inUse) == 0 {
		inUse = b.nodes
	}
	return inUse[turn%uint64(len(inUse))].url
}
