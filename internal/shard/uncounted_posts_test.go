package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// As in TestANamespacesPostsStayNearItsQuota, but the leader changes once the limit has been reached.
func TestPostsThatALeaderInheritsCountAgainstTheirNamespace(t *testing.T) {
	t.Parallel()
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

// newTightAudience is in a namespace that may store only the least of posts, 24 MiB, in any datacenter.
func newTightAudience(t *testing.T) *audience {
	const quota = 1 << 20
	a := newAudience(t)
	for _, l := range a.leaders {
		l.t.Elsewhere = func(string) wire.Standing {
			return wire.Standing{Quotas: wire.Quotas{Actors: 100, Keys: 100, StateBytes: quota, ActorBytes: quota}}
		}
	}
	return a
}

func (a *audience) storedMiB(dc wire.DC) int {
	kept := 0
	for key, value := range a.leaders[dc].t.Reader.(memory) {
		if strings.HasPrefix(key, string(lead.States)) {
			kept += len(value)
		}
	}
	return kept >> 20
}

func TestPostsThatLeaveWithAMoveOrADestroyStayWithinTheLimit(t *testing.T) {
	t.Parallel()
	for op, left := range map[wire.Op]int{wire.Op_MOVE: 24, wire.Op_DESTROY: 0} {
		t.Run(op.String(), func(t *testing.T) {
			a := newTightAudience(t)
			for i := range 8 {
				a.turnTo(fmt.Sprint("k", i))
				for range 6 {
					a.post("", 1<<20)
				}
				woken := a.host.woken
				a.leaders[dcA].Receive(a.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Ask{
					Op: op, Key: woken.Key, Id: woken.Id, Version: 1, Home: dcB, Token: 1,
				}})
				if a.run(time.Second); a.leaders[dcA].dir.Binding(woken.Key).Version != 2 {
					t.Fatal("the change is not made")
				}
			}
			if kept := a.storedMiB(dcA) + a.storedMiB(dcB); kept != left {
				t.Fatalf("%d MiB of posts are kept, want %d", kept, left)
			}
		})
	}
}

func TestInheritedPostsCountUntilTheyAreTrimmed(t *testing.T) {
	t.Parallel()
	a := newTightAudience(t)
	for i := range 4 {
		a.turnTo(fmt.Sprint("k", i))
		for range 7 {
			a.post("", 1<<20)
		}
	}
	quotas := a.leaders[dcA].t.Elsewhere
	(&backupStage{stage: a.stage, T: t}).changeLeader(dcA)
	a.leaders[dcA].t.Elsewhere = quotas
	a.run(25 * time.Second) // past the first trim, which erases nothing
	a.turnTo("later")
	before := a.storedMiB(dcA)
	if a.post("", 1<<20); a.storedMiB(dcA) != before {
		t.Fatal("inherited posts no longer count, although they are still stored")
	}
	a.run(20 * time.Second)
	if a.post("", 1<<20); a.storedMiB(dcA) != 1 {
		t.Fatalf("%d MiB are stored after the second trim, and one more post", a.storedMiB(dcA))
	}
}
