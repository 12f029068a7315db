package host

import (
	"strings"

	"berth.dev/berth/internal/wire"
)

// A call that assigns what is there already writes nothing, and so looks like a read. Repeated after another's write, it would undo that.
// So a success that wrote nothing leaves a mark with its reply, if its caller chose its key. A repeat still runs, and a read gets a
// fresh answer. But one that would write saves nothing, and gets the first reply.

// maxKeptReply bounds a reply that is saved though its own call has no receipt there.
const maxKeptReply = 1 << 10

// maxCallersReply is that for a handler which has called others. If one is on an older host, even a read's repeat needs the reply.
const maxCallersReply = 16 << 10

// maxCallersReplies is how many bytes of receipts an actor may have and still save such a reply. A wake loads them all.
const maxCallersReplies = 32 << 20

// Reads must not use up the room of writes. So a mark has its reply, and is left at all, only while so many percent of that are free.
const roomForReplies, roomForMarks = 75, 50

// answerMarks returns the key of that mark, and of the one that stands for it if the reply is too long.
// As a fence's does, each has the fingerprint in the part that is looked up.
func answerMarks(idempotencyKey string) (withReply, without string) {
	withReply = "?" + strings.ReplaceAll(idempotencyKey, "\x00", "?")
	return withReply, "?" + withReply
}

func (c *Call) hasCallersKey() bool {
	m := c.Request
	return m.KeepReceipt && !m.BriefReply && m.IdempotencyKey != "" && !c.mayRecur() && !m.Stream
}

// receiptKey is the key under which the call's first reply is saved.
func (c *Call) receiptKey() string {
	if !c.recallsAnswer {
		return c.Request.IdempotencyKey
	}
	mark, _ := answerMarks(c.Request.IdempotencyKey)
	return mark
}

// wasAnswered reports whether a call has one of those marks.
func (s *Shard) wasAnswered(c *Call) bool {
	if !c.hasCallersKey() || !s.passesOnlyReads && c.actor.work.outcalls != nil { // an older node drops OnlyReads, so its calls may write
		return false
	}
	withReply, without := answerMarks(c.Request.IdempotencyKey)
	_, short := c.actor.receipts.find(withReply, s.now)
	_, long := c.actor.receipts.find(without, s.now)
	_, _, unsaved := s.cfg.Answers.find(c, s.now)
	return short || long || unsaved
}

// onlyReads reports whether a handler's writes would be refused. So must those of its calls be, or half of its work would be done.
func (s *Shard) onlyReads(c *Call) bool { return s.repeatsAnswer(c) || c.displaced != 0 }

// repeatsAnswer reports whether a call, or one that led to it, has succeeded before without writing.
func (s *Shard) repeatsAnswer(c *Call) bool { return c.Request.OnlyReads || s.wasAnswered(c) }

// refusesWrite reports whether a call that may only read has failed for that. A host of an earlier release does not find its method.
func refusesWrite(err *wire.Error) bool {
	return err.GetCode() == wire.CodeKeyReused || err.GetCode() == wire.CodeUnknownMethod
}

var errAnswered = wire.Errorf(wire.CodeKeyReused,
	"a request with this idempotency key has succeeded without changing anything, so this repeat may change nothing either, and the first reply was too long to keep")

// recallAnswer has the first reply read for a call that has failed with errAnswered, and reports whether that was kept.
func (s *Shard) recallAnswer(c *Call) bool {
	mark, _ := answerMarks(c.Request.IdempotencyKey)
	if c.receipt, c.recallsAnswer = c.actor.receipts.find(mark, s.now); c.recallsAnswer {
		c.writes = writes{}
		c.actor.work.recalling.push(c)
		s.recall(c)
		return true
	}
	reply, remembered, _ := s.cfg.Answers.find(c, s.now)
	if remembered {
		s.hold(c, reply, nil)
	}
	return remembered
}

// roomForAnswers is receiptRoom, lowered on a short disk to allow only marks, or nothing once the home has no room for those.
func (s *Shard) roomForAnswers(a *actor) int {
	switch q := s.quotas.of(a); {
	case !s.shortOfRoom(a):
		return s.receiptRoom(a)
	case q.disk.GetTakesMarks():
		return min(s.receiptRoom(a), roomForMarks)
	}
	return 0
}

// markAnswer follows a success. Reads must go on when there is no room, so those leave no mark.
// What is not saved goes to RecentAnswers.
func (s *Shard) markAnswer(c *Call, reply []byte, called bool) {
	a := c.actor
	if c.effect || !c.hasCallersKey() || s.wasAnswered(c) {
		return
	}
	room := s.roomForAnswers(a)
	if c.answerUnsaved = room < roomForMarks; c.answerUnsaved {
		return
	}
	mark, without := answerMarks(c.Request.IdempotencyKey)
	savesLong := called && a.size.Receipts < maxCallersReplies
	if len(reply) > maxKeptReply && !savesLong || len(reply) > maxCallersReply || len(reply) > longestKeptReply && room < roomForReplies {
		mark, reply, c.answerUnsaved = without, nil, true
	}
	a.work.backlog.addReceipt(&Call{Request: &wire.Request{IdempotencyKey: mark, KeepReceipt: true}, reply: reply}, reply)
}
