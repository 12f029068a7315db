package host

import (
	"fmt"
	"testing"

	"berth.dev/berth/internal/wire"
)

// The clock stands still while the calls are made and answered, so no step's event is a reason to visit another's calls.
// The test sees a visit by giving a call a term that has passed: the first look at it then gives up its attempt.
func TestAsManyStepsAsAnActorMayHaveCallAtOnce(t *testing.T) {
	const callsEach = 4
	p, answered := newPlayer(), 0
	var steps []*outcalls
	setTerm := func(step *outcalls, term uint64) {
		t.Helper()
		for _, o := range step.waiting {
			if o.seq == 0 || o.term == term {
				t.Fatalf("an event of one step visited another's calls, with %d steps begun and %d calls answered", len(steps), answered)
			}
			o.term = term
		}
	}
	const passed, current = 0, 1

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
			if steps = append(steps, &p.try.calls); len(steps) > fewCallers {
				setTerm(&p.try.calls, passed)
			}
		}
		setTerm(steps[fewCallers], current) // to fail early: such visits would take minutes
		setTerm(steps[fewCallers], passed)
	}
	for _, step := range steps[fewCallers:] {
		setTerm(step, current)
	}

	sent := p.asked
	if p.playAll("wait 4000"); p.asked != 2*sent {
		t.Fatalf("of %d lost calls, %d were repeated", sent, p.asked-sent)
	}

	watched := len(steps) - fewCallers
	for _, step := range steps[:watched] {
		setTerm(step, passed)
	}
	for i, step := range steps {
		if i < watched {
			setTerm(step, current)
		}
		for call := range callsEach {
			p.hear(&wire.Reply{Seq: uint64(i*callsEach + call + 1)})
		}
	}
	if answered != MaxTasks*MaxStepsAtOnce*callsEach {
		t.Errorf("%d calls were answered", answered)
	}
}
