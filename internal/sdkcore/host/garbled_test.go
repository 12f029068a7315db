package host

import (
	"bytes"
	"math"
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

func TestANumberThatCouldOverflowIsGarbled(t *testing.T) {
	huge, id := bytes.Repeat([]byte{0xff}, 8), taskID("a")
	slot := func(age uint64) []byte {
		return fillSlot(brief, age, []*Call{{Request: &wire.Request{IdempotencyKey: "x"}}})
	}
	for key, value := range map[string][]byte{
		"a":                huge,
		string(slotKey(0)): slot(math.MaxUint64),
		"r" + string(huge): slot(0),
		wire.TaskKey(id):   wire.Marshal(&wire.TaskRecord{Batches: math.MaxUint64}),
		wire.TaskValueKey(id, wire.TaskEventPrefix+string(huge)): {},
	} {
		s := leasedStory(t)
		s.disk[key] = value
		s.wake()
		s.call("a")
		s.want("#1 actor_error")
	}
}
