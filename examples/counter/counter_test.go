package counter

import (
	"testing"
	"time"

	"berth.dev/berth/actor/actortest"
)

func TestCounter(t *testing.T) {
	h := actortest.NewHost(Kind())
	defer h.Close()
	a := h.Actor("counter", "a")
	want := func(method string, count int64) {
		t.Helper()
		if got, err := actortest.Call[state](a, method, nil); err != nil || got.Count != count {
			t.Fatalf("%s = %d, %v; want %d", method, got.Count, err, count)
		}
	}

	want("get", 0)
	want("add", 1)
	if h.Advance(time.Minute); a.Awake() {
		t.Error("it is still awake after an idle minute")
	}
	want("add", 2)
	a.Crash()
	want("get", 2)
	a.LoseState()
	want("add", 1)
	backup := a.Backup()
	a.RollBack(backup)
	want("get", 0)
	a.LoseState()
	a.Restore(backup)
	want("get", 1)
	a.Destroy()
	want("get", 0)
}
