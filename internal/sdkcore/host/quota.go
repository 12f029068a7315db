package host

import (
	"bytes"
	"time"

	"berth.dev/berth/internal/wire"
)

// quota is the home's last word about a namespace, less what this shard's actors have grown by since.
type quota struct {
	actorBytes, stateBytes, room int64
	receiptsFull                 bool
	disk                         *wire.DiskLimit // nil unless the shard is short of disk space
	pausedUntil                  time.Duration
	limitsHooks                  bool
	hookRoom                     int64
	hooksPausedUntil             time.Duration
	lazyActorBytes               int64
	freesReceipts                bool
	receiptRoom                  uint32
	slowing                      slowing
}

// quotas has a shard's quota for each namespace that its home has told of.
type quotas map[string]*quota

func (all quotas) of(a *actor) *quota { return all[wire.NamespaceOf(a.key)] }

// limitOf returns the most that an actor may store.
func (q *quota) limitOf(a *actor) int64 {
	if a.cache != nil {
		return max(q.actorBytes, q.lazyActorBytes)
	}
	return q.actorBytes
}

// need is the room that a handler's writes take.
type need struct{ growth, written int32 }

// stayAwakeFor is how long an actor that could not wake again puts off its sleep, before it looks again.
const stayAwakeFor = 5 * time.Second

func (s *Shard) learnQuotas(all ...*wire.Quota) {
	for _, m := range all {
		if m == nil {
			continue
		}
		q := s.quotas[m.Namespace]
		if q == nil {
			q = new(quota)
			s.quotas[m.Namespace] = q
		}
		*q = quota{
			m.ActorBytes, m.StateBytes, m.Room, m.ReceiptsFull, m.Disk, s.now + time.Duration(m.Disk.GetPause()),
			m.LimitsHooks, m.HookRoom, s.now + time.Duration(m.Disk.GetHookPause()), m.LazyActorBytes, m.FreesReceipts, m.ReceiptRoom,
			q.slowing.paused(s.now, time.Duration(m.WritePause)),
		}
	}
}

// chargeGrowth adds the writes of a handler that has succeeded to its actor's size, or returns the quota that refuses them.
func (s *Shard) chargeGrowth(c *Call, reply []byte) *wire.Error {
	err := s.takeRoom(c, reply)
	// Nobody would hear that a close hook had failed, or run it again. So it waits for room, as it does on a full disk.
	if err.GetCode() == wire.CodeQuotaExceeded && c.closes() {
		return &wire.Error{Code: wire.CodeDiskFull, Detail: err.Detail}
	}
	return err
}

func (s *Shard) takeRoom(c *Call, reply []byte) *wire.Error {
	a, waking := c.actor, c.Hook && c.Request.Method == HookWake
	growth := c.growth()
	if waking && s.quotas.hooksNeedRoom(a) {
		c.writes = c.writes.changing(a) // one that puts back what is there then needs no room
	}
	s.quotas.noteWriter(c, growth, reply)
	if !c.wrote() {
		return nil
	}
	var staged int64 // the room that its journal takes for a while
	if s.needsJournal(c) {
		if err := s.mayJournal(c); err != nil {
			return err
		}
		staged = int64(c.written())
	}
	if c.alarms != nil {
		growth += c.alarms.writes.growthOver(s.alarms[a])
	}
	if c.tasks != nil {
		growth += c.tasks.growth
	}
	needs := need{int32(max(growth, -1)), int32(c.written())}
	if waking {
		a.waking = needs
	}
	namespace := wire.NamespaceOf(a.key)
	if q := s.quotas[namespace]; q != nil {
		cramped := q.limitsHooks && max(growth, staged) > q.hookRoom
		relieves := q.disk != nil && c.relievesDatabase()
		// The home may refuse even an overwrite then, and a destroy would run its hook again and again.
		tooFast := q.limitsHooks && s.now < q.pausedUntil
		switch {
		case c.Hook && a.work.parting && (cramped || tooFast || a.work.unsaved):
			a.work.unsaved = true
			return nil
		case cramped && q.disk != nil, relieves && q.pausesHook(s.now, c.unpaid(growth, reply)), c.Hook && q.pausesHook(s.now, needs):
			return &wire.Error{Code: wire.CodeDiskFull, Detail: q.disk.Detail}
		case cramped && c.exempt():
			return wire.QuotaExceeded(namespace, "state_bytes", q.stateBytes)
		case q.disk != nil && !c.Hook && !c.closes() && !c.deletes(growth, reply) && !relieves && q.lacksSpace(s.now, growth):
			return &wire.Error{Code: wire.CodeDiskFull, Detail: q.disk.Detail}
		case growth < 0 || c.exempt() || !cramped && c.excused(growth, q):
		case growth > 0 && a.size.State+growth > q.limitOf(a):
			return wire.QuotaExceeded(namespace, "actor_bytes", q.limitOf(a))
		case growth > max(q.room, 0), cramped, q.receiptsFull && c.Request.IdempotencyKey != "":
			return wire.QuotaExceeded(namespace, "state_bytes", q.stateBytes)
		}
		q.room -= growth
		if q.toleratesJournal(s.now, c) {
			q.hookRoom -= staged // or several would be staged at once, and the home would end them all
		}
	}
	a.size.State += growth
	return nil
}

