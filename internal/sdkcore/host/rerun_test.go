package host

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

// The run may be seating two guests, and the first must not be refused for good because its host died.
func TestARefusedCallIsMadeAnewAfterItsHostHasDied(t *testing.T) {
	s := awakeStory(t)
	var got *wire.Reply
	take := func(answer *wire.Reply) {
		got = nil
		s.shard.Call(s.now, s.running, "default/hall/a", "take", nil, nil, func(r *wire.Reply) { got = r })
		for range 3 {
			if s.save != nil {
				s.ack()
				s.save = nil
			}
			if got == nil {
				reply := answer.CloneVT()
				if s.inner.Op != wire.Op_CALL {
					reply = &wire.Reply{Id: "hall"}
				}
				reply.Seq = s.inner.Seq
				s.hear(s.leader, reply)
			}
		}
	}
	s.call("party")
	take(&wire.Reply{Error: wire.Errorf(wire.CodeActorError, "sold out"), Unsaved: true})
	if take(&wire.Reply{Body: []byte("seat 1")}); string(got.GetBody()) != "seat 1" {
		t.Fatalf("the second guest gets {%v}", got)
	}
	s.restart()
	s.call("party")
	if take(&wire.Reply{Body: []byte("seat 2")}); string(got.GetBody()) != "seat 2" {
		t.Errorf("there is a seat, and the first guest gets {%v}", got)
	}
}
