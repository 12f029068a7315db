package actor

import (
	"runtime/debug"
	"time"

	"berth.dev/berth/internal/host"
)

// write makes a change as part of the handler's call, and reports whether it came after the handler had returned.
//
// That is a bug in the program, which no caller will hear of, so it is logged. A panic would end the whole host, since
// it would be in a goroutine of the program's own. The writes of a handler that is only past its deadline are not logged: its overrun is.
func (c *Context) write(operation string, change func(*host.Call)) (late bool) {
	c.withCall(func(view *host.Call) {
		change(view)
		late = c.call.Returned()
	})
	if late {
		c.logLate(operation)
	}
	return late
}

// logLate logs a context's 1st, 2nd, 4th, 8th late write and so on, so that a loop cannot flood the log.
func (c *Context) logLate(operation string) {
	count := c.lateWrites.Add(1)
	if count&(count-1) != 0 {
		return
	}
	request := c.call.Request
	c.shard.server.log.Error("a write or send was lost, because its handler had returned",
		"key", request.Key, "method", request.Method, "operation", operation, "count", count, "stack", string(debug.Stack()))
}

// post is write for what a connection's client would see. If that is late, the connection is closed.
func (c Conn) post(operation string, change func(*host.Call)) {
	late := c.ctx.write(operation, change)
	if late {
		c.ctx.shard.do(func(core *host.Shard, now time.Duration) { core.LoseSend(now, c.ctx.call, c.id) })
	}
}
