package shard

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// The stage's hosts are like those of 0.1.0, since they do not say that they know tasks.
func TestAnActorWithTasksIsNotReservedOnAnOldHost(t *testing.T) {
	s := newBackupStage(t)
	h := s.call(0)
	s.say(h, &wire.Save{
		Term: s.leaders[0].t.Number(), Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: 2,
		Entries: []*wire.Entry{{Key: []byte(wire.TaskKey(strings.Repeat("a", wire.IDLength))), Value: wire.Marshal(&wire.TaskRecord{Name: "work"})}},
	})
	s.run(10 * tick)
	s.sleep(h)
	var p wire.Placement
	if s.leaders[0].t.Stored(lead.Placements, savedKey, &p); p.Session != 0 {
		t.Fatalf("the next leader would start this: {%v}", &p)
	}
}
