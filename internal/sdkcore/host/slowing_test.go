package host

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAPauseForTheCopyRefusesOnlyNewWrites(t *testing.T) {
	s := awakeStory(t)
	s.kind.Methods = append(s.kind.Methods, "set", "get", "delete")
	s.wantRefused(false, "setup", "a=1", "b=1", "c=1")
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", ActorBytes: wire.Unlimited, Room: wire.Unlimited, WritePause: int64(time.Second)})
	call := func(name, method string, repeat, refused bool, writes ...string) {
		t.Helper()
		m := s.request(name)
		m.Method, m.Repeat = method, repeat
		s.hear(nodeA, m)
		if log := strings.Join(s.log, "\n"); strings.Contains(log, wire.CodeOverloaded) != refused {
			t.Fatalf("wrong outcome of %s:\n%s", name, log)
		}
		if !refused {
			if s.finish("", writes...); len(writes) > 0 {
				s.ack()
			}
		}
		s.skip()
	}
	call("the first write", "set", false, false, "a=2")
	call("the second write", "set", false, true)
	call("a first attempt that may be sent again", "set", true, true)
	again := s.request("the first write")
	again.Method, again.Repeat = "set", true
	if s.hear(nodeA, again); len(s.log) == 0 || strings.Contains(strings.Join(s.log, "\n"), wire.CodeOverloaded) {
		t.Fatalf("a saved call's repeat does not get to its receipt: %q", s.log)
	}
	s.skip()
	for _, key := range []string{"b", "c"} {
		call("a read of "+key, "get", false, false)
		call("a delete of "+key, "delete", false, false, "-"+key)
	}
	s.lapse(time.Second)
	call("a write after the pause", "set", false, false, "a=4")
}
