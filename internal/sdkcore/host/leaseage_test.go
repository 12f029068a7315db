package host

import (
	"testing"
	"time"
)

func TestACallWaitsForALeaseAskedForSinceTheClockLastStoodStill(t *testing.T) {
	s := awakeStory(t)
	s.now += time.Millisecond
	s.shard.NeedLeaseFrom(s.now)
	s.want("heartbeat")

	s.call("a")
	if s.running != nil && s.running.Running() {
		t.Fatal("its handler ran on a lease from before the pause")
	}
	s.renew()
	s.want("run a")
}
