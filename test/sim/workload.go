package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// maxWaiting bounds one datacenter's operations on one key, and with that the checker's search.
const maxWaiting = 3

// slowestHandler is short enough that a queue of them leaves a call time to be answered.
const slowestHandler = 2 * time.Second

// key is one that callers use.
type key struct {
	number  check.Key
	name    string
	shard   wire.Shard
	ids     []string // that callers have been told, oldest first
	waiting [maxDCs]int

	reserved     bool          // for a drill
	recoveringAt time.Duration // see watchRecoveries
}

// operation is one thing that a caller wants, and the record of it.
type operation struct {
	check.Op
	key     *key
	intent  attempt.Intent
	timeout time.Duration
	plain   bool // over HTTP: the caller does not retry

	// What its handler does.
	takes        time.Duration
	fails, grows bool
	conditional  bool // see decide

	held           bool   // an attempt was told to wait for a restore
	quarantined    bool   // or for a quarantine: see inspectRefusal
	repeated       bool   // by its caller, after it had ended
	declined       bool   // it might have written, and was answered by a run that did not
	idempotencyKey string // under which it last ran
	savedBy        string // the actor that first saved its write, whether or not anyone heard
	answeredBy     string // the actor that first released a result, whether or not that arrived
}

func (op *operation) writes() bool { return op.Has(check.Write) }

// ownKey is the idempotency key of an operation that is not plain.
func (op *operation) ownKey() string { return fmt.Sprint("op-", op.Number) }

func (op *operation) keepsReceipt() bool {
	return op.intent.Op == wire.Op_MOVE && op.Number%2 == 0 || (op.intent.Op == wire.Op_CALL || op.intent.Op == wire.Op_DESTROY) && op.Number%8 == 0
}

var kinds = map[wire.Op]check.Kind{
	wire.Op_CALL: check.Call, wire.Op_GET_OR_CREATE: check.GetOrCreate,
	wire.Op_LOOKUP: check.Lookup, wire.Op_LOOKUP_AUTHORITATIVE: check.LookupAuth,
	wire.Op_DESTROY: check.Destroy, wire.Op_RESCHEDULE: check.Reschedule, wire.Op_MOVE: check.Move,
}

func (w *world) drawKeys() {
	for range w.plan.keys {
		w.newKey()
	}
	if w.plan.bigSurvey {
		w.buryKeys()
	}
}

func (w *world) newKey() *key {
	k := &key{number: check.Key(len(w.keys)), name: wire.JoinKey(namespace, actorName, fmt.Sprint("k", len(w.keys)))}
	k.shard = wire.ShardOf(k.name, w.cluster.Shards)
	if w.plan.longKeys {
		k.name = w.lengthen(k)
	}
	w.keys = append(w.keys, k)
	return k
}

// lengthen returns a name for a key that is as long as any may be, and in the same shard.
func (w *world) lengthen(k *key) string {
	_, _, own := wire.SplitKey(k.name)
	for i := 0; ; i++ {
		if name := fmt.Sprintf("%s.%0*d", k.name, wire.MaxKey-len(own)-1, i); wire.ShardOf(name, w.cluster.Shards) == k.shard {
			return name
		}
	}
}

// buryKeys gives the first key's shard a page of old tombstones, just after that key.
func (w *world) buryKeys() {
	const count, length = 9, 64 << 10 // a few long ones cost less than thousands
	first := w.keys[0]
	for i := range count {
		key := fmt.Append([]byte{byte(lead.Bindings)}, first.name, strings.Repeat("-", length), i)
		record := wire.Marshal(&wire.Record{Binding: &wire.Binding{Version: 2, Destroyed: true}})
		for _, dc := range w.datacenters {
			w.inspectWrite(dc.groups[first.shard], kv.Put, key, record)
			dc.groups[first.shard].data.write(kv.Put, key, record)
			usage := &wire.Usage{Namespace: namespace, Keys: int64(i + 1)}
			dc.groups[first.shard].data.write(kv.Put, []byte(string(lead.Usages)+namespace), wire.Marshal(usage))
		}
	}
}

// offerWork starts operations for as long as the turmoil lasts: mostly one, sometimes one from everywhere at once.
func (w *world) offerWork() {
	if !w.turmoil {
		return
	}
	k, kind := pick(w, w.keys...), pick(w, w.plan.ops...)
	if w.oneIn(8) {
		for _, dc := range w.datacenters {
			w.offer(dc, k, kind)
		}
	} else {
		w.offer(pick(w, w.datacenters...), k, kind)
	}
	w.after(w.upTo(2*w.plan.opGap), w.offerWork)
}

func (w *world) offer(dc *datacenter, k *key, kind wire.Op) {
	if dc = w.withCrowd(dc); w.plan.oneHome {
		dc = w.datacenters[0]
	}
	if !w.turmoil || k.reserved || k.waiting[dc.index] >= maxWaiting || dc.loss != nil {
		return
	}
	op := w.newOperation(dc, k, kind)
	w.vary(op)
	w.perform(op, func(reply *wire.Reply) {
		// A stale answer is likeliest just after a change, and elsewhere.
		if changed := reply.Created || kind >= wire.Op_DESTROY; changed && reply.Error == nil && w.oneIn(2) {
			next := pick(w, wire.Op_CALL, wire.Op_GET_OR_CREATE, wire.Op_LOOKUP_AUTHORITATIVE)
			w.after(1, func() { w.offer(pick(w, w.datacenters...), k, next) })
		}
	})
}

