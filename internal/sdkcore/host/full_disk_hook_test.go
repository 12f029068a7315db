package host

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

// docs/operations/full-disk.md: "Hooks for waking, sleeping and destroys are not refused."
func TestADestroyRunsItsHookWhileTheDisksAreFull(t *testing.T) {
	for name, limit := range map[string]*wire.DiskLimit{"control, with room": nil, "full": {NoGrowth: true}} {
		t.Run(name, func(t *testing.T) {
			s := hookedStory(t)
			s.limitDisk(limit)
			s.doom()
			s.hear(s.leader, s.state()) // the actor has saved nothing yet
			s.finish("", "woken=1")     // its hook for waking writes
			if !slices.Contains(s.log, "destroy") {
				t.Errorf("the hook for the destroy did not start: %q", s.log)
			}
		})
	}
}
