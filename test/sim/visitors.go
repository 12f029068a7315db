package sim

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// SocketSeeds is the first of the seeds in which the counters also have WebSockets.
const SocketSeeds = 1_000_000_000

// buryTime is how long a close hook may take to run: the echo of a failed connect, a stall, and a sweep.
const buryTime = 60 * time.Second

// visitor is the client of a WebSocket. It lives in its node, and dies with it.
type visitor struct {
	name   string
	node   *node
	key    *key
	socket *sockets.Socket
	actor  string // its ID, once the socket has opened
	closed bool
	ended  bool // its gateway keeps nothing of it

	audience      *audience
	connection    string
	acceptance    *deed // once it has opened
	last          *deed
	said, handled uint32
	skipped       bool
	failedAt      uint32 // the number of the message whose failure its actor has committed, if any
	toldOfFailure bool   // it was closed with 1011

	numbers    []uint32 // of each message as its socket counts them. A cursor has that of the next other message
	holds      int
	lastQueued *queued
}

func (v *visitor) open() bool { return v.actor != "" && !v.closed && v.node.state != dead }

func (v *visitor) act(event func(*sockets.Sockets)) {
	v.node.do(func() { event(v.node.gateways[v.key.shard].Sockets(v.node.clock())) })
}

// offerSockets has visitors come, talk and go for as long as the turmoil lasts.
func (w *world) offerSockets() {
	if !w.turmoil {
		return
	}
	w.after(w.upTo(w.plan.opGap), w.offerSockets)
	switch open := w.openVisitors(); {
	case len(open) == 0 || w.oneIn(4):
		w.visit(pick(w, pick(w, w.datacenters...).nodes...), pick(w, w.keys...))
	case w.oneIn(12):
		pick(w, open...).leave()
	default:
		pick(w, open...).say(pick(w, 1, 1, 2, 8))
	}
}

func (w *world) openVisitors() []*visitor {
	return slices.DeleteFunc(slices.Clone(w.visitors), func(v *visitor) bool { return !v.open() })
}

// visit never creates an actor, which would have to be an operation in the record.
func (w *world) visit(n *node, k *key) {
	v := &visitor{name: fmt.Sprint("visitor ", len(w.visitors), " at ", n.name), node: n, key: k}
	query := fmt.Sprint(len(w.visitors))
	w.visitors = append(w.visitors, v)
	v.act(func(all *sockets.Sockets) { v.socket = all.Open(&wire.Request{Key: k.name, NoCreate: true}, query, v) })
}

func (v *visitor) say(count int) {
	v.act(func(*sockets.Sockets) {
		if v.closed { // while its node was paused
			return
		}
		for range count {
			v.said++
			v.numbers = append(v.numbers, v.said)
			v.socket.Say(v.node.w.enlarge(order.AppendUint32(nil, v.said)), false)
			for v.node.w.unsaved.on && v.node.w.oneIn(2) {
				v.numbers = append(v.numbers, v.said+1)
				v.socket.Say(make([]byte, cursorBytes), false)
			}
		}
	})
}

func (v *visitor) leave() {
	v.act(func(*sockets.Sockets) {
		v.closed = true
		v.socket.Close(farewell, "")
	})
}

// Opened implements sockets.Client.
func (v *visitor) Opened(reply *wire.Reply) {
	if v.node.logf("%s is answered %v", v.name, reply); reply.Error == nil {
		v.actor, v.acceptance = reply.Id, v.acceptedBy(reply)
	}
	if reply.Error == nil && v.acceptance == nil {
		v.node.w.failf("opened before it was saved: %s", v.name)
	}
}

// Deliver implements sockets.Client.
func (v *visitor) Deliver(post *wire.Post) bool {
	if w := v.node.w; w.turmoil && w.oneIn(500) {
		return false
	}
	v.take(post)
	return true
}

func (v *visitor) take(post *wire.Post) {
	if len(post.Data) == queuedBytes {
		v.inspectQueued(post.Data)
		return
	}
	v.node.w.inspectLarge(post.Data, gotLarge)
	v.inspectDelivery(post.Data)
}

// Handled implements sockets.Client.
func (v *visitor) Handled(bytes int) {
	if bytes == cursorBytes {
		return
	}
	v.handled++
	afterFailure := v.failedAt != 0 && v.handled >= v.failedAt // the socket is closing with 1011, and these are dropped
	if afterFailure && v.did(heard, v.handled) {
		v.node.w.failf("saved after 1011: message %d of %s", v.handled, v.name)
	}
	if !v.did(heard, v.handled) && !v.did(dismissed, 0) && !afterFailure && !v.orphaned() {
		v.node.w.failf("lost message: number %d of %s counts as handled", v.handled, v.name)
	}
	if !v.did(heard, v.handled) && !v.skipped {
		v.node.w.failf("lost message: number %d of %s was skipped, and a close would be answered as if it were not", v.handled, v.name)
	}
}

