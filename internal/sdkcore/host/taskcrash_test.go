package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestATaskThatKillsItsHostsFailsNoOther(t *testing.T) {
	const letters = "0123456789abcdefghjk"
	for _, killsAfter := range []time.Duration{0, 3 * time.Second, 40 * time.Second} {
		for _, culprit := range letters {
			p := newPlayer()
			p.playAll("tasks; wake; call 1")
			for _, letter := range letters {
				p.playAll("start " + string(letter))
			}
			p.playAll("return; saved")
			task := func(letter rune) *task { return p.shard.actors[testID].tasks.byID[taskID(string(letter))] }
			kills := 0
			for ran := time.Duration(0); !task(culprit).Ended(); p.playAll("wait 500; ring; saved; saved") {
				if task(culprit).run == nil {
					continue
				}
				if ran += 500 * time.Millisecond; ran > killsAfter {
					ran, kills = 0, kills+1
					p.playAll("evict; wait 1000; wake")
				}
				if kills > DefaultTaskTries {
					t.Fatalf("a task that kills after %v has killed %d hosts", killsAfter, kills)
				}
			}
			for _, letter := range letters {
				if failed := task(letter).Status == wire.TaskRecord_FAILED; failed != (letter == culprit) {
					t.Fatalf("%c kills after %v, and %c is %v", culprit, killsAfter, letter, task(letter).Status)
				}
			}
		}
	}
}

func TestATaskThatHasKilledTwoHostsIsPutOff(t *testing.T) {
	knownbug.Expect(t, "task-kills-its-neighbours", "runs at once on a third")
	p := newPlayer()
	p.playAll("tasks; wake; call 1; start a; return; saved")
	for range 2 {
		p.playAll("wait 500; ring; saved; saved; evict; wait 1000; wake")
	}
	if p.playAll("ring; saved; saved"); p.shard.actors[testID].tasks.byID[taskID("a")].run != nil {
		t.Error("it runs at once on a third")
	}
}
