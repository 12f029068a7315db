package host

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAsManyStepsAsAnActorMayHaveCallAtOnce(t *testing.T) {
	const callsEach = 4 // which would take a minute if each event visited every step
	p, answered, began := newPlayer(), 0, time.Now()
	p.playAll("tasks; wake")
	for i := range MaxTasks {
		p.playAll(fmt.Sprint("call ", i))
		p.shard.StartTask(p.call, fmt.Sprintf("%020d", i), "work", nil)
		p.playAll("return; saved")
		for step := range MaxStepsAtOnce {
			p.playAll(fmt.Sprint("step s", step))
			for range callsEach {
				p.shard.CallFromStep(p.now, p.try, "default/doc/other", "edit", nil, func(*wire.Reply) { answered++ })
			}
		}
		if time.Since(began) > 15*time.Second {
			t.Fatalf("only %d tasks have made their calls", i+1)
		}
	}
	sent := p.asked
	if p.playAll("wait 4000"); p.asked != 2*sent {
		t.Fatalf("of %d lost calls, %d were repeated", sent, p.asked-sent)
	}
	for seq := range sent {
		p.hear(&wire.Reply{Seq: seq + 1})
	}
	if answered != MaxTasks*MaxStepsAtOnce*callsEach {
		t.Errorf("%d calls were answered", answered)
	}
}
