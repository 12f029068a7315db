package host

import "berth.dev/berth/internal/wire"

// quota is the home's last word about a namespace, less what this shard's actors have grown by since.
type quota struct {
	actorBytes, stateBytes, room int64
	receiptsFull                 bool
}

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
		*q = quota{m.ActorBytes, m.StateBytes, m.Room, m.ReceiptsFull}
	}
}

// chargeGrowth adds the writes of a handler that has succeeded to its actor's size, or returns the quota that refuses them.
func (s *Shard) chargeGrowth(c *Call) *wire.Error {
	if !c.wrote() {
		return nil
	}
	a := c.actor
	growth := c.writes.growthOver(a.state)
	if c.alarms != nil {
		growth += c.alarms.writes.growthOver(s.alarms[a])
	}
	namespace := wire.NamespaceOf(a.key)
	if q := s.quotas[namespace]; q != nil {
		switch {
		case growth < 0 || c.exempt():
		case growth > 0 && a.size.State+growth > q.actorBytes:
			return wire.QuotaExceeded(namespace, "actor_bytes", q.actorBytes)
		case growth > max(q.room, 0), q.receiptsFull && c.Request.IdempotencyKey != "":
			return wire.QuotaExceeded(namespace, "state_bytes", q.stateBytes)
		}
		q.room -= growth
	}
	a.size.State += growth
	return nil
}

// exempt reports whether a call may grow past a quota. An actor whose hook was refused could be neither read nor cleaned
// up, but one that has no state yet has nothing to read.
func (c *Call) exempt() bool {
	return c.Hook && (c.Request.Method != HookWake || c.actor.size.State > 0)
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
