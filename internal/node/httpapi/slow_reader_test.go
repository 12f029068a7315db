package httpapi

import (
	"testing"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestOneSlowReaderLeavesRoomForOthersLargeMessages(t *testing.T) {
	b := newBacklog(limit.PoolOf(128 << 20)) // that of a node with 4 GiB
	slow, other := newSocket(b), newSocket(b)
	for range 2 {
		slow.Deliver(&wire.Post{Size: wire.MaxMessage})
	}
	if other.Hold(&wire.Post{Size: 2 * wire.MaxPost}) == nil {
		t.Error("while one client is reading, another's message of 2 MiB finds no room")
	}
}

func TestOneSubjectsManySocketsLeaveRoomOnANodeOfAnySize(t *testing.T) {
	for _, pool := range []int64{16 << 20, 32 << 20, 64 << 20, 128 << 20} {
		for _, size := range []uint32{2 << 20, 7 << 20, 15 << 20, 31 << 20, wire.MaxMessage} {
			b := newBacklog(limit.PoolOf(pool))
			var releases []func()
			for range 100 {
				slow := newSocket(b)
				slow.recipient = recipient{subject: limit.Subject{Name: "slow"}}
				if release := slow.Hold(&wire.Post{Size: size}); release != nil {
					releases = append(releases, release)
				}
			}
			release := newSocket(b).Hold(&wire.Post{Size: wire.MaxMessage})
			if release == nil {
				t.Fatalf("in a pool of %d, one subject's messages of %d leave no room", pool, size)
			}
			for _, release := range append(releases, release) {
				release()
			}
			if b.share.Held() != 0 || len(b.large.waiting)+b.large.reserved != 0 {
				t.Fatalf("%d bytes are still held: %+v", b.share.Held(), b.large)
			}
		}
	}
}

func TestASlowReaderOfBroadcastsLeavesRoomForOthersLargeMessages(t *testing.T) {
	for _, sizes := range [][]uint32{{17 << 20, 7 << 20}, {14 << 20, 9 << 20}} {
		b := newBacklog(limit.PoolOf(32 << 20)) // that of a node with 1 GiB
		fast, slow := newSocket(b), newSocket(b)
		for _, size := range sizes {
			post := &wire.Post{Size: size}
			release := fast.Hold(post)
			slow.Hold(post)
			release()
		}
		if newSocket(b).Hold(&wire.Post{Size: 7 << 20}) == nil {
			t.Errorf("after broadcasts of %d, another's message finds no room", sizes)
		}
	}
}

func TestSeveralSlowReadersLeaveRoomForOthersLargeMessages(t *testing.T) {
	knownbug.Expect(t, "large-messages-on-slow-links", "finds no room")
	b := newBacklog(limit.PoolOf(128 << 20))
	for range 3 {
		newSocket(b).Deliver(&wire.Post{Size: wire.MaxMessage})
	}
	if newSocket(b).Hold(&wire.Post{Size: 2 * wire.MaxPost}) == nil {
		t.Error("while three clients are reading, another's message of 2 MiB finds no room")
	}
}
