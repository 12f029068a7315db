package attempt

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/wiretest"
)

// FuzzReplies answers a client with anything. It must end in time, never drop its caller's pin, and show no code of Berth's own.
func FuzzReplies(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 1, 0, 0, 0, 0})
	f.Add([]byte{4, 0, 0, 0, 0, 3, 0, 0, 2, 1, 0})
	codes := []string{
		wire.CodeUnavailable, wire.CodeStaleActor, wire.CodeConfirmActor, wire.CodeNotFound, wire.CodeStaleRoute, wire.CodeNoMajority, wire.CodeStreamBroken,
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		d := wiretest.New(input, "", "x", "y")
		intent := Intent{Op: wire.Op_CALL + wire.Op(d.Roll(7)), Pin: wiretest.Pick(d, "", "x"), NoCreate: d.Roll(2) == 1}
		var (
			now time.Duration
			m   wire.Request
		)
		p := New(intent, now, wire.MaxTimeout, func() uint64 { return 0 })
		for now < 2*wire.MaxTimeout {
			if p.Next(&m, now); m.Op == intent.Op && intent.Pin != "" && m.Id != intent.Pin {
				t.Fatalf("it sends %v", &m)
			}
			reply := &wire.Reply{Id: "x"}
			if code := d.Roll(len(codes) + 1); code > 0 {
				reply = &wire.Reply{Error: &wire.Error{Code: codes[code-1], Maybe: d.Roll(2) == 1}}
			}
			now += time.Millisecond
			reply = wiretest.Spoil(d, reply)
			step := p.Answered(reply, now)
			if code := step.Result.GetError().GetCode(); code == wire.CodeConfirmActor || code == wire.CodeStaleRoute {
				t.Fatalf("the caller is told %v", step.Result)
			}
			if now += step.Wait; step.Result != nil {
				return
			}
		}
		t.Fatal("it goes on past its deadline")
	})
}