// maxDeleteBytes is how much a call may write and still count as a delete. See deletes.
const maxDeleteBytes = 4 << 10

// deletes reports whether a call shrinks its actor and writes little. Its reply counts as written, for its receipt.
// A large value that replaces a larger one is no delete: it takes space now, and frees some only after a compaction.
func (c *Call) deletes(growth int64, reply []byte) bool {
	if growth >= 0 {
		return false
	}
	written := len(reply) + c.socketBytes() + c.sharedBytes()
	for _, value := range c.writes.all() {
		written += len(value)
	}
	return written <= maxDeleteBytes
}

// lacksSpace reports whether the shard's disks have no space for a write.
func (q *quota) lacksSpace(now time.Duration, growth int64) bool {
	return q.disk.NoWrites || now < q.pausedUntil || growth > 0 && q.disk.NoGrowth
}

// pausesHook reports whether the home would refuse a hook's Save for its rate, and so end the generation.
func (q *quota) pausesHook(now time.Duration, n need) bool {
	return now < q.hooksPausedUntil && n.growth >= 0 && int64(n.written) > q.disk.HookWrites
}

// hooksNeedRoom reports whether what an actor's hooks write draws on a tolerance.
func (all quotas) hooksNeedRoom(a *actor) bool {
	q := all.of(a)
	return q != nil && (q.limitsHooks || q.disk != nil)
}

// couldNotWake reports whether an actor has woken, and its hook for waking would now be refused, if it wrote what it did last time.
// Asleep, that actor could not even be read.
func (all quotas) couldNotWake(now time.Duration, a *actor) bool {
	q := all.of(a)
	return a.woken && q != nil && (q.limitsHooks && int64(a.waking.growth) > q.hookRoom || q.pausesHook(now, a.waking))
}

// freesReceipts reports whether an actor should stay awake for its receipts to expire, since its namespace is short of room for them.
func (all quotas) freesReceipts(now time.Duration, a *actor) bool {
	q := all.of(a)
	return q != nil && q.freesReceipts && a.size.Receipts >= wire.ReceiptStep && a.receipts.mayShrink(now)
}

// exempt reports whether a call may grow past a quota. An actor whose hook was refused could be neither read nor cleaned
// up, but one that has no state yet has nothing to read. If that is being destroyed, its hook for the destroy must still run.
func (c *Call) exempt() bool {
	return c.submitted.endsTask() || c.Hook && (c.Request.Method != HookWake || c.actor.size.State > 0 || c.actor.work.parting)
}

// changing returns those of the writes that may change an actor.
func (w *writes) changing(a *actor) (changes writes) {
	for key, value := range w.all() {
		if old, ok := a.state.get(key); ok != (value != nil) || !bytes.Equal(old, value) || !a.cache.knows(key) {
			changes.set(key, value)
		}
	}
	return changes
}

// growthOver returns how much larger a table would be with these writes.
func (w *writes) growthOver(under *table) (growth int64) {
	for key, value := range w.all() {
		if value != nil {
			growth += wire.EntrySize(len(key), len(value))
		}
		if old, ok := under.get(key); ok {
			growth -= wire.EntrySize(len(key), len(old))
		}
	}
	return growth
}

// growthOver returns how much larger an actor's alarms would be with these writes.
func (m alarms) growthOver(under alarms) (growth int64) {
	for name, alarm := range m {
		if alarm != nil {
			growth += wire.EntrySize(len(name), len(alarm.Payload))
		}
		if old := under[name]; old != nil {
			growth -= wire.EntrySize(len(name), len(old.Payload))
		}
	}
	return growth
}
