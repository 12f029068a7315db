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
	call("a repeat", "set", true, false, "a=3")
	for _, key := range []string{"b", "c"} {
		call("a read of "+key, "get", false, false)
		call("a delete of "+key, "delete", false, false, "-"+key)
	}
	s.lapse(time.Second)
	call("a write after the pause", "set", false, false, "a=4")
}
