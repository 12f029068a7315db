package attempt

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAnOlderNodesAnswerDoesNotPassForAReplicatedOne(t *testing.T) {
	for _, replicated := range []bool{true, false} {
		p := New(Intent{Op: wire.Op_CALL, Replicated: true}, 0, time.Second, func() uint64 { return 0 })
		var m wire.Request
		if p.Next(&m, 0); !m.Replicated {
			t.Fatalf("it sends %v", &m)
		}
		got := p.Answered(&wire.Reply{Id: "x", Body: []byte("1"), Replicated: replicated}, 0).Result
		if failed := got.Error.GetCode() == wire.CodeNotReplicated && got.Error.Maybe && got.Body == nil; failed == replicated {
			t.Errorf("the node said replicated: %v, and the caller got %v", replicated, got)
		}
	}
}
