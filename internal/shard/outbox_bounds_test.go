package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// turnTo wakes another actor, which is the audience's from now on.
func (a *audience) turnTo(key string) {
	for _, h := range a.hosts {
		h.woken = nil
	}
	a.host, a.next = a.wake(key), 0
}

// storedParties counts those that every later leader would keep in memory.
func (a *audience) storedParties() (count int) {
	a.leaders[0].t.Scan(lead.Audiences, "", nil, func(_, value []byte) bool {
		var stored wire.Audience
		lead.Decode(value, &stored)
		count += len(stored.Parties)
		return true
	})
	return count
}

// A party that is followed is charged to nobody, since it has a socket. That must not hold for 4,096 copies of it.
func TestAPartyIsKeptOnlyOnce(t *testing.T) {
	a := newAudience(t)
	a.save(&wire.Outbox{Epoch: 1, Parties: []string{party}})
	a.follow(0)
	a.save(&wire.Outbox{Epoch: 1, Parties: slices.Repeat([]string{party}, 4096)})
	if count := a.storedParties(); count != 1 {
		t.Fatalf("%d parties are kept for one socket", count)
	}
}

// The host saves each party only once it is followed, and never closes it. One socket at a time is enough for that.
func TestPartiesThatLoseTheirSocketsAreBounded(t *testing.T) {
	a := newAudience(t)
	a.leaders[0].t.AbsentPartyBytes = 4 << 10
	for i := range 10 {
		a.turnTo(fmt.Sprint("k", i))
		a.save(&wire.Outbox{Epoch: 1})
		a.follow(0)
		a.save(&wire.Outbox{Epoch: 1, Parties: []string{party}})
		a.run(4 * time.Second) // the gateway's channel ends
	}
	if count := a.storedParties(); count == 0 || count > 5 {
		t.Fatalf("%d parties are kept", count)
	}
}

func TestANamespacesPostsStayNearItsQuota(t *testing.T) {
	t.Parallel()
	const quota, actors, each = 1 << 20, 10, 6
	a := newAudience(t)
	a.leaders[0].t.Elsewhere = func(string) wire.Standing {
		return wire.Standing{Quotas: wire.Quotas{Actors: 100, Keys: 100, StateBytes: quota, ActorBytes: quota}}
	}
	for i := range actors {
		a.turnTo(fmt.Sprint("k", i))
		for range each {
			a.post("", 1<<20)
		}
	}
	kept := 0
	for key, value := range a.leaders[0].t.Reader.(memory) {
		if strings.HasPrefix(key, string(lead.States)) {
			kept += len(value)
		}
	}
	if kept > 26<<20 {
		t.Fatalf("%d MiB of posts are kept", kept>>20)
	}

	if !a.follow(0).Gone {
		t.Error("a follower is not told that it has missed posts")
	}
	a.follow(a.next)
	if a.post("", 1); len(a.pushes[len(a.pushes)-1].Posts) != 1 {
		t.Error("a follower that has caught up is not pushed to")
	}
	a.run(45 * time.Second)
	if a.post("", 1); len(a.follow(a.next-1).Posts) != 1 {
		t.Error("no post is kept although the others have been trimmed")
	}
}

// Each erasure of a range slows every read of the node's store, until it has been compacted away.
func TestAHostCannotHaveARangeErasedWithEverySave(t *testing.T) {
	a := newAudience(t)
	term, erasures := a.leaders[0].t, 0
	propose := term.Propose
	term.Propose = func(b kv.Batch) {
		_ = b.Each(func(op kv.Op, key, _ []byte) {
			if op == kv.DeleteRange && key[0] == byte(lead.States) {
				erasures++
			}
		})
		propose(b)
	}
	for range 100 {
		a.next = 0
		a.post("", 1)
	}
	if erasures > 1 {
		t.Fatalf("%d ranges are erased", erasures)
	}
}
