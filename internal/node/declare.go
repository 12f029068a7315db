package node

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/wire"
)

// declareLost has every shard save that a datacenter is lost, but only once none has refused that. Otherwise a refusal by one
// shard would come after another had given up on its actors' state.
func (n *node) declareLost(request *wire.Request) *wire.Error {
	began := time.Now()
	if err := n.admin.NeedSilence(request.Home); err != nil {
		return err
	}
	// The steps share one deadline. Each gets a moment at least, since a timeout of 0 is the longest.
	step := func(checkOnly bool) *wire.Error {
		m := request.CloneVT()
		m.CheckOnly, m.TimeoutMs = checkOnly, uint32(max(wire.MaxTimeout-time.Since(began), time.Millisecond).Milliseconds())
		return n.submitToAll(m)
	}
	err := step(true)
	if err == nil {
		err = n.admin.NeedSilence(request.Home) // a node may have started while the shards listened
	}
	if err != nil {
		err.Maybe = false
		return err
	}
	return step(false)
}

// submitToAll puts a request to every shard, and returns an error if any of them does.
func (n *node) submitToAll(request *wire.Request) (failure *wire.Error) {
	replies := make(chan *wire.Reply, len(n.lanes))
	for _, l := range n.lanes {
		l.submit(request.CloneVT(), func(reply *wire.Reply) { replies <- reply })
	}
	partly := false
	for range n.lanes {
		reply := <-replies
		failure = cmp.Or(failure, reply.Error)
		partly = partly || reply.Error == nil || reply.Error.Maybe
	}
	if failure != nil {
		failure.Maybe = partly
	}
	return failure
}