// Skipped implements sockets.Client.
func (v *visitor) Skipped() { v.skipped = true }

// Dropped implements sockets.Client.
func (*visitor) Dropped() {}

// Ended implements sockets.Client.
func (v *visitor) Ended() {
	if v.ended {
		v.node.w.failf("ended twice: %s", v.name)
	}
	v.ended = true
}

// Close implements sockets.Client.
func (v *visitor) Close(code uint32, reason string) {
	w := v.node.w
	v.node.logf("%s is closed with %d %s", v.name, code, reason)
	if b := w.latest[v.key.name]; v.closed || code == wire.CloseDestroyed && b.Live() && b.Id == v.actor {
		w.failf("wrong close: %s gets %d %s", v.name, code, reason)
	}
	if strings.Contains(reason, "large message was lost") {
		w.note(lostLarge)
	}
	if code == dismissal {
		number, _ := hex.DecodeString(reason) // speak wrote it
		v.inspectDelivery(number)
	}
	if code == wire.CloseFailed {
		v.inspectFailure(reason)
	}
	v.closed = true
}

// settleSockets requires of a healed cluster that each connection is either whole or has been closed at both ends,
// and that those which are whole stay so through a reschedule and a move.
func (w *world) settleSockets(alive []*datacenter) {
	w.await(buryTime, "sockets", w.unsettled)
	w.calmPosts = map[string]int{}
	for _, k := range w.keys {
		w.visit(pick(w, pick(w, alive...).nodes...), k)
	}
	w.runFor(wire.MaxTimeout / 2)
	open := w.openVisitors()
	for _, op := range []wire.Op{wire.Op_RESCHEDULE, wire.Op_MOVE} {
		for _, v := range open {
			v.say(2)
		}
		w.require(func(e errands) {
			for _, k := range w.keys {
				e.do(pick(w, alive...), k, op)
			}
		})
	}
	w.await(recoveryTime, "sockets", w.unsettled)
	for _, v := range open {
		if v.closed && w.instances == nil {
			w.failf("needless close: %s, in a healthy cluster", v.name)
		}
		if !v.closed && w.instances != nil {
			w.failf("outlived its instance: %s is open after a reschedule", v.name)
		}
	}
}

// unsettled names a connection whose two ends disagree.
func (w *world) unsettled() string {
	for _, v := range w.visitors {
		if v.holds != 0 && v.node.state != dead {
			return v.name + " holds memory for a large message"
		}
	}
	held := map[string]bool{}
	for _, v := range w.openVisitors() {
		held[v.connection] = true
		if v.orphaned() {
			return v.name + " is open, and its instance has ended"
		}
		if v.handled < v.said {
			return v.name + " has messages unhandled"
		}
		d := w.lastDeed(v.key.name, v.actor)
		for ; d != nil && !v.reached(d); d = d.before {
			if d.concerns(v.connection) {
				return v.name + " lacks the last of its messages"
			}
		}
		if d == nil {
			return v.name + " is open, and its actor does not know it"
		}
	}
	for _, k := range w.keys {
		if b := w.latest[k.name]; b.Live() && w.datacenters[b.Home].groups[k.shard].data.older(statePrefix(b)) {
			continue // its deeds are those of a backup, and its connections were lost with its state
		}
		closed := map[string]bool{}
		// Connections are lost with the state. A hook for lost state forgets their deeds, and an actor with none cannot.
		for d := w.lastDeed(k.name, w.latest[k.name].GetId()); d != nil && d.generation >= w.admin.wentOnIn[d.id]; d = d.before {
			closed[d.connection] = closed[d.connection] || d.kind == buried
			// A plan can make every close hook too slow for its limit. All that such a close saves is the connection's removal.
			if d.kind == accepted && w.plan.closeHookDelay > w.plan.callTimeout {
				closed[d.connection] = !w.keepsConnection(k, d.connection)
			}
			if d.kind == accepted && !closed[d.connection] && !held[d.connection] {
				return "the close hook has not run for " + d.connection
			}
		}
	}
	return ""
}

// lastDeed reads it from the disk of a live actor's home.
func (w *world) lastDeed(key, id string) *deed {
	b := w.latest[key]
	if !b.Live() || b.Id != id || w.datacenters[b.Home].loss != nil {
		return nil
	}
	data := w.datacenters[b.Home].groups[wire.ShardOf(key, w.cluster.Shards)].data
	if last, ok := data.handlersValue(string(lead.States)+b.Id+lead.Number(b.Generation), deedKey); ok {
		return w.deeds[order.Uint32(last)]
	}
	return nil
}
