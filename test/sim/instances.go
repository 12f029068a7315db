package sim

import (
	"slices"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// boundSeeds bind the counters' sockets. Each instance has a library, whose timer queues transactions and broadcasts.
const boundSeeds = 1 << 43

// The notes that TestInstances must reach.
const (
	gotQueued    = "sim: a visitor got a timer's broadcast"
	queuedFailed = "sim: a visitor's instance had a transaction fail"
)

// instances is what the checker knows of those. It is nil unless the seed has boundSeeds.
type instances struct {
	libraries map[*hosting.Instance]*library
	queued    []*queued
	newest    map[string]uint64 // by ID: the highest generation that a host has been given
}

func (w *world) planInstances() {
	w.instances = &instances{libraries: map[*hosting.Instance]*library{}, newest: map[string]uint64{}}
}

func (all *instances) noteFrame(body wire.Message) {
	if m, ok := body.(*wire.State); ok && all != nil {
		all.newest[m.Id] = max(all.newest[m.Id], m.Generation)
	}
}

type library struct {
	host     *host
	instance *hosting.Instance
	named    *wire.Request // has its ID and generation
	queued   []*queued
}

// queued is a broadcast, or a transaction that leaves a deed.
type queued struct {
	library     *library
	place       int
	transaction bool
	deed        *deed // once it has run
}

func (q *queued) saved() bool { return q.deed != nil && q.deed.saved }

// queuedBytes is the size of a queued broadcast, which no other message has.
const queuedBytes = 5

// libraryOf returns that of a handler's instance, and starts its timer if it is new.
func (h *host) libraryOf(c *hosting.Call) *library {
	all := h.w.instances
	if all == nil {
		return nil
	}
	l := all.libraries[c.Instance()]
	if l == nil {
		l = &library{host: h, instance: c.Instance(), named: c.Request}
		all.libraries[l.instance] = l
		l.tickLater(3)
	}
	return l
}

// tickLater goes on for a few ticks after the instance has ended, as a real timer may.
func (l *library) tickLater(spare int) {
	h, w := l.host, l.host.w
	if l.instance.Ended() {
		spare--
	}
	if spare == 0 || !w.turmoil {
		return
	}
	h.after(w.spread(400*time.Millisecond), func() {
		for range pick(w, 1, 2, 5) {
			l.queue()
		}
		l.tickLater(spare)
	})
}

func (l *library) queue() {
	h, w := l.host, l.host.w
	q := &queued{library: l, place: len(l.queued), transaction: w.oneIn(3)}
	data := append(order.AppendUint32(nil, uint32(len(w.instances.queued))), 0)
	l.queued, w.instances.queued = append(l.queued, q), append(w.instances.queued, q)
	if !q.transaction {
		l.instance.Send(h.clock(), hosting.Send{Do: func(c *hosting.Call) { c.Broadcast(data, false, nil) }})
		return
	}
	l.instance.Submit(h.clock(), &hosting.Transaction{Handler: q, Done: func(_ []byte, err *wire.Error) {
		if err == nil && !q.saved() {
			w.failf("lost transaction: a timer was told of one that is not saved")
		}
	}})
}

// queuedOf returns the library's transaction that a call runs, or nil.
func queuedOf(c *hosting.Call) *queued {
	if c.Transaction() == nil {
		return nil
	}
	q, _ := c.Transaction().Handler.(*queued)
	return q
}

func (h *host) runQueued(c *hosting.Call, shard *hosting.Shard) {
	w, q := h.w, queuedOf(c)
	q.deed = w.deeds[order.Uint32(h.noteDeed(c, deed{kind: sent, queued: q}))] // to nobody
	var err *wire.Error
	if w.turmoil && w.oneIn(20) {
		w.note(queuedFailed)
		err = wire.Errorf(wire.CodeActorError, "the dice failed a transaction")
	}
	h.after(w.spread(5*time.Millisecond), func() { h.finish(shard, c, nil, err) })
}

// inspectEffect requires of something queued that has taken effect that every transaction before it is saved.
func (q *queued) inspectEffect() {
	for _, earlier := range q.library.queued[:q.place] {
		if earlier.transaction && !earlier.saved() {
			q.library.host.w.failf("past a failure: an instance's number %d took effect, and %d did not", q.place, earlier.place)
		}
	}
}

// inspectQueued requires that a broadcast is from the instance that accepted the visitor, and is the next since its last.
func (v *visitor) inspectQueued(data []byte) {
	w := v.node.w
	q := w.instances.queued[order.Uint32(data)]
	w.note(gotQueued)
	v.inspectInstance(q.library)
	q.inspectEffect()
	if v.lastQueued != nil {
		next := v.lastQueued.place + 1
		for next < q.place && q.library.queued[next].transaction {
			next++
		}
		if next != q.place {
			w.failf("silent gap: %s gets its instance's number %d after %d", v.name, q.place, v.lastQueued.place)
		}
	}
	v.lastQueued = q
}

func (v *visitor) inspectInstance(sender *library) {
	if sender != nil && sender != v.acceptance.library {
		v.node.w.failf("outlived its instance: %s hears from another", v.name)
	}
}

// acceptedBy returns the deed that the answer to a visitor's connect reports. An earlier one, which was never reported, may have been lost with its home.
func (v *visitor) acceptedBy(answer *wire.Reply) *deed {
	for _, d := range slices.Backward(v.node.w.deeds) {
		if d.saved && d.kind == accepted && d.connection == v.connection && d.id == answer.Id && d.generation <= answer.Generation {
			return d
		}
	}
	return nil
}

// orphaned reports whether an open visitor's instance has ended, so that it is owed a close.
func (v *visitor) orphaned() bool {
	if v.node.w.instances == nil {
		return false
	}
	l := v.acceptance.library
	return l.instance.Ended() || l.host.state == dead || v.node.w.instances.newest[l.named.Id] > l.named.Generation
}
