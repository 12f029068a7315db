package shard

import (
	"testing"
	"time"

	hosting "berth.dev/berth/internal/host"

	"berth.dev/berth/internal/knownbug"
)

// A rejoin ends every session, and a host gets its next at its next heartbeat. It is alive all the while.
func TestADestroyJustAfterARejoinRunsItsHook(t *testing.T) {
	knownbug.Expect(t, "destroy-skips-hook")
	for name, wait := range map[string]time.Duration{"a second later": time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			skipped, tries := 0, 0
			for phase := time.Duration(0); phase < hosting.HeartbeatEvery; phase += 50 * time.Millisecond {
				s, ran := newHomeStage(t, &hosting.Kind{SleepAfter: time.Hour, Destroys: true}), false
				s.handle = func(c *hosting.Call) []byte {
					ran = ran || c.Request.Method == hosting.HookDestroy
					c.Put("k", []byte("v"))
					return nil
				}
				if err := s.invoke("k", "add"); err != nil {
					t.Fatal(err)
				}
				s.run(time.Second + phase)
				s.cutPower(0)
				s.attach()
				for s.leaders[0].Waiting() != nil {
					s.run(tick)
				}
				s.wantRejoined(0, false)
				s.run(wait)
				for s.destroy("k") != nil { // a gateway repeats it
				}
				if tries++; !ran {
					skipped++
				}
			}
			if skipped > 0 {
				t.Errorf("%d of %d destroys were acknowledged without their hook, although the actor's host was alive", skipped, tries)
			}
		})
	}
}
