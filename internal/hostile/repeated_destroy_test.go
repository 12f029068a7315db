package hostile

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/wire"
)

// A job destroys an actor, and is run again some seconds later. Meanwhile the key has had other actors.
func TestARepeatedDestroySparesTheKeysActorHoweverManyCameBetween(t *testing.T) {
	knownbug.Expect(t, "old-destroy-forgotten")
	w := newTenants(t)
	do := func(op wire.Op, idempotencyKey string) (reply *wire.Reply) {
		request := &wire.Request{Op: op, Key: evilKey, IdempotencyKey: idempotencyKey, KeepReceipt: idempotencyKey != ""}
		w.home.gateway.Submit(w.now, request, func(m *wire.Reply) { reply = m })
		for w.settle(); reply == nil; {
			w.pass(100 * time.Millisecond)
		}
		return reply
	}
	first := do(wire.Op_DESTROY, "job")
	for between := range 17 {
		live := do(wire.Op_GET_OR_CREATE, "")
		if again := do(wire.Op_DESTROY, "job"); again.Error != nil || again.Id != first.Id {
			t.Fatalf("after %d later destroys the repeat gets {%v}. The first ended %s, and the key's actor was %s", between, again, first.Id, live.Id)
		}
		do(wire.Op_DESTROY, fmt.Sprint("other", between))
	}
}
