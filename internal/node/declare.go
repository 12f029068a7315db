package node

import (
	"cmp"
	"sync"
	"time"

	"berth.dev/berth/internal/wire"
)

// timeToSave is the least that a declaration's check must leave of the request's time. A saving that is cut short may reach only some shards.
const timeToSave = 2 * time.Second

// declareLost has every shard save that a datacenter is lost, but only once none has refused that. Otherwise a refusal by one
// shard would come after another had given up on its actors' state.
func (n *node) declareLost(request *wire.Request) *wire.Error {
	deadline := time.Now().Add(wire.MaxTimeout)
	if err := n.admin.NeedSilence(request.Home); err != nil {
		return err
	}
	firstLives, err := n.declareInAll(request, make([]uint32, len(n.lanes)), deadline.Add(-timeToSave))
	if err == nil {
		err = n.admin.NeedSilence(request.Home) // a node may have started while the shards listened
	}
	if err == nil && time.Until(deadline) < timeToSave {
		err = wire.Errorf(wire.CodeUnavailable, "checking the declaration took too long, and nothing was saved")
	}
	if err != nil {
		err.Maybe = false
		return err
	}
	_, err = n.declareInAll(request, firstLives, deadline)
	return err
}

// declareInAll has every shard take one step of a declaration, and returns an error if any of them does. The numbers are by shard.
func (n *node) declareInAll(request *wire.Request, firstLives []uint32, deadline time.Time) (checked []uint32, failure *wire.Error) {
	replies := make([]*wire.Reply, len(n.lanes))
	var waiting sync.WaitGroup
	waiting.Add(len(n.lanes))
	for shard, l := range n.lanes {
		m := request.CloneVT()
		m.FirstLife = firstLives[shard]
		m.TimeoutMs = uint32(max(time.Until(deadline), time.Millisecond).Milliseconds()) // 0 is the longest
		l.submit(m, nil, func(reply *wire.Reply) {
			replies[shard] = reply
			waiting.Done()
		})
	}
	waiting.Wait()
	partly := false
	for _, reply := range replies {
		checked, failure = append(checked, reply.FirstLife), cmp.Or(failure, reply.Error)
		partly = partly || reply.Error == nil || reply.Error.Maybe
	}
	if failure != nil {
		failure.Maybe = partly
	}
	return checked, failure
}
