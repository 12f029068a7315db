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

// This datacenter's copy is from before the actor that the first destroy ended, so only the older actor's home knows of that.
func TestARepeatedDestroyThatMeetsAnOldCopyGetsItsFirstAnswer(t *testing.T) {
	token := wire.ChangeToken(wire.Op_DESTROY, here, "job")
	for pin, want := range map[string]outcome{"": {id: y}, x: {code: wire.CodeKeyReused, id: y}} {
		for _, lastToken := range []uint64{token, token + 1} {
			s, latest := newStage(t), runs(y, host1, 1)
			latest.Binding.Version, latest.Binding.Destroyed, latest.Binding.Token = 9, true, lastToken
			latest.Binding.Destroys = []*wire.Destroy{{Token: token, Id: y}}
			s.submit(&wire.Request{Op: wire.Op_DESTROY, Key: key, Id: pin, IdempotencyKey: "job", KeepReceipt: true})
			s.leaderAnswers(runs(x, host1, 1))
			s.leaderAnswers(latest)
			s.take() // the news for this datacenter's copy
			s.callerGets(want)
		}
	}
}
