package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// noticedStory has a full disk, and has saved its notice.
func noticedStory(t *testing.T) *story {
	s := awakeStory(t)
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", Disk: &wire.DiskLimit{NoGrowth: true, NoWrites: true}})
	s.fenceOff("first", 0)
	return s
}

// refusal returns the fence that an attempt meets, which must be another than it names.
func (s *story) refusal(name string, fence uint64) uint64 {
	s.t.Helper()
	s.again(name, fence)
	if len(s.log) != 1 || s.reply.Seq != s.seq || s.reply.Error.GetFence() == 0 || s.reply.Error.Fence == fence {
		s.t.Fatalf("the host did %q; want a refusal with a fence", s.log)
	}
	s.skip()
	return s.reply.Error.Fence
}

// readUnsaved takes a repeat that only reads all the way through, with no Save.
func (s *story) readUnsaved(name string, fence uint64) {
	s.t.Helper()
	s.again(name, fence)
	if s.finish("busy"); len(s.log) != 2 || string(s.reply.Body) != "busy" || s.reply.Unsaved {
		s.t.Fatalf("the host did %q; want an answer at once", s.log)
	}
	s.skip()
}

func TestAFenceInMemoryLetsOnlyItsOwnNumberPass(t *testing.T) {
	s := noticedStory(t)
	s.readUnsaved("a", 0)
	first := s.refusal("a", 0)
	s.readUnsaved("a", first)
	second := s.refusal("a", first)

	s.pass(noticeEvery)
	s.skip()
	saved := s.fenceOff("a", second) // with the next notice
	s.refusal("a", second)
	s.readUnsaved("a", saved)
	s.refusal("a", saved)
}

func TestAFenceInMemoryOutlastsItsGeneration(t *testing.T) {
	s := noticedStory(t)
	saved := s.refusal("first", 0)
	s.pass(noticeEvery - time.Millisecond)
	s.skip()
	s.readUnsaved("first", saved)
	s.readUnsaved("a", 0)
	old := s.refusal("a", 0)

	s.restart()
	s.pass(attemptLife)
	s.skip()
	s.refusal("first", saved)
	s.refusal("a", 0)
	inherited := s.refusal("a", old)
	s.shard.learnQuotas(&wire.Quota{Namespace: "default"})
	s.fenceOff("a", inherited)
	s.refusal("a", inherited)

	s.restart()
	s.refusal("a", inherited)
	s.pass(receiptLife[brief])
	s.skip()
	s.call("b")
	s.want("run b")
}

func TestNoFenceIsKeptInMemoryBeforeItsNoticeIsSaved(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", ReceiptsFull: true})
	s.again("a", 0)
	s.again("b", 0)
	s.finish("busy")
	s.finish("busy")
	s.want("run a", "run b", "save 1 in term 1: slot0")
}

// An actor with a short idle time is asleep again before a refused caller is back, so each attempt meets a new generation.
func TestAnInheritedFenceCanBePassedInALaterGeneration(t *testing.T) {
	s := noticedStory(t)
	s.shard.learnQuotas(&wire.Quota{Namespace: "default"}) // so that no new notice changes the number
	s.restart()
	inherited := s.refusal("a", 0)
	s.pass(TickEvery)
	s.restart()
	s.again("a", inherited)
	s.want("run a")
	s.finish("busy")
	s.ack()
	s.restart()
	s.refusal("a", inherited)
}

// A call that has passed an inherited fence may be answered behind one in memory, of which the disk has only a new notice.
func TestANewNoticeChangesTheInheritedFence(t *testing.T) {
	s := noticedStory(t)
	s.restart()
	inherited := s.refusal("a", 0)
	s.fenceOff("b", s.refusal("b", 0))
	s.readUnsaved("a", inherited)
	s.restart()
	s.refusal("a", inherited)
}
