package host

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestABusyActorRefusesTheCallsThatItCannotServeInTime(t *testing.T) {
	const calls = 200
	for handler, atLeast := range map[time.Duration]int{TickEvery: 70, 3 * time.Second: 3, 4 * time.Second: 2} {
		s := awakeStory(t)
		for i := range calls {
			m := s.request(strconv.Itoa(i))
			m.TimeoutMs = 10_000
			s.hear(nodeA, m)
		}
		for spent := TickEvery; spent < wire.MaxTimeout; spent += TickEvery {
			if s.pass(TickEvery); spent%handler == 0 {
				s.finish("done")
			}
		}
		log := strings.Join(s.log, "\n") + "\n"
		served, refused := strings.Count(log, " done\n"), strings.Count(log, " overloaded\n")
		if served < atLeast || served+refused != calls {
			t.Errorf("with handlers of %v, %d calls were served and %d refused in time, of %d", handler, served, refused, calls)
		}
	}
}

func TestOneSlowHandlerIsNotOverload(t *testing.T) {
	s := awakeStory(t)
	s.kind.CallTimeout = wire.MaxTimeout
	s.call("slow")
	s.call("next")
	for range 75 {
		s.pass(TickEvery)
	}
	s.finish("S")
	s.finish("N")
	s.want("run slow", "#1 S", "run next", "#2 N")
}

func TestAWaitForACopyIsNotOverload(t *testing.T) {
	said := replay([]string{"=", "kind replicated; wake; call a; call b; call c", "wait 8000", "copied; return", "wait 200", "return", "return"})
	if log := strings.Join(said, "\n"); strings.Contains(log, wire.CodeOverloaded) || strings.Count(log, "run edit") != 3 {
		t.Fatalf("three quick calls are no overload:\n%s", log)
	}
}
