package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

// The destroy ended x, and the key's actor is now y.
func TestARepeatedDestroyGetsItsFirstAnswer(t *testing.T) {
	for pin, want := range map[string]outcome{"": {id: x}, x: {id: x}, y: {code: wire.CodeKeyReused, id: x}} {
		s, next := newStage(t), runs(y, host1, 1)
		next.Binding.Version = 5
		next.Binding.Destroys = []*wire.Destroy{{Token: wire.ChangeToken(wire.Op_DESTROY, here, "job"), Id: x}}
		s.submit(&wire.Request{Op: wire.Op_DESTROY, Key: key, Id: pin, IdempotencyKey: "job", KeepReceipt: true})
		s.leaderAnswers(next)
		s.callerGets(want)
	}
}
