package node

import (
	"context"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/arrival"
)

// A node of a large cluster dials hundreds of others as it starts. If it shook hands with all at once while short of CPU,
// each handshake would time out, and so would the links that it had. So dials take turns. See journal/large-meshes.md.
const (
	// dialsInCluster, divided by the count of nodes, is how many turns a queue has. That holds up no dial in a small cluster.
	dialsInCluster, fewestTurns = 128, 2
	// A dial gives up its turn this soon if this node has CPU to spare, since it then waits only for a peer that is far, or dead.
	shortestTurn = 50 * time.Millisecond
	longestTurn  = 2 * time.Second
	// A node has none to spare if it is stalled for more than one part in so many.
	starvedPart = 8
)

// dialQueues keeps the links that a shard needs from waiting for the many others, whose frames can be relayed meanwhile.
type dialQueues struct{ neighbours, partners, others *dialTurns }

func newDialQueues(nodes int) dialQueues {
	queue := func() *dialTurns {
		return &dialTurns{make(chan struct{}, max(fewestTurns, dialsInCluster/nodes)), clock.Now, arrival.Stalled}
	}
	return dialQueues{queue(), queue(), queue()}
}

func (q dialQueues) of(neighbour, partner bool) *dialTurns {
	switch {
	case neighbour:
		return q.neighbours
	case partner:
		return q.partners
	}
	return q.others
}

type dialTurns struct {
	taken        chan struct{}
	now, stalled func() time.Duration
}

// take waits for a turn, or until ctx ends. The function that it returns ends the turn.
func (t *dialTurns) take(ctx context.Context) (end func()) {
	select {
	case t.taken <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	ctx, end = context.WithTimeout(ctx, longestTurn)
	began, stalled := t.now(), t.stalled()
	go func() {
		defer func() { <-t.taken }()
		for starved := true; starved; starved = t.stalled()-stalled > (t.now()-began)/starvedPart {
			select {
			case <-ctx.Done():
				return
			case <-time.After(shortestTurn):
			}
		}
	}()
	return end
}
