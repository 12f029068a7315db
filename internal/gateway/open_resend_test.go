package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestARequestThatAProxyResendsIsNotToldNo(t *testing.T) {
	knownbug.Expect(t, "outside-the-assumptions", "maybe:false.*maybe:true")
	first, second := newStage(t), newStage(t)
	for _, s := range []*stage{first, second} {
		s.submit(&wire.Request{Op: wire.Op_CALL, Key: key, Method: "add", IdempotencyKey: "7", KeepReceipt: true})
	}
	first.leaderAnswers(runs(x, host1, 1))
	first.hostReplies(host1, nil) // the proxy loses this answer
	second.leaderAnswers(&wire.Answer{Error: &wire.Error{Code: wire.CodeUnavailable, CutOff: true}})
	second.callerGets(outcome{code: wire.CodeUnavailable, maybe: true})
}
