package actor

import (
	"bytes"
	"time"

	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/sdkcore/payload"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// MaxPart bounds one part of a streamed reply, in bytes.
const MaxPart = stream.MaxPart

// Emit sends a copy of part to the caller, ahead of the call's result. If the caller did not ask for a stream, it is dropped.
//
// A part is provisional. It leaves only once every earlier call's writes are saved, but this call
// may yet fail, and its own writes with it; the caller then gets an error after the parts.
//
// Emit waits while the caller is 256 KiB behind. If it returns an error, the call has failed or been
// cancelled, and the handler should return. The actor's other calls wait until it has.
func (c *Context) Emit(part []byte) error {
	part = bytes.Clone(part)
	for {
		var (
			taken bool
			err   *wire.Error
			room  = make(chan struct{})
		)
		c.shard.do(func(core *host.Shard, now time.Duration) {
			taken, err = core.Emit(now, c.call, part, func() { close(room) })
		})
		if taken || err != nil {
			return errorOf(&wire.Reply{Error: err})
		}
		loop.Waiting()
		<-room
	}
}

// Streaming reports whether the caller takes what the handler emits.
func (c *Context) Streaming() bool { return c.call.Streaming() }

// Stream is like [JSON], for a function that also emits parts as JSON. See [Context.Emit].
func Stream[S, In, Part, Out any](handle func(ctx *Context, state *S, in In, emit func(Part) error) (Out, error)) Method[S] {
	return JSON(func(ctx *Context, state *S, in In) (Out, error) {
		return handle(ctx, state, in, func(part Part) error {
			body, err := payload.Marshal(part)
			if err != nil {
				return err
			}
			return ctx.Emit(body)
		})
	})
}
