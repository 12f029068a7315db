package actor

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// Instance lets code that runs outside any handler, such as a library's timer, send and save. It is safe for concurrent use.
// Only a kind with [Spec.BoundSockets] has one. Keep it in a [Local], with whatever uses it.
//
// All that goes through it, or through a [Conn] whose handler has returned, is queued behind the actor's calls, and takes effect in
// that order. If one of those fails, the instance ends: nothing later takes effect, the actor's locals are dropped, and its sockets close with
// the code 1012. It also ends with its generation, and when a handler fails that has got it or any local. The next handler begins another.
type Instance struct {
	shard *shard
	core  *host.Instance
	done  chan struct{}
}

// Instance returns the one in which the handler runs. It panics unless the kind has [Spec.BoundSockets].
func (c *Context) Instance() *Instance {
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	core := c.call.Instance()
	if core == nil {
		panic("actor: Instance in a kind that has no BoundSockets")
	}
	core.UsedBy(c.call)
	c.gotLocal.Store(true)
	if core.Driver == nil {
		i := &Instance{c.shard, core, make(chan struct{})}
		core.Driver, core.OnEnd = i, func() { close(i.done) }
		if core.Ended() {
			close(i.done)
		}
	}
	return core.Driver.(*Instance)
}

// Done returns a channel that is closed once the instance has ended.
func (i *Instance) Done() <-chan struct{} { return i.done }

// Submit queues a function to run as a handler does. S must be the kind's state.
//
// The channel gets nil once the function's writes are saved, or else an error, which has ended the instance. If that error is not the
// function's own, the writes may have been saved all the same. It need not be read. A handler that waits for it runs out of time.
func Submit[S any](i *Instance, run func(ctx *Context, state *S) error) <-chan error {
	var own atomic.Pointer[error]
	result := make(chan error, 1)
	handler := Method[S](func(ctx *Context, state *S, _ []byte) ([]byte, error) {
		err := run(ctx, state)
		if err != nil {
			own.Store(&err)
			i.shard.server.log.Warn("a queued transaction failed", "key", ctx.call.Request.Key, "error", err)
		}
		return nil, err
	})
	i.do(func(now time.Duration) {
		i.core.Submit(now, &host.Transaction{Handler: handler, Done: func(_ []byte, failure *wire.Error) {
			var err error
			if failure != nil {
				err = fmt.Errorf("actor: %s: %s", failure.Code, failure.Detail)
			}
			result <- *cmp.Or(own.Load(), &err)
		}})
	})
	return result
}

// Broadcast queues a [Context.Broadcast]. It does nothing once the instance has ended.
func (i *Instance) Broadcast(m Message, except ...Conn) { i.send(broadcastOf(m, idsOf(except), false)) }

// BroadcastEphemeral queues a [Context.BroadcastEphemeral].
func (i *Instance) BroadcastEphemeral(m Message, except ...Conn) {
	i.send(broadcastOf(m, idsOf(except), true))
}

func (i *Instance) send(send host.Send) { i.do(func(now time.Duration) { i.core.Send(now, send) }) }

func (i *Instance) do(event func(now time.Duration)) {
	i.shard.do(func(_ *host.Shard, now time.Duration) {
		i.core.Queuing(now, inHandler)
		event(now)
	})
	i.shard.server.resumeTicks() // an idle host would be slow to repeat a Save
}

func idsOf(conns []Conn) []string {
	ids := slices.Grow([]string(nil), len(conns))
	for _, conn := range conns {
		ids = append(ids, conn.id)
	}
	return ids
}

func broadcastOf(m Message, except []string, ephemeral bool) host.Send {
	data, broadcast := bytes.Clone(m.Data), (*host.Call).Broadcast
	if ephemeral {
		broadcast = (*host.Call).BroadcastEphemeral
	}
	return host.Send{
		Do:    func(call *host.Call) { broadcast(call, data, m.Text, except) },
		Bytes: len(data), Exceptions: len(except), Ephemeral: ephemeral,
	}
}

// send makes a send part of the handler's call, or queues it if that has returned and the kind has an instance.
// It reports whether the send was lost.
func (c *Context) send(operation string, send host.Send) (lost bool) {
	if !c.call.Kind().BoundSockets {
		return c.write(operation, send.Do)
	}
	var returned bool
	c.withCall(func(view *host.Call) {
		if returned = c.call.Returned(); !returned {
			send.Do(view)
			c.writes.Add(1)
		}
	})
	if returned {
		c.Instance().send(send)
	}
	return false
}
