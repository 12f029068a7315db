package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestSizesAreReadWithAUnit(t *testing.T) {
	for text, want := range map[string]Size{"": 0, "0MiB": 0, "512MiB": 512 << 20, "1.5GiB": 1536 << 20, "4GiB": 4 << 30} {
		var got, again Size
		if got.UnmarshalText([]byte(text)) != nil || again.UnmarshalText([]byte(got.String())) != nil || got != want || again != want {
			t.Errorf("%q was read as %v, and then as %v", text, got, again)
		}
	}
	for _, text := range []string{"4", "4GB", "-1GiB", "GiB", "NaNGiB", "1e30GiB"} {
		if new(Size).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	if _, err := Choose(MinNode-1, MinNode); err == nil {
		t.Error("too small a budget was accepted")
	}
}

func TestFullSharesFitTheBudget(t *testing.T) {
	for budget := Size(1 << 30); budget <= 1<<40; budget *= 2 {
		p := NodePlan(budget)
		all := p.BlockCache + p.Records + p.Routes + p.Bindings + p.Hosts + p.Reads + p.Requests + p.Inboxes + p.Commits + p.Standby + p.Links + WriteBuffers*p.WriteBuffer + p.Sends + p.Sockets
		if all > p.Budget*3/4 {
			t.Errorf("the shares of %v come to %v", budget, Size(all))
		}
	}
}

func await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !happened(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// The collector is off, so only the monitor can find out that the memory is live, and then that it has been freed.
func TestPressureFollowsLiveMemoryAndNoSettingChanges(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	limit := debug.SetMemoryLimit(-1)
	m := Watch(Config{Budget: MinHost})
	defer m.Release()
	if m.Pressure() != Ample {
		t.Fatalf("at the start: %+v", m.Reading())
	}
	held := make([]byte, m.Reading().Limit*9/10)
	await(t, "memory is exhausted", func() bool { return m.Pressure() == Exhausted })
	runtime.KeepAlive(held)
	await(t, "the pressure has gone", func() bool { return m.Pressure() == Ample })
	if debug.SetGCPercent(-1) != -1 || debug.SetMemoryLimit(-1) != limit {
		t.Error("the collector's settings were changed")
	}
}

func TestTheCollectorIsTunedOnlyWhileWatched(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	before := debug.SetMemoryLimit(-1)
	m := Watch(Config{Budget: 4 << 30, OffHeap: 1 << 30, TuneCollector: true})
	await(t, "the limit leaves room for what is off the heap", func() bool { return debug.SetMemoryLimit(-1) < 3<<30 })
	m.Release()
	if debug.SetMemoryLimit(-1) != before {
		t.Error("the limit was not put back")
	}
}

// A token for one key can fill half of this share, and the garbage triples that.
func TestUnfinishedReadsDoNotGrowWithALargeBudget(t *testing.T) {
	if reads := NodePlan(96 << 30).Reads; reads > 128<<20 {
		t.Errorf("unfinished frames and bodies may take %d MiB", reads>>20)
	}
}

func TestWhatIsNeverReadDoesNotGrowWithALargeBudget(t *testing.T) {
	p := NodePlan(96 << 30)
	if unread := p.Sends + p.Sockets; unread > 256<<20 {
		t.Errorf("unread replies and messages may take %d MiB", unread>>20)
	}
}
