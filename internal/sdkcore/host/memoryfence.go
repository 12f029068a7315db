package host

import (
	"strconv"
	"time"

	"berth.dev/berth/internal/wire"
)

// A full disk has no room for a fence for each repeated read. So while room is short, a generation keeps its fences in
// memory, and saves only a notice that it does: the fence of the empty key, which no call has. A later generation that
// finds a notice cannot know which calls were answered, so it fences every call until the notice expires.

// noticeEvery is for how long a notice allows fences in memory. It then still outlasts every attempt at their calls.
const noticeEvery = 10 * time.Second

// memoryFences are one generation's. Their numbers follow first, which is unlike any age, and any other generation's.
type memoryFences struct {
	first, count uint64

	// Until then, a call that this generation has not fenced must name inherited plus the number of its saved fence.
	inherited      uint64
	inheritedUntil time.Duration

	noticeIn    uint64 // the Save that has the latest notice
	noticeUntil time.Duration

	// By call. 0 says that this generation has saved the call's latest fence. The older half is dropped as a whole.
	recent, older       map[digest]uint64
	recentSince, lastAt time.Duration
}

func (a *actor) fencesInMemory() *memoryFences {
	r := a.receipts
	if r.memory == nil {
		r.memory = &memoryFences{first: numberUnlikeAnAge(a.id + strconv.FormatUint(a.generation, 10))}
	}
	return r.memory
}

func numberUnlikeAnAge(seed string) uint64 { return 1<<62 | wire.HashKey(seed)>>2 }

func (m *memoryFences) find(idempotencyKey string) (number uint64, known bool) {
	key := digestOf(fenceKey(idempotencyKey))
	if number, known = m.recent[key]; !known {
		number, known = m.older[key]
	}
	return number, known
}

func (m *memoryFences) put(idempotencyKey string, number uint64, now time.Duration) {
	if m.recent == nil || now-m.recentSince >= receiptLife[brief] {
		m.recent, m.older, m.recentSince = map[digest]uint64{}, m.recent, now
	}
	m.recent[digestOf(fenceKey(idempotencyKey))], m.lastAt = number, now
}

// expire keeps the count, so that no number is given out twice.
func (m *memoryFences) expire(by time.Duration) {
	if m != nil && by-m.lastAt >= receiptLife[brief] {
		m.recent, m.older = nil, nil
	}
}

// inheritFences follows the loading of an actor's receipts. Their numbers change with each notice and each saved fence, and not
// with the generation, or an actor that is asleep again before a refused caller is back would refuse every attempt.
func (s *Shard) inheritFences(a *actor) {
	if notice, ok := a.receipts.find(fenceKey(""), s.now); ok {
		m := a.fencesInMemory()
		m.inherited = numberUnlikeAnAge(a.id + "/" + strconv.FormatUint(a.receipts.savedFence("", s.now), 10))
		m.inheritedUntil = notice.expires
	}
}

// fenceEveryCall follows a loss of state, which may have taken the receipts and fences of calls that were answered.
// Another attempt at one of those must not run. The notice has later generations do the same.
func (s *Shard) fenceEveryCall(a *actor) {
	a.work.backlog.addFence(&Call{Request: new(wire.Request), fenced: true})
	s.ensureReceipts(a)
	m := a.fencesInMemory()
	m.inherited, m.inheritedUntil = m.first, s.now+receiptLife[brief] // no attempt from before this generation knows that number
}

func (s *Shard) shortOfRoom(a *actor) bool {
	q := s.quotas.of(a)
	return q != nil && (q.disk != nil || q.receiptsFull)
}

// fenceInMemory fences a call with no Save, if a recent notice is durable, and reports whether it did.
func (s *Shard) fenceInMemory(c *Call) bool {
	a := c.actor
	if a.receipts == nil {
		return false
	}
	m := a.receipts.memory
	if m == nil || s.now >= m.noticeUntil || a.saved < m.noticeIn {
		return false
	}
	m.count++
	m.put(c.Request.IdempotencyKey, m.first+m.count, s.now)
	c.fenced = true
	return true
}
