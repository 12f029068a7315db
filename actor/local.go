package actor

import (
	"context"
	"io"
	"runtime/debug"
)

// Local is something that each awake actor keeps in memory, and can make again from its state:
// a parsed document, an index, a connection. Declare one for all actors:
//
//	var document = actor.NewLocal(func(ctx *actor.Context) (*Doc, error) { return parse(ctx.Scan("update/")) })
//
// An actor's value lasts until its generation ends, or a call that got any of the actor's locals fails. That call's writes
// are undone, so the value, which it may have changed to match them, is dropped, and the next to want one makes another.
// They are all dropped together, so one may be built from another.
// A value that is an [io.Closer] is then closed, in a goroutine of its own.
type Local[T any] struct {
	build func(*Context) (T, error)
}

// NewLocal returns a Local whose values are made by build, within the call that first wants each.
func NewLocal[T any](build func(ctx *Context) (T, error)) *Local[T] { return &Local[T]{build} }

// Get returns this actor's value, making it if there is none. Do not keep it beyond the call.
func (l *Local[T]) Get(ctx *Context) (T, error) {
	ctx.gotLocal.Store(true)
	sh := ctx.shard
	sh.mu.Lock()
	kept, ok := sh.core.Local(ctx.call, l)
	sh.mu.Unlock()
	if ok {
		return *kept.(*T), nil
	}
	value, err := l.build(ctx)
	if err != nil {
		return value, err
	}
	drop := func() {
		if closer, ok := any(value).(io.Closer); ok {
			go closeLocal(sh, closer)
		}
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if kept, ok := sh.core.Local(ctx.call, l); ok { // another of the handler's goroutines was quicker
		drop()
		return *kept.(*T), nil
	}
	if !sh.core.Keep(ctx.call, l, &value, drop) {
		drop()
		return *new(T), context.Canceled
	}
	return value, nil
}

// closeLocal runs the program's code outside any handler, where a panic would otherwise end the host.
func closeLocal(sh *shard, closer io.Closer) {
	defer func() {
		if cause := recover(); cause != nil {
			sh.server.log.Error("closing a local panicked", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	_ = closer.Close()
}
