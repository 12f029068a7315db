package node

import (
	"context"
	"net/http"
	"slices"
	"time"

	"berth.dev/berth/internal/node/httpapi"
)

// A node stops in four steps: it says that it is not ready, hands over its shards, sends its
// WebSockets and streams elsewhere, and finishes the requests that it has.
const (
	// newsTime is how long a node that has handed its shards over waits for what was sent before the senders knew.
	newsTime = 300 * time.Millisecond
	// drainTime bounds how long it then goes on with its requests. It outlasts a destroy's wait for the old leader's leases.
	drainTime = 5 * time.Second
	// lastDrainTime replaces it if no other node has taken over, since little can then be finished.
	lastDrainTime = time.Second
)

// giveNotice serves as usual for a while, since a load balancer takes time to see that a node is not ready.
func (n *node) giveNotice(server *http.Server, then func()) {
	n.stopping.Store(true)
	n.log.Info("stopping", "notice", n.notice)
	if n.notice > 0 {
		server.SetKeepAlivesEnabled(false)
	}
	time.AfterFunc(n.notice, then)
}

// drain follows the handover of the shards.
func (n *node) drain(ctx context.Context, server *http.Server) {
	n.stopping.Store(true) // the store may have failed
	n.closeSockets()
	time.Sleep(newsTime)

	maxWait := drainTime
	if !slices.ContainsFunc(n.leaders, func(l *leader) bool { return n.view.Load().Leader(n.self.DC(), l.shard) != 0 }) {
		maxWait = lastDrainTime
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
		for httpapi.Closing() && ctx.Err() == nil {
			time.Sleep(tickEvery)
		}
	}()
	for ; ctx.Err() == nil; time.Sleep(tickEvery) {
		for _, l := range n.lanes {
			l.breakStreams() // each time, since a request may have opened one
		}
		if !slices.ContainsFunc(n.lanes, func(l *lane) bool { return l.pending() > 0 }) {
			break
		}
	}
	<-answered
}
