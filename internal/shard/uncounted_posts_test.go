package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

// As in TestANamespacesPostsStayNearItsQuota, but the leader changes once the limit has been reached.
func TestPostsThatALeaderInheritsCountAgainstTheirNamespace(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "posts-go-uncounted")
	const quota = 1 << 20
	a := newAudience(t)
	for term := range 2 {
		if term > 0 {
			(&backupStage{stage: a.stage, T: t}).changeLeader(dcA)
			a.run(3 * time.Second)
		}
		a.leaders[dcA].t.Elsewhere = func(string) wire.Standing {
			return wire.Standing{Quotas: wire.Quotas{Actors: 100, Keys: 100, StateBytes: quota, ActorBytes: quota}}
		}
		for i := range 5 {
			a.turnTo(fmt.Sprint("k", term, i))
			for range 6 {
				a.post("", 1<<20)
			}
		}
	}
	kept := 0
	for key, value := range a.leaders[dcA].t.Reader.(memory) {
		if strings.HasPrefix(key, string(lead.States)) {
			kept += len(value)
		}
	}
	if kept > 26<<20 {
		t.Fatalf("%d MiB of posts are kept, and the limit is 24", kept>>20)
	}
}
