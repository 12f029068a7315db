package host

import (
	"bytes"
	"cmp"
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

	marks   recent[uint64] // the lineage that gave each
	replies recent[[]byte]
	ends    recent[lineageEnd] // by actor
}

// A lineage is a series of an actor's generations on this host, each of which loaded the very state that the one before had saved.
// So none has lost anything that an earlier one showed. Its number is that of the first.
type lineageEnd struct {
	lineage uint64
	save    [saveNumberLength]byte
}

// saveNumberLength is that of the start of a Save's name, which is the same in every generation that is told of it.
const saveNumberLength = 16

// saveNumber is zero if the home has not numbered the actor's state.
func (a *actor) saveNumber() (number [saveNumberLength]byte) {
	copy(number[:], a.lastSave)
	return number
}

func idDigest(a *actor) digest {
	sum := sha256.Sum256([]byte(a.id))
	return digest(sum[:])
}

// suspend follows the end of a generation.
func (r *RecentAnswers) suspend(a *actor, now time.Duration) {
	if !a.onceLost || a.lineage == 0 || a.saveNumber() == [saveNumberLength]byte{} {
		return
	}
	if r.Mutex != nil {
		r.Mutex.Lock()
		defer r.Mutex.Unlock()
	}
	r.ends.put(idDigest(a), lineageEnd{a.lineage, a.saveNumber()}, now, 1, recentAnswerCount)
}

// resume follows a load. It uses up the end, since the actor may go on from there, and later go back.
func (r *RecentAnswers) resume(a *actor, now time.Duration) {
	if !a.onceLost {
		return
	}
	key := idDigest(a)
	if r.Mutex != nil {
		r.Mutex.Lock()
		defer r.Mutex.Unlock()
	}
	if end, found := r.ends.take(key, now); found && !a.lost && end.save == a.saveNumber() {
		a.lineage = end.lineage
	}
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
	c.actor.lineage = cmp.Or(c.actor.lineage, c.actor.generation)
	r.marks.put(key, c.actor.lineage, now, 1, recentAnswerCount)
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
	lineage, answered := r.marks.get(key, now)
	if !answered || c.actor.onceLost && lineage != cmp.Or(c.actor.lineage, c.actor.generation) {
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
		r.marks, r.replies, r.ends = recent[uint64]{}, recent[[]byte]{}, recent[lineageEnd]{}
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

func (r *recent[V]) take(key digest, now time.Duration) (V, bool) {
	value, ok := r.get(key, now)
	delete(r.newer, key)
	delete(r.older, key)
	return value, ok
}
