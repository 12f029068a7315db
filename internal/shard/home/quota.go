package home

import (
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Only a host knows the sizes of what it overwrites without reading the store, so each Save says how large its actor now is.
// The home keeps that in the actor's placement, and the sum in the namespace's usage. It is a total and not a difference,
// so a Save that is repeated to the next leader counts once.
//
// Hosts enforce the quotas, since only they can fail one call and keep the rest. The home tells them how much room is left,
// and has two defenses against a host that does not play along: it audits sizes, and it refuses Saves that grow.

const (
	// receiptAllowance is how much more than state_bytes a namespace's receipts may take.
	receiptAllowance = 256 << 20
	// maxOverrun is how much a namespace may grow in one shard after it has reached a quota. That is for Saves that were
	// made before their host heard, and for hooks, which hosts refuse only once this is used up.
	maxOverrun = 128 << 20
)

// quota returns what hosts must know to enforce a namespace's quotas.
func (h *Home) quota(namespace string) *wire.Quota {
	if h.t.Elsewhere == nil {
		return nil
	}
	s := h.t.Standing(namespace)
	use := &h.audited(namespace).space
	q := &wire.Quota{
		Namespace: namespace, ActorBytes: s.Quotas.ActorBytes, StateBytes: s.Quotas.StateBytes,
		Room: s.Quotas.StateBytes - s.Used.StateBytes, ReceiptsFull: receiptsFull(s),
		Disk: h.diskLimit(use), LazyActorBytes: s.Quotas.LazyActorBytes,
		ReceiptRoom: uint32(max(0, 100-s.Used.ReceiptBytes/((s.Quotas.StateBytes+receiptAllowance)/100))),
	}
	pause, _ := h.Replicated.Standby.WritePause(namespace)
	q.WritePause = int64(pause)
	q.FreesReceipts = receiptsShort(s)
	// A hook whose Save is refused costs a generation, and a hook for waking would cost one after another.
	if pastQuota(s) {
		limitHooks(q, roomWithin(maxOverrun, h.overrun[namespace]))
	}
	space := h.t.DiskSpace()
	if space == nil {
		return q
	}
	if q.Disk != nil {
		q.Disk.TakesMarks = h.takesMarks(h.audited(namespace), space)
	}
	if space.RefusesGrowth() {
		limitHooks(q, roomWithin(h.tolerance(space), use.grown))
	}
	if excess := int64(use.excess(h.t.Now, writeRate(space, h.t.Cluster.Shards))); excess > h.tolerance(space) {
		limitHooks(q, roomWithin(h.tolerance(space), excess))
	}
	return q
}

// slowed reports whether an actor's namespace writes faster than it is copied, so that its host must hear of each pause at once.
func (h *Home) slowed(a *actor) bool {
	_, slowed := h.Replicated.Standby.WritePause(wire.NamespaceOf(a.binding.Key))
	return slowed
}

func limitHooks(q *wire.Quota, room int64) {
	if !q.LimitsHooks || room < q.HookRoom {
		q.LimitsHooks, q.HookRoom = true, room
	}
}

func pastQuota(s wire.Standing) bool {
	return s.Used.StateBytes >= s.Quotas.StateBytes || receiptsFull(s)
}

func receiptsFull(s wire.Standing) bool {
	return s.Used.ReceiptBytes >= s.Quotas.StateBytes+receiptAllowance
}

// quotas returns the quota of each namespace that a host runs.
func (h *Home) quotas(s *session) (all []*wire.Quota) {
	if h.t.Elsewhere == nil {
		return nil
	}
	for _, namespace := range s.namespaces {
		all = append(all, h.quota(namespace))
	}
	return all
}

// sizeAfter returns what to charge an actor for once a Save is written, and whether it may be.
func (h *Home) sizeAfter(a *actor, m *wire.Save) (size wire.Size, fits bool) {
	size = wire.Size{State: m.StateBytes, Receipts: m.ReceiptBytes}
	if h.t.Elsewhere != nil {
		size = h.checkSize(a, m, size)
	}
	if size.State == a.size.State && size.Surcharge == a.size.Surcharge && max(size.Receipts-a.size.Receipts, a.size.Receipts-size.Receipts) < wire.ReceiptStep {
		size = a.size
	}
	if h.t.Elsewhere == nil {
		return size, true
	}
	fits = h.hasSpace(a, m, size) && (size == a.size || h.mayGrow(a, size))
	if fits {
		h.chargeSpace(a, m, size)
	}
	return size, fits
}

// resize charges an actor that is awake for a new size.
func (h *Home) resize(a *actor, size wire.Size) {
	if size == a.size {
		return
	}
	h.charge(a.binding.Key, a.size, size)
	a.size = size
	h.putPlacement(a.binding.Key, &wire.Placement{Generation: a.generation, Session: a.session.number, HostVersion: a.session.version}, size)
}

// mayGrow reports whether an actor may take on a new size, and counts any growth that is past a quota.
func (h *Home) mayGrow(a *actor, size wire.Size) bool {
	namespace := wire.NamespaceOf(a.binding.Key)
	s := h.t.Standing(namespace)
	var past int64
	if pastQuota(s) { // state counts past either quota, so that a delete pays for its receipt with what it frees
		past = size.State - a.size.State
	} else {
		delete(h.overrun, namespace)
	}
	if receiptsFull(s) {
		past += size.Receipts - a.size.Receipts
	}
	// One actor is counted by itself, so that it cannot stall the namespace's others.
	limit := s.Quotas.ActorBytes
	if size.State > limit && loadsOnDemand(h.t, a) {
		limit = max(limit, s.Quotas.LazyActorBytes)
	}
	own := max(0, a.overrun+max(size.State, limit)-max(a.size.State, limit))
	if own > maxOverrun || past > roomToGrow(maxOverrun, h.overrun[namespace], a.size, size) {
		return false
	}
	a.overrun = own
	if past != 0 {
		h.overrun[namespace] = max(0, h.overrun[namespace]+past)
	}
	return true
}

// resizeAsleep charges an actor that has no host for what the home itself has written or erased. No quota refuses that,
// since a move or a restore only keeps what the namespace already had.
func (h *Home) resizeAsleep(key string, size wire.Size) {
	var p wire.Placement
	h.auditor.recounts.forget(key)
	h.t.Get(lead.Placements, key, &p)
	h.charge(key, p.Size(), size)
	p.StateBytes, p.ReceiptBytes, p.Surcharge = size.State, size.Receipts, size.Surcharge
	p.Beat = h.t.OwnBeat()            // even if the size is the same, or a scan for uncopied state would pass the actor by
	h.t.Put(lead.Placements, key, &p) // putPlacement would also say that the state needs no mark for a loss
}

// charge changes the usage of an actor's namespace. The caller changes the actor's placement to match.
func (h *Home) charge(key string, before, after wire.Size) {
	if before != after {
		usage := h.t.ChangeUsage(wire.NamespaceOf(key))
		usage.StateBytes += after.State - before.State
		usage.ReceiptBytes += after.Receipts - before.Receipts
	}
}
