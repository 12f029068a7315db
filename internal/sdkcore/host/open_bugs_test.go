package host

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestAPauseForTheCopyHoldsBackAnAlarmThatKeepsWriting(t *testing.T) {
	knownbug.Expect(t, "standby-never-catches-up", "alarms saved 10 writes in the pause")
	s := alarmStory(t)
	s.pass(time.Second)
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", ActorBytes: wire.Unlimited, Room: wire.Unlimited, WritePause: int64(time.Second)})
	s.ring(1000)
	writes := 0
	for ; s.running != nil && writes < 10; writes++ {
		s.set("x", 1000)
		s.finish("", fmt.Sprint("n=", writes))
		s.running = nil
		s.ack()
		s.ring(1000)
	}
	if writes > 1 {
		t.Errorf("alarms saved %d writes in the pause: %q", writes, s.log)
	}
}

func TestAnAnsweredCallDoesNotRunAgainAfterALossThatNobodySaw(t *testing.T) {
	knownbug.Expect(t, "answered-call-runs-after-loss", "the answered call runs again")
	s := awakeStory(t)
	old, m := maps.Clone(s.disk), s.request("a")
	s.edit(m, "ok", "n=1")
	s.disk = old
	s.restart()
	repeat := s.request("a")
	repeat.Repeat, s.running = true, nil
	if s.hear(nodeA, repeat); s.running != nil {
		t.Error("the answered call runs again")
	}
}
