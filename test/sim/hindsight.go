package sim

import (
	"bytes"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// In a seed that has linkSeeds, a call that has succeeded may be asked about again: its caller repeats it under the same
// idempotency key, or an operator inspects its actor at every node, whether that leads or only believes so.

// conditionSeeds is the bit of a seed in which some calls write only in some states, as one that takes a lock does.
// Other seeds keep their course.
const conditionSeeds = 1 << 54

// lookBack follows a call that has succeeded.
func (w *world) lookBack(op *operation, reply *wire.Reply) {
	if !w.plan.singleLinks || !w.turmoil || w.mayLoseState() {
		return
	}
	if op.writes() && op.keepsReceipt() && !op.plain {
		w.after(w.spread(time.Minute), func() { w.repeatCall(op, reply) })
	}
	if w.oneIn(4) {
		w.after(w.spread(time.Second), func() { w.inspectActor(op, reply) })
	}
}

func (w *world) mayLoseState() bool {
	return w.plan.realStore || slices.ContainsFunc(w.plan.faults, func(k faultKind) bool {
		return k.name == "wipe" || k.name == "roll back" || k.name == "lose"
	})
}

// repeatCall requires the first answer again, or an error.
func (w *world) repeatCall(op *operation, first *wire.Reply) {
	if !w.turmoil {
		return
	}
	op.repeated = true
	c := w.datacenters[op.Origin].client
	request := &wire.Request{
		Op: wire.Op_CALL, Key: op.key.name, Id: first.Id, Method: method, Body: op.intent.Body,
		IdempotencyKey: op.ownKey(), KeepReceipt: true,
	}
	c.exchange(op.key.shard, request, c.clock()+wire.MaxTimeout, func(reply *wire.Reply) {
		if reply != nil && reply.Error == nil && !bytes.Equal(reply.Body, first.Body) {
			w.failf("ran twice: operation %d got %+v, and its repeat %+v", op.Number, parseResult(first.Body), parseResult(reply.Body))
		}
	})
}

// repeatDestroy names no actor, as a job that runs again would not. It must spare the key's next.
func (w *world) repeatDestroy(op *operation, first *wire.Reply) {
	if !w.turmoil {
		return
	}
	c := w.datacenters[op.Origin].client
	request := &wire.Request{Op: wire.Op_DESTROY, Key: op.key.name, IdempotencyKey: op.ownKey(), KeepReceipt: true}
	c.exchange(op.key.shard, request, c.clock()+wire.MaxTimeout, func(reply *wire.Reply) {
		if reply != nil && reply.Error == nil && reply.Id != first.Id {
			w.failf("destroyed twice: operation %d ended %s, and its repeat %s", op.Number, first.Id, reply.Id)
		}
	})
}

// inspectActor requires that no inspection shows less than a caller has seen.
func (w *world) inspectActor(op *operation, seen *wire.Reply) {
	home, _ := w.cluster.DC(seen.Home)
	for _, n := range w.datacenters[home].nodes {
		seq := uint64(len(w.inspections))
		w.inspections = append(w.inspections, seen)
		n.do(func() {
			n.leaders[op.key.shard].post(wire.Frame{From: n.addr, Body: &wire.Inspect{Seq: seq, Key: op.key.name, Id: seen.Id, Limit: 8}})
		})
	}
}

func (w *world) inspectInspection(from *node, m *wire.Inspected) {
	seen, shown := w.inspections[m.Seq], uint32(0)
	if m.Error != nil || m.Next != nil && string(m.Next) <= counterKey {
		return
	}
	for _, e := range m.Entries {
		if string(e.Key) == counterKey {
			shown = parseResult(e.Value).count
		}
	}
	w.requireCountCopied("an inspection", w.keys[w.executions[parseResult(seen.Body).execution].Key].name, m.Id, shown)
	if count := parseResult(seen.Body).count; shown < count || m.Generation < seen.Generation {
		w.failf("old inspection: %s shows %s at generation %d with a count of %d, after a caller saw %d with %d",
			from.name, m.Id, m.Generation, shown, seen.Generation, count)
	}
}

// decide says what the next execution does with a call, in the state that it finds. With conditions, a third of the states make
// half of the calls that would write do nothing, or fail. So two runs of one call may differ.
func (w *world) decide(op *operation, count uint32) (writes, fails bool) {
	writes = op.writes() || op.declined
	switch {
	case !writes || !op.conditional || (count+uint32(op.Number/2))%3 != 0:
		return writes, op.fails
	case op.Number%10 == 0:
		return true, true
	}
	w.declined[uint32(len(w.executions))] = true
	return false, op.fails
}

// inspectDecline requires that a call which is answered as having written nothing has not written, and never does.
func (w *world) inspectDecline(op *operation) {
	if op.declined && op.savedBy != "" && !w.mayLoseState() {
		w.failf("answered as a read: operation %d is told that it wrote nothing, and is saved by %s", op.Number, op.savedBy)
	}
}

// recordDecline has the checker take a call for a read, if the run that answered it was one.
func (w *world) recordDecline(op *operation, execution uint32) {
	if w.declined[execution] {
		w.note("sim: a call that might have written was answered by a run that did not")
		op.declined, op.Flags = true, op.Flags&^check.Write
		w.inspectDecline(op)
	}
}
