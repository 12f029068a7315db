package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestASendThatIsLostAfterItsGenerationIsReportedUntilItsCloseIsSaved(t *testing.T) {
	const report = "CALL " + testKey
	s := connectedStory(t)
	kept := s.running
	s.order(wire.Order_EVICT)
	s.skip()
	s.shard.LoseSend(s.now, kept, visitor)
	s.want(report)
	s.hear(nodeA, &wire.Reply{Seq: s.inner.Seq, Error: wire.Errorf(wire.CodeUnavailable, "no leader")})
	s.pass(outcallPatience)
	s.want(report)

	s.generation++
	s.wake()
	forwarded := s.inner.CloneVT()
	forwarded.Generation, s.reply = s.generation, nil
	if s.hear(nodeA, forwarded); s.reply != nil {
		t.Fatalf("before the close is saved, the report gets %v", s.reply)
	}
	if posts := s.save.Outbox.Posts; len(posts) != 1 || posts[0].To != visitor || posts[0].Code != wire.CloseLost {
		t.Fatalf("it posts %v", posts)
	}
	s.ack()
	s.hear(nodeA, s.reply)
	s.skip()
	s.pass(time.Minute)
	s.want()
}

func TestALateCloseOutlivesAGenerationThatEndsBeforeItIsSaved(t *testing.T) {
	s := connectedStory(t)
	s.shard.LoseBroadcast(s.now, s.running, nil)
	s.skip()
	s.order(wire.Order_EVICT)
	s.want("CALL " + testKey)
	s.hear(nodeA, &wire.Reply{Seq: s.inner.Seq, Error: wire.Errorf(wire.CodeStaleActor, "it has been destroyed")})
	s.pass(time.Minute)
	s.want()
}
