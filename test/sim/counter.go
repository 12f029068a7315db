package sim

import (
	"encoding/binary"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// The one actor is a counter. A call's body is the number of its operation, which says what to do.
const (
	namespace, actorName, method = "default", "counter", "do"

	counterKey = "n"
	// Each of these fills a page, and they sort before the counter.
	ballastBytes = 520 << 10
)

var (
	order       = binary.BigEndian
	ballastKeys = []string{"b1", "b2"}
)

// result is the counter's state, and with the execution that made it, a call's reply.
type result struct {
	count     uint32
	execution uint32
	lost, big bool
}

func (r result) encode() []byte {
	return append(order.AppendUint32(order.AppendUint32(nil, r.count), r.execution), bit(r.lost), bit(r.big))
}

// isResult tells a result from the reply to a socket's event.
func isResult(b []byte) bool { return len(b) > 0 && b[0] == 0 }

func parseResult(b []byte) result {
	if len(b) == 0 {
		return result{}
	}
	return result{count: order.Uint32(b), execution: order.Uint32(b[4:]), lost: b[8] != 0, big: b[9] != 0}
}

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func (w *world) counterKind() *hosting.Kind {
	return &hosting.Kind{
		Name: namespace + "/" + actorName, Methods: []string{method, wire.SocketMethod},
		SleepAfter: w.plan.sleepAfter, CallTimeout: w.plan.callTimeout, Restores: w.plan.restores, Replicated: w.plan.standby.kindsWait,
		BoundSockets: w.instances != nil, Lazy: w.lazy != nil, FollowsAfter: w.followsAfter(),
		FailsOver: w.failovers.used && !w.failovers.optionOff,
	}
}

// handle writes even if the run then fails, since a failed call must leave no trace.
func (w *world) handle(c *hosting.Call, op *operation, writes bool, execution int) []byte {
	stored, _ := c.Get(counterKey)
	r := parseResult(stored)
	w.noteFound(c.Request.Id, execution, r)
	r.execution = uint32(execution)
	// With no hook to tell the actor, the operator's acceptance is the report of the loss.
	r.lost = r.lost || !w.plan.restores && w.admin.accepted[acceptance{c.Request.Id, c.Request.Generation}] ||
		w.startedAfresh(c.Request, stored) || w.failedOverAsAccepted(c.Request, stored)
	for _, key := range ballastKeys {
		if _, has := c.Get(key); has != r.big {
			w.failf("torn state: %s has only part of what one call wrote", c.Request.Id)
		}
	}
	if writes {
		if op.grows && !r.big {
			w.note("sim: state outgrew a page")
			r.big = true
			for _, key := range ballastKeys {
				c.Put(key, make([]byte, ballastBytes))
			}
		}
		if w.plan.writeBytes > 0 {
			c.Put("padding", make([]byte, w.plan.writeBytes))
		}
		r.count++
		c.Put(counterKey, r.encode())
	}
	w.echo(c, stored, r, writes)
	return r.encode()
}
