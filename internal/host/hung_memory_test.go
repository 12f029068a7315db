package host

import (
	"runtime"
	"testing"
	"weak"

	"berth.dev/berth/internal/knownbug"
)

func TestAHungHandlerDoesNotKeepTheStateOfAnEndedGeneration(t *testing.T) {
	knownbug.Expect(t, "hung-handlers-keep-memory")
	s := awakeStory(t)
	s.call("hangs")
	hung := s.running
	state := weak.Make(hung.state)
	s.pass(s.kind.CallTimeout)
	s.restart()
	runtime.GC()
	if state.Value() != nil {
		t.Error("the generation has ended, and its whole state is still in memory")
	}
	runtime.KeepAlive(hung) // as its handler does
}
