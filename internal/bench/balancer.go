package bench

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// checkEvery is the time between a node's health checks, and also their timeout.
	checkEvery = time.Second
	// A node gets no requests after this many failed checks in a row, until one succeeds.
	failedChecksToLeave = 2
)

// balancer chooses nodes as a load balancer that checks /readyz does. Like most, it leaves alone the requests that a
// node already has, and uses every node if none is ready.
type balancer struct {
	nodes []*balancedNode
}

type balancedNode struct {
	url          string
	failedChecks atomic.Int64 // in a row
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
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/readyz", nil)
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

// choose returns the URL of the node whose turn it is. The nodes that are in use get equal shares.
func (b *balancer) choose(turn uint64) string {
	inUse := make([]*balancedNode, 0, 16)
	for _, node := range b.nodes {
		if node.failedChecks.Load() < failedChecksToLeave {
			inUse = append(inUse, node)
		}
	}
	if len(inUse) == 0 {
		inUse = b.nodes
	}
	return inUse[turn%uint64(len(inUse))].url
}
