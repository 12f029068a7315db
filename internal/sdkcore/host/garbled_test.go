package host

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestGarbledStateRunsNothingAndCanBeDestroyed(t *testing.T) {
	for _, key := range []string{"lx", "cx", "o", string(slotKey(0))} {
		s := leasedStory(t)
		s.kind.Destroys, s.disk[key] = true, append(make([]byte, slotHeader), 0xff)
		s.wake()
		s.call("a")
		s.want("#1 actor_error")
		s.hear(s.leader, &wire.Order{Term: s.term, Kind: wire.Order_STOP, Key: testKey, Id: testID, Generation: s.generation, Destroying: true})
		s.want("stopped g5, ready to destroy")
	}
}