func (w *world) newOperation(dc *datacenter, k *key, kind wire.Op) *operation {
	op := &operation{
		Op:  check.Op{Number: uint64(len(w.ops)), Key: k.number, Kind: kinds[kind], Origin: check.DC(dc.index)},
		key: k, intent: attempt.Intent{Op: kind, Key: k.name}, timeout: wire.MaxTimeout,
	}
	if kind == wire.Op_CALL {
		op.intent.Method, op.intent.Body = method, order.AppendUint32(nil, uint32(op.Number))
	}
	if (kind == wire.Op_CALL || kind == wire.Op_RESCHEDULE) && w.plan.standby.kindsWait {
		op.Flags |= check.WantsReplicated
	}
	if w.failovers.used {
		op.Flags |= check.FailsOver
	}
	w.ops = append(w.ops, op)
	return op
}

// vary draws an operation's options.
func (w *world) vary(op *operation) {
	in, ids := &op.intent, op.key.ids
	call := in.Op == wire.Op_CALL
	op.plain = w.oneIn(3)
	if w.plan.impatient && w.oneIn(4) {
		op.timeout = w.spread(wire.MaxTimeout)
	}
	switch {
	case attempt.NeedsIdempotencyKey(in.Op) && len(ids) > 0 && w.oneIn(4):
		in.Pin = ids[max(0, len(ids)-pick(w, 1, 1, 1, 2))]
		op.Pin = check.IDOf(in.Pin)
	case call && w.oneIn(5):
		in.NoCreate = true
		op.Flags |= check.NoCreate
	}
	if in.Op == wire.Op_MOVE || (call || in.Op == wire.Op_GET_OR_CREATE) && w.oneIn(5) {
		home := pick(w, w.datacenters...)
		in.Home, op.To = home.name, check.DC(home.index)
		if in.Op != wire.Op_MOVE {
			op.Flags |= check.Placed
		}
	}
	if !call {
		return
	}
	if w.wantsReplicated(int(op.Number)) {
		op.askReplicated()
	}
	if !w.oneIn(3) {
		op.Flags |= check.Write
	}
	op.takes, op.fails, op.grows = w.spread(5*time.Millisecond), w.oneIn(20), w.plan.bigState && (op.Key == 0 || w.operator != nil && op.Key == 1)
	op.conditional = w.plan.conditions && op.Number%2 == 0
	if w.oneIn(10) && !w.plan.quickHandlers {
		op.takes = w.spread(slowestHandler)
	}
}

// perform carries out an operation and records it.
func (w *world) perform(op *operation, done func(*wire.Reply)) {
	c := w.datacenters[op.Origin].client
	op.Sent = w.now
	op.key.waiting[op.Origin]++
	c.logf("begins operation %d: %v %s, pin %q, home %q", op.Number, op.Kind, op.key.name, op.intent.Pin, op.intent.Home)
	finish := func(reply *wire.Reply) {
		c.logf("ends operation %d: %v", op.Number, reply)
		op.key.waiting[op.Origin]--
		w.record(op, reply)
		done(reply)
	}
	if op.plain {
		c.once(op.key.shard, op.intent, op.timeout, finish)
	} else {
		c.persist(op, finish)
	}
}

func (w *world) record(op *operation, reply *wire.Reply) {
	code, flags := outcome(reply.Error)
	op.Answered, op.ID, op.Code, op.Flags = w.now, check.IDOf(reply.Id), code, op.Flags|flags
	if home, named := w.cluster.DC(op.intent.Home); named && reply.Error.GetCode() == wire.CodeUnknownHome && (w.datacenters[home].losses != nil || w.datacenters[home].added || w.everOutside(home)) {
		op.Code, op.Flags = check.Unavailable, op.Flags|check.HomeRefused // a right answer, for which the checker has no code
	}
	if w.inspectRefusal(op, reply.Error); op.quarantined && reply.Error.Retryable() && code != check.StaleActor {
		op.Code = check.Quarantined
	}
	if w.metRecovery(op) {
		op.Code = check.Recovering
		if b := w.latest[op.key.name]; w.receiptsExpire[b.GetId()] > op.Sent || w.receiptsExpire[reply.Id] > op.Sent {
			op.Flags |= check.MetReceiptWait
		}
	}
	if op.held && reply.Error.Retryable() && code != check.StaleActor {
		op.Code = check.Held // however its last attempt ended
	}
	if code == check.OK {
		home, _ := w.cluster.DC(reply.Home)
		op.Home = check.DC(home)
		if reply.Created {
			op.Flags |= check.Created
		}
		if !slices.Contains(op.key.ids, reply.Id) {
			op.key.ids = append(op.key.ids, reply.Id)
		}
	}
	if code == check.OK && op.Kind == check.Destroy && op.keepsReceipt() && !op.plain {
		w.after(w.spread(3*time.Second), func() { w.repeatDestroy(op, reply) })
	}
	if code == check.OK && op.Kind == check.Call {
		if len(reply.Body) == 0 {
			w.failf("operation %d got a reply that had been dropped as acknowledged", op.Number)
		}
		result := parseResult(reply.Body)
		if ran := w.executions[result.execution].Op; ran != op.Number {
			w.failf("crossed replies: operation %d got the result of %d", op.Number, ran)
		}
		w.recordDecline(op, result.execution)
		if op.conditional && w.executions[result.execution].Generation < reply.Generation { // its repeat would have written
			op.Flags |= check.Replayed
		}
		w.lookBack(op, reply)
		w.recordReplicated(op, reply)
		op.Generation, op.Host, op.Count = reply.Generation, hostNumber(reply.Host), result.count
		op.HostVersion = w.hostVersion(reply.Host)
		if result.lost {
			op.Flags |= check.Lost
		} else if w.operator.hasRestored(reply.Id) && w.executions[result.execution].Generation != reply.Generation {
			op.HostVersion = lastHostVersion // a restored receipt does not say that the state was lost, and so its version
		}
	}
	w.history.Add(op.Op)
}
