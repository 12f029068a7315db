package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// audience is a stage's only actor, and what its home pushes.
type audience struct {
	*stage
	host     *host
	home     wire.DC
	parties  []string
	sweptBy  wire.Addr
	next     uint64
	channels uint64
	pushes   []*wire.Push
}

const party = "0123456789abcdefghjk"

func newAudience(t *testing.T) *audience {
	a := &audience{stage: newStage(t, 3)}
	a.host = a.wake("k")
	for _, l := range a.leaders {
		l.t.Transmit = func(f wire.Frame) {
			switch m := f.Body.(type) {
			case *wire.Push:
				a.pushes = append(a.pushes, m)
			case *wire.Sweep:
				a.sweptBy = f.From
			default:
				a.send(f)
			}
		}
	}
	return a
}

func (a *audience) post(to string, bytes int) {
	a.next++
	post := &wire.Post{Number: a.next - 1, To: to, Data: make([]byte, bytes)}
	a.save(&wire.Outbox{Epoch: 1, Next: a.next, Parties: a.parties, Posts: []*wire.Post{post}})
}

func (a *audience) save(outbox *wire.Outbox, entries ...*wire.Entry) {
	h := a.host
	h.saves++
	a.leaders[0].Receive(a.now, wire.Frame{From: h.addr, Body: &wire.Save{
		Term: h.term, Key: h.woken.Key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Outbox: outbox, Entries: entries,
	}})
	a.run(10 * time.Millisecond)
}

func (a *audience) ask(from uint64) {
	a.channels++
	a.leaders[a.home].Receive(a.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Follow{
		Channel: a.channels, Seq: 1, Party: party, Key: a.host.woken.Key, Id: a.host.woken.Id, Epoch: 1, From: from,
	}})
}

func (a *audience) follow(from uint64) *wire.Push {
	a.ask(from)
	a.run(10 * time.Millisecond)
	return a.pushes[len(a.pushes)-1]
}

func TestAFollowerIsToldOfATrimmedPost(t *testing.T) {
	a := newAudience(t)
	for range 20 {
		a.post("", 1<<20)
	}
	if answer := a.follow(0); !answer.Gone {
		t.Fatalf("the first post comes with those up to %d; want it gone", answer.Next)
	}
	if last := a.follow(10); len(last.Posts) != 1 || last.Posts[0].Number != 11 || last.Gone {
		t.Fatalf("the window ends with %d posts, up to %d", len(last.Posts), last.Next)
	}
}

func TestPushesWaitForTheGatewayAndSkipNothing(t *testing.T) {
	const posts, size = 60, 100 << 10
	a := newAudience(t)
	a.post("", 1)
	a.follow(1)
	var next, taken uint64 = 1, 0
	for ping := uint64(2); next <= posts; ping++ {
		for range 30 {
			if a.next <= posts {
				a.post("", size)
			}
		}
		before := taken
		for _, m := range a.pushes {
			taken += m.Cost()
			for _, post := range m.Posts {
				if next++; post.Number != next-1 {
					t.Fatalf("post %d comes in place of %d", post.Number, next-1)
				}
			}
		}
		if pushed := taken - before; pushed == 0 || pushed > wire.PushWindow+2*wire.PageBytes {
			t.Fatalf("%d bytes are pushed between two pings", pushed)
		}
		a.pushes = nil
		a.leaders[0].Receive(a.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Follow{Channel: a.channels, Seq: ping, Taken: taken}})
	}
	if a.post("", 1); a.pushes[len(a.pushes)-1].Next != a.next {
		t.Error("a follower that has caught up is not pushed to")
	}
}

func TestABurstIsKeptForAFollowerThatIsHeldBackButNotWithoutEnd(t *testing.T) {
	t.Parallel()
	for megabytes, gone := range map[int]bool{40: false, 140: true} {
		a := newAudience(t)
		a.post("", 1)
		a.follow(1)
		for range megabytes {
			a.post("", 1<<20)
		}
		if answer := a.follow(a.pushes[len(a.pushes)-1].Next); answer.Gone != gone {
			t.Errorf("after %d MiB the next post is gone: %v", megabytes, answer.Gone)
		}
	}
}

func TestOthersPostsAreNotPushedAndDoNotLeaveAFollowerBehind(t *testing.T) {
	a := newAudience(t)
	a.post("", 1)
	a.follow(1)
	for range 20 {
		a.post("another", 1<<20)
	}
	last := a.pushes[len(a.pushes)-1]
	if len(a.pushes) > 3 || len(last.Posts) > 0 || a.follow(last.Next).Gone {
		t.Fatalf("after %d pushes the follower is at %d", len(a.pushes), last.Next)
	}
}

func TestAQuietOutboxIsEmptiedAndForgotten(t *testing.T) {
	a := newAudience(t)
	before := a.leaders[0].Pending()
	a.post("", 1)
	a.run(41 * time.Second)
	if pending := a.leaders[0].Pending(); pending != before || !a.follow(0).Gone {
		t.Fatalf("%d things are pending, not %d, or the post is still there", pending, before)
	}
}

func TestANewLeaderSweepsUpAfterAnActorThatSaysNothing(t *testing.T) {
	a := newAudience(t)
	a.parties = []string{party}
	a.post("", 1)
	l := a.leaders[0]
	for !l.t.Idle() {
		a.run(tick)
	}
	cfg := l.t.Config
	cfg.Elected++
	*l = *Lead(cfg, a.now)
	if a.run(15 * time.Second); a.sweptBy == 0 {
		t.Fatal("nobody sweeps")
	}
}

func TestPostsAndPartiesMoveWithTheirActor(t *testing.T) {
	a := newAudience(t)
	a.parties = []string{party}
	a.post("", 1)
	a.leaders[0].Receive(a.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Ask{
		Op: wire.Op_MOVE, Key: a.host.woken.Key, Version: 1, Home: 1, Token: 1,
	}})
	if a.run(15 * time.Second); a.sweptBy.DC() != 1 {
		t.Fatalf("%v sweeps", a.sweptBy)
	}
	if a.home = 1; len(a.follow(0).Posts) != 1 {
		t.Fatal("the new home lacks the post")
	}
}

// The Save of a sweep leaves no party, so the outbox might be forgotten while its close is committing.
func TestAPartyThatReturnsAsItIsSweptGetsItsClose(t *testing.T) {
	a := newAudience(t)
	a.parties = []string{party}
	a.post("", 1)
	a.run(41 * time.Second)
	a.ask(1)
	a.leaders[0].Settle(a.now) // so that the Follow commits first
	a.parties = nil
	a.post(party+"-1", 1)
	if last := a.pushes[len(a.pushes)-1]; last.Next != 2 {
		t.Fatalf("the follower is left at %d", last.Next)
	}
}

// Every leader would panic on the first two, and the last would leave followers deaf.
func TestAHostCannotSpoilAnOutbox(t *testing.T) {
	for _, m := range []*wire.Save{
		{Entries: []*wire.Entry{{Key: []byte("o"), Value: []byte{0xff}}}},
		{Entries: []*wire.Entry{{Key: []byte("other"), Value: []byte{0xff}}}},
		{Outbox: &wire.Outbox{Epoch: 1, Next: 2, Posts: []*wire.Post{{Number: 0}}}},
	} {
		a := newAudience(t)
		if a.save(m.Outbox, m.Entries...); !a.follow(2).Gone {
			t.Errorf("%v is taken", m)
		}
	}
}
