package host

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/wire"
)

func TestATimedWriteTellsItsOwnSaveFromAnEarlierOne(t *testing.T) {
	s := awakeStory(t)
	s.call("earlier")
	s.finish("A", "x=1")
	if s.save.Timing != nil {
		t.Errorf("the Save of a call that is not timed has %v", s.save.Timing)
	}

	timed := s.request("timed")
	timed.Timing = &wire.Timing{QueuedUs: 30}
	s.hear(nodeA, timed)
	s.spend(time.Millisecond)
	s.finish("B", "x=2")
	s.spend(4 * time.Millisecond)
	s.ack()
	if s.reply.Timing != nil || s.save.Timing == nil {
		t.Fatalf("the earlier call's reply has %v, and the timed call's Save %v", s.reply.Timing, s.save.Timing)
	}

	s.spend(10 * time.Millisecond)
	s.apply()
	s.hear(s.leader, &wire.Saved{
		Term: s.term, Id: testID, Generation: s.generation, Seq: s.save.Seq,
		Timing: &wire.Timing{HostQueuesUs: 200, InboxUs: 1000, CommitUs: 6000, QueuedUs: 500},
	})
	want := &wire.Timing{
		HostUs: 1000, OtherSavesUs: 4001, SaveLinkUs: 2301, InboxUs: 1000, CommitUs: 6000, NodeQueuesUs: 530, HostQueuesUs: 200, QueuedUs: 1,
	}
	if !proto.Equal(s.reply.Timing, want) || s.reply.HandlerUs != 1001 {
		t.Errorf("got %v and a handler of %d µs, want %v and 1001", s.reply.Timing, s.reply.HandlerUs, want)
	}
}
