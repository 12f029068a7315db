package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestACallIsRepeatedOnlyWhileItsCallerIsThere(t *testing.T) {
	s, gone := newStage(t), false
	s.g.SubmitFor(s.now, call(), func() bool { return gone }, func(r *wire.Reply) { s.replies = append(s.replies, r) })
	s.leaderAnswers(runs(x, host1, 1))
	takeSent[*wire.Request](s, host1)
	s.wait(wire.HostTimeout)
	s.leaderAnswers(runs(x, host1, 1))
	takeSent[*wire.Request](s, host1)

	gone = true
	s.wait(wire.HostTimeout)
	s.callerGets(outcome{code: wire.CodeTimeout, id: x, maybe: true})
}
