package host

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// A call that succeeds without writing leaves no receipt. If it has been repeated, another attempt at it could then arrive
// after the answer, find the state changed, and write. So its result leaves only once a fence is saved, which refuses
// every later attempt. The answer may be lost, though. Whoever still waits for it learns the fence's number from the
// refusal, and passes the fence by naming that. No attempt that was made before the fence can know the number.
//
// A repeat that fails, or is refused for lack of disk space, gets a fence too, since its caller is told that it saved nothing.
//
// A fence is saved as a brief receipt with no reply, under a key of its own. So it is small enough to be allowed on a
// full disk, leaves the call's idempotency key unused, and never gives an old read to a later request.

const fencePrefix = "!"

// fenceKey keeps the fingerprint in the part that is looked up, so that a fence stops no other call under the key.
func fenceKey(idempotencyKey string) string {
	return fencePrefix + strings.ReplaceAll(idempotencyKey, "\x00", "!")
}

// fenceOf returns the number that an attempt at a call must name, or 0 if it need name none. A shard that has just rejoined
// may have lost receipts and fences with no witness, so it adds a number that no attempt from before can know.
func (s *Shard) fenceOf(c *Call) uint64 {
	if c.Request.IdempotencyKey == "" {
		return 0
	}
	return s.rejoinFence + c.actor.receipts.fence(c.Request.IdempotencyKey, s.now)
}

// fence returns the actor's own part of that number.
func (r *receipts) fence(idempotencyKey string, now time.Duration) uint64 {
	if r == nil || idempotencyKey == "" {
		return 0
	}
	if m := r.memory; m != nil {
		switch number, known := m.find(idempotencyKey); {
		case number != 0:
			return number
		case !known && now < m.inheritedUntil:
			return m.inherited + r.savedFence(idempotencyKey, now)
		}
	}
	return r.savedFence(idempotencyKey, now)
}

// savedFence returns the number of a call's latest fence on disk, which is one more than the age at which it was saved, or 0.
func (r *receipts) savedFence(idempotencyKey string, now time.Duration) uint64 {
	if r == nil || now-r.born >= r.fencedUntil {
		return 0
	}
	found, ok := r.find(fenceKey(idempotencyKey), now)
	if !ok {
		return 0
	}
	return uint64(found.expires-receiptLife[brief]-r.born) + 1
}

// firstAge returns the age at which an actor saves its first slot, which has these calls in it. If a fence could be saved at
// age 0, every new or emptied actor would give out the same number, and an attempt that met it at one would pass it at the next.
func (a *actor) firstAge(calls []*Call) time.Duration {
	if !slices.ContainsFunc(calls, func(c *Call) bool { return c.fenced }) {
		return 0
	}
	return time.Duration(wire.HashKey(a.id+strconv.FormatUint(a.generation, 10)) % uint64(time.Millisecond))
}

// ageToSave returns the age for a slot with these calls in it. Each of their fences gets a number that no attempt can know yet.
// It is above that of the call's last fence, even if the clock has not moved. Nor is it the one that the call names, which
// may be from an earlier actor of the key, or from state that was lost.
func (r *receipts) ageToSave(calls []*Call, now time.Duration) uint64 {
	age := uint64(now - r.born)
	for _, c := range calls {
		if c.fenced {
			age = max(age, r.savedFence(c.Request.IdempotencyKey, now))
		}
	}
	for slices.ContainsFunc(calls, func(c *Call) bool { return c.fenced && c.fence == age+1 }) {
		age++
	}
	return age
}

// needsFence is asked as a result is about to leave, since a repeat may join its call until then.
func (c *Call) needsFence() bool {
	return c.repeat && (c.err == nil || c.failedForGood() || c.canEndDoubt()) && !c.effect && !c.fenced && c.Request.IdempotencyKey != ""
}

// failedForGood reports whether a call has a final error that another run of it might not have.
func (c *Call) failedForGood() bool {
	switch c.err.GetCode() {
	case wire.CodeActorError, wire.CodeActorPanic, wire.CodeActorTimeout, wire.CodeBadRequest, wire.CodeTooLarge, wire.CodeQuotaExceeded:
		return c.stream == nil && c.Request.IdempotencyKey != "" && !c.actor.garbled && !c.actor.lost
	}
	return false
}

// canEndDoubt reports whether a call has so failed, or is refused for lack of disk space, and no attempt at it can have been saved.
// A receipt may have been lost with its actor's state. And a call that fails with its actor's hook may not have looked for one.
func (c *Call) canEndDoubt() bool {
	if c.err.Code != wire.CodeDiskFull && !c.failedForGood() || c.stream != nil || c.actor.onceLost {
		return false
	}
	_, saved := c.actor.receipts.find(c.Request.IdempotencyKey, c.ready)
	return !saved
}

// saveFence holds a call's result again, behind its fence.
func (s *Shard) saveFence(c *Call) {
	a, w := c.actor, c.actor.work
	before, alone := a.latestSave(), w.backlog.empty() && a.journal == nil
	c.fenced = true
	w.backlog.addFence(c)
	w.heldBytes -= len(c.reply)
	s.hold(c, c.reply, c.err)
	notice := s.shortOfRoom(a) && (a.receipts == nil || a.receipts.memory == nil || s.now >= a.receipts.memory.noticeUntil)
	if notice {
		w.backlog.addFence(&Call{Request: new(wire.Request), fenced: true})
	}
	s.flush(a) // so that it has receipts
	if alone && w.backlog.empty() && a.kind.Replicated {
		w.uncopied.noteFence(before)
	}
	if notice {
		m := a.fencesInMemory()
		m.noticeIn, m.noticeUntil = c.release, s.now+noticeEvery
	}
	if m := a.receipts.memory; m != nil {
		m.put(c.Request.IdempotencyKey, 0, s.now)
	}
}

func (b *backlog) addFence(c *Call) {
	b.writers[brief] = append(b.writers[brief], c)
	b.receiptBytes += receiptSize(c.remembered())
}

// remembered returns what a slot holds for a call: its receipt, or its fence.
func (c *Call) remembered() (key string, reply []byte) {
	if c.fenced {
		return fenceKey(c.Request.IdempotencyKey), nil
	}
	return c.Request.IdempotencyKey, c.reply
}
