package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestACallIsRepeatedOnlyWhileItsCallerIsThere(t *testing.T) {
	s := newStage(t)
	client := &stageClient{stage: s}
	s.g.Serve(s.now, call(), client)
	s.leaderAnswers(runs(x, host1, 1))
	takeSent[*wire.Request](s, host1)
	s.wait(wire.HostTimeout)
	s.leaderAnswers(runs(x, host1, 1))
	takeSent[*wire.Request](s, host1)

	client.gone = true
	s.wait(wire.HostTimeout)
	s.callerGets(outcome{code: wire.CodeTimeout, id: x, maybe: true})
}

type stageClient struct {
	*stage
	gone bool
}

func (c *stageClient) Send(_ wire.Shard, r *wire.Reply) { c.replies = append(c.replies, r.CloneVT()) }

func (c *stageClient) Gone() bool { return c.gone }
