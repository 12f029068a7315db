package host

import (
	"bytes"
	"crypto/sha256"
	"time"
)

const (
	// A host remembers at least so many of the latest answers, and so many bytes of their replies, and at most twice that.
	recentAnswerCount, recentReplyBytes = 64 << 10, 4 << 20
	// recentReplyOverhead is about what it takes to find one of those replies.
	recentReplyOverhead = 128
)

// RecentAnswers stands in for the answers' marks and replies that a host had no room to save. All its shards may use it at once.
// It takes nothing from writes, but does not follow an actor to another host.
type RecentAnswers struct {
	// Mutex may be nil if all shards run on one thread.
	Mutex interface {
		Lock()
		Unlock()
	}

	marks   recent[uint64] // the generation that gave each
	replies recent[[]byte]
}

func answerDigest(c *Call) digest {
	sum := sha256.Sum256([]byte(c.actor.id + "\x00" + c.Request.IdempotencyKey))
	return digest(sum[:])
}

// add is for a reply that is leaving. Until then it may show writes that are never saved.
func (r *RecentAnswers) add(c *Call, now time.Duration) {
	key := answerDigest(c)
	if r.Mutex != nil {
		r.Mutex.Lock()
		defer r.Mutex.Unlock()
	}
	r.marks.put(key, c.actor.generation, now, 1, recentAnswerCount)
	r.replies.put(key, bytes.Clone(c.reply), now, len(c.reply)+recentReplyOverhead, recentReplyBytes)
}

// find passes over an answer that may have come of state which has since been lost.
func (r *RecentAnswers) find(c *Call, now time.Duration) (reply []byte, hasReply, answered bool) {
	if r.Mutex != nil {
		r.Mutex.Lock()
		defer r.Mutex.Unlock()
	}
	if r.marks.newer == nil {
		return nil, false, false
	}
	key := answerDigest(c)
	generation, answered := r.marks.get(key, now)
	if !answered || c.actor.onceLost && generation != c.actor.generation {
		return nil, false, false
	}
	reply, hasReply = r.replies.get(key, now)
	return reply, hasReply, true
}

// ForgetAnswers is for a test kit, whose host outlives what passes for its death.
func (s *Shard) ForgetAnswers() { s.cfg.Answers.expire(never) }

func (r *RecentAnswers) expire(now time.Duration) {
	if r.Mutex != nil {
		r.Mutex.Lock()
		defer r.Mutex.Unlock()
	}
	if now >= r.marks.until {
		r.marks, r.replies = recent[uint64]{}, recent[[]byte]{}
	}
}

// recent keeps values for as long as a kept receipt. Once its newer half is full, the older is dropped as a whole.
type recent[V any] struct {
	newer, older map[digest]expiring[V]
	size         int           // of the newer half
	until        time.Duration // when the last expires
}

type expiring[V any] struct {
	value V
	until time.Duration
}

func (r *recent[V]) put(key digest, value V, now time.Duration, size, limit int) {
	if r.newer == nil || r.size >= limit {
		r.newer, r.older, r.size = map[digest]expiring[V]{}, r.newer, 0
	}
	r.size, r.until = r.size+size, now+receiptLife[kept]
	r.newer[key] = expiring[V]{value, r.until}
}

func (r *recent[V]) get(key digest, now time.Duration) (V, bool) {
	found, ok := r.newer[key]
	if !ok {
		found, ok = r.older[key]
	}
	return found.value, ok && now < found.until
}
